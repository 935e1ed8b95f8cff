package org.gridmarket.scenario.importer;

import java.util.List;

/** The columns of a price file. A row's period is given by its start and optional end, or by a settlement date and period. */
public enum PriceColumn implements ColumnRole {
    PRICE,
    START,
    END,
    DATE,
    PERIOD;

    @Override
    public List<String> getKnownNames() {
        return switch (this) {
            case PRICE ->
                List.of(
                        "price_per_mwh",
                        "SystemSellPrice",
                        "ssp",
                        "price",
                        "Day-ahead Price [GBP/MWh]",
                        "Day-ahead Price [EUR/MWh]");
            case START -> List.of("start", "StartTime", "MTU (UTC)", "MTU (CET/CEST)");
            case END -> List.of("end", "EndTime");
            case DATE -> List.of("settlement_date");
            case PERIOD -> List.of("settlement_period");
        };
    }
}
