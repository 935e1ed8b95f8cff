package org.gridmarket.scenario.importer;

import java.util.List;

/** The columns of a price file. A row's half hour is given by its start, or by a settlement date and period. */
public enum PriceColumn implements ColumnRole {
    PRICE,
    START,
    DATE,
    PERIOD;

    @Override
    public List<String> getKnownNames() {
        return switch (this) {
            case PRICE -> List.of("price_per_mwh", "SystemSellPrice", "ssp", "price");
            case START -> List.of("start", "StartTime");
            case DATE -> List.of("settlement_date");
            case PERIOD -> List.of("settlement_period");
        };
    }
}
