package org.gridmarket.server.monitoring;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.Predicate;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.ShardObserver;
import org.gridmarket.shard.ShardRouting;

/** Counts curtailments on their shard's leader only, so that neither a follower nor a replayed log repeats them. */
public final class CurtailmentCounter implements ShardObserver {
    private final Counter events;
    private final Counter energyWh;
    private volatile Predicate<String> leadsMarket = marketId -> false;

    public CurtailmentCounter(MeterRegistry registry) {
        events = Counter.builder("gridmarket.curtailments")
                .description("Curtailments of an order")
                .register(registry);
        energyWh = Counter.builder("gridmarket.curtailed.wh")
                .description("Firm energy curtailed")
                .register(registry);
    }

    public void startCounting(ShardHost host, ShardRouting routing) {
        leadsMarket = marketId -> host.listReplicas().stream()
                .anyMatch(replica ->
                        replica.findLeader() != null && replica.getShardId() == routing.findShardId(marketId));
    }

    @Override
    public void onEvent(DeviceEvent event) {
        if (event.getType() == EventType.CURTAILED && leadsMarket.test(event.getFeederId())) {
            events.increment();
            for (int index = 0; index < event.getChangeCount(); index++) {
                if (event.getChangeKind(index) == FillKind.CURTAILMENT) {
                    energyWh.increment(Math.abs(event.getChangeEnergyWh(index)));
                }
            }
        }
    }
}
