package org.gridmarket.control.rebalancing;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.gridmarket.protocol.EventFields;
import org.gridmarket.protocol.v1.log.HandoffDelivery;
import org.gridmarket.protocol.v1.log.HandoffProgress;
import org.gridmarket.protocol.v1.log.PartialStatementFile;
import org.gridmarket.protocol.v1.log.StatementBlock;
import org.gridmarket.shard.ShardState;
import org.gridmarket.shard.history.ExpiredEventsException;
import org.gridmarket.shard.history.History;
import org.gridmarket.shard.history.HistoryReader;
import org.gridmarket.shard.history.RecordKind;
import org.gridmarket.shard.history.StatementFile;

/** Cuts the moving markets' statement blocks and events, and then their package, into deliveries. */
final class MoveChunkReader {
    /** Bounds the work that a crash wastes when the markets have few of the shard's events. */
    private static final long MAX_SCANNED_BYTES = 64L << 20;

    /** A package travels while its markets pause, and costs the destination far less per byte than events do. */
    private static final int PACKAGE_BYTES_PER_EVENT_BYTE = 8;

    private final ShardState source;
    private final Set<String> marketIds;
    private final int maxEventBytes;

    MoveChunkReader(ShardState source, List<String> marketIds, int maxEventBytes) {
        this.source = source;
        this.marketIds = Set.copyOf(marketIds);
        this.maxEventBytes = maxEventBytes;
    }

    /** Returns what follows the {@code destination}'s progress. {@code packageBytes} is empty before the freeze. */
    HandoffDelivery readDelivery(HandoffProgress destination, long endPosition, ByteString packageBytes)
            throws IOException {
        int offset = destination.getPackageLength();
        HandoffDelivery.Builder delivery = HandoffDelivery.newBuilder()
                .setFromPosition(destination.getCopiedPosition())
                .setFromBlockCursor(destination.getBlockCursor())
                .setToBlockCursor(destination.getBlockCursor())
                .setPackageOffset(offset);
        if (destination.hasPartialFile()) {
            delivery.setFromPartialFile(destination.getPartialFile()).setToPartialFile(destination.getPartialFile());
        }
        if (delivery.getFromPosition() < source.getHistory().getRetainedPosition()) {
            addStatementFiles(delivery);
        } else {
            addEvents(delivery, Math.min(endPosition, delivery.getFromPosition() + MAX_SCANNED_BYTES));
        }
        // Read after the events, so that it covers any that expired meanwhile.
        delivery.setExpiredBeforeMillis(source.readExpiredBeforeMillis());
        delivery.setStatementsExpiredBeforeMillis(Math.max(
                source.getHistory().readStatementsExpiredBeforeMillis(),
                source.getImportedMarkets().getMissingBeforeMillis()));
        if (delivery.getToPosition() >= endPosition && !packageBytes.isEmpty()) {
            int endOffset = Math.min(packageBytes.size(), offset + PACKAGE_BYTES_PER_EVENT_BYTE * maxEventBytes);
            delivery.setPackagePart(packageBytes.substring(offset, endOffset))
                    .setLast(endOffset == packageBytes.size());
        }
        return delivery.build();
    }

    /**
     * Skips expired events. That breaks the chains of any events copied earlier, so the blocks start at their own cursor,
     * and cover those too.
     */
    private void addStatementFiles(HandoffDelivery.Builder delivery) throws IOException {
        History history = source.getHistory();
        long cursor = delivery.getFromBlockCursor();
        long position = delivery.getFromPosition();
        for (int byteCount = 0; cursor < history.getRetainedPosition() && byteCount < maxEventBytes; ) {
            History.Segment segment = history.getSegment(cursor);
            StatementFile file = StatementFile.open(history, segment);
            List<String> feederIds = file.listFeederIds();
            PartialStatementFile partialFile = delivery.getToPartialFile();
            int blockIndex = StatementFile.findResumeIndex(
                    segment, cursor, partialFile.getEndPosition(), partialFile.getBlockCount());
            for (; blockIndex < feederIds.size() && byteCount < maxEventBytes; blockIndex++) {
                if (needsRecord(feederIds.get(blockIndex), segment.endPosition())) {
                    byteCount += addBlock(delivery, file.readBlock(blockIndex));
                }
            }
            if (blockIndex < feederIds.size()) {
                cursor = segment.startPosition();
                delivery.setToPartialFile(PartialStatementFile.newBuilder()
                        .setEndPosition(segment.endPosition())
                        .setBlockCount(blockIndex));
            } else {
                cursor = segment.endPosition();
                position = Math.max(position, cursor);
                delivery.clearToPartialFile();
            }
        }
        delivery.setToBlockCursor(cursor).setToPosition(position);
    }

    /** Records from before a feeder's last arrival are duplicates, which each further move would multiply. Such an event would also
     * start its chain at the destination too late, which would then drop the copies of earlier events. */
    private boolean needsRecord(String feederId, long endPosition) {
        return marketIds.contains(feederId)
                && endPosition
                        > source.getImportedMarkets().getArrival(feederId).getStartPosition();
    }

    /** Adds {@code block} unless it has passed the retention, and returns the bytes that it took. */
    private int addBlock(HandoffDelivery.Builder delivery, StatementBlock block) throws IOException {
        if (block.getEmittedBeforeMillis() <= source.getHistory().readStatementsExpiredBeforeMillis()) {
            return 0;
        }
        delivery.addStatementBlocks(block);
        return block.getSerializedSize();
    }

    private void addEvents(HandoffDelivery.Builder delivery, long limitPosition) throws IOException {
        long position = delivery.getFromPosition();
        try (HistoryReader reader = HistoryReader.createSequential(source.getHistory())) {
            for (int eventBytes = 0;
                    position < limitPosition && eventBytes < maxEventBytes;
                    position = reader.getNextPosition()) {
                reader.seek(position);
                if (isMovingEvent(reader)) {
                    delivery.addEvents(ByteString.copyFrom(
                            reader.getArray(), reader.getPayloadOffset(), reader.getPayloadLength()));
                    eventBytes += reader.getPayloadLength();
                } else if (reader.getKind() == RecordKind.COPIED_STATEMENTS) {
                    StatementBlock block = reader.parsePayload(StatementBlock.parser());
                    eventBytes +=
                            needsRecord(block.getFeederId(), reader.getNextPosition()) ? addBlock(delivery, block) : 0;
                }
            }
        } catch (ExpiredEventsException exception) {
            // The next delivery continues with statement blocks.
        }
        delivery.setToPosition(position);
    }

    private boolean isMovingEvent(HistoryReader reader) {
        return reader.getKind().isEvent()
                && needsRecord(
                        EventFields.readFeederId(
                                reader.getArray(), reader.getPayloadOffset(), reader.getPayloadLength()),
                        reader.getNextPosition());
    }
}
