package org.gridmarket.faultcheck.workload;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.gridmarket.client.ChargeStream;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.EventSelection;
import org.gridmarket.client.EventSubscription;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.MarketClock;
import org.gridmarket.client.OrderSnapshot;
import org.gridmarket.client.QuoteSubscription;
import org.gridmarket.client.Settlement;
import org.gridmarket.client.ShardState;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.faultcheck.history.Observation;
import org.gridmarket.faultcheck.history.Recorder;
import org.gridmarket.faultcheck.history.Slots;

/** The clients of a run: devices, operators and readers, each on its own thread. It records all that they observe. */
public final class Workload implements AutoCloseable {

    /** Longer than any fault, so that a command without a decision is a violation. */
    public static final Duration CLIENT_TIMEOUT = Duration.ofMinutes(5);

    private static final long FINALITY_POLL_MILLIS = 100;

    private final GridClient client;
    private final TradingClients tradingClients;
    private final Recorder recorder;
    private final PageTraffic pages;
    private final SettingReader settings;
    private final List<Device> allDevices;
    private final boolean expiresEvents;
    private final EventSubscription events;
    private final EventSubscription relayedEvents;
    private final GatewayStream gatewayStream;
    private final FeederTraffic subtree;
    private final QuoteSubscription quotes;
    private final QuoteSubscription relayedQuotes;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<EventSubscription> ownerFeeds = new ArrayList<>();
    private final List<Future<?>> loops = new ArrayList<>();
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private volatile MarketClock clock;

    /** Starts the traffic on a cluster in which {@code scenario} is loaded and no device has sent a command. */
    public Workload(
            ClusterFile cluster,
            GridClient client,
            Recorder recorder,
            CheckScenario scenario,
            WorkloadOptions options) {
        this.client = client;
        this.recorder = recorder;
        pages = new PageTraffic(client, recorder);
        settings = new SettingReader(client, recorder);
        allDevices = new CopyOnWriteArrayList<>(scenario.getDevices());
        if (options.extraWorkloads().contains(ExtraWorkload.TRANSFERS)) {
            allDevices.add(TransferTraffic.DEVICE);
        }
        expiresEvents = options.retention() != null;
        recorder.addObservation(new Observation.SettingsLoaded(scenario.collectSettings()));
        Random seeds = new Random(options.seed());
        clock = Futures.await(client.getQueries().getClock());
        tradingClients = new TradingClients(ClientOptions.of(cluster).withTimeout(CLIENT_TIMEOUT));
        GridClient aggregator = tradingClients.getAggregatorClient();
        recorder.addObservation(new Observation.FeedOpened(TradingClients.AGGREGATOR_PREFIXES));
        relayedEvents = aggregator.subscribeEvents(
                EventSelection.FROM_START,
                (shardId, event) -> recorder.addObservation(new Observation.EventRelayed(event)));
        recorder.addObservation(new Observation.StreamOpened());
        gatewayStream = new GatewayStream(
                cluster,
                tradingClients.getAggregatorToken(),
                tradingClients.getDirectClient()::listUnreachableShardIds,
                event -> recorder.addObservation(new Observation.EventStreamed(event)),
                recorder::writeLine);
        relayedQuotes = aggregator.subscribeQuotes(
                scenario.listFeederIds(),
                quote -> recorder.addObservation(new Observation.QuoteReceived(quote, System.nanoTime())));
        events = tradingClients
                .getDirectClient()
                .subscribeEvents(
                        EventSelection.FROM_START,
                        (shardId, event) -> recorder.addObservation(new Observation.EventDelivered(shardId, event)));
        CommandTraffic commands = new CommandTraffic(
                tradingClients, gatewayStream, recorder, scenario.getDevices(), options, new Random(seeds.nextLong()));
        quotes = tradingClients.getDirectClient().subscribeQuotes(scenario.listFeederIds(), commands::handleQuote);
        Random supplyRandom = new Random(seeds.nextLong());

        startLoop(Duration.ofMillis(20), gatewayStream::maintain);
        startLoop(Duration.ofMillis(5), () -> commands.sendDueCommands(clock.getMarketMillis()));
        startLoop(
                Duration.ofSeconds(2), () -> publishSupply(scenario.drawSupply(clock.getMarketMillis(), supplyRandom)));
        startLoop(
                Duration.ofSeconds(1),
                () -> clock = client.getQueries().getClock().get());
        startLoop(Duration.ofMillis(200), this::sampleFlows);
        startLoop(Duration.ofSeconds(2), this::listOrders);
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
        ChangeSender sender = new ChangeSender(cluster, recorder);
        subtree = startOperators(sender, scenario, commands, seeds);
        startSettingReaders(scenario);
        startLoop(
                Duration.ofMillis(500),
                new MeasurementTraffic(client, recorder, scenario, new Random(~options.seed()))::reportMeasurements);
        AccessTraffic access = new AccessTraffic(tradingClients, recorder, scenario, new Random(options.seed() + 1));
        startLoop(Duration.ofMillis(500), () -> access.sendForbiddenCalls(clock.getMarketMillis()));
        if (options.extraWorkloads().contains(ExtraWorkload.TRANSFERS)) {
            // Its own sequence of random numbers leaves the other workloads' unchanged.
            TransferTraffic transfers =
                    new TransferTraffic(tradingClients, sender, recorder, new Random(options.seed()));
            ownerFeeds.addAll(transfers.getFeeds());
            startLoop(Duration.ofMillis(500), () -> transfers.runTurn(clock.getMarketMillis()));
        }
        if (options.extraWorkloads().contains(ExtraWorkload.NEGATIVE_CAPACITY)) {
            startLoop(Duration.ofSeconds(2), createOperator(sender, scenario, seeds)::overloadNode);
        }
        if (options.extraWorkloads().contains(ExtraWorkload.REPUBLICATION)) {
            Random random = new Random(seeds.nextLong());
            startLoop(
                    Duration.ofMillis(250),
                    () -> publishSupply(scenario.drawRepublication(clock.getMarketMillis(), random)));
        }
    }

