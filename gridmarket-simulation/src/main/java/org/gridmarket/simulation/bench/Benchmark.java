package org.gridmarket.simulation.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gridmarket.client.ChargeAudit;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.EventSelection;
import org.gridmarket.client.EventSubscription;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.QuoteSubscription;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.client.Settlement;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Limits;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.simulation.fleet.Partition;

/** Runs one load machine's part of the benchmark against a cluster that holds a {@link BenchScenario} and no orders. */
public final class Benchmark implements AutoCloseable {
    private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(5);
    private static final int MAX_PENDING_COMMANDS = 2_000_000;

    /** Lets waiting releases execute, so that no headroom moves between shards while their events are cut. */
    private static final Duration SETTLING_TIME = Duration.ofSeconds(2);

    /** A limit counts as binding if some slot's flow is this close to it. */
    private static final int BINDING_LOADING_PERMILLE = 950;

    private record Shard(List<String> feederIds, ShardLoad load, ShardChecker checker) {}

    private final BenchScenario scenario;
    private final LoadProfile profile;
    private final Partition partition;
    private final Consumer<String> progressListener;
    private final GridClient client;
    private final Violations violations = new Violations();
    private final ChargeAudit chargeAudit;
    private final Map<Integer, Shard> shardsById = new ConcurrentSkipListMap<>();
    private final Map<String, ShardChecker> checkersByFeederId = new HashMap<>();
    private final Map<Total, Long> totals = new EnumMap<>(Total.class);
    private final List<Period> seconds;
    private long sampledRefusalCount;

    public Benchmark(
            BenchScenario scenario,
            LoadProfile profile,
            Partition partition,
            ClientOptions options,
            Consumer<String> progressListener) {
        this.scenario = scenario;
        this.profile = profile;
        this.partition = partition;
        this.progressListener = progressListener;
        client = GridClient.create(options.withTimeout(COMMAND_TIMEOUT).withMaxPendingCommands(MAX_PENDING_COMMANDS));
        chargeAudit = new ChargeAudit(scenario.getParameters().getSlotMillis(), violations);
        seconds = Period.createSeconds(profile);
    }

    /**
     * Fills the order book, sends the load and completes the checks. Call it once.
     *
     * @param serverPids the processes of all nodes, or none if they are on other machines
     */
    public BenchResult run(Servers servers, List<Long> serverPids) throws InterruptedException {
        List<Map.Entry<Integer, List<String>>> allShards = listFeedersByShard();
        prepareShards(allShards);
        List<String> feederIds = shardsById.values().stream()
                .flatMap(shard -> shard.feederIds().stream())
                .toList();
        LoadDriver driver = new LoadDriver(
                client, shardsById.values().stream().map(Shard::load).toList());
        try (EventSubscription events = client.subscribeEvents(
                        partition.count() == 1
                                ? EventSelection.FROM_START
                                : EventSelection.FROM_START.withFeeders(feederIds),
                        (shardId, event) -> getChecker(event.getFeederId()).acceptEvent(shardId, event));
                QuoteSubscription quotes = client.subscribeQuotes(
                        feederIds, quote -> getChecker(quote.marketId()).acceptQuote(quote))) {
            fillBook(driver);
            long startNanos = partition.count() == 1
                    ? System.nanoTime()
                    : StartBarrier.awaitStartNanos(client, scenario, allShards.subList(0, partition.count()));
            long peakRate = IntStream.range(0, seconds.size())
                    .mapToLong(profile::computeRate)
                    .max()
                    .orElseThrow();
            CompletableFuture<Void> sending =
                    driver.start(startNanos, peakRate * scenario.computeTrafficShare(feederIds));
            observeLoad(startNanos, serverPids);
            progressListener.accept("Waiting for the last answers and checking the settlement");
            Futures.await(sending);
            client.awaitIdle();
            if (quotes.getCompletion().isDone()) {
                Futures.await(quotes.getCompletion());
            }
            return new BenchResult(
                    new BenchResult.Settings(
                            scenario.getDeviceCount(), scenario.getSeed(), profile, servers, partition.count()),
                    List.of(partition.number()),
                    collectMeasurements(finishChecks(events)));
        }
    }

