package org.gridmarket.core.fairness;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.order.DeviceTable;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.state.Codec;

/**
 * The energy of early cancelled orders that is left out of their homes' histories. It would count as demand that was served in
 * full, and the home would repay it from its other orders.
 *
 * <p>An exemption is revoked if the device has another order in the cancelled window, so replacing an order gains nothing.
 * Those of a feeder's first night cannot recur, and are final at once.
 */
public final class CancelExemptions {
    /** At an even pace, an order inflated threefold does not get its true need within this share of its window. */
    private static final int MAX_ELAPSED_PERCENT = 33;

    /**
     * An exempt order lacks this share, or its level's shortfall if that is less, so that a home cannot erase its good nights. The
     * lacking share of its energy is also {@linkplain Withdrawals unearned}, which limits how often a home is exempt.
     */
    private static final int MIN_UNFILLED_PPM = IntegerMath.PPM / 3;

    private static final int ENERGY_BITS = Integer.SIZE - 1;

    private final DeviceTable devices;
    private final OrderTable orders;
    private final Rationing rationing;

    /** By {@linkplain #toKey device and direction}, the cancelled order's deadline, shifted left by {@link #ENERGY_BITS}, and its filled Wh. */
    private final Int2LongOpenHashMap exemptions = new Int2LongOpenHashMap(0);

    public CancelExemptions(DeviceTable devices, OrderTable orders, Rationing rationing) {
        this.devices = devices;
        this.orders = orders;
        this.rationing = rationing;
    }

    /** Returns the served energy to record for a finished order: its own unless it is exempt, plus that of an exemption that it revokes. */
    public long finishOrder(int order, long nowSecond) {
        int key = toKey(order);
        long revokedWh =
                !exemptions.isEmpty() && isRevokedBy(key, order) ? exemptions.remove(key) & Integer.MAX_VALUE : 0;
        int shortfallPpm = rationing.getLevelShortfallPpm(order);
        boolean isShort = shortfallPpm > 0 || rationing.expectsFirstDayShortage(orders.getDirection(order));
        if (!isShort || !isExempt(order, shortfallPpm, nowSecond)) {
            return revokedWh + orders.getFilledWh(order);
        }
        if (shortfallPpm > 0) {
            exemptions.put(key, (orders.getDeadline(order) << ENERGY_BITS) | orders.getFilledWh(order));
        }
        return revokedWh;
    }

    private boolean isExempt(int order, int levelShortfallPpm, long nowSecond) {
        if (!orders.isCancelled(order) || orders.getFilledWh(order) == 0) {
            return false;
        }
        orders.updateElapsedPercent(order, nowSecond);
        return orders.getElapsedPercent(order) <= MAX_ELAPSED_PERCENT
                && (long) orders.getUnfilledWh(order) * IntegerMath.PPM
                        >= (long) orders.getEnergyWh(order) * Math.min(levelShortfallPpm, MIN_UNFILLED_PPM);
    }

    private int toKey(int order) {
        return orders.getDevice(order) * 2 + orders.getDirection(order).getIndex();
    }

    private long getDeadline(int key) {
        return exemptions.get(key) >> ENERGY_BITS;
    }

    private boolean isRevokedBy(int key, int order) {
        return toKey(order) == key && orders.getEarliestStart(order) < getDeadline(key);
    }

    /** Forgets the exemptions that no live order, and none placed from {@code nowSecond} on, can revoke. */
    public void removeFinal(long nowSecond) {
        exemptions.keySet().removeIf((int key) -> getDeadline(key) <= nowSecond && !hasRevokingOrder(key));
        exemptions.trim();
    }

    private boolean hasRevokingOrder(int key) {
        int order = orders.getFirstOfHome(devices.getHome(key / 2));
        while (order != OrderTable.NONE && !isRevokedBy(key, order)) {
            order = orders.getNextOfHome(order);
        }
        return order != OrderTable.NONE;
    }

    public void transfer(Codec codec) {
        int[] keys = exemptions.keySet().toIntArray();
        Arrays.sort(keys);
        for (int key : codec.transferDeltas(keys)) {
            exemptions.put(key, codec.transfer(exemptions.get(key)));
        }
    }
}
