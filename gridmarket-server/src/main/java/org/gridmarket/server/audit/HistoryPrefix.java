package org.gridmarket.server.audit;

import java.io.IOException;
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
    private HistoryPrefix() {}

    /** Passes the operations, events and settlement rows before {@code endPosition} to {@code observer}. */
    static void read(StoredShard shard, long endPosition, ShardObserver observer) throws IOException {
        if (endPosition == 0) {
            return;
        }
        for (ShardDirectory replica : shard.replicas()) {
            try (History history = new History(replica.getHistoryDirectory());
                    HistoryReader reader = HistoryReader.createSequential(history)) {
                if (history.getEndPosition() >= endPosition) {
                    readRecords(reader, endPosition, observer);
                    return;
                }
            }
        }
        throw new IOException("no replica has the history up to position " + endPosition);
    }

    private static void readRecords(HistoryReader reader, long endPosition, ShardObserver observer) throws IOException {
        for (long position = 0; position < endPosition; position = reader.getNextPosition()) {
            reader.seek(position);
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