    @Override
    public void close() {
        client.close();
    }

    private List<Map.Entry<Integer, List<String>>> listFeedersByShard() {
        RoutingTable table = Futures.await(client.getQueries().getRoutingTable());
        Map<Integer, List<String>> feederIdsByShardId = new TreeMap<>();
        for (NetworkNode node : scenario.getNetwork().getNodes()) {
            if (!table.markets().containsKey(node.id())) {
                throw createScenarioMismatch(node.id());
            }
            if (node.kind() == NodeKind.FEEDER) {
                feederIdsByShardId
                        .computeIfAbsent(table.getShardId(node.id()), id -> new ArrayList<>())
                        .add(node.id());
            }
        }
        return List.copyOf(feederIdsByShardId.entrySet());
    }

    private void prepareShards(List<Map.Entry<Integer, List<String>>> shards) {
        Limits.checkRange(
                "partition count, which is at most the number of shards with feeders,",
                partition.count(),
                1,
                shards.size());
        IntStream.range(0, shards.size())
                .filter(index -> index % partition.count() == partition.number() - 1)
                .parallel()
                .mapToObj(shards::get)
                .forEach(entry -> shardsById.put(entry.getKey(), createShard(entry.getKey(), entry.getValue())));
        shardsById
                .values()
                .forEach(shard -> shard.feederIds().forEach(id -> checkersByFeederId.put(id, shard.checker())));
        for (MarketOverview market : listMarkets()) {
            boolean hasOrders = market.node().kind() == NodeKind.FEEDER && market.liveOrderCount() > 0;
            if (hasOrders
                    || !market.node()
                            .equals(scenario.getNetwork().findNode(market.node().id()))) {
                throw createScenarioMismatch(market.node().id());
            }
        }
    }

    private Shard createShard(int shardId, List<String> feederIds) {
        List<DeviceProfile> profiles = feederIds.stream()
                .flatMap(id -> scenario.listProfiles(id).stream())
                .toList();
        List<Device> devices = profiles.stream().map(DeviceProfile::device).toList();
        long seed = Hashing.combine(scenario.getSeed(), Hashing.hashText("shard " + shardId));
        return new Shard(
                feederIds,
                new ShardLoad(
                        profiles, seed, profile, scenario.computeTrafficShare(feederIds), client::send, violations),
                new ShardChecker(scenario, feederIds, devices, chargeAudit, violations));
    }

    private void fillBook(LoadDriver driver) throws InterruptedException {
        progressListener.accept("Filling the order book");
        long startNanos = System.nanoTime();
        driver.fillBook();
        sampledRefusalCount = client.getOverloadRefusalCount();
        Total.MAX_BOOK_FILL_MILLIS.addTo(totals, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        // Promotes the checks' new state now, so that young collections do not copy it while latency is measured.
        System.gc();
        if (partition.count() == 1) {
            FollowerLag.awaitCatchUp(client);
        }
    }

    private void observeLoad(long startNanos, List<Long> serverPids) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(startNanos - System.nanoTime());
        progressListener.accept("Warming up for " + profile.warmUpSeconds() + " s");
        sampleRefusals(startNanos, 0, profile.warmUpSeconds());
        progressListener.accept("Measuring for " + profile.durationSeconds() + " s");
        ResourceSampler resources = new ResourceSampler(serverPids);
        shardsById.values().forEach(shard -> shard.checker().startMeasuring());
        int lastStepIndex = profile.rates().size() - 1;
        for (int stepIndex = 0; stepIndex < lastStepIndex; stepIndex++) {
            int endSecond = profile.computeStepStartSecond(stepIndex + 1);
            sampleRefusals(startNanos, profile.computeStepStartSecond(stepIndex), endSecond);
            sampleFollowerLag(endSecond);
        }
        sampleRefusals(startNanos, profile.computeStepStartSecond(lastStepIndex), seconds.size());
        shardsById.values().forEach(shard -> shard.checker().stopMeasuring());
        resources.addUsage(totals);
        sampleFollowerLag(seconds.size());
    }

