package org.gridmarket.server.launcher;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.Operations;
import org.gridmarket.control.MarketDefinitions;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.protocol.control.BaseLoadFile;
import org.gridmarket.protocol.control.BeginLoadRequest;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.FinishLoadRequest;
import org.gridmarket.protocol.control.Load;
import org.gridmarket.protocol.control.Parameters;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.TimedOperation;
import org.gridmarket.scenario.Timetable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads a scenario into a running cluster. Every step is idempotent, so an interrupted load is simply run again. */
public final class ScenarioLoader {
    /** Devices per batch. One batch is in flight while the next is read. */
    private static final int BATCH_ROW_COUNT = 250_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(ScenarioLoader.class);
    private static final int MAX_CONCURRENT_CALLS = 32;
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
     * when every market that has supply quotes. A cluster that already holds the scenario is left as it is.
     *
     * @return false if the cluster already held the scenario's network and devices
     */
    public boolean loadInto(GridClient client, ClusterMonitor monitor) throws InterruptedException {
        if (monitor.awaitHealthy().getLoad().getPhase() == Load.Phase.EMPTY) {
            Parameters parameters = Parameters.newBuilder()
                    .putAllValues(scenario.getParameters().toMap())
                    .build();
            Futures.await(client.callAnyNode(ControlGrpc.getSetParametersMethod(), parameters));
        }
        Load load = Futures.await(client.callAnyNode(ControlGrpc.getBeginLoadMethod(), createBeginRequest()));
        if (load.getPhase() == Load.Phase.LOADED) {
            monitor.awaitQuotes(Set.of());
            if (!load.hasMinPowerHash()) {
                checkMinPowers(client);
            }
            scenario.getNetwork().getNodes().forEach(node -> checkMargin(client, node.id()));
            return false;
        }
        // A status that shows the load also lists each shard that lacks the parameters.
        monitor.awaitStatus(status -> status.getLoad().getPhase() == Load.Phase.EMPTY
                ? List.of("the load has not begun")
                : ClusterMonitor.listProblems(status));
        long nowMillis = Futures.await(client.getQueries().getClock()).readingMillis();
        List<Operation.OnMarket> knownOperations = listKnownOperations(nowMillis);
        BatchSender sender = new BatchSender(client.getOperations());
        List<Operation.OnMarket> changes = new ArrayList<>();
        List<Operation> openings = new ArrayList<>();
        scenario.forEachSetupOperation(operation -> {
            if (operation instanceof Operation.SetMargin margin) {
                changes.add(margin);
            } else if (operation instanceof Operation.OpenMarket) {
                openings.add(operation);
            } else if (!(operation instanceof Operation.SetBaseLoad)) {
                sender.addOperation(operation);
            }
        });
        sender.finishBatches();
        publishBaseLoad(client, nowMillis);
        Futures.await(client.getOperations().applyAll(openings));
        // Supply opens slots, so their margins and limits must be in place first.
        knownOperations.stream().filter(Operation.SetLimit.class::isInstance).forEach(changes::add);
        applyRows(client, changes, createTimetable(nowMillis)::findTimeMillis);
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

    /** Publishes the base load, and then the supply known at the cluster's present time, except values that have been changed since. Returns whether there was no such value. */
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

    /** Returns whether this loader has skipped a row, with a warning, because its value has been changed since. */
    public boolean hasOmissions() {
        return omissionCount > 0;
    }

    /** The rows have no time of their own. They take that of the first supply publication when their content is first loaded. */
    private void publishBaseLoad(GridClient client, long nowMillis) {
        Iterable<Operation.SetBaseLoad> forecasts = FluentIterable.from(
                        scenario.getNetwork().getNodes())
                .transform(node -> new Operation.SetBaseLoad(node.id(), scenario.getBaseLoad(node.id())))
                .filter(forecast -> !forecast.loads().isEmpty());
        if (Iterables.isEmpty(forecasts)) {
            return;
        }
        BaseLoadFile file = BaseLoadFile.newBuilder()
                .setContentHash(Streams.stream(forecasts)
                        .mapToLong(ScenarioLoader::hashForecast)
                        .sum())
                .setTimeMillis(scenario.getTimedOperations().stream()
                        .filter(entry -> entry.operation() instanceof Operation.PublishSupply)
                        .mapToLong(TimedOperation::timeMillis)
                        .reduce(nowMillis, Math::min))
                .build();
        long timeMillis = Futures.await(client.callAnyNode(ControlGrpc.getRegisterBaseLoadFileMethod(), file))
                .getTimeMillis();
        applyRows(client, forecasts, forecast -> timeMillis);
    }

    private static long hashForecast(Operation.SetBaseLoad forecast) {
        long idHash = Hashing.hashText(forecast.marketId());
        return forecast.loads().stream()
                .mapToLong(load -> Hashing.combine(Hashing.combine(idHash, load.startMillis()), load.watts()))
                .sum();
    }

    private void publishSupply(GridClient client, long nowMillis) {
        List<Operation.OnMarket> publications = listKnownOperations(nowMillis).stream()
                .filter(Operation.PublishSupply.class::isInstance)
                .toList();
        applyRows(client, publications, createTimetable(nowMillis)::findTimeMillis);
    }

    /** Applies {@code operations}, which must not overlap, and warns of each value that a later change keeps. */
    private void applyRows(
            GridClient client,
            Iterable<? extends Operation.OnMarket> operations,
            ToLongFunction<Operation.OnMarket> timeFunction) {
        for (List<? extends Operation.OnMarket> batch : Iterables.partition(operations, MAX_CONCURRENT_CALLS)) {
            List<CompletableFuture<List<Operation.OnMarket>>> calls = batch.stream()
                    .map(operation -> client.getOperations().applyFromTimetable(operation, timeFunction))
                    .toList();
            for (CompletableFuture<List<Operation.OnMarket>> call : calls) {
                List<Operation.OnMarket> omitted = Futures.await(call);
                omitted.stream().map(Timetable::describeOmission).forEach(LOGGER::warn);
                omissionCount += omitted.size();
            }
        }
    }

    /** Rejects a minimum power that differs from the enrolled device's. A load by an earlier release recorded no hash of them. */
    private void checkMinPowers(GridClient client) {
        Map<String, Long> minWattsByDeviceId = new HashMap<>();
        for (String feederId : deviceCountsByFeederId.keySet()) {
            Futures.await(client.getQueries().listDevices(feederId)).stream()
                    .filter(device -> device.minPowerWatts() > 0)
                    .forEach(device -> minWattsByDeviceId.put(device.id(), device.minPowerWatts()));
        }
        scenario.forEachDevice(device -> {
            long clusterWatts = minWattsByDeviceId.getOrDefault(device.id(), 0L);
            if (device.minPowerWatts() != clusterWatts) {
                throw new InvalidInputException("devices.csv: min_power_kw of device '" + device.id() + "' is "
                        + device.minPowerWatts() + " W, but the cluster has enrolled it with " + clusterWatts + " W");
            }
        });
    }

    /** Rejects a margin above the cluster's. Applying it could undo a later change, and ignoring it would sell that headroom. */
    private void checkMargin(GridClient client, String nodeId) {
        long fileWatts = scenario.getMarginWatts(nodeId);
        if (fileWatts == 0) {
            return;
        }
        long clusterWatts = Futures.await(client.getQueries().getMarket(nodeId)).marginWatts();
        if (fileWatts > clusterWatts) {
            throw new InvalidInputException("network.csv: margin_kw of node '" + nodeId + "' is " + fileWatts
                    + " W, but the cluster has " + clusterWatts
                    + " W; set it with 'gridmarket margin' or correct the file, then repeat the command");
        }
    }

    /** Returns the supply and limits in force at {@code nowMillis}, without the values that they superseded. */
    List<Operation.OnMarket> listKnownOperations(long nowMillis) {
        return createTimetable(nowMillis)
                .listOperations(nowMillis - nowMillis % scenario.getParameters().getSlotMillis());
    }

    private Timetable createTimetable(long nowMillis) {
        return new Timetable(scenario.getTimedOperations().stream()
                .filter(entry -> entry.timeMillis() <= nowMillis)
                .toList());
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
            previousBatch = operations.applyAll(batch);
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
