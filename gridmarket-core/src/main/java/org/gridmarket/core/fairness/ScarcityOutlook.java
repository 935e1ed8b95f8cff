package org.gridmarket.core.fairness;

import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.Units;
import org.gridmarket.core.allowance.Boundary;
import org.gridmarket.core.allowance.Signal;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * How scarce energy is likely to be behind a market, as the worst case over the market and its ancestors. Pressure
 * predicts scarcity before there is history, and mean shortfall afterwards.
 */
public final class ScarcityOutlook {
    /** How long after it last rationed a parent still counts as the binding node. */
    private static final long BINDING_SECONDS = 3L * Horizon.SECONDS_PER_DAY;

    /** Signalled figures are rounded to these steps, so that they rarely cause a signal. */
    private static final int SHORTFALL_STEP_PPM = 2000;

    private static final int PRESSURE_STEP_PERMILLE = 10;

    /** A slower charger does not reduce the energy that a vehicle needs. */
    private static final int TYPICAL_CHARGER_WATTS = 7000;

    private final Boundary boundary;

    /** By direction, the second until which this market counts as binding. */
    private long[] bindingUntilSeconds = new long[2];

    public ScarcityOutlook(Boundary boundary) {
        this.boundary = boundary;
    }

    /** Returns the energy that a device of this kind and rating typically trades in a day. */
    public static long estimateDailyWh(DeviceKind kind, long ratingWatts) {
        int minutesAtRating = switch (kind) {
            case EV, HOT_WATER, BATTERY -> 100;
            case HEAT_PUMP -> 300;
        };
        boolean isSlowCharger = kind == DeviceKind.EV && ratingWatts > 0 && ratingWatts < TYPICAL_CHARGER_WATTS;
        return Units.computeEnergyWh(isSlowCharger ? TYPICAL_CHARGER_WATTS : ratingWatts, minutesAtRating * 60L);
    }

    /** Returns the mean shortfall of {@code group} over the market's own subtree. */
    public static int computeOwnShortfallPpm(Boundary boundary, int group) {
        long demandWh = boundary.getLink().getOutgoingHeader(Summary.Header.DEMAND_WH + group);
        long unservedWh = boundary.getLink().getOutgoingHeader(Summary.Header.UNSERVED_WH + group);
        return unservedWh <= 0 ? 0 : (int) IntegerMath.scale(unservedWh, IntegerMath.PPM, demandWh);
    }

    /** Returns typical daily demand as a share of a day's headroom, up to 100%. */
    static int computePressurePermille(Boundary boundary, Direction direction) {
        long dailyWh = boundary.getLink().getOutgoingHeader(Summary.Header.TYPICAL_DAILY_WH + direction.getIndex());
        long ownPermille = dailyWh
                * IntegerMath.PERMILLE
                / Math.max(1, boundary.getCapacity().getDailyWh(direction));
        long inheritedPermille =
                boundary.getLink().getIncomingHeader(Signal.Header.PRESSURE_PERMILLE + direction.getIndex());
        return (int) IntegerMath.clamp(
                ownPermille - ownPermille % PRESSURE_STEP_PERMILLE, inheritedPermille, IntegerMath.PERMILLE);
    }

    /** Notes that this market's own limit could not cover the queue at a gate. */
    public void recordRationing(Direction direction) {
        bindingUntilSeconds[direction.getIndex()] = boundary.getHorizon().getStartSecond(0) + BINDING_SECONDS;
    }

    /** Returns a signal header that holds the outlook for the children. */
    public long[] computeSignalHeader() {
        long[] header = new long[Signal.Header.LENGTH];
        for (Direction direction : Direction.BOTH) {
            header[Signal.Header.PRESSURE_PERMILLE + direction.getIndex()] =
                    computePressurePermille(boundary, direction);
            boolean binding = boundary.getHorizon().getStartSecond(0) < bindingUntilSeconds[direction.getIndex()];
            for (int level = 0; level < Summary.SERVICE_LEVEL_COUNT; level++) {
                int group = Summary.Header.toGroup(direction, level);
                int ownPpm = binding ? computeOwnShortfallPpm(boundary, group) : 0;
                int field = Signal.Header.SHORTFALL_PPM + group;
                header[field] = Math.max(
                        ownPpm - ownPpm % SHORTFALL_STEP_PPM, boundary.getLink().getIncomingHeader(field));
            }
        }
        return header;
    }

    public void transfer(Codec codec) {
        bindingUntilSeconds = codec.transfer(bindingUntilSeconds);
    }
}
