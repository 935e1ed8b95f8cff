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

/** Who is served first in a shortage, and how much of an order may be booked before the gate. It holds no state. */
public final class Rationing {
    /** The rank of a release that waits for headroom, above every order. */
    public static final int RELEASE_RANK = RankHistogram.RELEASE_RANK;

    /** The 0.01 in {@code rank = weight * (0.01 + unserved / served)}. */
    private static final int BASE_PRIORITY_PPM = 10_000;

    /** The projected surplus at which an order has half the base priority. */
    private static final int HALVING_SURPLUS_PPM = 50_000;

    /** Every home's history includes this much demand at its level's mean shortfall, so a new home starts there. */
    private static final int PRIOR_WH = 2000;

    /** The rest of a window is expected to deliver this much of its even share, which favours short windows. */
    private static final int PACE_PERCENT = 130;

    /** It is never expected to deliver more than full power for this share of its length. */
    private static final int MAX_DUTY_PERCENT = 80;

    /** Keeps the odds of a home that has had nothing finite, at 50. */
    private static final int MIN_SERVED_PPM = 20_000;

    private final Boundary boundary;
    private final Rules rules;
    private final OrderTable orders;
    private final ShortfallHistory history;
    private final ShortageMemory shortages;

    public Rationing(Boundary boundary, OrderTable orders, ShortfallHistory history, ShortageMemory shortages) {
        this.boundary = boundary;
        this.orders = orders;
        this.history = history;
        this.shortages = shortages;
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
        long feasibleWh = orders.getDeniedWh(order) + computeWindowWh(order, orders.getWaitingSince(order));
        long lackingWh = Math.min(orders.getUnfilledWh(order), feasibleWh);
        long demandWh = lackingWh + orders.getFilledWh(order);
        long remainingWh = computeWindowWh(order, nowSecond);
        long pacedWh =
                IntegerMath.scale(demandWh * PACE_PERCENT / 100, remainingWh, Math.max(1, computeWindowWh(order, 0)));
        long expectedWh = Math.min(
                pacedWh * (IntegerMath.PPM - computeLevelShortfallPpm(order)) / IntegerMath.PPM,
                remainingWh * MAX_DUTY_PERCENT / 100);
        return toRank(orders.getLevel(order), computeShortfallPpm(order, lackingWh - expectedWh, demandWh));
    }

    /** Returns the energy that the order could take at full power from {@code fromSecond} on. */
    private long computeWindowWh(int order, long fromSecond) {
        long seconds = orders.getDeadline(order) - Math.max(fromSecond, orders.getEarliestStart(order));
        return Units.computeEnergyWh(orders.getUsableWatts(order), Math.max(0, seconds));
    }

    private int toRank(int level, long shortfallPpm) {
        long priority = shortfallPpm >= 0
                ? BASE_PRIORITY_PPM + shortfallPpm * IntegerMath.PPM / (IntegerMath.PPM + MIN_SERVED_PPM - shortfallPpm)
                : (long) BASE_PRIORITY_PPM * HALVING_SURPLUS_PPM / (HALVING_SURPLUS_PPM - shortfallPpm);
        return (int)
                switch (ServiceLevel.ALL.get(level)) {
                    case GOLD -> RankHistogram.PRIORITY_RANK + priority;
                    case SILVER -> rules.get(Parameter.SILVER_WEIGHT) * priority;
                    case BRONZE -> priority;
                };
    }

    /** Returns the shortfall of the order's home from its finished orders. */
    public int computeHomeShortfallPpm(int order) {
        return (int) computeShortfallPpm(order, 0, 0);
    }

    private long computeShortfallPpm(int order, long addedUnservedWh, long addedDemandWh) {
        int home = orders.getHome(order);
        Direction direction = orders.getDirection(order);
        long priorUnservedWh = (long) PRIOR_WH * computeLevelShortfallPpm(order) / IntegerMath.PPM;
        long unservedWh = history.getUnservedWh(home, direction) + priorUnservedWh + addedUnservedWh;
        return IntegerMath.scale(
                unservedWh, IntegerMath.PPM, addedDemandWh + PRIOR_WH + history.getDemandWh(home, direction));
    }

    /** Returns the mean shortfall of the order's level behind the binding node. */
    public int computeLevelShortfallPpm(int order) {
        int group = Summary.Header.toGroup(orders.getDirection(order), orders.getLevel(order));
        long inheritedPpm = boundary.getLink().getIncomingHeader(Signal.Header.SHORTFALL_PPM + group);
        return (int) Math.max(inheritedPpm, ScarcityOutlook.computeOwnShortfallPpm(boundary, group));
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
        long meanPpm = computeLevelShortfallPpm(order);
        long deferredPpm = meanPpm == 0
                ? 0
                : rules.get(Parameter.ADVANCE_SHARE_GAIN) * (2 * meanPpm - computeHomeShortfallPpm(order));
        int level = orders.getLevel(order);
        if (level != ServiceLevel.GOLD.ordinal()) {
            deferredPpm = Math.max(deferredPpm, computeColdDeferredPpm(orders.getDirection(order)));
        }
        long energyWh = orders.getEnergyWh(order);
        if (deferredPpm <= 0) {
            return energyWh;
        }
        deferredPpm = Math.min(deferredPpm, IntegerMath.PPM - computeMinAdvancePpm(level, meanPpm));
        // The share is taken of the feasible energy, or a larger request would book more.
        long feasibleWh = Math.min(energyWh, computeWindowWh(order, 0));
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

    public int prefetch() {
        return (int) (boundary.getLink().getIncomingHeader(Signal.Header.SHORTFALL_PPM)
                + boundary.getLink().getOutgoingHeader(Summary.Header.DEMAND_WH)
                + boundary.getLink().getOutgoingHeader(Summary.Header.UNSERVED_WH)
                + boundary.getCapacity().getDailyWh(Direction.IMPORT));
    }
}
