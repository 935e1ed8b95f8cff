package org.gridmarket.core.policy;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.Units;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.Signal;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.config.Rules;
import org.gridmarket.core.migration.VersionOnePolicy;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.DeviceTable;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * Predicts a shortage for a feeder whose history does not represent its devices yet. The prior is the daily energy that is typical
 * of those devices, and its share of a day's headroom is the <i>pressure</i>. The prior applies until one day after finished orders
 * have outweighed it, and again if enrolment grows so far that they no longer do.
 */
public final class ColdStart {
    /** Finished orders outweigh the prior from this share of a typical day. One order counts for at most its device's typical day. */
    private static final int MIN_OBSERVED_PERCENT = 50;

    private static final int TYPICAL_SECONDS_AT_RATING = 6000;
    private static final int HEAT_PUMP_SECONDS_AT_RATING = 18_000;

    /** A slower charger does not reduce the energy that a vehicle needs. */
    private static final int TYPICAL_CHARGER_WATTS = 7000;

    /** The ratio of live to typical demand includes this much typical demand, so that a few large orders move it little. */
    private static final int RATIO_PRIOR_WH = 30_000;

    private static final int MAX_RATIO_PERMILLE = 5000;

    /** The pressure is rounded to this step, so that it rarely causes a signal. */
    private static final int PRESSURE_STEP_PERMILLE = 10;

    private final AllowanceState allowanceState;
    private final Horizon horizon;
    private final DeviceTable devices;
    private final OrderTable orders;

    /** By direction, the daily energy that is typical of the active devices. */
    private long[] typicalDailyWh = new long[2];
    /** By direction, the live orders' energy relative to what is typical of their devices. It is at least 1. */
    private long[] demandRatiosPermille = {IntegerMath.PERMILLE, IntegerMath.PERMILLE};
    /** By direction, the share of a silver or bronze order that waits for the gate. */
    private final int[] deferredPpm = new int[2];

    private long observedWh;
    private long endSecond;

    ColdStart(AllowanceState allowanceState, DeviceTable devices, OrderTable orders) {
        this.allowanceState = allowanceState;
        this.devices = devices;
        this.orders = orders;
        horizon = allowanceState.getHorizon();
    }

    /** Returns the highest pressure of a market and its ancestors, up to 100%. */
    public static int computePressurePermille(AllowanceState allowanceState, Direction direction) {
        Link link = allowanceState.getLink();
        long dailyWh = link.getOutgoingHeader(Summary.Header.TYPICAL_DAILY_WH + direction.getIndex());
        long ownPermille = dailyWh
                * IntegerMath.PERMILLE
                / Math.max(1, allowanceState.getCapacity().getDailyWh(direction));
        long inheritedPermille = link.getIncomingHeader(Signal.Header.PRESSURE_PERMILLE + direction.getIndex());
        return (int) IntegerMath.clamp(
                ownPermille - ownPermille % PRESSURE_STEP_PERMILLE, inheritedPermille, IntegerMath.PERMILLE);
    }

    boolean isActive() {
        return !hasObservedEnough() || horizon.getStartSecond(0) < endSecond;
    }

    private boolean hasObservedEnough() {
        return observedWh * 100 > getTypicalDailyWh() * MIN_OBSERVED_PERCENT;
    }

    private long getTypicalDailyWh() {
        return Math.max(typicalDailyWh[0], typicalDailyWh[1]);
    }

    boolean expectsShortage(Direction direction) {
        return getDeferredPpm(direction) > 0;
    }

    int getDeferredPpm(Direction direction) {
        return deferredPpm[direction.getIndex()];
    }