    /** Only these serialized calls change the supply point's supply, so none may be refused as {@code SUPERSEDED}. */
    private synchronized void publishSupply(Operation.PublishSupply supply)
            throws InterruptedException, ExecutionException {
        client.getOperations().apply(supply).get();
    }

    private OperatorTraffic createOperator(ChangeSender sender, CheckScenario scenario, Random seeds) {
        return new OperatorTraffic(
                sender, settings, scenario, () -> clock.getMarketMillis(), new Random(seeds.nextLong()));
    }

    /** Returns the operator that switches a feeder. */
    private FeederTraffic startOperators(
            ChangeSender sender, CheckScenario scenario, CommandTraffic commands, Random seeds) {
        Supplier<OperatorTraffic> operators = () -> createOperator(sender, scenario, seeds);
        List<Step> steps = List.of(
                operators.get()::changeLimits,
                operators.get()::changeLimits,
                operators.get()::changePlannedLimit,
                operators.get()::changeMargin,
                operators.get()::changeBaseLoad,
                operators.get()::changeSupply,
                operators.get()::changeEnrolment,
                operators.get()::changeParameter,
                operators.get()::changeToken);
        steps.forEach(step -> startLoop(Duration.ofSeconds(2), step));
        long feederSeed = seeds.nextLong();
        FeederTraffic feeders = new FeederTraffic(sender, recorder, scenario, new Random(feederSeed));
        Consumer<Device> enrolmentListener = device -> {
            allDevices.add(device);
            commands.addDevice(device);
        };
        startLoop(Duration.ofSeconds(20), () -> feeders.addFeeder(enrolmentListener));
        FeederTraffic switches = new FeederTraffic(sender, recorder, scenario, new Random(feederSeed + 1));
        startLoop(Duration.ofSeconds(3), () -> switches.changeNetwork(enrolmentListener));
        return switches;
    }

    private void startSettingReaders(CheckScenario scenario) {
        for (NetworkNode node : scenario.getNetwork().getNodes()) {
            startLoop(Duration.ofSeconds(1), () -> settings.readMarketValues(node.id()));
        }
        for (Device device : scenario.getIdleDevices()) {
            startLoop(Duration.ofMillis(500), () -> settings.readEnrolment(device.id()));
        }
        startLoop(
                Duration.ofMillis(250),
                () -> settings.readControlState(OperatorTraffic.PARAMETER_KEY, OperatorTraffic.TOKEN_NAME));
    }

    private void startLoop(Duration interval, Step step) {
        loops.add(threads.submit(() -> {
            do {
                step.run();
            } while (!stopSignal.await(interval.toMillis(), TimeUnit.MILLISECONDS));
            return true;
        }));
    }

