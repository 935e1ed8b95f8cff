package org.gridmarket.core.config;

import java.util.Locale;
import org.gridmarket.core.InputBounds;

/** A market parameter with its default and range. Prices are in pence per MWh. */
public enum Parameter {
    /** The slot length: 5, 15 or 30. Fixed once a market exists. */
    SLOT_MINUTES(30, 5, 30),
    /** How far ahead slots can open. Fixed once a market exists. */
    HORIZON_HOURS(36, 1, 72),
    /** How long before a slot starts all its headroom opens to the ranked queue. */
    GATE_SECONDS(120, 0, 1800),
    /** The price above which import rent is cut. The energy price itself is never changed. */
    PRICE_CAP(600_000, 0, InputBounds.MAX_PRICE),
    /** The price below which export rent is cut. */
    PRICE_FLOOR(-100_000, -InputBounds.MAX_PRICE, 0),
    /**
     * A surcharge on every trade that rises from 70% utilisation to this value. It is off because it serves no more energy,
     * and charges where nothing binds. Turn it on to steer devices that react to quotes; see journal/congestion-rent.md.
     */
    MAX_CURVE_RENT(0, 0, InputBounds.MAX_PRICE),
    /** The most that relief may cost above the energy price, or below it under export congestion. 0 trades no relief. */
    MAX_RELIEF_RENT(50_000, 0, InputBounds.MAX_PRICE),

    /** The highest shadow price: what an order adds to the price of a scarce slot when it chooses slots. It is never charged. */
    EXPECTED_RENT(20_000, 0, InputBounds.MAX_PRICE),
    /** The share of headroom that gold cannot book four hours ahead. It is doubled for silver and tripled for bronze. */
    HOLDBACK_PERMILLE(150, 0, 300),
    /** 1 ranks the queue by level and shortfall; 0 ranks it by arrival. */
    RANK_BY_SHORTFALL(1, 0, 1),
    /** The weight of silver's shortfall in a rank; bronze's is 1. */
    SILVER_WEIGHT(2, 1, 20),
    /** How steeply the advance share falls with the expected shortfall; 0 lets every order book ahead in full. */
    ADVANCE_SHARE_GAIN(12, 0, 1000),
    /** The typical daily demand, as a share of a day's headroom, above which a new market expects a shortage. */
    COLD_START_PRESSURE_PERMILLE(350, 0, 1000),
    /** The least relative change of a child's target that is signalled ahead of the gate. */
    DEADBAND_PERMILLE(30, 0, 500),
    /** The least real time between two rebuilds of a feeder's curves. */
    CURVE_INTERVAL_MILLIS(500, 0, 60_000),
    /** The real time that recalls and relief get to remove an excess before curtailment starts. */
    CURTAILMENT_DELAY_MILLIS(750, 0, 60_000),
    /** How long a market keeps the settlement of closed slots. Replay recomputes older ones. */
    SETTLEMENT_RETENTION_DAYS(35, 1, 400),
    MAX_ORDERS_PER_DEVICE(64, 1, 1024);

    private final int defaultValue;
    private final int minimum;
    private final int maximum;

    Parameter(int defaultValue, int minimum, int maximum) {
        this.defaultValue = defaultValue;
        this.minimum = minimum;
        this.maximum = maximum;
    }

    /** Returns the name used in files, APIs and the log, such as {@code slot_minutes}. */
    public String getKey() {
        return name().toLowerCase(Locale.ROOT);
    }

    public int getMaximum() {
        return maximum;
    }

    public int getDefaultValue() {
        return defaultValue;
    }

    int checkValue(long value) {
        return (int) InputBounds.checkRange(getKey(), value, minimum, maximum);
    }
}
