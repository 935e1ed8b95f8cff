package org.gridmarket.simulation.fleet;

import static org.gridmarket.simulation.fleet.PartitionManifest.resolveCopyDirectory;

import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.EventListener;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.scenario.Scenario;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A set of devices that trade with a cluster. Results and figures cover the cluster's history from its start. */
public abstract sealed class Fleet implements AutoCloseable permits ReplayFleet, LiveFleet {
    public static final long NO_END = Long.MAX_VALUE;

    private static final Logger LOGGER = LoggerFactory.getLogger(Fleet.class);
    private static final long STOP_TIMEOUT_SECONDS = 20;

    final FleetConnection connection;
    final OperationSender operations;

    /** The market time at which trading ends. It only decreases. */
    final LongAccumulator endMillis = new LongAccumulator(Math::min, NO_END);

    Fleet(ClusterFile cluster, Scenario scenario, Partition partition, Consumer<String> skippedRows) {
        connection = new FleetConnection(cluster, scenario, partition);
        operations = new OperationSender(connection, scenario, skippedRows);
    }

    /**
     * Trades until {@code untilMillis}, which may be {@link #NO_END}, or until nothing is left to send, then writes
     * fills.csv, settlement.csv and finality.csv. It may be called once.
     *
     * @return the row count of fills.csv
     */
    public long runUntil(long untilMillis, Path outputDirectory) throws InterruptedException {
        endMillis.accumulate(untilMillis);
        try (ResultRecorder recorder = new ResultRecorder(outputDirectory)) {
            tradeUntilEnd(recorder::addEvent);
            long finalBeforeMillis = connection.awaitFinalSlots();
            // This read can fail, so it precedes the files.
            Map<Integer, Long> requiredPositions = connection.readRequiredPositions();
            long rowCount = recorder.writeFiles(connection, finalBeforeMillis);
            if (connection.getPartition().count() == 1) {
                PartitionManifest.deleteFile(outputDirectory);
            } else {
                writeMergeInputs(recorder.getRecordedPositions(), requiredPositions, outputDirectory);
            }
            return rowCount;
        }
    }

    /**
     * Writes the manifest, and a copy of the results of each partition whose shards decided this partition's commands, because
     * that partition may have ended first. A shard's settlement cannot be split by feeder.
     */
    private void writeMergeInputs(
            Map<Integer, Long> recordedPositions, Map<Integer, Long> requiredPositions, Path outputDirectory)
            throws InterruptedException {
        Partition partition = connection.getPartition();
        Set<Partition> recorders =
                requiredPositions.keySet().stream().map(partition::findRecorder).collect(Collectors.toSet());
        recorders.forEach(other -> PartitionManifest.deleteFile(resolveCopyDirectory(outputDirectory, other)));
        new PartitionManifest(partition, recordedPositions, requiredPositions, recorders).writeFile(outputDirectory);
        for (Partition other : recorders) {
            try {
                copyResults(other, resolveCopyDirectory(outputDirectory, other));
            } catch (ClientException | InvalidInputException | IllegalStateException exception) {
                // A stop timeout closes the subscription. The merge checks the other partition's own files instead.
                LOGGER.warn("cannot copy the results of partition {}: {}", other.formatText(), exception.getMessage());
                return;
            }
        }
    }

    private void copyResults(Partition partition, Path copyDirectory) throws InterruptedException {
        try (ResultRecorder recorder = new ResultRecorder(copyDirectory);
                FleetConnection other = connection.openConnection(partition)) {
            other.subscribeEvents(event -> {}, recorder::addEvent);
            recorder.writeFiles(other, other.awaitFinalSlots());
            new PartitionManifest(partition, recorder.getRecordedPositions(), Map.of(), Set.of())
                    .writeFile(copyDirectory);
        }
    }

    /** Trades until {@link #endMillis}, and passes the events of the partition's shards to {@code listener}. */
    abstract void tradeUntilEnd(EventListener listener) throws InterruptedException;

    /**
     * Makes {@link #runUntil} end at the present market time. It fails instead if it still waits for the cluster after
     * {@link #STOP_TIMEOUT_SECONDS}. Any thread may call it.
     */
    public void requestStop() {
        endMillis.accumulate(connection.getFigures().marketMillis());
        CompletableFuture.delayedExecutor(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .execute(connection::close);
    }

    /** Returns the totals so far. Any thread may call it. */
    public FleetFigures getFigures() {
        return connection.getFigures();
    }

    /** Returns the faults in the received events, such as a gap or a repeat in a device's sequence. */
    public Violations getViolations() {
        return connection.getViolations();
    }

    @Override
    public void close() {
        connection.close();
    }
}
