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
import org.gridmarket.shard.history.SettlementHistory;
import org.jspecify.annotations.Nullable;

/** The part of a shard's history whose log entries have expired or follow other rules, and so cannot be replayed. */
final class HistoryPrefix implements AutoCloseable {
    private final History history;
    private final long endPosition;
    private @Nullable TemporaryDirectory copyDirectory;

    HistoryPrefix(StoredShard shard, CommittedLog log, long endPosition) throws IOException {
        History found = findLongestHistory(shard, endPosition);
        if (found == null) {
            // A backup has its history only inside the snapshot.
            copyDirectory = new TemporaryDirectory(Path.of(System.getProperty("java.io.tmpdir")));
            log.copyAppendOnlyFiles(copyDirectory.getPath());
            found = new History(copyDirectory.getPath());
        }
        this.history = found;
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
        return endPosition == 0 ? 0 : history.readExpiredBeforeMillis();
    }

    /** Passes the retained operations, events and settlement rows to {@code observer}. */
    void read(ShardObserver observer) throws IOException {
        try (HistoryReader reader = HistoryReader.createSequential(history)) {
            readRecords(reader, observer);
        }
    }

    /** Returns the history that reaches {@code endPosition} and retains the oldest events. */
    private static @Nullable History findLongestHistory(StoredShard shard, long endPosition) {
        List<History> histories = new ArrayList<>();
        for (ShardDirectory replica : shard.replicas()) {
            try {
                histories.add(new History(replica.getHistoryDirectory()));
            } catch (IOException exception) {
                // HistoryComparison reports the damage.
            }
        }
        return histories.stream()
                .filter(history -> history.getEndPosition() >= endPosition)
                .min(Comparator.comparingLong(History::getRetainedPosition))
                .orElse(null);
    }

    private void readRecords(HistoryReader reader, ShardObserver observer) throws IOException {
        for (long position = 0;
                position < endPosition && reader.seekRetained(position, feederId -> false) < endPosition;
                position = reader.getNextPosition()) {
            byte[] bytes = reader.getArray();
            int offset = reader.getPayloadOffset();
            int length = reader.getPayloadLength();
            switch (reader.getKind()) {
                case EVENT -> observer.onEvent(DecodedEvent.decode(bytes, offset, length));
                case COPIED_EVENT -> observer.onCopiedEvent(bytes, offset, length);
                case COPIED_STATEMENTS -> {}
                case MOVE -> observer.onMove(MoveRecord.parser().parseFrom(bytes, offset, length));
                case SETTLEMENT -> SettlementHistory.readRows(reader).forEach(observer::onSettled);
                case OPERATION ->
                    observer.onOperation(OperationCodec.decode(
                            OperationProto.Operation.parser().parseFrom(bytes, offset, length)));
            }
        }
    }
}
