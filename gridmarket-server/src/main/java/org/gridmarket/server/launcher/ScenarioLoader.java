package org.gridmarket.server.launcher;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.gridmarket.client.ChangeOptions;
import org.gridmarket.client.ChangeOrigin;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.Operations;
import org.gridmarket.control.MarketDefinitions;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceBound;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.protocol.control.BaseLoadFile;
import org.gridmarket.protocol.control.BeginLoadRequest;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.FinishLoadRequest;
import org.gridmarket.protocol.control.Load;
import org.gridmarket.protocol.control.Parameters;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.ScheduledOperations;
import org.gridmarket.scenario.UploadFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads a scenario into a running cluster. Every step is idempotent, so an interrupted load is simply run again. */
public final class ScenarioLoader {
    /** Devices per batch. One batch is in flight while the next is read. */
    private static final int BATCH_ROW_COUNT = 250_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(ScenarioLoader.class);

    private static final int MAX_CONCURRENT_CALLS = 32;

    /** Bounds the memory of the encoded requests. */
    private static final int FORECAST_BATCH_SIZE = 10_000;

    private static final long HOUR_MILLIS = 3_600_000;

    private final Scenario scenario;
    private final Map<String, Integer> deviceCountsByFeederId = new HashMap<>();

    /** A sum, so that it does not depend on the order of rows. */
    private long scenarioHash;

    private long minPowerHash;
    private int omissionCount;
    private long futurePublicationCount;

    /** Reads all devices, so that bad input fails before any cluster changes. */
    public ScenarioLoader(Scenario scenario) {
        this.scenario = scenario;
        scenario.getNetwork().getNodes().forEach(this::addNode);
        scenario.forEachDevice(this::addDevice);
    }

    /**
     * Loads the network, devices and base load, and the supply and limits known at the cluster's present time. Returns
     * when every market that has supply quotes. A cluster that already holds the scenario only gets the device bounds that it lacks.
     *
     * @return false if the cluster already held the scenario's network and devices
     */
    public boolean loadInto(GridClient client, ClusterMonitor monitor) throws InterruptedException {
        Load load = monitor.awaitHealthy().getLoad();
        if (load.getPhase() == Load.Phase.EMPTY) {
            Parameters parameters = Parameters.newBuilder()
                    .putAllValues(scenario.getParameters().toMap())
                    .build();
            Futures.await(client.callAnyNode(ControlGrpc.getSetParametersMethod(), parameters));
        }
        if (load.getPhase() != Load.Phase.LOADED) {
            load = Futures.await(client.callAnyNode(ControlGrpc.getBeginLoadMethod(), createBeginRequest()));
        }
        if (load.getPhase() == Load.Phase.LOADED) {
            monitor.awaitQuotes(Set.of());
            boolean isSameScenario = load.getScenarioHash() == scenarioHash
                    && load.hasMinPowerHash()
                    && load.getMinPowerHash() == minPowerHash;
            List<Operation> boundChanges =
                    isSameScenario ? List.of() : LiveNetworkCheck.checkNodesAndDevices(scenario, client.getQueries());
            LiveNetworkCheck.checkMargins(scenario, client.getQueries());
            Futures.await(client.getOperations().applyAll(boundChanges));
            if (!boundChanges.isEmpty()) {
                LOGGER.warn("Set the device bounds of {} feeders that had none", boundChanges.size());
            }
            return false;
        }
        // A status that shows the load also lists each shard that lacks the parameters.
        monitor.awaitStatus(status -> status.getLoad().getPhase() == Load.Phase.EMPTY
                ? List.of("the load has not begun")
                : ClusterMonitor.listProblems(status));
        long nowMillis = Futures.await(client.getQueries().getClock()).readingMillis();
        List<Operation.OnMarket> knownOperations = listKnownOperations(nowMillis, /* isSupplyReplaced= */ false);
        BatchSender sender = new BatchSender(client.getOperations());
        List<Operation.SetMargin> margins = new ArrayList<>();
        List<Operation> openings = new ArrayList<>();
        scenario.forEachSetupOperation(operation -> {
            if (operation instanceof Operation.SetMargin margin) {
                margins.add(margin);
            } else if (operation instanceof Operation.OpenMarket) {
                openings.add(operation);
            } else if (!(operation instanceof Operation.SetBaseLoad)) {
                sender.addOperation(operation);
            }
        });
        sender.finishBatches();
        publishBaseLoad(client, nowMillis);
        Futures.await(client.getOperations().applyAll(openings));
        scenario.describeMissingForecasts().ifPresent(LOGGER::warn);
        // Supply opens slots, so their margins and limits must be in place first.
        raiseMargins(client, margins);
        publish(
                client,
                knownOperations.stream()
                        .filter(Operation.SetLimit.class::isInstance)
                        .toList());
        publishSupply(client, nowMillis);
        monitor.awaitQuotes(knownOperations.stream()
                .filter(operation -> opensSlot(operation, scenario.getParameters(), nowMillis))
                .map(Operation.OnMarket::marketId)
                .collect(Collectors.toSet()));
        FinishLoadRequest request =
                FinishLoadRequest.newBuilder().setScenarioHash(scenarioHash).build();
        Futures.await(client.callAnyNode(ControlGrpc.getFinishLoadMethod(), request));
        return true;
    }

