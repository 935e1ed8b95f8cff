package org.gridmarket.core.order;

import java.util.List;

/** An order's priority in a shortage, highest first. */
public enum ServiceLevel {
    GOLD,
    SILVER,
    BRONZE;

    public static final List<ServiceLevel> ALL = List.of(values());
}
