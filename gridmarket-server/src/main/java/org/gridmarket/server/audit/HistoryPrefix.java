package org.gridmarket.server.audit;

import java.io.IOException;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.v1.OperationProto;
import org.gridmarket.protocol.v1.log.MoveRecord;
import org.gridmarket.server.history.History;
import org.gridmarket.server.history.HistoryReader;
import org.gridmarket.server.history.SettlementHistory;
import org.gridmarket.server.shard.ShardDirectory;
import org.gridmarket.server.shard.ShardObserver;

/** The part of a shard's history whose log entries have expired or follow other rules, and so cannot be replayed. */
final class HistoryPrefix {
    private final History history;
    private final long endPosition;

    HistoryPrefix(StoredShard shard, long endPosition) throws IOException {
        this.history = findLongestHistory(shard, endPosition);
        this.endPosition = endPosition;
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
    private static History findLongestHistory(StoredShard shard, long endPosition) throws IOException {
        NavigableMap<Long, History> historiesByRetainedPosition = new TreeMap<>();
        IOException failure = new IOException("no replica has the history up to position " + endPosition);
        for (ShardDirectory replica : shard.replicas()) {
            try {
                History history = new History(replica.getHistoryDirectory());
                if (history.getEndPosition() >= endPosition) {
                    historiesByRetainedPosition.putIfAbsent(history.getRetainedPosition(), history);
                }
            } catch (IOException exception) {
                failure.addSuppressed(exception);
            }
        }
        if (historiesByRetainedPosition.isEmpty()) {
            throw failure;
        }
        return historiesByRetainedPosition.firstEntry().getValue();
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
                case MOVE -> observer.onMove(MoveRecord.parser().parseFrom(bytes, offset, length));
                case SETTLEMENT -> SettlementHistory.readRows(reader).forEach(observer::onSettled);
                case OPERATION ->
                    observer.onOperation(OperationCodec.decode(
                            OperationProto.Operation.parser().parseFrom(bytes, offset, length)));
            }
        }
    }
}
