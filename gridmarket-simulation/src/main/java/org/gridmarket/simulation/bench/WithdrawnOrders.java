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
 * is then charged the premium in a later event. An order whose releases lost money may get a rebate. It stores no object per order, which would lengthen the load generator's GC pauses.
 */
final class WithdrawnOrders {
    /** An order is kept for at least this long, which exceeds every benchmark fault that delays a relief round. */
    private static final long RETENTION_MILLIS = 300_000;

    private static final long SLOT_SECONDS = MarketParameters.DEFAULTS.getSlotMillis() / 1000;

    /** The highest premium, plus the highest loss from reversing the energy: the benchmark's supply prices span less than that premium. */
    static final long MAX_CHARGE_PRICE = 2L * MarketParameters.DEFAULTS.get(Parameter.MAX_RELIEF_RENT);

    /** The width of each field of a value. It holds 24 days in seconds, or 2 MW. */
    private static final int FIELD_BITS = 21;

    private static final long FIELD_MASK = (1L << FIELD_BITS) - 1;

    /** From its high bits on, a value has the window's start and end, in seconds from the benchmark's start, and the maximum power. The complement of a key has the order's remaining rebate, and {@link #toChargeKey} its remaining charge. */
    private Long2LongMap termsByKey = new Long2LongOpenHashMap();

    private Long2LongMap olderTermsByKey = new Long2LongOpenHashMap();
    private final LongSet chargedSlotKeys = new LongOpenHashSet();
    private long rotationMillis;

    /** Adds an order that was queued from {@code startMillis} to {@code deadlineMillis} when a command changed it, and may be charged {@code maxCharge} in all. */
    void addOrder(DeviceEvent lastEvent, long startMillis, long deadlineMillis, long maxPowerWatts, long maxCharge) {
        putValue(lastEvent, toChargeKey(computeKey(lastEvent)), maxCharge);
        long window = toSeconds(startMillis) << FIELD_BITS | toSeconds(deadlineMillis);
        putValue(lastEvent, computeKey(lastEvent), window << FIELD_BITS | maxPowerWatts);
    }

    /** Adds an ended order that may get rebates of up to {@code maxAmount} in all. */
    void allowRebates(DeviceEvent lastEvent, long maxAmount) {
        putValue(lastEvent, ~computeKey(lastEvent), maxAmount);
    }

    private void putValue(DeviceEvent lastEvent, long key, long value) {
        if (lastEvent.getTimeMillis() >= rotationMillis) {
            rotationMillis = lastEvent.getTimeMillis() + RETENTION_MILLIS;
            olderTermsByKey = termsByKey;
            termsByKey = new Long2LongOpenHashMap(olderTermsByKey.size());
        }
        termsByKey.put(key, value);
    }

    private long getValue(long key) {
        return termsByKey.getOrDefault(key, olderTermsByKey.get(key));
    }

    /** Returns whether {@code event} has only rebates, and they are within what {@link #allowRebates} has left. */
    boolean acceptRebates(DeviceEvent event) {
        long key = ~computeKey(event);
        long remainingAmount = getValue(key);
        for (int index = 0; index < event.getChangeCount(); index++) {
            if (!isAmountOnly(event, index) || event.getChangeAmount(index) >= 0) {
                return false;
            }
            remainingAmount += event.getChangeAmount(index);
        }
        termsByKey.put(key, remainingAmount);
        return remainingAmount >= 0;
    }

    private static long toChargeKey(long key) {
        return Hashing.combine(key, 0);
    }

    private static long toSeconds(long millis) {
        return Math.max(0, millis - BenchScenario.START_MILLIS) / 1000;
    }

    /**
     * Returns whether {@code event} is an order's first premium for a slot, and at most what its power can owe and its decision has stated. Relief covers the rest of
     * its slot, so both the change and the order's window must.
     */
    boolean acceptPremium(DeviceEvent event) {
        if (event.getChangeCount() != 1 || !isAmountOnly(event, 0) || event.getChangeAmount(0) <= 0) {
            return false;
        }
        long key = computeKey(event);
        long terms = getValue(key);
        long startMillis = event.getChangeStartMillis(0);
        long endMillis = event.getChangeEndMillis(0);
        long slotStartMillis = endMillis - SLOT_SECONDS * 1000;
        boolean coversRestOfSlot = endMillis % (SLOT_SECONDS * 1000) == 0
                && startMillis < endMillis
                && startMillis >= Math.max(slotStartMillis, event.getTimeMillis())
                && startMillis <= Math.max(slotStartMillis, event.getTimeMillis() + OrderAudit.NOTICE_MILLIS);
        long remainingCharge = getValue(toChargeKey(key)) - event.getChangeAmount(0);
        termsByKey.put(toChargeKey(key), remainingCharge);
        return coversRestOfSlot
                && remainingCharge >= 0
                && toSeconds(startMillis) >= terms >> (2 * FIELD_BITS)
                && toSeconds(endMillis) <= (terms >> FIELD_BITS & FIELD_MASK)
                && event.getChangeAmount(0)
                        <= Units.computeEnergyWh(terms & FIELD_MASK, SLOT_SECONDS) * MAX_CHARGE_PRICE
                && chargedSlotKeys.add(Hashing.combine(key, endMillis));
    }

    private static boolean isAmountOnly(DeviceEvent event, int index) {
        return event.getType() == EventType.RELEASED
                && event.getQueuedWh() == 0
                && event.getPendingReleaseWh() == 0
                && event.getChangeKind(index) == FillKind.RELEASE
                && event.getChangePowerWatts(index) == 0
                && event.getChangeEnergyWh(index) == 0;
    }

    /** The key includes the filled energy, which a premium must not change. */
    private static long computeKey(DeviceEvent event) {
        return Hashing.combine(
                Hashing.combine(Hashing.hashText(event.getDeviceId()), Hashing.hashText(event.getOrderId())),
                event.getFilledWh());
    }
}
