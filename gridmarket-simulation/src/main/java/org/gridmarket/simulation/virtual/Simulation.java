package org.gridmarket.simulation.virtual;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.gridmarket.client.Futures;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.scenario.Cursor;
import org.gridmarket.scenario.OrderRow;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.TimedOperation;
import org.gridmarket.scenario.TimelineEntry;
import org.gridmarket.scenario.result.FillsWriter;
import org.gridmarket.scenario.result.SettlementWriter;
import org.gridmarket.simulation.SkippedRows;
import org.gridmarket.simulation.statistics.RunStatistics;
import org.jspecify.annotations.Nullable;

/**
 * One run of a scenario, until every slot is settled. The calling thread reads the timeline and hands it to the shards
 * in batches. Shards share no market, so the results do not depend on the thread count.
 */
public final class Simulation {
    private static final int BATCH_SIZE = 4096;

    /** The most market time in one task. Longer tasks would leave threads idle while the last shards finish. */
    private static final long MAX_TASK_MILLIS = 300_000;

    /** A shard with the entries that have not been handed to it yet. */
    private record ShardInput(VirtualShard shard, List<TimelineEntry> batch) {}

    private final Scenario scenario;
    private final SimulationOptions options;
    private final Consumer<String> skippedRows;
    private final long startMillis;
    private final long supplyEndMillis;
    private final RunStatistics statistics;
    private final List<ShardInput> inputs = new CopyOnWriteArrayList<>();
    private final Map<String, ShardInput> inputsByRootId = new HashMap<>();
    private final Map<String, ShardInput> inputsByDeviceId = new Object2ObjectOpenHashMap<>();
    private long submittedUntilMillis;

    /**
     * Prepares a run.
     *
     * @param skippedRows receives, on any thread, the reason for each row that no market decides
     */
    public Simulation(Scenario scenario, SimulationOptions options, Consumer<String> skippedRows) {
        MarketParameters parameters = options.parameters();
        if (parameters.getSlotMillis() != scenario.getParameters().getSlotMillis()) {
            throw new InvalidInputException(
                    "slot_minutes " + parameters.get(Parameter.SLOT_MINUTES)
                            + " differs from the scenario's; set it in parameters.csv, because it changes how supply.csv is read");
        }
        this.scenario = scenario;
        this.options = options;
        supplyEndMillis = scenario.getEndMillis();
        startMillis = computeStartMillis(scenario);
        submittedUntilMillis = startMillis;
        statistics = new RunStatistics(scenario.getNetwork(), parameters, startMillis);
        for (TimedOperation entry : scenario.getTimedOperations()) {
            if (entry.operation() instanceof Operation.SetLimit limit) {
                statistics.getLoading().expectLimit(limit, Math.max(startMillis, entry.timeMillis()));
            }
        }
        this.skippedRows = skippedRows.andThen(statistics::addSkippedRow);
    }

    /** Returns the first time at which a slot can be open. Earlier rows are applied at that time. */
    private static long computeStartMillis(Scenario scenario) {
        long firstSlotMillis = Long.MAX_VALUE;
        for (TimedOperation entry : scenario.getTimedOperations()) {
            if (entry.operation() instanceof Operation.PublishSupply publication) {
                for (SlotSupply slot : publication.slots()) {
                    firstSlotMillis = Math.min(firstSlotMillis, slot.startMillis());
                }
            }
        }
        long horizonMillis = scenario.getParameters().get(Parameter.HORIZON_HOURS) * 3_600_000L;
        return Math.max(scenario.getStartMillis(), firstSlotMillis - horizonMillis);
    }

    /** Runs and writes fills.csv and settlement.csv. The run is audited unless {@code violations} is null. */
    public RunStatistics runWithResultFiles(Path outputDirectory, @Nullable Violations violations) {
        try (FillsWriter fills = new FillsWriter(outputDirectory)) {
            createShards(fills, violations);
            List<SettlementRow> settlement = runTimeline();
            fills.finish();
            SettlementWriter.write(outputDirectory, settlement);
        }
        return statistics;
    }

    public RunStatistics runWithoutResultFiles() {
        createShards(null, null);
        runTimeline();
        return statistics;
    }

    /** Returns the share of market time that the slowest shard has covered. Any thread may call it. */
    public double getProgress() {
        long timeMillis = inputs.stream()
                .mapToLong(input -> input.shard().getTimeMillis())
                .min()
                .orElse(startMillis);
        return Math.min(1, (double) Math.max(0, timeMillis - startMillis) / Math.max(1, supplyEndMillis - startMillis));
    }

