package org.gridmarket.faultcheck.workload;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.faultcheck.history.Observation;
import org.gridmarket.faultcheck.history.Recorder;

/** Meters on one feeder and one substation, so that the other nodes keep their full capacity. Their readings arrive out of order. */
final class MeasurementTraffic {
    private static final long MAX_DELAY_MILLIS = 45_000;

    private final GridClient client;
    private final Recorder recorder;
    private final Random random;
    private final List<NetworkNode> nodes;
    private final Map<String, Long> acknowledgedMillisByMarketId = new HashMap<>();

    MeasurementTraffic(GridClient client, Recorder recorder, CheckScenario scenario, Random random) {
        this.client = client;
        this.recorder = recorder;
        this.random = random;
        nodes = List.of(NodeKind.FEEDER, NodeKind.SUBSTATION).stream()
                .map(scenario::listNodes)
                .map(candidates -> candidates.get(random.nextInt(candidates.size())))
                .toList();
    }

    void reportMeasurements() throws InterruptedException, ExecutionException {
        for (NetworkNode node : nodes) {
            MarketOverview market =
                    client.getQueries().getMarket(node.id()).get().overview();
            Long acknowledgedMillis = acknowledgedMillisByMarketId.get(node.id());
            if (acknowledgedMillis != null) {
                recorder.addObservation(
                        new Observation.MeasurementRead(node.id(), acknowledgedMillis, market.measurement()));
            }
            long timeMillis = client.getQueries().getClock().get().readingMillis() - random.nextLong(MAX_DELAY_MILLIS);
            long watts =
                    market.flowWatts() + random.nextLong(-node.exportLimitWatts() / 2, node.importLimitWatts() / 4);
            try {
                client.getOperations()
                        .apply(new Operation.ReportMeasurement(node.id(), timeMillis, watts))
                        .get();
                acknowledgedMillisByMarketId.merge(node.id(), timeMillis, Math::max);
            } catch (ExecutionException exception) {
                // A node's clock can be over a minute of market time ahead of the shard's.
                if (!(exception.getCause() instanceof InvalidInputException)) {
                    throw exception;
                }
            }
        }
    }
}
