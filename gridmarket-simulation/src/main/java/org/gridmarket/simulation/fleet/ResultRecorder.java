package org.gridmarket.simulation.fleet;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.gridmarket.client.Futures;
import org.gridmarket.client.Settlement;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.scenario.result.FillSink;
import org.gridmarket.scenario.result.FillsWriter;
import org.gridmarket.scenario.result.FinalityFile;
import org.gridmarket.scenario.result.SettlementWriter;
import org.jspecify.annotations.Nullable;

/**
 * Writes fills.csv from received events and settlement.csv from the cluster, for exactly the same events, while the
 * markets keep trading. Each shard reports the history position that its settlement covers. Events that arrive during
 * that request are held until the position is known.
 */
final class ResultRecorder implements AutoCloseable {
    /** Longer than a slot, and than the delay with which a shard closes one. */
    private static final long CLOSED_SLOT_AGE_MILLIS = 86_400_000;

    private static final long MAX_HORIZON_MILLIS = 72 * 3_600_000;

    private record HeldEvent(int shardId, DecodedEvent event) {}

    private final Path outputDirectory;
    private final FillsWriter fills;
    private final FillSink sink;
    private final Map<Integer, Long> lastPositionsByShardId = new HashMap<>();
    private final List<HeldEvent> heldEvents = new ArrayList<>();
    private boolean holdsEvents;
    private @Nullable Settlement settlement;

    ResultRecorder(Path outputDirectory) {
        this.outputDirectory = outputDirectory;
        fills = new FillsWriter(outputDirectory);
        sink = fills.createSink();
    }

    synchronized void addEvent(int shardId, DecodedEvent event) {
        if (holdsEvents) {
            heldEvents.add(new HeldEvent(shardId, event));
        } else if (settlement == null || covers(settlement, shardId, event.getPosition())) {
            lastPositionsByShardId.put(shardId, event.getPosition());
            sink.addEvent(event);
        }
    }

    /** Waits for the pending commands, writes the files and returns the row count of fills.csv. */
    long writeFiles(FleetConnection connection, long finalBeforeMillis) throws InterruptedException {
        connection.getClient().awaitIdle();
        connection.rethrowFailure();
        synchronized (this) {
            holdsEvents = true;
        }
        Settlement result = readSettlement(connection);
        releaseEvents(result);
        connection.awaitEvents(result.positionsByShardId());
        long rowCount = fills.finish();
        SettlementWriter.write(outputDirectory, result.rows());
        FinalityFile.writeFinalBefore(outputDirectory, finalBeforeMillis);
        return rowCount;
    }

    /** Returns the history position of each shard that {@link #writeFiles} has covered. */
    synchronized Map<Integer, Long> getRecordedPositions() {
        return Objects.requireNonNull(settlement).positionsByShardId();
    }

    private Settlement readSettlement(FleetConnection connection) throws InterruptedException {
        Set<Integer> shardIds = connection.listShardIds();
        long nowMillis = connection.pollClock();
        SettlementPager pager = new SettlementPager(
                (fromMillis, toMillis) -> Futures.await(
                        connection.getClient().getQueries().getSettlement(shardIds, fromMillis, toMillis)),
                nowMillis - CLOSED_SLOT_AGE_MILLIS,
                nowMillis + MAX_HORIZON_MILLIS);
        return pager.readAllSlots(this::coversRecordedEvents, System::nanoTime);
    }

    /** Returns false for the stale answer of a leader that has been replaced. */
    private synchronized boolean coversRecordedEvents(Settlement result) {
        return result.positionsByShardId().keySet().stream()
                .allMatch(shardId -> covers(result, shardId, lastPositionsByShardId.getOrDefault(shardId, -1L)));
    }

    private synchronized void releaseEvents(Settlement result) {
        settlement = result;
        holdsEvents = false;
        heldEvents.forEach(held -> addEvent(held.shardId(), held.event()));
        heldEvents.clear();
    }

    private static boolean covers(Settlement settlement, int shardId, long position) {
        return position < settlement.positionsByShardId().getOrDefault(shardId, 0L);
    }

    @Override
    public void close() {
        fills.close();
    }
}
