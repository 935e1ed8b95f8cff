package org.gridmarket.control.rebalancing;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.gridmarket.protocol.EventFields;
import org.gridmarket.protocol.v1.log.HandoffDelivery;
import org.gridmarket.protocol.v1.log.HandoffProgress;
import org.gridmarket.shard.ShardState;
import org.gridmarket.shard.history.HistoryReader;

/** Cuts the moving markets' events, and then their package, into deliveries. */
final class DeliveryReader {
    /** Bounds the work that a crash wastes when the markets have few of the shard's events. */
    private static final long MAX_SCANNED_BYTES = 64L << 20;

    /** A package travels while its markets pause, and costs the destination far less per byte than events do. */
    private static final int PACKAGE_BYTES_PER_EVENT_BYTE = 8;

    private final ShardState source;
    private final Set<String> marketIds;
    private final int maxEventBytes;

    DeliveryReader(ShardState source, List<String> marketIds, int maxEventBytes) {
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
                .setPackageOffset(offset);
        addEvents(delivery, Math.min(endPosition, delivery.getFromPosition() + MAX_SCANNED_BYTES));
        // Read after the events, so that it covers any that expired meanwhile.
        delivery.setExpiredBeforeMillis(source.readExpiredBeforeMillis());
        if (delivery.getToPosition() >= endPosition && !packageBytes.isEmpty()) {
            int endOffset = Math.min(packageBytes.size(), offset + PACKAGE_BYTES_PER_EVENT_BYTE * maxEventBytes);
            delivery.setPackagePart(packageBytes.substring(offset, endOffset))
                    .setLast(endOffset == packageBytes.size());
        }
        return delivery.build();
    }

    private void addEvents(HandoffDelivery.Builder delivery, long limitPosition) throws IOException {
        long position = delivery.getFromPosition();
        try (HistoryReader reader = HistoryReader.createSequential(source.getHistory())) {
            for (int eventBytes = 0;
                    position < limitPosition && eventBytes < maxEventBytes;
                    position = reader.getNextPosition()) {
                reader.seekRetained(position, feederId -> false);
                if (isMovingEvent(reader)) {
                    delivery.addEvents(ByteString.copyFrom(
                            reader.getArray(), reader.getPayloadOffset(), reader.getPayloadLength()));
                    eventBytes += reader.getPayloadLength();
                }
            }
        }
        delivery.setToPosition(position);
    }

    private boolean isMovingEvent(HistoryReader reader) {
        return reader.getKind().isEvent()
                && marketIds.contains(EventFields.readFeederId(
                        reader.getArray(), reader.getPayloadOffset(), reader.getPayloadLength()));
    }
}