    /** Returns the energy that a device of this kind and rating typically trades in a day. */
    long estimateDailyWh(int device, Direction direction) {
        long ratingWatts = devices.getRatingWatts(device, direction);
        return switch (devices.getKind(device)) {
            case EV ->
                Units.computeEnergyWh(
                        ratingWatts == 0 ? 0 : Math.max(ratingWatts, TYPICAL_CHARGER_WATTS), TYPICAL_SECONDS_AT_RATING);
            case HOT_WATER, BATTERY -> Units.computeEnergyWh(ratingWatts, TYPICAL_SECONDS_AT_RATING);
            case HEAT_PUMP -> Units.computeEnergyWh(ratingWatts, HEAT_PUMP_SECONDS_AT_RATING);
        };
    }

    void countDevice(int device, int sign) {
        for (Direction direction : Direction.BOTH) {
            typicalDailyWh[direction.getIndex()] += sign * estimateDailyWh(device, direction);
        }
    }

    void recordFinishedOrder(int order, long demandWh) {
        if (!hasObservedEnough()) {
            endSecond = horizon.getStartSecond(0) + Horizon.SECONDS_PER_DAY;
        }
        long weightWh = Math.min(demandWh, estimateDailyWh(orders.getDevice(order), orders.getDirection(order)));
        observedWh = Math.min(observedWh + weightWh, getTypicalDailyWh());
    }

    /** Compares the live orders with what is typical of their devices. */
    void updateDemandRatios() {
        long[] orderedWh = {RATIO_PRIOR_WH, RATIO_PRIOR_WH};
        long[] typicalWh = {RATIO_PRIOR_WH, RATIO_PRIOR_WH};
        for (int order = 0; order < orders.getRowCount(); order++) {
            if (orders.isLive(order)) {
                Direction direction = orders.getDirection(order);
                orderedWh[direction.getIndex()] +=
                        Math.min(orders.getEnergyWh(order), orders.computeWindowWh(order, 0));
                typicalWh[direction.getIndex()] += estimateDailyWh(orders.getDevice(order), direction);
            }
        }
        Arrays.setAll(
                demandRatiosPermille,
                index -> IntegerMath.clamp(
                        IntegerMath.scale(orderedWh[index], IntegerMath.PERMILLE, typicalWh[index]),
                        IntegerMath.PERMILLE,
                        MAX_RATIO_PERMILLE));
    }

    void updateDeferredShares() {
        Rules rules = horizon.getRules();
        for (Direction direction : Direction.BOTH) {
            long excessPermille = isActive()
                    ? computePressurePermille(allowanceState, direction)
                            - (long) rules.get(Parameter.COLD_START_PRESSURE_PERMILLE)
                    : 0;
            deferredPpm[direction.getIndex()] = (int) IntegerMath.clamp(
                    excessPermille * IntegerMath.PERMILLE * rules.get(Parameter.ADVANCE_SHARE_GAIN),
                    0,
                    IntegerMath.PPM);
        }
    }

    void report(Link link) {
        for (int index = 0; index < typicalDailyWh.length; index++) {
            link.setOutgoingHeader(
                    Summary.Header.TYPICAL_DAILY_WH + index,
                    typicalDailyWh[index] * demandRatiosPermille[index] / IntegerMath.PERMILLE);
        }
    }

    void readOrWriteFields(Codec codec) {
        typicalDailyWh = codec.readOrWriteField(typicalDailyWh);
        demandRatiosPermille = codec.readOrWriteField(demandRatiosPermille);
        codec.readOrWriteInts(deferredPpm, deferredPpm.length);
        observedWh = codec.readOrWriteField(observedWh);
        endSecond = codec.readOrWriteField(endSecond);
    }

    /** Takes the stored deferred shares, and derives the rest. An unfinished cold start begins again. */
    void completeUpgrade(VersionOnePolicy stored) {
        System.arraycopy(stored.getDeferredPpm(), 0, deferredPpm, 0, deferredPpm.length);
        devices.streamRows().filter(device -> !devices.isRemoved(device)).forEach(device -> countDevice(device, 1));
        observedWh = stored.hasColdStartEnded() ? getTypicalDailyWh() : 0;
    }

    void collectHotObjects(List<Object> objects) {
        Collections.addAll(objects, this, deferredPpm);
    }
}
