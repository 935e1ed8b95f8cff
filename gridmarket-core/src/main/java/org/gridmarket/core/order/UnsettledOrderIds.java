package org.gridmarket.core.order;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.state.Codec;

/**
 * The ids of ended orders that have postings in open slots, which their devices cannot reuse yet. It keeps 47 bits of
 * each id's hash beside the device, so a collision can only refuse an order of that same device.
 */
public final class UnsettledOrderIds {
    private static final long ENTRY_BYTES = 24;

    /** The epoch second, unsigned, at which each id becomes free. */
    private final Long2IntOpenHashMap expiries = new Long2IntOpenHashMap(0);

    private static long toKey(int device, String orderId) {
        return Hashing.hashText(orderId) * InputBounds.MAX_DEVICES_PER_FEEDER + device;
    }

    public void add(int device, String orderId, long untilSecond) {
        expiries.put(toKey(device, orderId), (int) untilSecond);
    }

    public boolean isUnsettled(int device, String orderId, long second) {
        return Integer.toUnsignedLong(expiries.get(toKey(device, orderId))) > second;
    }

    /** Passes every row that may have an id here to {@code action}. A key lacks the highest bit of its row. */
    public void forEachDevice(IntConsumer action) {
        expiries.keySet().forEach((long key) -> {
            int device = Math.floorMod(key, InputBounds.MAX_DEVICES_PER_FEEDER);
            action.accept(device);
            action.accept(device + InputBounds.MAX_DEVICES_PER_FEEDER);
        });
    }

    public void removeSettled(long second) {
        expiries.values().removeIf((int expiry) -> Integer.toUnsignedLong(expiry) <= second);
        expiries.trim();
    }

    public void readOrWriteFields(Codec codec) {
        long[] keys = expiries.keySet().toLongArray();
        Arrays.sort(keys);
        for (long key : codec.readOrWriteField(keys)) {
            expiries.put(key, codec.readOrWriteField(expiries.get(key)));
        }
    }

    public long estimateMemoryBytes() {
        return ENTRY_BYTES * expiries.size();
    }
}
