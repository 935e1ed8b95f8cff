package org.gridmarket.shard.history;

import java.io.IOException;
import java.util.List;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.access.DeviceScope;
import org.gridmarket.protocol.v1.FinalPrice;
import org.gridmarket.protocol.v1.ReadChargesRequest;
import org.gridmarket.protocol.v1.ReadChargesResponse;
import org.gridmarket.protocol.v1.log.SettledSlot;
import org.gridmarket.protocol.v1.log.StatementBlock;
import org.gridmarket.shard.columns.ColumnBlock;
import org.gridmarket.shard.columns.EventColumns;

/** Reads one page of a pass over a history: the events that charge or pay a scope's devices in a period. See journal/invoices.md. */
public final class ChargeReader {
    private static final int MAX_SCANNED_BYTES = 4 << 20;

    private final History history;
    private final ReadChargesRequest request;
    private final DeviceScope scope;
    private final int maxResponseBytes;
    private final long fromMillis;
    private final long toMillis;
    private final ReadChargesResponse.Builder response = ReadChargesResponse.newBuilder();
    private long scannedBytes;
    private long responseBytes;
    private long offset;
    private int blockIndex;
    private long segmentEndOffset;

    /** @param request one whose end offset lies inside {@code history} */
    public ChargeReader(History history, ReadChargesRequest request, DeviceScope scope, int maxResponseBytes) {
        this.maxResponseBytes = maxResponseBytes;
        this.history = history;
        this.request = request;
        this.scope = scope;
        fromMillis = request.getPeriod().getFromMillis();
        toMillis = request.getPeriod().getToMillis();
        offset = request.getPosition().getHistoryOffset();
        blockIndex = request.getPosition().getBlockIndex();
        InputBounds.checkRange("history_offset", offset, 0, request.getEndOffset());
        InputBounds.checkRange("block_index", blockIndex, 0, Integer.MAX_VALUE);
        segmentEndOffset = request.getPosition().getSegmentEndOffset();
        InputBounds.checkRange(
                "segment_end_offset", segmentEndOffset, blockIndex == 0 ? 0 : offset + 1, Long.MAX_VALUE);
    }

    /** The caller must check afterwards that the period's statements are still retained. */
    public ReadChargesResponse readPage() throws IOException {
        try (HistoryReader reader = HistoryReader.createSequential(history)) {
            if (offset < request.getEndOffset() && !reader.isRecordPosition(offset)) {
                throw new InvalidInputException("history_offset " + offset + " is not the position of a record");
            }
            while (offset < request.getEndOffset() && !isFull()) {
                History.Segment segment = history.getSegment(offset);
                if (segment.form() == History.Form.COMPACTED) {
                    readCompactedSegment(segment);
                } else {
                    readRecords(reader, Math.min(segment.endPosition(), request.getEndOffset()));
                }
            }
        }
        if (offset < request.getEndOffset()) {
            response.getNextBuilder()
                    .setHistoryOffset(offset)
                    .setBlockIndex(blockIndex)
                    .setSegmentEndOffset(segmentEndOffset);
        }
        return response.build();
    }

    private boolean isFull() {
        return scannedBytes >= MAX_SCANNED_BYTES || responseBytes >= maxResponseBytes;
    }

    private void readRecords(HistoryReader reader, long endOffset) throws IOException {
        // Another replica may have begun this segment in its compacted form.
        blockIndex = 0;
        try {
            for (; offset < endOffset && !isFull(); offset = reader.getNextPosition()) {
                reader.seek(offset);
                scannedBytes += reader.getNextPosition() - offset;
                if (reader.getKind().isEvent()) {
                    addEvent(reader.getArray(), reader.getPayloadOffset(), reader.getPayloadLength(), offset + 1);
                } else if (reader.getKind() == RecordKind.COPIED_STATEMENTS) {
                    addBlock(reader.parsePayload(StatementBlock.parser()), offset + 1);
                } else if (reader.getKind() == RecordKind.FINAL_PRICE) {
                    addPrice(reader.parsePayload(FinalPrice.parser()));
                }
            }
        } catch (ExpiredEventsException exception) {
            // The segment has just been compacted, so the caller's next step reads its statement file.
        }
    }

