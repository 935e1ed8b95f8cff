package org.gridmarket.faultcheck.workload;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.gridmarket.client.EventSelection;
import org.gridmarket.client.EventSubscription;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.MarketClock;
import org.gridmarket.client.QuoteSubscription;
import org.gridmarket.client.Settlement;
import org.gridmarket.client.ShardState;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.faultcheck.history.Observation;
import org.gridmarket.faultcheck.history.Recorder;
import org.gridmarket.faultcheck.history.Slots;

/** The clients of a run: devices, an operator and readers, each on its own thread. It records all that they observe. */
public final class Workload implements AutoCloseable {

    private static final long DELIVERY_TIMEOUT_MINUTES = 5;

    @FunctionalInterface
    private interface Step {
        void run() throws InterruptedException, ExecutionException, TimeoutException;
    }

    private final GridClient client;
    private final Recorder recorder;
    private final PageTraffic pages;
    private final List<Device> allDevices;
    private final boolean expiresEvents;
    private final EventSubscription events;
    private final QuoteSubscription quotes;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Future<?>> loops = new ArrayList<>();
    private volatile MarketClock clock;
    private volatile boolean isStopping;

    /** Starts the traffic on a cluster in which {@code scenario} is loaded and no device has sent a command. */
    public Workload(GridClient client, Recorder recorder, CheckScenario scenario, WorkloadOptions options) {
        this.client = client;
        this.recorder = recorder;
        pages = new PageTraffic(client, recorder);
        allDevices = scenario.getDevices();
        expiresEvents = options.retention() != null;
        Random seeds = new Random(options.seed());
        clock = Futures.await(client.getQueries().getClock());
        events = client.subscribeEvents(
                EventSelection.FROM_START,
                (shardId, event) -> recorder.addObservation(new Observation.EventDelivered(shardId, event)));
        CommandTraffic commands = new CommandTraffic(
                client, recorder, scenario.getDevices(), options.commandsPerSecond(), new Random(seeds.nextLong()));
        quotes = client.subscribeQuotes(scenario.listFeederIds(), commands::handleQuote);
        OperatorTraffic operator = new OperatorTraffic(client, recorder, scenario, new Random(seeds.nextLong()));

        startLoop(Duration.ofMillis(5), () -> commands.sendDueCommands(clock.getMarketMillis()));
        startLoop(Duration.ofSeconds(2), () -> operator.applyOperations(clock.getMarketMillis()));
        startLoop(
                Duration.ofSeconds(1),
                () -> clock = client.getQueries().getClock().get());
        startLoop(Duration.ofMillis(200), this::sampleFlows);
        // Several readers, so that one unavailable shard does not stop the reads of all others.
        for (List<Device> devices : Lists.partition(scenario.getDevices(), 300)) {
            Random random = new Random(seeds.nextLong());
            startLoop(
                    Duration.ofMillis(200),
                    () -> pages.readPage(
                            devices.get(random.nextInt(devices.size())).id(), random.nextInt(100)));
        }
        if (options.movesMarkets()) {
            startLoop(
                    Duration.ofMillis(300),
                    new MoveTraffic(client, recorder, new Random(seeds.nextLong()))::moveMarket);
        }
    }

    private void startLoop(Duration interval, Step step) {
        loops.add(threads.submit(() -> {
            while (!isStopping) {
                step.run();
                Thread.sleep(interval.toMillis());
            }
            return true;
        }));
    }

    private void sampleFlows() throws InterruptedException, ExecutionException, TimeoutException {
        recorder.addObservation(new Observation.FlowSampleStarted());
        awaitDelivery(
                events, Maps.transformValues(client.getQueries().listShards().get(), ShardState::historyPosition));
        recorder.addObservation(new Observation.FlowSampleEnded());
    }

    /** Throws the failure of any loop or subscription that has ended. */
    public void checkRunning() throws InterruptedException, ExecutionException {
        for (Future<?> task : Iterables.concat(loops, List.of(events.getCompletion(), quotes.getCompletion()))) {
            if (task.isDone()) {
                task.get();
            }
        }
    }

    /** Stops the traffic, waits for every result, reads the whole history again, and returns the closed slots' settlement. */
    public List<SettlementRow> finishRun() throws InterruptedException, ExecutionException, TimeoutException {
        isStopping = true;
        for (Future<?> loop : loops) {
            loop.get();
        }
        client.awaitIdle();
        long marketMillis = client.getQueries().listShards().get().values().stream()
                .mapToLong(ShardState::marketMillis)
                .min()
                .orElseThrow();
        recorder.addObservation(new Observation.SettlementRequested());
        Settlement settlement =
                client.getQueries().getSettlement(0, Long.MAX_VALUE).get();
        awaitDelivery(events, settlement.positionsByShardId());
        recorder.addObservation(new Observation.SettlementReceived(settlement));
        rereadHistory(settlement.positionsByShardId());
        recorder.addObservation(new Observation.RunEnded(marketMillis));
        return settlement.rows().stream()
                .filter(row -> row.slotStartMillis() < Slots.getStartMillis(marketMillis))
                .toList();
    }

    private void rereadHistory(Map<Integer, Long> endPositions)
            throws InterruptedException, ExecutionException, TimeoutException {
        if (expiresEvents) {
            for (Device device : allDevices) {
                pages.rereadEvents(device.id());
            }
            return;
        }
        try (EventSubscription history = client.subscribeEvents(
                EventSelection.FROM_START,
                (shardId, event) -> recorder.addObservation(new Observation.EventRedelivered(event)))) {
            awaitDelivery(history, endPositions);
        }
    }

    private static void awaitDelivery(EventSubscription subscription, Map<Integer, Long> positions)
            throws InterruptedException, ExecutionException, TimeoutException {
        subscription.awaitPositions(positions).get(DELIVERY_TIMEOUT_MINUTES, TimeUnit.MINUTES);
    }

    @Override
    public void close() {
        threads.shutdownNow();
        events.close();
        quotes.close();
    }
}
