package org.gridmarket.core.allowance;

/** The layout of what a market tells each child: one table row for each slot and direction, and a header. */
public final class Signal {
    /** The total allowance that the parent has granted, a long. */
    public static final int GRANTED = 0;

    /** The allowance that the child should hold. It releases what lies above both this and its floor. */
    public static final int TARGET = 2;

    /** The result of {@link #packTerms}, with the flags below. It is 0 until the slot opens. */
    public static final int TERMS = 3;

    /** Identifies the last time that {@link #OVERLOADED} stopped the child's sales, or is 0 if it has never allowed any. */
    public static final int STOP_VERSION = 4;

    /** The {@linkplain #toggleMaxAllowance encoded} allowance that the ancestors' limits leave beside all other floors. */
    public static final int MAX_ALLOWANCE = 5;

    /** With {@link #GOLD_OVERSIZED}, the child's floor at or below which a {@link Summary#GOLD_STEP} fits, so that the row is gold's. */
    public static final int GOLD_FLOOR = 6;

    /** With {@link #MANDATORY} or {@link #CURTAIL_ALL}, the {@linkplain CurtailmentCauses cause} of that order. */
    public static final int CAUSE = 7;

    static final int COLUMN_COUNT = 8;

    /** The flag in {@link #TERMS} that orders the child to curtail down to its target. */
    public static final int MANDATORY = 2;

    /** The flag in {@link #TERMS} that keeps the row for gold, because an ancestor cannot meet every {@link Summary#GOLD_CLAIM}. */
    public static final int GOLD_ONLY = 4;

    /** The flag in {@link #TERMS} that closes the row to bronze, because an ancestor cannot meet every {@link Summary#SILVER_CLAIM}. */
    public static final int NO_BRONZE = 1 << 10;

    /** The flag in {@link #TERMS} that says that an ancestor has received a {@link Summary#GOLD_STEP}. */
    public static final int GOLD_OVERSIZED = 1 << 11;

    /** The flag in {@link #TERMS} that stops all sales, because relief does not cover an ancestor's negative capacity. */
    public static final int OVERLOADED = 8;

    /** The flag in {@link #TERMS} that adds to {@link #OVERLOADED} the order to curtail every fill in the row. */
    public static final int CURTAIL_ALL = 1 << 12;

    /** The flag in {@link #TERMS} that extends {@link #MANDATORY} to a negative target. Otherwise the cut ends at zero. */
    public static final int BELOW_ZERO = 1 << 13;

    /** The flag in {@link #TERMS} that says that no ancestor would bind without the {@link Summary#OVERSIZED} demand. */
    public static final int OVERSIZED_ONLY = 1 << 14;

    /** The flag in {@link #TERMS} that says the same of the {@link Summary#UNSTARTED} demand. */
    public static final int UNSTARTED_ONLY = 1 << 15;

    /** The flag in {@link #TERMS} that says that only an unreachable market could free the grant for which the child's floor waits. */
    public static final int GRANT_STALLED = 1 << 7;

    /** The flag in {@link #TERMS} that makes an unconfirmed market release too, because the allowances and floors do not fit an ancestor. */
    public static final int RELEASE_REQUIRED = 1 << 30;

    /** The flag in {@link #TERMS} that says that the published supply, and not its capacity, limits the root. */
    public static final int SUPPLY_LIMITED = 1 << 24;

    /** The flag in {@link #TERMS} that says that the target does not meet the child's own {@link Summary#GOLD_CLAIM}. */
    public static final int CLAIM_DENIED = 1 << 25;

    private static final int KEPT_LEVEL_SHIFT = 26;

    private static final int OPEN = 1;

    private Signal() {}

    /** Encodes or decodes {@link #MAX_ALLOWANCE}, so that an empty column means {@link Integer#MAX_VALUE}. */
    public static int toggleMaxAllowance(int value) {
        return value ^ Integer.MAX_VALUE;
    }

    /**
     * Packs the terms of an open slot.
     *
     * @param rentLevel the highest rent level of the ancestors
     * @param openLevelCount how many service levels, from gold, are clear of the ancestors' holdback
     * @param bindingDepth the depth of the ancestor that sets the rent or, without rent, the holdback
     */
    public static int packTerms(int rentLevel, int openLevelCount, int bindingDepth) {
        return OPEN | (rentLevel << 4) | (openLevelCount << 8) | (bindingDepth << 16);
    }

    /** Returns the bits of {@link #TERMS} by which a {@link #MANDATORY} target takes nothing from the first {@code count} service levels. */
    public static int packKeptLevelCount(int count) {
        return count << KEPT_LEVEL_SHIFT;
    }

    public static int getKeptLevelCount(int terms) {
        return (terms >> KEPT_LEVEL_SHIFT) & 3;
    }

    static int getRentLevel(int terms) {
        return (terms >> 4) & 7;
    }

    static int getOpenLevelCount(int terms) {
        return (terms >> 8) & 3;
    }

    static int getBindingDepth(int terms) {
        return (terms >> 16) & 0xFF;
    }

    /** Header fields. Those from {@link #PRESSURE_PERMILLE} on are maxima over the ancestors. */
    public static final class Header {
        /** The child's latest forecast version that all its ancestors have reserved. */
        public static final int RESERVED_FORECAST_VERSION = 0;

        /** By direction, typical daily demand as a share of a day's headroom. */
        public static final int PRESSURE_PERMILLE = 1;

        /** 1 while an ancestor awaits the confirmation of a recovery. */
        public static final int UNCONFIRMED = PRESSURE_PERMILLE + 2;

        public static final int LENGTH = UNCONFIRMED + 1;

        private Header() {}
    }
}
