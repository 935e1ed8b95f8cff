package org.gridmarket.shard.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.v1.OperationProto;
import org.gridmarket.protocol.v1.log.MoveRecord;
import org.gridmarket.replication.CommittedLog;
import org.gridmarket.scenario.TemporaryDirectory;
import org.gridmarket.shard.ShardDirectory;
import org.gridmarket.shard.ShardObserver;
import org.gridmarket.shard.history.History;
import org.gridmarket.shard.history.HistoryReader;
import org.gridmarket.shard.history.InvalidRecordException;
import org.gridmarket.shard.history.SettlementHistory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The part of a shard's history whose log entries have expired or follow other rules, and so cannot be replayed. */
final class HistoryPrefix implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryPrefix.class);

    /** The first retains the oldest events. The others replace it from a damaged record on. */
    private final List<History> histories;

    private final long endPosition;
    private @Nullable TemporaryDirectory copyDirectory;
    private long position;

    HistoryPrefix(StoredShard shard, CommittedLog log, long endPosition) throws IOException {
        List<History> found = listHistories(shard, endPosition);
        if (found.isEmpty()) {
            // A backup has its history only inside the snapshot.
            copyDirectory = new TemporaryDirectory(Path.of(System.getProperty("java.io.tmpdir")));
            log.copyAppendOnlyFiles(copyDirectory.getPath());
            found = List.of(new History(copyDirectory.getPath()));
        }
        this.histories = found;
        this.endPosition = endPosition;
    }

    @Override
    public void close() {
        if (copyDirectory != null) {
            copyDirectory.close();
        }
    }

    /** See {@link History#readExpiredBeforeMillis}. */
    long readExpiredBeforeMillis() throws IOException {
        return endPosition == 0 ? 0 : histories.get(0).readExpiredBeforeMillis();
    }

    /** Passes the retained operations, events and settlement rows to {@code observer}. */
    void read(ShardObserver observer) throws IOException {
        position = 0;
        for (int index = 0; ; index++) {
            try (HistoryReader reader = HistoryReader.createSequential(histories.get(index))) {
                readRecords(reader, observer);
                return;
            } catch (InvalidRecordException damage) {
                long requiredPosition = Math.max(position, histories.get(0).getRetainedPosition());
                if (index + 1 == histories.size()
                        || histories.get(index + 1).getRetainedPosition() > requiredPosition) {
                    throw damage;
                }
                LOGGER.warn("Reading around a damaged file: {}", damage.getMessage());
            }
        }
    }

    /** Returns the histories that reach {@code endPosition}, first the one that retains the oldest events. */
    static List<History> listHistories(StoredShard shard, long endPosition) throws IOException {
        List<History> histories = new ArrayList<>();
        for (ShardDirectory replica : shard.listCurrentReplicas()) {
            try {
                histories.add(new History(replica.getHistoryDirectory()));
            } catch (IOException exception) {
                // HistoryComparison reports the damage.
            }
        }
        return histories.stream()
                .filter(history -> history.getEndPosition() >= endPosition)
                .sorted(Comparator.comparingLong(History::getRetainedPosition))
                .toList();
    }

    private void readRecords(HistoryReader reader, ShardObserver observer) throws IOException {
        for (;
                position < endPosition && reader.seekRetained(position, feederId -> false) < endPosition;
                position = reader.getNextPosition()) {
            byte[] bytes = reader.getArray();
            int offset = reader.getPayloadOffset();
            int length = reader.getPayloadLength();
            switch (reader.getKind()) {
                case EVENT -> observer.onEvent(DecodedEvent.decode(bytes, offset, length));
                case COPIED_EVENT -> observer.onCopiedEvent(bytes, offset, length);
                case COPIED_STATEMENTS, FINAL_PRICE -> {}
                case MOVE -> observer.onMove(MoveRecord.parser().parseFrom(bytes, offset, length));
                case SETTLEMENT -> SettlementHistory.readRows(reader).forEach(observer::onSettled);
                case OPERATION ->
                    observer.onOperation(OperationCodec.decode(
                            OperationProto.Operation.parser().parseFrom(bytes, offset, length)));
            }
        }
    }
}
