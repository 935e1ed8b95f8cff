package org.gridmarket.core.fairness;

import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.Units;
import org.gridmarket.core.allowance.Boundary;
import org.gridmarket.core.allowance.RankHistogram;
import org.gridmarket.core.allowance.Signal;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.config.Rules;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.state.Codec;

/** Who is served first in a shortage, and how much of an order may be booked before the gate. */
public final class Rationing {
    /** The 0.01 in {@code rank = weight * (0.01 + unserved / served)}. */
    private static final int BASE_PRIORITY_PPM = 10_000;

    /** The projected surplus at which an order has half the base priority. */
    private static final int HALVING_SURPLUS_PPM = 50_000;

    /** Every home's history includes this much demand at its level's mean shortfall, so a new home starts there. */
    private static final int PRIOR_WH = 2000;

    /** The rest of a window is never expected to deliver more than full power for this share of its length. */
    private static final int MAX_DUTY_PERCENT = 50;

    private static final int MAX_STEPS_PER_SLOT = 4;
    private static final int MIN_STEP_WH = 250;

    /** Keeps the odds of a home that has had nothing finite, at 50. */
    private static final int MIN_SERVED_PPM = 20_000;

    /** The index in {@link #outlookPpm} of the import direction's {@link #computeColdDeferredPpm}. */
    private static final int COLD_DEFERRED = Summary.Header.GROUP_COUNT;

    private final Boundary boundary;
    private final Rules rules;
    private final OrderTable orders;
    private final ShortfallHistory history;
    private final ShortageMemory shortages;
    private final DemandCap demandCap;

    /** The mean shortfall by group, then the cold start's share by direction. */
    private final int[] outlookPpm = new int[COLD_DEFERRED + 2];

    public Rationing(
            Boundary boundary,
            OrderTable orders,
            ShortfallHistory history,
            ShortageMemory shortages,
            DemandCap demandCap) {
        this.boundary = boundary;
        this.orders = orders;
        this.history = history;
        this.shortages = shortages;
        this.demandCap = demandCap;
        rules = boundary.getHorizon().getRules();
    }

    /** Returns the rank of a home of {@code level} with no shortfall. */
    public int getLevelRank(int level) {
        return rules.get(Parameter.RANK_BY_SHORTFALL) == 0 ? 1 : toRank(level, 0);
    }

    /**
     * Returns the order's rank, from the shortfall that its home is heading for: its history, plus what the order still
     * lacks, minus what the rest of the window can be expected to deliver.
     *
     * <p>The rank falls as the order fills and rises toward its deadline. That spreads a night's shortage over all
     * homes, and serves short windows before long ones.
     */
    public int computeRank(int order) {
        long nowSecond = boundary.getHorizon().getTradingSecond();
        if (rules.get(Parameter.RANK_BY_SHORTFALL) == 0) {
            return (int) IntegerMath.clamp(
                    nowSecond - orders.getWaitingSince(order) + 1, 1, RankHistogram.PRIORITY_RANK - 1);
        }
        long energyWh = 0;
        long filledWh = 0;
        long feasibleWh = orders.computeWindowWh(order, orders.getWaitingSince(order));
        for (int part = order; part != OrderTable.NONE; part = orders.findNextPart(order, part)) {
            // An order that cannot fill at this order's price adds no unmet demand.
            energyWh += orders.acceptsCost(part, orders.getMaxCost(order))
                    ? orders.getEnergyWh(part)
                    : orders.getFilledWh(part);
            filledWh += orders.getFilledWh(part);
            feasibleWh += orders.getDeniedWh(part);
        }
        long lackingWh = Math.min(demandCap.computeCountedWh(order, energyWh) - filledWh, feasibleWh);
        long demandWh = lackingWh + filledWh;
        long remainingWh = orders.computeWindowWh(order, nowSecond);
        long pacedWh = IntegerMath.scale(demandWh, remainingWh, Math.max(1, orders.computeWindowWh(order, 0)));
        long pacePpm = (long) IntegerMath.PPM - getLevelShortfallPpm(order);
        long expectedWh = Math.min(pacedWh * pacePpm / IntegerMath.PPM, remainingWh * MAX_DUTY_PERCENT / 100);
        return toRank(orders.getLevel(order), computeShortfallPpm(order, lackingWh - expectedWh, demandWh));
    }

    /**
     * Returns the most energy that the queue gives the order in a slot at the gate before it ranks the order again.
     *
     * <p>In a deep shortage one slot at full power is a tenth of what a home gets in a fortnight. A level that is served at most
     * {@code 1 / n} of its demand therefore gets a slot in {@code n} steps, which are no more fills than full service takes.
     */
    public long computeStepWh(int order) {
        int stepCount = IntegerMath.PPM
                / Math.max(IntegerMath.PPM / MAX_STEPS_PER_SLOT, IntegerMath.PPM - getLevelShortfallPpm(order));
        if (stepCount == 1) {
            return Long.MAX_VALUE;
        }
        long slotWh = Units.computeEnergyWh(
                orders.getUsableWatts(order), boundary.getHorizon().getSlotSeconds());
        return Math.max(MIN_STEP_WH, (slotWh + stepCount - 1) / stepCount);
    }

    private int toRank(int level, long shortfallPpm) {
        int priority = toPriority(shortfallPpm);
        return switch (ServiceLevel.ALL.get(level)) {
            case GOLD -> RankHistogram.PRIORITY_RANK + priority;
            case SILVER -> rules.get(Parameter.SILVER_WEIGHT) * priority;
            case BRONZE -> Math.max(priority, computeMinBronzeRank(shortfallPpm));
        };
    }

