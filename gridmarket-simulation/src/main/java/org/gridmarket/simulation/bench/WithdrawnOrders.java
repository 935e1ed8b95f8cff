package org.gridmarket.simulation.bench;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.Units;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;

/**
 * One client's ended orders that were amended or cancelled with energy queued. Such an order may have committed to relief, and
 * is then charged the premium in a later event. It stores no object per order, which would lengthen the load generator's GC pauses.
 */
final class WithdrawnOrders {
    /** An order is kept for at least this long, which exceeds every benchmark fault that delays a relief round. */
    private static final long RETENTION_MILLIS = 300_000;

    private static final long SLOT_SECONDS = MarketParameters.DEFAULTS.getSlotMillis() / 1000;

    /** The highest premium, plus the highest loss from reversing the energy: the benchmark's supply prices span less than that premium. */
    static final long MAX_CHARGE_PRICE = 2L * MarketParameters.DEFAULTS.get(Parameter.MAX_RELIEF_RENT);

    /** A value has the deadline, in seconds from the benchmark's start, in its high half and the maximum power in its low half. */
    private Long2LongMap termsByKey = new Long2LongOpenHashMap();

    private Long2LongMap olderTermsByKey = new Long2LongOpenHashMap();
    private final LongSet chargedSlotKeys = new LongOpenHashSet();
    private long rotationMillis;

    /** @param deadlineMillis the latest deadline with which the order was queued before a command changed it */
    void addOrder(DeviceEvent lastEvent, long deadlineMillis, long maxPowerWatts) {
        if (lastEvent.getTimeMillis() >= rotationMillis) {
            rotationMillis = lastEvent.getTimeMillis() + RETENTION_MILLIS;
            olderTermsByKey = termsByKey;
            termsByKey = new Long2LongOpenHashMap(olderTermsByKey.size());
        }
        long deadlineSeconds = (deadlineMillis - BenchScenario.START_MILLIS) / 1000;
        termsByKey.put(computeKey(lastEvent), (deadlineSeconds << Integer.SIZE) | maxPowerWatts);
    }

    /** Returns whether {@code event} is an order's first premium for a slot before its deadline, and at most what its power can owe. */
    boolean acceptPremium(DeviceEvent event) {
        if (!isChargeOnly(event)) {
            return false;
        }
        long key = computeKey(event);
        long terms = termsByKey.getOrDefault(key, olderTermsByKey.get(key));
        long deadlineMillis = BenchScenario.START_MILLIS + (terms >> Integer.SIZE) * 1000;
        long maxPowerWatts = terms & 0xFFFF_FFFFL;
        long endMillis = event.getChangeEndMillis(0);
        return endMillis > event.getTimeMillis()
                && endMillis <= deadlineMillis
                && event.getChangeAmount(0) <= Units.computeEnergyWh(maxPowerWatts, SLOT_SECONDS) * MAX_CHARGE_PRICE
                && chargedSlotKeys.add(Hashing.combine(key, endMillis));
    }

    private static boolean isChargeOnly(DeviceEvent event) {
        return event.getType() == EventType.RELEASED
                && event.getQueuedWh() == 0
                && event.getPendingReleaseWh() == 0
                && event.getChangeCount() == 1
                && event.getChangeKind(0) == FillKind.RELEASE
                && event.getChangePowerWatts(0) == 0
                && event.getChangeEnergyWh(0) == 0
                && event.getChangeAmount(0) > 0;
    }

    /** The key includes the filled energy, which a premium must not change. */
    private static long computeKey(DeviceEvent event) {
        return Hashing.combine(
                Hashing.combine(Hashing.hashText(event.getDeviceId()), Hashing.hashText(event.getOrderId())),
                event.getFilledWh());
    }
}