    private void sampleFlows() throws InterruptedException, ExecutionException, TimeoutException {
        recorder.addObservation(new Observation.FlowSampleStarted());
        awaitDelivery(
                events, Maps.transformValues(client.getQueries().listShards().get(), ShardState::historyPosition));
        recorder.addObservation(new Observation.FlowSampleEnded());
    }

    private void listOrders() throws InterruptedException, ExecutionException, TimeoutException {
        recorder.addObservation(new Observation.OrdersRequested());
        OrderSnapshot snapshot = client.getQueries().listOrders().get();
        awaitDelivery(events, snapshot.getPositions());
        recorder.addObservation(
                new Observation.OrdersReceived(ImmutableList.copyOf(snapshot.getDevices()), snapshot.getPositions()));
    }

    /** Throws the failure of any loop or subscription that has ended. */
    public void checkRunning() throws InterruptedException, ExecutionException {
        for (Future<?> task : Iterables.concat(
                loops,
                Lists.transform(ownerFeeds, EventSubscription::getCompletion),
                List.of(
                        events.getCompletion(),
                        relayedEvents.getCompletion(),
                        quotes.getCompletion(),
                        relayedQuotes.getCompletion()))) {
            if (task.isDone()) {
                task.get();
            }
        }
    }

    /** Stops the traffic, waits for every result, reads the whole history again, and returns the closed slots' settlement. */
    public List<SettlementRow> finishRun() throws InterruptedException, ExecutionException, TimeoutException {
        stopSignal.countDown();
        for (Future<?> loop : loops) {
            loop.get();
        }
        subtree.completeSwitch(client);
        tradingClients.awaitIdle();
        gatewayStream.awaitIdle();
        long marketMillis = client.getQueries().listShards().get().values().stream()
                .mapToLong(ShardState::marketMillis)
                .min()
                .orElseThrow();
        awaitFinalSlots(Slots.getStartMillis(marketMillis));
        recorder.addObservation(new Observation.SettlementRequested());
        Settlement settlement =
                client.getQueries().getSettlement(0, Long.MAX_VALUE).get();
        awaitDelivery(events, settlement.positionsByShardId());
        recorder.addObservation(new Observation.SettlementReceived(settlement));
        awaitDelivery(relayedEvents, settlement.positionsByShardId());
        for (EventSubscription feed : ownerFeeds) {
            awaitDelivery(feed, settlement.positionsByShardId());
        }
        gatewayStream.awaitPositions(settlement.positionsByShardId());
        rereadHistory(settlement.positionsByShardId());
        readInvoices(Slots.getStartMillis(marketMillis));
        recorder.addObservation(new Observation.RunEnded(marketMillis));
        return settlement.rows().stream()
                .filter(row -> row.slotStartMillis() < Slots.getStartMillis(marketMillis))
                .toList();
    }

    /** A supply point corrects a slot's settlement only after all its feeders have closed that slot. */
    private void awaitFinalSlots(long endMillis) throws InterruptedException, ExecutionException, TimeoutException {
        long startNanos = System.nanoTime();
        for (String rootId : List.of(CheckScenario.ROOT_ID, CheckScenario.IDLE_ROOT_ID)) {
            while (client.getQueries().getMarket(rootId).get().finalBeforeMillis() < endMillis) {
                if (System.nanoTime() - startNanos > CLIENT_TIMEOUT.toNanos()) {
                    throw new TimeoutException("market '" + rootId + "' has not closed its ended slots");
                }
                Thread.sleep(FINALITY_POLL_MILLIS);
            }
        }
    }

    private void readInvoices(long toMillis) throws InterruptedException, ExecutionException {
        ChargeStream charges = ChargeStream.open(client, 0, toMillis, /* includesPrices= */ false)
                .get();
        while (charges.hasNextPage()) {
            recorder.addObservation(
                    new Observation.ChargesReceived(charges.readPage(threads).get()));
        }
        recorder.addObservation(new Observation.InvoiceEnded(toMillis));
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
        subscription.awaitPositions(positions).get(CLIENT_TIMEOUT.toMinutes(), TimeUnit.MINUTES);
    }

    @Override
    public void close() {
        threads.shutdownNow();
        events.close();
        relayedEvents.close();
        ownerFeeds.forEach(EventSubscription::close);
        gatewayStream.close();
        quotes.close();
        relayedQuotes.close();
        tradingClients.close();
    }
}