    private void sampleFollowerLag(int endSecond) {
        if (partition.number() == 1) {
            seconds.get(endSecond - 1).followerLagEntries = FollowerLag.readMaxEntryCount(client);
        }
    }

    private void sampleRefusals(long startNanos, int fromSecond, int toSecond) throws InterruptedException {
        for (int second = fromSecond; second < toSecond; second++) {
            TimeUnit.NANOSECONDS.sleep(startNanos + TimeUnit.SECONDS.toNanos(second + 1L) - System.nanoTime());
            seconds.get(second).overloadRefusals += takeRefusalCount();
        }
    }

    /** Returns the overload refusals since the previous call. */
    private long takeRefusalCount() {
        long previousCount = sampledRefusalCount;
        sampledRefusalCount = client.getOverloadRefusalCount();
        return sampledRefusalCount - previousCount;
    }

    /** Cuts each shard's events where its settlement ends, and returns the parents' flows at that cut. */
    private List<FlowSteps> finishChecks(EventSubscription events) throws InterruptedException {
        Thread.sleep(SETTLING_TIME.toMillis());
        shardsById.values().forEach(shard -> shard.checker().holdEvents());
        // The subscription has a position on each shard that has had one of the feeders.
        Settlement settlement = Futures.await(
                client.getQueries().getSettlement(events.getPositions().keySet(), 0, Limits.MAX_TIME_MILLIS));
        Futures.await(events.awaitPositions(settlement.positionsByShardId()));
        List<FlowSteps> flows = new ArrayList<>();
        shardsById
                .values()
                .forEach(shard -> flows.addAll(shard.checker().finish(settlement.positionsByShardId(), totals)));
        chargeAudit.compare(
                settlement.rows(),
                scenario.getNetwork().getNodes().stream()
                        .filter(node -> node.kind() == NodeKind.FEEDER && !checkersByFeederId.containsKey(node.id()))
                        .map(NetworkNode::id)
                        .collect(Collectors.toSet()));
        return flows;
    }

    private Measurements collectMeasurements(List<FlowSteps> flows) {
        for (MarketOverview market : listMarkets()) {
            Total total = switch (market.node().kind()) {
                case FEEDER -> Total.BINDING_FEEDERS;
                case SUBSTATION -> Total.BINDING_SUBSTATIONS;
                case GSP -> Total.BINDING_ROOTS;
            };
            total.addTo(totals, market.peakLoadingPermille() >= BINDING_LOADING_PERMILLE ? 1 : 0);
        }
        Total.VIOLATIONS.addTo(totals, violations.getTotalCount());
        seconds.get(seconds.size() - 1).overloadRefusals += takeRefusalCount();
        List<Measurements> parts =
                new ArrayList<>(List.of(new Measurements(seconds, totals, flows, violations.listExamples())));
        shardsById.values().forEach(shard -> parts.add(shard.load().getMeasurements()));
        return Measurements.merge(parts);
    }

    private List<MarketOverview> listMarkets() {
        return shardsById.keySet().stream()
                .flatMap(shardId -> Futures.await(client.getQueries().listMarkets(shardId)).stream())
                .toList();
    }

    private ShardChecker getChecker(String feederId) {
        return Objects.requireNonNull(checkersByFeederId.get(feederId), feederId);
    }

    private InvalidInputException createScenarioMismatch(String marketId) {
        return new InvalidInputException(
                "market '" + marketId + "' is missing, differs or already has orders; the benchmark needs a new cluster"
                        + " started on the output of 'bench scenario --devices " + scenario.getDeviceCount()
                        + " --seed " + scenario.getSeed() + "'");
    }
}