    /** Publishes the base load, and then the supply known at the cluster's present time, except values with a later issue. Returns whether there was no such value. */
    public boolean publishForecasts(GridClient client) {
        long nowMillis = Futures.await(client.getQueries().getClock()).readingMillis();
        // Supply opens slots, so their base load must be in place first.
        publishBaseLoad(client, nowMillis);
        publishSupply(client, nowMillis);
        futurePublicationCount = scenario.getTimedOperations().stream()
                .filter(entry -> entry.timeMillis() > nowMillis && entry.operation() instanceof Operation.PublishSupply)
                .count();
        return !hasOmissions();
    }

    /** Returns the number of supply publications that {@link #publishForecasts} omitted because they were not due. */
    public long getFuturePublicationCount() {
        return futurePublicationCount;
    }

    /** Returns whether this loader has skipped a row, with a warning, because its value has a later issue. */
    public boolean hasOmissions() {
        return omissionCount > 0;
    }

    /** An operator may have raised a margin while an earlier load was interrupted. */
    private static void raiseMargins(GridClient client, List<Operation.SetMargin> margins) {
        Operations operations = client.withChangeOptions(ChangeOptions.forProxy(ChangeOrigin.LOCAL))
                .getOperations();
        for (List<Operation.SetMargin> batch : Iterables.partition(margins, MAX_CONCURRENT_CALLS)) {
            Map<Operation.SetMargin, MarketDetail> markets = Futures.await(
                    Futures.gather(batch, margin -> client.getQueries().getMarket(margin.marketId())));
            Futures.await(operations.applyAll(batch.stream()
                    .filter(margin -> margin.marginWatts()
                            > Objects.requireNonNull(markets.get(margin)).marginWatts())
                    .toList()));
        }
    }

    /** The rows have no time of their own. Their issue time is that of the first upload of their content. */
    private void publishBaseLoad(GridClient client, long nowMillis) {
        List<Operation.SetBaseLoad> forecasts = scenario.getNetwork().getNodes().stream()
                .map(node -> new Operation.SetBaseLoad(node.id(), scenario.getBaseLoad(node.id())))
                .filter(forecast -> !forecast.loads().isEmpty())
                .sorted(UploadFiles.compareByRoot(scenario.getNetwork()))
                .toList();
        if (forecasts.isEmpty()) {
            return;
        }
        BaseLoadFile file = BaseLoadFile.newBuilder()
                .setContentHash(forecasts.stream()
                        .mapToLong(ScenarioLoader::hashForecast)
                        .sum())
                .setTimeMillis(nowMillis)
                .build();
        long issuedMillis = Futures.await(client.callAnyNode(ControlGrpc.getRegisterBaseLoadFileMethod(), file))
                .getTimeMillis();
        for (List<Operation.SetBaseLoad> batch : Iterables.partition(forecasts, FORECAST_BATCH_SIZE)) {
            publish(
                    client,
                    batch.stream()
                            .map(forecast -> forecast.withIssueTime(issuedMillis))
                            .toList());
        }
        if (issuedMillis == Operation.Publication.INITIAL_TIME && hasOmissions()) {
            LOGGER.warn(
                    "Release 0.1.0 loaded this cluster and did not record its base_load.csv, so no such file replaces a"
                            + " stored value; to replace them, use 'gridmarket base-load --file'");
        }
    }

    private static long hashForecast(Operation.SetBaseLoad forecast) {
        long idHash = Hashing.hashText(forecast.marketId());
        return forecast.loads().stream()
                .mapToLong(load -> Hashing.combine(Hashing.combine(idHash, load.startMillis()), load.watts()))
                .sum();
    }

    private void publishSupply(GridClient client, long nowMillis) {
        boolean isReplaced =
                Futures.await(client.getOperations().registerSupplyFile(ScheduledOperations.hashSupplyRows(scenario)));
        List<Operation.OnMarket> publications = listKnownOperations(nowMillis, isReplaced).stream()
                .filter(Operation.PublishSupply.class::isInstance)
                .toList();
        publish(client, publications);
    }