    /** A segment that was compacted in the middle of its scan, or that another replica cut elsewhere, is read again from its first block. */
    private void readCompactedSegment(History.Segment segment) throws IOException {
        blockIndex = StatementFile.findResumeIndex(segment, offset, segmentEndOffset, blockIndex);
        offset = segment.startPosition();
        segmentEndOffset = segment.endPosition();
        if (blockIndex == 0 && request.getPeriod().getIncludesPrices()) {
            readCompactedPrices(segment);
        }
        if (StatementReader.computeChangesEndMillis(history.readEmittedBeforeMillis(segment.endPosition()))
                > fromMillis) {
            StatementFile file = StatementFile.open(history, segment);
            List<String> feederIds = file.listFeederIds();
            while (blockIndex < feederIds.size()) {
                if (isCurrent(feederIds.get(blockIndex), segment.endPosition())) {
                    addBlock(file.readBlock(blockIndex), segment.endPosition());
                }
                blockIndex++;
                if (isFull()) {
                    return;
                }
            }
        }
        offset = segment.endPosition();
        blockIndex = 0;
    }

    /** Reads backward, so that a segment from long before the period costs about one record. */
    private void readCompactedPrices(History.Segment segment) throws IOException {
        List<Long> positions = CompactedSegment.read(segment).index().getPositionsList();
        try (HistoryReader reader = HistoryReader.createRandom(history)) {
            long slotMillis = fromMillis;
            for (int index = positions.size() - 1;
                    index >= 0 && StatementReader.computeChangesEndMillis(slotMillis) > fromMillis;
                    index--) {
                reader.seek(positions.get(index));
                scannedBytes += reader.getPayloadLength();
                if (reader.getKind() == RecordKind.FINAL_PRICE) {
                    FinalPrice price = reader.parsePayload(FinalPrice.parser());
                    addPrice(price);
                    slotMillis = price.getSlotStartMillis();
                } else if (reader.getKind() == RecordKind.SETTLEMENT) {
                    SettledSlot slot = SettlementHistory.parseSlot(reader);
                    slotMillis = slot.getLate() ? slotMillis : slot.getRows(0).getSlotStartMillis();
                }
            }
        }
    }

    /** The records from before a feeder's last arrival, or of one that has left, may belong to a history that a recovery abandoned. */
    private boolean isCurrent(String feederId, long endOffset) {
        return endOffset > request.getStartOffsetsByMarketIdOrDefault(feederId, Long.MAX_VALUE);
    }

    private void addBlock(StatementBlock block, long endOffset) {
        EventColumns events =
                new EventColumns(ColumnBlock.createReader(block.getColumns().toByteArray()));
        for (int index = 0; index < block.getEventCount(); index++) {
            int length = events.readEvent();
            scannedBytes += length;
            addEvent(events.getBytes(), 0, length, endOffset);
        }
    }

    private void addEvent(byte[] bytes, int eventOffset, int length, long endOffset) {
        DecodedEvent event = DecodedEvent.decode(bytes, eventOffset, length);
        if (hasChangeInPeriod(event)
                && isCurrent(event.getFeederId(), endOffset)
                && scope.contains(event.getDeviceId(), event.getAggregatorId())) {
            response.addEvents(event.getEncoding());
            responseBytes += length;
        }
    }

    private boolean hasChangeInPeriod(DeviceEvent event) {
        for (int index = 0; index < event.getChangeCount(); index++) {
            if (isInPeriod(event.getChangeStartMillis(index))) {
                return true;
            }
        }
        return false;
    }

    private void addPrice(FinalPrice price) {
        if (request.getPeriod().getIncludesPrices() && isInPeriod(price.getSlotStartMillis())) {
            response.addPrices(price);
            responseBytes += price.getSerializedSize();
        }
    }

    private boolean isInPeriod(long millis) {
        return millis >= fromMillis && millis < toMillis;
    }
}
