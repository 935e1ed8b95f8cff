package org.gridmarket.simulation.bench;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.gridmarket.client.EventSelection;
import org.gridmarket.client.EventSubscription;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.core.view.Quote;

/** Times the paths beside the order path on a benchmark's cluster. Each measurement returns one line of figures. */
public final class Probes {
    private final GridClient client;
    private final Network network;
    private final List<NetworkNode> feeders;

    public Probes(GridClient client) {
        this.client = client;
        network = new Network(Futures.await(client.getQueries().listMarkets()).stream()
                .map(MarketOverview::node)
                .toList());
        feeders = network.getNodes().stream()
                .filter(node -> node.kind() == NodeKind.FEEDER)
                .toList();
        if (feeders.isEmpty()) {
            throw new InvalidInputException("the cluster has no feeder to probe");
        }
    }

    /** Replaces the supply of one distant slot. It can run during a benchmark. */
    public String measureSupplyChange() throws InterruptedException {
        return formatLatencies(new SupplyProbe(client).measureLatencies(network, feeders));
    }

    /** Enrols devices and trades, which a running benchmark would report as violations. */
    public String measureHeadroomTransfer() throws InterruptedException {
        return formatLatencies(new HeadroomProbe(client).measureLatencies(feeders));
    }

    /** Receives and decodes every stored event. */
    public String measureEventCatchUp() {
        Map<Integer, Long> endPositions = getEndPositions(client);
        LongAdder eventCount = new LongAdder();
        long startNanos = System.nanoTime();
        try (EventSubscription events =
                client.subscribeEvents(EventSelection.FROM_START, (shardId, event) -> eventCount.increment())) {
            Futures.await(events.awaitPositions(endPositions));
        }
        return String.format(
                Locale.ROOT, "%d events in %.1f s", eventCount.sum(), (System.nanoTime() - startNanos) / 1e9);
    }

    static Map<Integer, Long> getEndPositions(GridClient client) {
        return Futures.await(client.getQueries().listShards()).entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().historyPosition()));
    }

    static Quote.SlotPrice getLastSlot(GridClient client, String marketId) {
        List<Quote.SlotPrice> slots =
                Futures.await(client.getQueries().getQuote(marketId)).slots();
        if (slots.isEmpty()) {
            throw new InvalidInputException("market '" + marketId + "' has no open slot");
        }
        return slots.get(slots.size() - 1);
    }

    private static String formatLatencies(Period latencies) {
        return String.format(
                Locale.ROOT,
                "%d samples, %d failures, p50 %.0f ms, p99 %.0f ms, maximum %.0f ms",
                latencies.getCommandCount(),
                latencies.failures,
                latencies.computeLatencyMillis(50),
                latencies.computeLatencyMillis(99),
                latencies.computeLatencyMillis(100));
    }
}
