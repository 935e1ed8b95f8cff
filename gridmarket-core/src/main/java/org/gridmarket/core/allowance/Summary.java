package org.gridmarket.core.allowance;

import java.util.function.IntToLongFunction;
import org.gridmarket.core.network.Direction;

/**
 * The layout of what a market tells its parent: one table row for each slot and direction, and a header.
 *
 * <p>The columns from {@link #CAPACITY} to {@link #FLOOR} are powers that never increase. They give the allowance that
 * the market requests as headroom gets scarcer.
 */
public final class Summary {
    public static final int RENT_LEVEL_COUNT = 8;
    public static final int BAND_COUNT = 8;
    public static final int SERVICE_LEVEL_COUNT = 3;

    /** The most that the subtree could use. */
    public static final int CAPACITY = 0;

    /** By rent level, the allowance at which sold and price-eligible queued demand pays at most that rent. */
    public static final int RENT_POINTS = CAPACITY + 1;

    /** By rank band, lowest first, the floor plus the demand at the highest rent in that band or a better one. */
    public static final int BAND_POINTS = RENT_POINTS + RENT_LEVEL_COUNT;

    /** The allowance that the market cannot do without: its position, plus what a blocked curtailment needs. */
    public static final int FLOOR = BAND_POINTS + BAND_COUNT;

    /** The mean rank of each band. */
    public static final int BAND_RANKS = FLOOR + 1;

    public static final int TOP_BAND_RANK = BAND_RANKS + BAND_COUNT - 1;

    /** By service level, the sold power that a cut can reach, which orders curtailment between children. */
    public static final int SOLD = BAND_RANKS + BAND_COUNT;

    /** The mean power of the feeders whose net energy flows this way. Prices follow it, not a short fill's power. */
    public static final int MEAN_WATTS = SOLD + SERVICE_LEVEL_COUNT;

    /** The headroom that fills take. */
    public static final int POSITION = MEAN_WATTS + 1;

    /** The part of {@link #FLOOR} that waiting curtailments of opposite fills will take. */
    public static final int REQUIRED = POSITION + 1;

    /** The lowest rent point without netting between feeders. With this allowance, no market in the subtree needs a pledge. */
    public static final int GROSS_POINT = REQUIRED + 1;

    /** The flow, at most 0, to which the subtree can curtail with the opposite headroom that it can expect, without cutting an opposite fill or passing a level. */
    public static final int LOWEST_FLOOR = GROSS_POINT + 1;

    /** The least allowance above the floor that the first of these can use: releases, gold's claim, silver's, the other {@link #BOOKABLE} demand, and the rest. It is 0 without a queue. */
    public static final int MIN_STEP = LOWEST_FLOOR + 1;

    /**
     * The power that gold orders could book now, each with at least its minimum power. Ahead of the ranked slots the bands have only
     * their mean powers, because those decide whether a limit binds.
     */
    public static final int GOLD_CLAIM = MIN_STEP + 1;

    /** The part of {@link #BAND_POINTS} whose minimum powers exceed the unsold headroom, so that only relief can fill it. */
    public static final int OVERSIZED = GOLD_CLAIM + 1;

    /** The part of {@link #BAND_POINTS} whose orders hold less than their minimum powers. It includes {@link #OVERSIZED}. */
    public static final int UNSTARTED = OVERSIZED + 1;

    /** Does for silver what {@link #GOLD_CLAIM} does for gold, ahead of the ranked slots. In those, silver and bronze share one ranking. */
    public static final int SILVER_CLAIM = UNSTARTED + 1;

    /** The least step of the {@link #OVERSIZED} gold orders that fit every capacity in the subtree, or 0. They claim once it fits above. */
    public static final int GOLD_STEP = SILVER_CLAIM + 1;

    /** The queued power in the bands that can trade once it has headroom. The rest is oversized or yields its slot, and ranks last. */
    public static final int BOOKABLE = GOLD_STEP + 1;

    /** The part of {@link #FLOOR} that the subtree is about to curtail for its own limits. */
    public static final int EXCESS = BOOKABLE + 1;

