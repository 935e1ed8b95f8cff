package org.gridmarket.simulation.bench;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    private static final int MAX_PAUSE_MILLIS = 500;
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final GridClient client;
    private final Period latencies = new Period();
    private final Set<String> awaitedFeederIds = ConcurrentHashMap.newKeySet();
    private long publicationNanos;
    private long slotStartMillis;
    private int price;

    SupplyProbe(GridClient client) {
        this.client = client;
    }

    /** Reprices the last open slot of the root with the most feeders. A quote that never changes is a failure. */
    Period measureLatencies(Network network, List<NetworkNode> feeders) throws InterruptedException {
        Map<String, List<String>> feederIdsByRootId =
                feeders.stream().map(NetworkNode::id).collect(Collectors.groupingBy(network::getRootId));
        List<String> feederIds = Collections.max(feederIdsByRootId.values(), Comparator.comparingInt(List::size));
        NetworkNode root = network.getNode(network.getRootId(feederIds.get(0)));
        QuoteSubscription quotes = client.subscribeQuotes(feederIds, this::acceptQuote);
        try (quotes) {
            for (int count = 0; count < PUBLICATION_COUNT; count++) {
                // A random pause keeps the publications from following the phase of the ticks.
                Thread.sleep(ThreadLocalRandom.current().nextInt(MAX_PAUSE_MILLIS));
                publishAndAwait(root, feederIds);
            }
        }
        return latencies;
    }

    private void publishAndAwait(NetworkNode root, List<String> feederIds) throws InterruptedException {
        Quote.SlotPrice slot = Probes.getLastSlot(client, root.id());
        Tranche tranche = new Tranche(slot.energyPrice() + 1, root.importLimitWatts());
        long startNanos = System.nanoTime();
        synchronized (this) {
            publicationNanos = startNanos;
            slotStartMillis = slot.startMillis();
            price = tranche.price();
            awaitedFeederIds.addAll(feederIds);
        }
        Futures.await(client.getOperations()
                .apply(new Operation.PublishSupply(
                        root.id(), List.of(new SlotSupply(slot.startMillis(), List.of(tranche))))));
        while (!awaitedFeederIds.isEmpty() && System.nanoTime() - startNanos < TIMEOUT_NANOS) {
            Thread.sleep(1);
        }
        latencies.failures += awaitedFeederIds.size();
    }

    private synchronized void acceptQuote(Quote quote) {
        if (quote.slots().stream()
                        .anyMatch(slot -> slot.startMillis() == slotStartMillis && slot.energyPrice() == price)
                && awaitedFeederIds.contains(quote.marketId())) {
            latencies.recordLatency(System.nanoTime() - publicationNanos);
            awaitedFeederIds.remove(quote.marketId());
        }
    }
}
