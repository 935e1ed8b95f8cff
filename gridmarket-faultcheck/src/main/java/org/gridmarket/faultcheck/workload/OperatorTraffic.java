package org.gridmarket.faultcheck.workload;

import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.ShardState;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.faultcheck.history.Observation;
import org.gridmarket.faultcheck.history.Recorder;
import org.gridmarket.faultcheck.history.Slots;

/** Publishes supply and changes limits, one operation at a time. */
final class OperatorTraffic {
    /** A change that is still pending after this many reads keeps the looser limits in the check. */
    private static final int MAX_READ_COUNT = 30;

    private static final long READ_INTERVAL_MILLIS = 200;

    private final GridClient client;
    private final Recorder recorder;
    private final CheckScenario scenario;
    private final Random random;

    OperatorTraffic(GridClient client, Recorder recorder, CheckScenario scenario, Random random) {
        this.client = client;
        this.recorder = recorder;
        this.scenario = scenario;
        this.random = random;
    }

    void applyOperations(long marketMillis) throws InterruptedException, ExecutionException {
        client.getOperations().apply(scenario.drawSupply(marketMillis, random)).get();
        Operation.SetLimit limit = drawLimit(marketMillis);
        recorder.addObservation(new Observation.LimitRequested(limit));
        client.getOperations().apply(limit).get();
        for (int readCount = 0; readCount < MAX_READ_COUNT; readCount++) {
            MarketDetail market =
                    client.getQueries().getMarket(limit.marketId()).get();
            if (!market.overview().changeStatus().isPending()) {
                long latestMillis = client.getQueries().listShards().get().values().stream()
                        .mapToLong(ShardState::marketMillis)
                        .max()
                        .orElseThrow();
                recorder.addObservation(new Observation.LimitEffective(limit, listFutureLimits(market, latestMillis)));
                return;
            }
            Thread.sleep(READ_INTERVAL_MILLIS);
        }
    }

    private static List<Observation.SlotLimits> listFutureLimits(MarketDetail market, long marketMillis) {
        return market.slots().stream()
                .filter(slot -> slot.startMillis() > marketMillis)
                .map(slot -> new Observation.SlotLimits(
                        slot.startMillis(),
                        slot.importFlow().limitWatts(),
                        slot.exportFlow().limitWatts()))
                .toList();
    }

    /** Draws a level of the tree first, so that parents change as often as feeders. */
    private Operation.SetLimit drawLimit(long marketMillis) {
        NodeKind kind = NodeKind.values()[random.nextInt(NodeKind.values().length)];
        List<NetworkNode> nodes = scenario.getNetwork().getNodes().stream()
                .filter(node -> node.kind() == kind)
                .toList();
        NetworkNode node = nodes.get(random.nextInt(nodes.size()));
        long startMillis = Slots.getStartMillis(marketMillis) + random.nextInt(4) * Slots.LENGTH_MILLIS;
        return new Operation.SetLimit(
                node.id(),
                startMillis,
                startMillis + random.nextInt(1, 3) * Slots.LENGTH_MILLIS,
                node.importLimitWatts() * random.nextInt(40, 130) / 100,
                node.exportLimitWatts() * random.nextInt(40, 130) / 100);
    }
}
