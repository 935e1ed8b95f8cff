package org.gridmarket.core.market;

import org.gridmarket.core.Units;
import org.gridmarket.core.book.Feeder;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.order.DeviceTable;

/** Estimates the heap that markets take. Books and devices are measured; journal/bug-43-heap-exhaustion.md calibrates the rest. */
public final class MemoryModel {
    /** A device with ids of ordinary length and one order, for planning. */
    public static final long TRADING_DEVICE_BYTES = 300;

    private static final long MARKET_BYTES = 7400;
    private static final long CHILD_BYTES = 5000;
    private static final int MAX_PACKED_SLOT_SECONDS = 300;
    private static final SlotBytes SLOT_BYTES = new SlotBytes(620, 315);
    private static final SlotBytes PACKED_SLOT_BYTES = new SlotBytes(365, 60);

    /** The shard's index, the order index and the policy's account. */
    private static final long DEVICE_INDEX_BYTES = 95;

    private record SlotBytes(long perMarket, long perChild) {}

    private MemoryModel() {}

    /** Returns the memory of a market without devices. */
    public static long estimateMarketBytes(MarketParameters parameters, int childCount) {
        long slotSeconds = parameters.getSlotMillis() / 1000;
        long slotCount = (long) Units.SECONDS_PER_HOUR * parameters.get(Parameter.HORIZON_HOURS) / slotSeconds + 1;
        SlotBytes slotBytes = slotSeconds <= MAX_PACKED_SLOT_SECONDS ? PACKED_SLOT_BYTES : SLOT_BYTES;
        return MARKET_BYTES
                + slotCount * slotBytes.perMarket
                + childCount * (CHILD_BYTES + slotCount * slotBytes.perChild);
    }

    static long estimateBytes(MarketParameters parameters, Market market) {
        if (!(market.getAllocator() instanceof Feeder feeder)) {
            return estimateMarketBytes(parameters, market.listChildIds().size());
        }
        DeviceTable devices = feeder.getDevices();
        return estimateMarketBytes(parameters, 0)
                + feeder.getQueries().estimateBookBytes()
                + devices.getAllocatedBytes()
                + DEVICE_INDEX_BYTES * devices.getDeviceCount();
    }
}