    private void createShards(@Nullable FillsWriter fills, @Nullable Violations violations) {
        for (NetworkNode root : scenario.getNetwork().getRoots()) {
            VirtualShard shard = new VirtualShard(
                    new VirtualClock(startMillis, options.clockSpeed()),
                    statistics.addShard(),
                    fills == null ? null : fills.createSink(),
                    violations);
            ShardInput input = new ShardInput(shard, new ArrayList<>());
            inputs.add(input);
            inputsByRootId.put(root.id(), input);
        }
    }

    private List<SettlementRow> runTimeline() {
        try (ShardWorkers workers = new ShardWorkers(options.threadCount())) {
            try (Cursor<TimelineEntry> timeline = openTimelineDuringSetup(workers)) {
                timeline.forEachRemaining(entry -> addEntry(workers, entry));
            }
            submitTicks(workers, supplyEndMillis);
            for (ShardInput input : inputs) {
                submitBatch(workers, input, () -> input.shard().advanceTo(supplyEndMillis));
            }
            workers.awaitTasks();
        }
        statistics.finish(Math.max(startMillis, supplyEndMillis));
        return inputs.stream().flatMap(input -> input.shard().finish().stream()).toList();
    }

    /** Opening the timeline checks every order row, which takes about as long as reading and enrolling the devices. */
    @SuppressWarnings("FutureReturnValueIgnored") // The setup's failure is the one to report.
    private Cursor<TimelineEntry> openTimelineDuringSetup(ShardWorkers workers) {
        CompletableFuture<Cursor<TimelineEntry>> timeline =
                CompletableFuture.supplyAsync(() -> scenario.openTimeline(skippedRows));
        try {
            scenario.forEachSetupOperation(operation -> submitSetupOperation(
                    workers,
                    operation instanceof Operation.Configure
                            ? new Operation.Configure(options.parameters())
                            : operation));
        } catch (RuntimeException exception) {
            timeline.thenAccept(Cursor::close);
            throw exception;
        }
        return Futures.await(timeline);
    }

    private void submitSetupOperation(ShardWorkers workers, Operation operation) {
        for (ShardInput input :
                operation instanceof Operation.OnMarket onMarket ? List.of(getInput(onMarket)) : inputs) {
            workers.submitTask(input.shard(), () -> input.shard().applyOperation(operation));
            if (operation instanceof Operation.EnrolDevices enrolment) {
                enrolment.devices().forEach(device -> inputsByDeviceId.put(device.id(), input));
            }
        }
    }

    private void addEntry(ShardWorkers workers, TimelineEntry entry) {
        submitTicks(workers, entry.timeMillis());
        ShardInput input;
        if (entry instanceof OrderRow row) {
            input = inputsByDeviceId.get(row.deviceId());
            if (input == null) {
                skippedRows.accept(SkippedRows.describeUnknownDevice(row));
                return;
            }
        } else {
            input = getInput(((TimedOperation) entry).operation());
        }
        input.batch().add(entry);
        if (input.batch().size() == BATCH_SIZE) {
            submitBatch(workers, input, () -> {});
        }
    }

    /** Lets all shards run up to {@code timeMillis}, or the end of supply, in steps of {@link #MAX_TASK_MILLIS}. */
    private void submitTicks(ShardWorkers workers, long timeMillis) {
        while (submittedUntilMillis + MAX_TASK_MILLIS <= Math.min(timeMillis, supplyEndMillis)) {
            submittedUntilMillis += MAX_TASK_MILLIS;
            long limitMillis = submittedUntilMillis;
            for (ShardInput input : inputs) {
                submitBatch(workers, input, () -> input.shard().runDueTicks(limitMillis));
            }
        }
    }

    private void submitBatch(ShardWorkers workers, ShardInput input, Runnable continuation) {
        List<TimelineEntry> batch = List.copyOf(input.batch());
        input.batch().clear();
        workers.submitTask(input.shard(), () -> {
            batch.forEach(entry -> input.shard().applyEntry(entry, skippedRows));
            continuation.run();
        });
    }

    private ShardInput getInput(Operation.OnMarket operation) {
        return requireNonNull(inputsByRootId.get(scenario.getNetwork().getRootId(operation.marketId())));
    }
}
