package org.gridmarket.simulation.bench;

import org.gridmarket.core.market.MarketMessage;
import org.gridmarket.core.market.ShardOutput;
import org.gridmarket.core.order.DeviceEvent;

/** Counts the output of a shard that holds a whole network. */
final class CountingOutput implements ShardOutput {
    long eventCount;
    long netImportWh;

    @Override
    public long onEvent(DeviceEvent event) {
        eventCount++;

        for (int index = 0; index < event.getChangeCount(); index++) {
            netImportWh += event.getChangeEnergyWh(index);
        }
        return event.getSequence();
    }

    @Override
    public void onMessage(MarketMessage message) {
        throw new IllegalStateException("market '" + message.recipientId() + "' is not on the benchmark's shard");
    }
}