    /**
     * Returns the rank of the silver home of whose served share a bronze home has exactly its minimum. It depends on no
     * feeder's mean, so the ranks of sibling feeders compare.
     */
    private int computeMinBronzeRank(long shortfallPpm) {
        long minSharePermille = rules.get(Parameter.MIN_BRONZE_SHARE_PERMILLE);
        long servedPpm = IntegerMath.PPM - shortfallPpm;
        return servedPpm >= minSharePermille * IntegerMath.PERMILLE
                ? 0
                : rules.get(Parameter.SILVER_WEIGHT)
                        * toPriority(IntegerMath.PPM - servedPpm * IntegerMath.PERMILLE / minSharePermille);
    }

    private static int toPriority(long shortfallPpm) {
        return (int)
                (shortfallPpm >= 0
                        ? BASE_PRIORITY_PPM
                                + shortfallPpm * IntegerMath.PPM / (IntegerMath.PPM + MIN_SERVED_PPM - shortfallPpm)
                        : (long) BASE_PRIORITY_PPM * HALVING_SURPLUS_PPM / (HALVING_SURPLUS_PPM - shortfallPpm));
    }

    /** Returns the shortfall of the order's home from its finished orders. */
    public int computeHomeShortfallPpm(int order) {
        return (int) computeShortfallPpm(order, 0, 0);
    }

    private long computeShortfallPpm(int order, long addedUnservedWh, long addedDemandWh) {
        int home = orders.getHome(order);
        Direction direction = orders.getDirection(order);
        long priorUnservedWh = (long) PRIOR_WH * getLevelShortfallPpm(order) / IntegerMath.PPM;
        long unservedWh = history.getUnservedWh(home, direction) + priorUnservedWh + addedUnservedWh;
        long demandWh = addedDemandWh + PRIOR_WH + history.getDemandWh(home, direction);
        return IntegerMath.clamp(
                IntegerMath.scale(unservedWh, IntegerMath.PPM, demandWh), -IntegerMath.PPM, IntegerMath.PPM);
    }

    /** Returns the mean shortfall of the order's level behind the binding node. */
    public int getLevelShortfallPpm(int order) {
        return outlookPpm[Summary.Header.toGroup(orders.getDirection(order), orders.getLevel(order))];
    }

    /** Returns whether the feeder has no history, and its enrolled devices and headroom predict a shortage. */
    public boolean expectsFirstDayShortage(Direction direction) {
        return outlookPpm[COLD_DEFERRED + direction.getIndex()] > 0;
    }

    /** Copies the figures that every command needs from the summary and the signal. */
    public void refreshOutlook() {
        for (int group = 0; group < Summary.Header.GROUP_COUNT; group++) {
            long inheritedPpm = boundary.getLink().getIncomingHeader(Signal.Header.SHORTFALL_PPM + group);
            outlookPpm[group] = (int) Math.max(inheritedPpm, ScarcityOutlook.computeOwnShortfallPpm(boundary, group));
        }
        for (Direction direction : Direction.BOTH) {
            outlookPpm[COLD_DEFERRED + direction.getIndex()] = computeColdDeferredPpm(direction);
        }
    }

    public int prefetch() {
        return outlookPpm[0];
    }

    public void transfer(Codec codec) {
        codec.transferInts(outlookPpm, outlookPpm.length);
    }

    /** Returns the share of a silver or bronze order that waits for the gate while the feeder has no history. */
    private int computeColdDeferredPpm(Direction direction) {
        if (!shortages.isCold()) {
            return 0;
        }
        long excessPermille = ScarcityOutlook.computePressurePermille(boundary, direction)
                - (long) rules.get(Parameter.COLD_START_PRESSURE_PERMILLE);
        return (int) IntegerMath.clamp(
                excessPermille * IntegerMath.PERMILLE * rules.get(Parameter.ADVANCE_SHARE_GAIN), 0, IntegerMath.PPM);
    }

    /** Returns the filled energy up to which the order may book, before the gate, slots that are expected to be short. */
    public long computeAdvanceLimitWh(int order) {
        long meanPpm = getLevelShortfallPpm(order);
        long deferredPpm = meanPpm == 0
                ? 0
                : rules.get(Parameter.ADVANCE_SHARE_GAIN) * (2 * meanPpm - computeHomeShortfallPpm(order));
        int level = orders.getLevel(order);
        if (level != ServiceLevel.GOLD.ordinal()) {
            deferredPpm = Math.max(
                    deferredPpm,
                    outlookPpm[COLD_DEFERRED + orders.getDirection(order).getIndex()]);
        }
        long energyWh = orders.getEnergyWh(order);
        if (deferredPpm <= 0) {
            return energyWh;
        }
        deferredPpm = Math.min(deferredPpm, IntegerMath.PPM - computeMinAdvancePpm(level, meanPpm));
        // The share is taken of the feasible, capped energy, or a larger request would book more.
        long feasibleWh = Math.min(demandCap.computeCountedWh(order), orders.computeWindowWh(order, 0));
        return feasibleWh - feasibleWh * deferredPpm / IntegerMath.PPM;
    }

    /**
     * Returns the lower bound of the advance share. It stays below the share that the level is served, or early orders
     * would take everything in a deep shortage; see journal/allocation-comparison.md.
     */
    private long computeMinAdvancePpm(int level, long meanShortfallPpm) {
        long basePpm = (long) rules.get(Parameter.MIN_ADVANCE_PERMILLE) * IntegerMath.PERMILLE;
        return level == ServiceLevel.BRONZE.ordinal() ? 0 : Math.max(0, basePpm - 2 * meanShortfallPpm);
    }
}
