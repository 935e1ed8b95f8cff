package org.gridmarket.scenario.importer;

import java.util.List;

/** The columns of a charging log. The two dates are only for logs that keep them apart from the times of day. */
public enum SessionColumn implements ColumnRole {
    DEVICE,
    START,
    END,
    ENERGY,
    START_DATE,
    END_DATE;

    @Override
    public List<String> getKnownNames() {
        return switch (this) {
            case DEVICE -> List.of("device_id", "User_ID", "CPID");
            case START -> List.of("start", "Start_plugin", "StartTime");
            case END -> List.of("end", "End_plugout", "EndTime");
            case ENERGY -> List.of("energy_kwh", "El_kWh", "Energy");
            case START_DATE -> List.of("StartDate");
            case END_DATE -> List.of("EndDate");
        };
    }
}
