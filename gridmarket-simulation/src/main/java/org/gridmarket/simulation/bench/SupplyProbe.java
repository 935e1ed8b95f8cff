package org.gridmarket.simulation.bench;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.QuoteSubscription;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.view.Quote;

/** Times a new supply price, from the operator's call until each feeder's quote shows it at the client. */
final class SupplyProbe {
    private static final int PUBLICATION_COUNT = 20;
    private static final int MIN_FEEDER_COUNT = 2000;
    private static final int MAX_PAUSE_MILLIS = 500;
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record Root(NetworkNode node, List<String> feederIds) {}

    private record PriceChange(long slotStartMillis, int price) {}

    private final GridClient client;
    private final Period latencies = new Period();
    private final Map<String, PriceChange> awaitedChangesByFeederId = new ConcurrentHashMap<>();
    private long publicationNanos;

    SupplyProbe(GridClient client) {
        this.client = client;
    }

    /**
     * Reprices the last open slot of the largest roots at once, as many as have {@value #MIN_FEEDER_COUNT} feeders
     * together, or all. A quote that never changes is a failure.
     */
    Period measureLatencies(Network network, List<NetworkNode> feeders) throws InterruptedException {
        List<Root> roots = selectRoots(network, feeders);
        QuoteSubscription quotes = client.subscribeQuotes(
                roots.stream().flatMap(root -> root.feederIds().stream()).toList(), this::acceptQuote);
        try (quotes) {
            for (int count = 0; count < PUBLICATION_COUNT; count++) {
                // A random pause keeps the publications from following the phase of the ticks.
                Thread.sleep(ThreadLocalRandom.current().nextInt(MAX_PAUSE_MILLIS));
                publishAndAwait(roots);
            }
        }
        return latencies;
    }

    private static List<Root> selectRoots(Network network, List<NetworkNode> feeders) {
        List<Root> roots = new ArrayList<>();
        feeders.stream()
                .map(NetworkNode::id)
                .collect(Collectors.groupingBy(network::getRootId))
                .forEach((rootId, feederIds) -> roots.add(new Root(network.getNode(rootId), feederIds)));
        roots.sort(Comparator.comparingInt(root -> -root.feederIds().size()));
        int rootCount = 0;
        int feederCount = 0;
        while (rootCount < roots.size() && feederCount < MIN_FEEDER_COUNT) {
            feederCount += roots.get(rootCount++).feederIds().size();
        }
        return roots.subList(0, rootCount);
    }

    private void publishAndAwait(List<Root> roots) throws InterruptedException {
        List<Operation> publications = new ArrayList<>();
        Map<String, PriceChange> changesByFeederId = new HashMap<>();
        for (Root root : roots) {
            Quote.SlotPrice slot = Probes.getLastSlot(client, root.node().id());
            PriceChange change = new PriceChange(slot.startMillis(), slot.energyPrice() + 1);
            Tranche tranche = new Tranche(change.price(), root.node().importLimitWatts());
            publications.add(new Operation.PublishSupply(
                    root.node().id(), List.of(new SlotSupply(slot.startMillis(), List.of(tranche)))));
            root.feederIds().forEach(feederId -> changesByFeederId.put(feederId, change));
        }
        long startNanos = System.nanoTime();
        synchronized (this) {
            publicationNanos = startNanos;
            awaitedChangesByFeederId.putAll(changesByFeederId);
        }
        Futures.await(client.getOperations().applyAll(publications));
        while (!awaitedChangesByFeederId.isEmpty() && System.nanoTime() - startNanos < TIMEOUT_NANOS) {
            Thread.sleep(1);
        }
        latencies.failures += awaitedChangesByFeederId.size();
    }

    private synchronized void acceptQuote(Quote quote) {
        PriceChange change = awaitedChangesByFeederId.get(quote.marketId());
        if (change != null
                && quote.slots().stream()
                        .anyMatch(slot -> slot.startMillis() == change.slotStartMillis()
                                && slot.energyPrice() == change.price())) {
            latencies.recordLatency(System.nanoTime() - publicationNanos);
            awaitedChangesByFeederId.remove(quote.marketId());
        }
    }
}
