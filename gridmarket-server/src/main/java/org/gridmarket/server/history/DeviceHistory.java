package org.gridmarket.server.history;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import java.io.IOException;
import org.gridmarket.protocol.EventBatchWriter;
import org.gridmarket.protocol.EventFields;
import org.gridmarket.protocol.v1.EventBatch;

/**
 * Finds a device's events by following their chain back from the last. It reads the disk, and is thread-safe.
 *
 * <p>A walk caches the position of every {@value #STRIDE}th event and decision that it passes. Paging through a long
 * chain, or repeating many commands of one device, therefore takes linear and not quadratic time.
 */
public final class DeviceHistory {
    private static final int STRIDE = 16;
    private static final int MAX_CACHED_POSITIONS = 20_000;

    private final History history;
    private final Cache<Key, Long> cachedPositions =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED_POSITIONS).build();

    private enum Numbering {
        EVENT,
        COMMAND
    }

    private record Key(String deviceId, Numbering numbering, long sequence) {}

    public DeviceHistory(History history) {
        this.history = history;
    }

    /** Returns the events {@code firstSequence} to {@code lastSequence}, which the chain must contain. */
    public EventBatch listEvents(String deviceId, long lastPosition, long firstSequence, long lastSequence)
            throws IOException {
        long[] positions = new long[Math.toIntExact(lastSequence - firstSequence + 1)];
        EventBatchWriter events = new EventBatchWriter();
        try (HistoryReader reader = HistoryReader.createRandom(history)) {
            long position = seekSequence(reader, new Key(deviceId, Numbering.EVENT, lastSequence), lastPosition);
            for (int index = positions.length - 1; index >= 0; index--) {
                positions[index] = position;
                reader.seek(position);
                position = reader.getPreviousPosition();
            }
            for (long eventPosition : positions) {
                reader.seek(eventPosition);
                events.add(eventPosition, reader.getArray(), reader.getPayloadOffset(), reader.getPayloadLength());
            }
        }
        return events.finish().build();
    }

    /** Returns the encoded event that decided command {@code commandSequence}, which the chain must contain. */
    public ByteString readDecision(HistoryReader reader, String deviceId, long lastPosition, long commandSequence)
            throws IOException {
        seekSequence(reader, new Key(deviceId, Numbering.COMMAND, commandSequence), lastPosition);
        return ByteString.copyFrom(reader.getArray(), reader.getPayloadOffset(), reader.getPayloadLength());
    }

    private long seekSequence(HistoryReader reader, Key target, long lastPosition) throws IOException {
        long cachedSequence = (target.sequence() + STRIDE - 1) / STRIDE * STRIDE;
        Long cachedPosition =
                cachedPositions.getIfPresent(new Key(target.deviceId(), target.numbering(), cachedSequence));
        long position = cachedPosition == null ? lastPosition : cachedPosition;
        while (position >= 0) {
            reader.seek(position);
            long sequence = target.numbering() == Numbering.EVENT
                    ? EventFields.readSequence(reader.getArray(), reader.getPayloadOffset(), reader.getPayloadLength())
                    : EventFields.readCommandSequence(
                            reader.getArray(), reader.getPayloadOffset(), reader.getPayloadLength());
            if (sequence > 0 && sequence % STRIDE == 0) {
                cachedPositions.put(new Key(target.deviceId(), target.numbering(), sequence), position);
            }
            if (sequence == target.sequence()) {
                return position;
            }
            position = reader.getPreviousPosition();
        }
        throw new IllegalStateException("the chain that ends at position " + lastPosition + " lacks " + target);
    }
}
