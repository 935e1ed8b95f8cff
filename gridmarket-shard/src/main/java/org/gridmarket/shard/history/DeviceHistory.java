package org.gridmarket.shard.history;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.function.Supplier;
import org.gridmarket.protocol.EventBatchWriter;
import org.gridmarket.protocol.EventFields;
import org.gridmarket.protocol.HistoryEpochs;
import org.gridmarket.protocol.v1.EventBatch;
import org.gridmarket.protocol.v1.log.IndexedDecision;

/**
 * Finds a device's events by following their chain back from the last. It reads the disk, and is thread-safe.
 *
 * <p>A walk caches the position of every {@value #STRIDE}th event and decision that it passes. Paging through a long
 * chain, or repeating many commands of one device, therefore takes linear and not quadratic time. The first walk to a
 * decision skips the later events through the {@link DecisionIndex}.
 */
public final class DeviceHistory {
    private static final int STRIDE = 16;
    private static final int MAX_CACHED_POSITIONS = 20_000;

    private final History history;
    private final Supplier<HistoryEpochs> epochs;
    private final DecisionIndex decisionIndex;
    private final Cache<Key, Long> cachedPositions =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED_POSITIONS).build();

    private enum Numbering {
        EVENT,
        COMMAND
    }

    private record Key(String deviceId, Numbering numbering, long sequence) {}

    @FunctionalInterface
    private interface Walk<T> {
        T runFrom(long position) throws IOException;
    }

    public DeviceHistory(History history, Supplier<HistoryEpochs> epochs, DecisionIndex decisionIndex) {
        this.decisionIndex = decisionIndex;
        this.epochs = epochs;
        this.history = history;
    }

    /** Returns the events {@code firstSequence} to {@code lastSequence}, or throws {@link ExpiredEventsException}. */
    public EventBatch listEvents(String deviceId, long lastPosition, long firstSequence, long lastSequence)
            throws IOException {
        Key last = new Key(deviceId, Numbering.EVENT, lastSequence);
        try {
            return walkChain(last, lastPosition, position -> readEvents(last, position, firstSequence));
        } catch (ExpiredEventsException exception) {
            throw new ExpiredEventsException(
                    "event " + firstSequence + " of device '" + deviceId + "' is no longer retained");
        }
    }

    /** Returns the sequence of the oldest retained event of a chain, or {@code lastSequence + 1} if it has none. */
    public long findFirstSequence(long lastPosition, long lastSequence) throws IOException {
        long firstSequence = lastSequence + 1;
        try (HistoryReader reader = HistoryReader.createRandom(history)) {
            for (long position = lastPosition;
                    position >= history.getRetainedPosition();
                    position = reader.getPreviousPosition()) {
                reader.seek(position);
                firstSequence--;
            }
        }
        return firstSequence;
    }

    private EventBatch readEvents(Key last, long fromPosition, long firstSequence) throws IOException {
        long[] positions = new long[Math.toIntExact(last.sequence() - firstSequence + 1)];
        byte[][] payloads = new byte[positions.length][];
        EventBatchWriter events = new EventBatchWriter(epochs.get());
        try (HistoryReader reader = HistoryReader.createRandom(history)) {
            long position = seekSequence(reader, last, fromPosition);
            for (int index = positions.length - 1; index >= 0; index--) {
                positions[index] = position;
                seekEvent(reader, position);
                payloads[index] = reader.copyPayload();
                position = reader.getPreviousPosition();
            }
        }
        for (int index = 0; index < positions.length; index++) {
            events.add(positions[index], payloads[index], 0, payloads[index].length);
        }
        return events.finish().build();
    }

    /** Returns the encoded event that decided command {@code commandSequence}, or throws {@link ExpiredEventsException}. */
    public ByteString readDecision(HistoryReader reader, String deviceId, long lastPosition, long commandSequence)
            throws IOException {
        Key target = new Key(deviceId, Numbering.COMMAND, commandSequence);
        walkChain(target, lastPosition, position -> seekSequence(reader, target, position));
        return ByteString.copyFrom(reader.getArray(), reader.getPayloadOffset(), reader.getPayloadLength());
    }

    /** Starts {@code walk} at the cached position nearest to {@code target}, or at the end of the chain. */
    private <T> T walkChain(Key target, long lastPosition, Walk<T> walk) throws IOException {
        long cachedSequence = (target.sequence() + STRIDE - 1) / STRIDE * STRIDE;
        Long cachedPosition =
                cachedPositions.getIfPresent(new Key(target.deviceId(), target.numbering(), cachedSequence));
        if (cachedPosition != null) {
            try {
                return walk.runFrom(cachedPosition);
            } catch (ExpiredEventsException exception) {
                // A feeder that has left and returned has newer copies of the cached events.
            }
        }
        return walk.runFrom(lastPosition);
    }

    /** A chain that a move has copied ends without a link where the source's events had expired. */
    private void seekEvent(HistoryReader reader, long position) throws IOException {
        if (position < history.getRetainedPosition()) {
            throw new ExpiredEventsException(position, history);
        }
        reader.seek(position);
    }

    private long seekSequence(HistoryReader reader, Key target, long fromPosition) throws IOException {
        IndexedDecision indexed = target.numbering() == Numbering.COMMAND
                ? decisionIndex.findCeiling(target.deviceId(), target.sequence())
                : null;
        long position = fromPosition;
        while (true) {
            seekEvent(reader, position);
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
            // An entry beyond the end of this chain belongs to another one, such as the copy of an aborted move.
            if (indexed != null && indexed.getCommandSequence() < sequence) {
                position = indexed.getPosition();
                indexed = null;
            } else {
                position = reader.getPreviousPosition();
            }
        }
    }
}