    /** Applies {@code operations}, and warns of each value that a later issue keeps. */
    private void publish(GridClient client, List<? extends Operation> operations) {
        List<Operation.Publication> outdated =
                Futures.await(client.getOperations().publish(operations));
        outdated.stream().map(ScheduledOperations::describeOutdated).forEach(LOGGER::warn);
        omissionCount += outdated.size();
    }

    /** Returns the supply and limits in force at {@code nowMillis}, without the values that they superseded. */
    List<Operation.OnMarket> listKnownOperations(long nowMillis, boolean isSupplyReplaced) {
        return ScheduledOperations.coalesceRows(
                ScheduledOperations.listRows(scenario, isSupplyReplaced).stream()
                        .filter(row -> row.timeMillis() <= nowMillis)
                        .toList(),
                nowMillis - nowMillis % scenario.getParameters().getSlotMillis());
    }

    /** Returns whether any market of {@code scenario} has an open slot at {@code nowMillis}. */
    public static boolean hasOpenSlot(Scenario scenario, long nowMillis) {
        return scenario.getTimedOperations().stream()
                .anyMatch(entry -> entry.timeMillis() <= nowMillis
                        && opensSlot(entry.operation(), scenario.getParameters(), nowMillis));
    }

    private static boolean opensSlot(Operation operation, MarketParameters parameters, long nowMillis) {
        long fromMillis = nowMillis - nowMillis % parameters.getSlotMillis();
        long toMillis = fromMillis + parameters.get(Parameter.HORIZON_HOURS) * HOUR_MILLIS;
        return operation instanceof Operation.PublishSupply supply
                && supply.slots().stream()
                        .anyMatch(slot -> slot.startMillis() >= fromMillis && slot.startMillis() < toMillis);
    }

    private BeginLoadRequest createBeginRequest() {
        BeginLoadRequest.Builder request =
                BeginLoadRequest.newBuilder().setScenarioHash(scenarioHash).setMinPowerHash(minPowerHash);
        for (NetworkNode node : scenario.getNetwork().getNodes()) {
            request.addMarkets(MarketDefinitions.fromNode(node, deviceCountsByFeederId.getOrDefault(node.id(), 0)));
        }
        return request.build();
    }

    private void addNode(NetworkNode node) {
        addRowHash(
                node.importLimitWatts(),
                node.exportLimitWatts(),
                node.id(),
                String.valueOf(node.parentId()),
                node.kind().name());
        DeviceBound bound = node.deviceBound();
        // A network without bounds keeps the hash that earlier releases stored.
        if (!bound.equals(DeviceBound.NONE)) {
            addRowHash(bound.importWatts(), bound.exportWatts(), node.id());
        }
    }

    private void addDevice(Device device) {
        deviceCountsByFeederId.merge(device.feederId(), 1, Integer::sum);
        minPowerHash += Hashing.combine(Hashing.hashText(device.id()), device.minPowerWatts());
        addRowHash(
                device.maxImportWatts(),
                device.maxExportWatts(),
                device.id(),
                device.homeId(),
                device.feederId(),
                device.kind().name());
    }

    private void addRowHash(long importWatts, long exportWatts, String... fields) {
        long hash = 0;
        for (String field : fields) {
            hash = Hashing.combine(hash, Hashing.hashText(field));
        }
        scenarioHash += Hashing.combine(Hashing.combine(hash, importWatts), exportWatts);
    }

    private static final class BatchSender {
        private final Operations operations;
        private final List<Operation> batch = new ArrayList<>();
        private CompletableFuture<Void> previousBatch = CompletableFuture.allOf();
        private int rowCount;

        BatchSender(Operations operations) {
            this.operations = operations;
        }

        void addOperation(Operation operation) {
            if (operation instanceof Operation.Configure) {
                return;
            }
            batch.add(operation);
            rowCount += countRows(operation);
            if (rowCount >= BATCH_ROW_COUNT) {
                sendBatch();
            }
        }

        void finishBatches() {
            sendBatch();
            Futures.await(previousBatch);
        }

        private void sendBatch() {
            Futures.await(previousBatch);
            previousBatch = operations.applyLoad(batch);
            batch.clear();
            rowCount = 0;
        }

        private static int countRows(Operation operation) {
            return operation instanceof Operation.EnrolDevices enrolment
                    ? enrolment.devices().size()
                    : 1;
        }
    }
}
