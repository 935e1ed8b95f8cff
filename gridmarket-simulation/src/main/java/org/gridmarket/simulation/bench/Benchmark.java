package org.gridmarket.simulation.bench;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.EventSelection;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.MarketClock;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.client.Settlement;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.simulation.fleet.Partition;

/** Runs one load machine's clients against a cluster that holds a {@link BenchScenario} and no orders. */
public final class Benchmark implements AutoCloseable {
    /** The operator's calls must outlast any overload that the clients cause. */
    private static final Duration OPERATOR_TIMEOUT = Duration.ofMinutes(5);

    private static final int PENDING_INITIAL_ORDERS_PER_SHARD = 8192;

    /** The time in which every load machine learns that the last book is full. */
    private static final long START_DELAY_MILLIS = 3000;

    private static final long MAX_BOUNDARY_WAIT_MILLIS = TimeUnit.MINUTES.toMillis(5);

    /** Exceeds the difference between two shards' clocks. */
    private static final long CUT_DELAY_MILLIS = 1000;

    /** A limit counts as binding if some slot's flow is this close to it. */
    private static final int BINDING_LOADING_PERMILLE = 950;

    private final BenchScenario scenario;
    private final Workload workload;
    private final Partition partition;
    private final ClusterFile cluster;
    private final Consumer<String> progressListener;
    private final GridClient operator;
    private final List<OperatorScript.Step> script;
    private final OperatorDriver operatorDriver;
    private final MeterDriver meterDriver;
    private final List<BenchClient> clients = new ArrayList<>();
    private final Violations violations;
    private final Map<Total, Long> totals = new EnumMap<>(Total.class);

    public Benchmark(
            BenchScenario scenario,
            Workload workload,
            Partition partition,
            ClusterFile cluster,
            Consumer<String> progressListener) {
        this.scenario = scenario;
        this.workload = workload;
        this.partition = partition;
        this.cluster = cluster;
        this.progressListener = progressListener;
        violations = new Violations(example -> progressListener.accept("Violation of " + example));
        operator = GridClient.create(ClientOptions.of(cluster).withTimeout(OPERATOR_TIMEOUT));
        script = OperatorScript.listSteps(scenario, workload);
        operatorDriver = new OperatorDriver(operator, partition.number() == 1 ? script : List.of(), progressListener);
        meterDriver = new MeterDriver(operator, scenario.getSeed(), progressListener);
    }

    /**
     * Fills the order book, sends the load and completes the checks. Call it once.
     *
     * @param serverPids the processes of all nodes, or none if they are on other machines
     */
    public BenchResult run(Servers servers, List<Long> serverPids) throws InterruptedException {
        checkCluster();
        PartitionChannel channel = new PartitionChannel(
                operator, partition, scenario.listFeederIds().get(0));
        connectClients(channel);
        RoutingTable table = Futures.await(operator.getQueries().getRoutingTable());
        RunChecker checker = createChecker(table);
        LoadDriver driver =
                new LoadDriver(clients.stream().map(client -> client.load).toList());
        LoadObserver observer = new LoadObserver(operator, clients, workload.load(), partition);
        EventSelection selection = fillBook(driver, checker, table.shards().size());
        List<ClientSubscriptions> subscriptions =
                clients.stream().map(client -> client.subscribe(selection)).toList();
        try (CheckerThread thread = new CheckerThread(operator, subscriptions, checker)) {
            thread.awaitFeeds(0);
            long startMillis = selectStartMillis(channel.awaitBarrier());
            MarketClock clock = Futures.await(operator.getQueries().getClock());
            long startNanos = clock.readingNanos() + TimeUnit.MILLISECONDS.toNanos(startMillis - clock.readingMillis());
            ArrivalRecorder recorder = new ArrivalRecorder(workload.load(), startNanos, startMillis);
            checker.startRecording(recorder);
            CompletableFuture<Void> sending = startLoad(driver, startNanos);
            Measurements observed = observer.observeLoad(startNanos, serverPids, progressListener);
            progressListener.accept("Waiting for the last answers and checking the settlement");
            Futures.await(sending);
            driver.awaitPendingCount(0);
            observer.addLateRefusals();
            FinalState finalState = finishChecks(checker, thread, channel);
            return new BenchResult(
                    new BenchResult.Settings(
                            scenario.getDeviceCount(),
                            scenario.getOwners().getClientCount(),
                            scenario.getSeed(),
                            workload,
                            servers,
                            partition.count()),
                    List.of(partition.number()),
                    Measurements.merge(List.of(observed, recorder.getMeasurements(), collectTotals())),
                    finalState);
        }
    }

    @Override
    public void close() {
        clients.forEach(BenchClient::close);
        operator.close();
    }

    private void checkCluster() {
        Set<NetworkNode> emptyNodes = Futures.await(operator.getQueries().listMarkets()).stream()
                .filter(market -> market.liveOrderCount() == 0)
                .map(MarketOverview::node)
                .collect(Collectors.toSet());
        for (NetworkNode node : scenario.getNetwork().getNodes()) {
            if (!emptyNodes.contains(node)) {
                throw new InvalidInputException("market '" + node.id()
                        + "' is missing, differs or already has orders; the benchmark needs a new cluster"
                        + " started on the output of 'bench scenario --devices " + scenario.getDeviceCount()
                        + " --clients " + scenario.getOwners().getClientCount() + " --seed " + scenario.getSeed()
                        + "'");
            }
        }
    }

