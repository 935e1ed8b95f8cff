package org.gridmarket.core.market;

import java.util.List;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.core.view.Explanation;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.core.view.Quote;
import org.jspecify.annotations.Nullable;

/** Read access to a shard, on the shard's thread. A {@code find} method returns null for an unknown id. */
@SuppressWarnings("DoNotCallSuggester")
public final class ShardQueries {
    public long getMarketMillis() {
        throw new UnsupportedOperationException();
    }

    public MarketParameters getParameters() {
        throw new UnsupportedOperationException();
    }

    public List<String> listMarketIds() {
        throw new UnsupportedOperationException();
    }

    public List<MarketOverview> listMarkets() {
        throw new UnsupportedOperationException();
    }

    /** Returns the last tick's quote. Its age is as of the last stamp; the caller adds the time since then. */
    public @Nullable Quote findQuote(String marketId) {
        throw new UnsupportedOperationException();
    }

    public @Nullable MarketDetail findMarket(String marketId) {
        throw new UnsupportedOperationException();
    }

    public @Nullable DeviceDetail findDevice(String deviceId) {
        throw new UnsupportedOperationException();
    }

    public @Nullable Explanation findExplanation(String deviceId, String orderId) {
        throw new UnsupportedOperationException();
    }

    /** Returns a feeder's devices in order of enrolment, removed ones included. */
    public List<Device> listDevices(String feederId) {
        throw new UnsupportedOperationException();
    }

    /** Returns the devices of a home. It scans every home of the shard. */
    public List<DeviceDetail> listHomeDevices(String homeId) {
        throw new UnsupportedOperationException();
    }

    /**
     * Returns the summed rows of this shard's feeders for the retained and open slots that start in {@code
     * [fromMillis, toMillis)}, ordered by slot and node. They cover exactly the events emitted so far.
     */
    public List<SettlementRow> listSettlement(long fromMillis, long toMillis) {
        throw new UnsupportedOperationException();
    }
}