    /** The total allowance that the child has returned, a long. */
    public static final int RELEASED = EXCESS + 1;

    /** The {@link Signal#STOP_VERSION} under which the subtree was found to have no fill in the row and to sell none. */
    public static final int DRAINED_VERSION = RELEASED + 2;

    static final int COLUMN_COUNT = DRAINED_VERSION + 1;

    private Summary() {}

    /** Returns the {@link #SOLD} power below the first {@code keptLevelCount} service levels. */
    public static long sumSoldWatts(int keptLevelCount, IntToLongFunction getLevelWatts) {
        long watts = 0;
        for (int level = keptLevelCount; level < SERVICE_LEVEL_COUNT; level++) {
            watts += getLevelWatts.applyAsLong(level);
        }
        return watts;
    }

    /** Header fields. A parent sums those from {@link #DEVICE_COUNT} to {@link #RENT_PARTS} over its children. */
    public static final class Header {
        public static final int FORECAST_VERSION = 0;

        /** 1 while any market in the subtree has promised more than its capacity, has a curtailment to finish, or recovers. */
        public static final int HAS_EXCESS = 1;

        /** The subtree has closed every slot that starts before this second. */
        public static final int FINAL_SECOND = 2;

        public static final int DEVICE_COUNT = 3;
        public static final int LIVE_ORDER_COUNT = 4;
        public static final int QUEUED_ORDER_COUNT = 5;

        /** By account, the high and the low 32 bits of the cumulative money. Summed apart, neither overflows. */
        public static final int MONEY = 6;

        /** By direction, the daily energy that is typical of the enrolled devices. */
        public static final int TYPICAL_DAILY_WH = MONEY + 8;

        /** By {@link #toGroup group}, the decayed demand. */
        public static final int DEMAND_WH = TYPICAL_DAILY_WH + 2;

        public static final int GROUP_COUNT = 2 * SERVICE_LEVEL_COUNT;

        /** By group, the decayed demand that was not served. */
        public static final int UNSERVED_WH = DEMAND_WH + GROUP_COUNT;

        /** The release margin, the supply spread and the unfunded premium, in the form of {@link #MONEY}. */
        public static final int RENT_PARTS = UNSERVED_WH + GROUP_COUNT;

        /** 1 while the rows may lack committed flow, because a recovered market in the subtree has not reported it yet. */
        public static final int HAS_UNREPORTED_FLOW = RENT_PARTS + 6;

        /** The ordinal of the {@link RetirementPhase}. */
        public static final int RETIRED = HAS_UNREPORTED_FLOW + 1;

        /** {@link #UNCONFIRMED_SELF} while the market awaits the confirmation of a recovery, or else 1 while a descendant does. */
        public static final int UNCONFIRMED = RETIRED + 1;

        public static final int UNCONFIRMED_SELF = 2;

        /** The sender's running slot, counted from the epoch. */
        public static final int PRESENT_EPOCH_SLOT = UNCONFIRMED + 1;

        /** The time at which the sender will replace the following values, even without a trade. */
        public static final int PRESENT_STEP_SECOND = PRESENT_EPOCH_SLOT + 1;

        /** By row of that slot and the next, the {@linkplain PresentFlows flow} that meters expect. */
        public static final int PRESENT_WATTS = PRESENT_STEP_SECOND + 1;

        /** The largest minimum power of the subtree's orders with fills, by which a curtailment can exceed its target. */
        public static final int MAX_MINIMUM_WATTS = PRESENT_WATTS + Capacity.MEASURED_ROW_COUNT;

        public static final int LENGTH = MAX_MINIMUM_WATTS + 1;

        private Header() {}

        public static boolean isMoney(int field) {
            return (field >= MONEY && field < TYPICAL_DAILY_WH) || (field >= RENT_PARTS && field < HAS_UNREPORTED_FLOW);
        }

        /** Returns the index of one service level in one direction. */
        public static int toGroup(Direction direction, int level) {
            return direction.getIndex() * SERVICE_LEVEL_COUNT + level;
        }
    }
}