    private void connectClients(PartitionChannel channel) throws InterruptedException {
        Map<Integer, String> tokensByIndex = new TreeMap<>();
        scenario.getOwners()
                .listClientIndexes(partition)
                .forEach(index -> tokensByIndex.put(index, BenchClient.createToken(operator, index)));
        Function<DeviceProfile, Integer> getOwner =
                profile -> DeviceOwners.parseClientIndex(profile.device().id());
        Map<Integer, List<DeviceProfile>> profilesByIndex = scenario.listFeederIds().parallelStream()
                .flatMap(feederId -> scenario.listProfiles(feederId).stream())
                .filter(profile -> tokensByIndex.containsKey(getOwner.apply(profile)))
                .collect(Collectors.groupingBy(getOwner));
        Set<String> curtailableIds = workload.disturbances().measuresFlows()
                ? Set.copyOf(scenario.listFeederIds())
                : OperatorScript.findCurtailableFeederIds(scenario, script);
        // No load machine may place an order before all have found the cluster empty.
        channel.awaitBarrier();
        FollowerLag.awaitControlState(operator);
        tokensByIndex.forEach((index, token) -> {
            List<DeviceProfile> profiles = profilesByIndex.getOrDefault(index, List.of());
            ClientChecker checker = new ClientChecker(
                    index, profiles.stream().map(DeviceProfile::device).toList(), curtailableIds::contains, violations);
            clients.add(new BenchClient(
                    index, workload.clients().createOptions(cluster, token), profiles, scenario, workload, checker));
        });
    }

    private RunChecker createChecker(RoutingTable table) {
        return new RunChecker(
                clients.stream().map(client -> client.checker).toList(),
                partition.count() == 1
                        ? LimitAudit.createForAllClients(scenario, table::getShardId, violations)
                        : LimitAudit.createForSomeClients(),
                new ChargeAudit(scenario.getParameters().getSlotMillis(), violations));
    }

    /** Returns the selection with which the clients must subscribe. */
    private EventSelection fillBook(LoadDriver driver, RunChecker checker, int shardCount) throws InterruptedException {
        progressListener.accept("Filling the order book");
        long startNanos = System.nanoTime();
        SetUpFeed feed = new SetUpFeed(
                operator, clients.stream().collect(Collectors.toMap(client -> client.index, client -> client.checker)));
        driver.fillBook(PENDING_INITIAL_ORDERS_PER_SHARD * shardCount / partition.count(), () -> {
            clients.forEach(client -> client.checker.throwFailure());
            checker.checkArrivals();
        });
        Total.MAX_BOOK_FILL_MILLIS.addTo(totals, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        if (partition.number() == 1) {
            FollowerLag.awaitCatchUp(operator);
        }
        return feed.stop();
    }

    /** Returns the market time at which the warm-up starts, if the last book was full at {@code fullMillis}. */
    private long selectStartMillis(long fullMillis) {
        long earliestMillis = fullMillis + START_DELAY_MILLIS;
        long startMillis = workload.computeWarmUpStartMillis().orElse(earliestMillis);
        if (startMillis < earliestMillis || startMillis > earliestMillis + MAX_BOUNDARY_WAIT_MILLIS) {
            progressListener.accept("warning: the slot boundary will miss its offset, because the warm-up starts at "
                    + Instant.ofEpochMilli(earliestMillis) + " instead of " + Instant.ofEpochMilli(startMillis)
                    + "; change --set-up-seconds, or the clock start of a remote cluster");
            return earliestMillis;
        }
        progressListener.accept("Starting in " + TimeUnit.MILLISECONDS.toSeconds(startMillis - fullMillis) + " s");
        return startMillis;
    }

    private CompletableFuture<Void> startLoad(LoadDriver driver, long startNanos) {
        LoadProfile profile = workload.load();
        operatorDriver.start(startNanos + TimeUnit.SECONDS.toNanos(profile.warmUpSeconds()));
        if (workload.disturbances().measuresFlows() && partition.number() == 1) {
            meterDriver.start(startNanos, profile.computeTotalSeconds());
        }
        long peakRate = IntStream.range(0, profile.computeTotalSeconds())
                .mapToLong(profile::computeRate)
                .max()
                .orElseThrow();
        return driver.start(startNanos, peakRate / partition.count());
    }

    /** The markets keep serving their queues, so all load machines cut the flows at one time and the charges at one settlement. */
    private FinalState finishChecks(RunChecker checker, CheckerThread thread, PartitionChannel channel)
            throws InterruptedException {
        meterDriver.finish(totals);
        List<Operation.AddLimit> effectiveDeratings = operatorDriver.finish(totals);
        checker.holdEvents();
        long cutMillis = channel.awaitBarrier() + CUT_DELAY_MILLIS;
        Settlement own = partition.number() == 1
                ? Futures.await(operator.getQueries().getSettlement(0, InputBounds.MAX_TIME_MILLIS))
                : new Settlement(List.of(), Map.of(), 0);
        Settlement settlement = new Settlement(own.rows(), channel.broadcastPositions(own.positionsByShardId()), 0);
        thread.awaitFeeds(cutMillis);
        return checker.finish(cutMillis, settlement, effectiveDeratings, totals);
    }

    private Measurements collectTotals() {
        if (partition.number() == 1) {
            Futures.await(operator.getQueries().listMarkets()).forEach(this::countBindingLimit);
        }
        Total.VIOLATIONS.addTo(totals, violations.getTotalCount());
        return new Measurements(Period.createSeconds(workload.load()), totals, violations.listExamples());
    }

    private void countBindingLimit(MarketOverview market) {
        Total total = switch (market.node().kind()) {
            case FEEDER -> Total.BINDING_FEEDERS;
            case SUBSTATION -> Total.BINDING_SUBSTATIONS;
            case GSP -> Total.BINDING_ROOTS;
        };
        total.addTo(totals, market.peakLoadingPermille() >= BINDING_LOADING_PERMILLE ? 1 : 0);
    }
}
