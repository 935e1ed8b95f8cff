package org.gridmarket.shard.history;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.protocol.EventFields;
import org.jspecify.annotations.Nullable;

/**
 * The history records of one log entry, in memory. It is thread-safe.
 *
 * <p>Its events are indexed once for each length of device id prefix that readers ask for, and once by owner. A reader then visits only its own
 * events, so the cost of an entry does not grow with the number of subscribers.
 */
public final class EntryRecords {

    private static final int BUCKET_COUNT = 512;
    private static final int NONE = -1;

    private final long startPosition;
    private final byte[] bytes;
    private final ByteBuffer buffer;
    private final boolean isWithoutOwners;
    private final IntArrayList eventOffsets = new IntArrayList();
    private final Int2ObjectMap<PrefixIndex> indexesByPrefixLength = new Int2ObjectArrayMap<>();
    private @Nullable Map<String, BitSet> eventsByAggregatorId;
    private boolean scanned;
    private boolean hasMove;

    /** Receives the payload of a record. */
    @FunctionalInterface
    public interface Visitor {
        void visit(long position, byte[] bytes, int offset, int length);
    }

    EntryRecords(RecordBuffer records) {
        ByteBuffer source = records.getBytes();
        startPosition = records.getStartPosition();
        isWithoutOwners = records.isWithoutOwners();
        bytes = new byte[source.limit()];
        source.get(0, bytes);
        buffer = ByteBuffer.wrap(bytes);
    }

    long getStartPosition() {
        return startPosition;
    }

    public long getEndPosition() {
        return startPosition + bytes.length;
    }

    /** Visits the records in {@code [fromPosition, toPosition)}, which must start at a record. */
    public void visitRecords(long fromPosition, long toPosition, Visitor visitor) {
        for (int offset = (int) (fromPosition - startPosition);
                offset < toPosition - startPosition;
                offset = getNextOffset(offset)) {
            visitRecord(offset, visitor);
        }
    }

    /**
     * Visits, in order, the streamed events in {@code [fromPosition, toPosition)} whose device id starts with one of {@code
     * prefixes}. Returns false, having visited nothing, if the entry moves markets.
     *
     * @param prefixes none selects every id
     * @param requiredOwner the aggregator id that an event must have, or null
     */
    public synchronized boolean tryVisitEvents(
            long fromPosition,
            long toPosition,
            List<byte[]> prefixes,
            @Nullable String requiredOwner,
            Visitor visitor) {
        scanRecords();
        if (hasMove) {
            return false;
        }
        BitSet matches = new BitSet(eventOffsets.size());
        matches.set(0, eventOffsets.size(), prefixes.isEmpty());
        for (byte[] prefix : prefixes) {
            indexesByPrefixLength
                    .computeIfAbsent(prefix.length, (int length) -> new PrefixIndex(length))
                    .addMatches(prefix, matches);
        }
        if (requiredOwner != null && !(isWithoutOwners && requiredOwner.isEmpty())) {
            matches.and(findEventsOfAggregator(requiredOwner));
        }
        for (int event = matches.nextSetBit(0); event >= 0; event = matches.nextSetBit(event + 1)) {
            int offset = eventOffsets.getInt(event);
            if (startPosition + offset >= fromPosition && startPosition + offset < toPosition) {
                visitRecord(offset, visitor);
            }
        }
        return true;
    }

    private BitSet findEventsOfAggregator(String aggregatorId) {
        if (eventsByAggregatorId == null) {
            eventsByAggregatorId = new HashMap<>();
            for (int event = 0; event < eventOffsets.size(); event++) {
                int offset = eventOffsets.getInt(event);
                String ownerId = EventFields.readAggregatorId(
                        bytes, offset + RecordLayout.HEADER_BYTES, RecordLayout.getPayloadLength(buffer, offset));
                eventsByAggregatorId
                        .computeIfAbsent(ownerId, unused -> new BitSet())
                        .set(event);
            }
        }
        return eventsByAggregatorId.getOrDefault(aggregatorId, new BitSet());
    }

    private void scanRecords() {
        for (int offset = 0; !scanned && offset < bytes.length; offset = getNextOffset(offset)) {
            int kind = bytes[offset + RecordLayout.KIND_AND_LENGTH_OFFSET];
            hasMove |= kind == RecordKind.MOVE.ordinal();
            if (kind == RecordKind.EVENT.ordinal()) {
                eventOffsets.add(offset);
            }
        }
        scanned = true;
    }

    private void visitRecord(int offset, Visitor visitor) {
        visitor.visit(
                startPosition + offset,
                bytes,
                offset + RecordLayout.HEADER_BYTES,
                RecordLayout.getPayloadLength(buffer, offset));
    }

    private int getNextOffset(int offset) {
        return offset + RecordLayout.HEADER_BYTES + RecordLayout.getPayloadLength(buffer, offset);
    }

    /** A chained hash table of the events, by the first bytes of their device ids. */
    private final class PrefixIndex {

        private final int[] firstEvents = new int[BUCKET_COUNT];
        private final int[] nextEvents = new int[eventOffsets.size()];
        private final int[] idOffsets = new int[eventOffsets.size()];

        PrefixIndex(int prefixLength) {
            Arrays.fill(firstEvents, NONE);
            for (int event = 0; event < idOffsets.length; event++) {
                int offset = eventOffsets.getInt(event);
                idOffsets[event] = EventFields.findDeviceId(
                        bytes,
                        offset + RecordLayout.HEADER_BYTES,
                        RecordLayout.getPayloadLength(buffer, offset),
                        prefixLength);
                if (idOffsets[event] != NONE) {
                    int bucket = computeBucket(bytes, idOffsets[event], prefixLength);
                    nextEvents[event] = firstEvents[bucket];
                    firstEvents[bucket] = event;
                }
            }
        }

        void addMatches(byte[] prefix, BitSet matches) {
            for (int event = firstEvents[computeBucket(prefix, 0, prefix.length)];
                    event != NONE;
                    event = nextEvents[event]) {
                if (Arrays.equals(
                        prefix, 0, prefix.length, bytes, idOffsets[event], idOffsets[event] + prefix.length)) {
                    matches.set(event);
                }
            }
        }

        private static int computeBucket(byte[] text, int offset, int length) {
            int hash = 0;
            for (int index = offset; index < offset + length; index++) {
                hash = 31 * hash + text[index];
            }
            return HashCommon.mix(hash) & (BUCKET_COUNT - 1);
        }
    }
}
