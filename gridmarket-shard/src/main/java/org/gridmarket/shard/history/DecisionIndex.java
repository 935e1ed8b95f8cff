package org.gridmarket.shard.history;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.gridmarket.protocol.EventFields;
import org.gridmarket.protocol.v1.log.DecisionIndexState;
import org.gridmarket.protocol.v1.log.IndexedDecision;
import org.jspecify.annotations.Nullable;

/**
 * The positions of the decisions whose command sequence is a multiple of a stride. Every replica maintains it and stores it in its
 * snapshots, so a new leader finds an old decision without reading the device's later events. It is thread-safe.
 *
 * <p>The stride doubles whenever the index is full, which keeps the entries of the longest chains.
 */
public final class DecisionIndex {
    static final int MAX_ENTRY_COUNT = 32_768;

    private static final long MIN_STRIDE = 16;
    private static final RecordKind[] KINDS = RecordKind.values();

    private final NavigableSet<IndexedDecision> entries = new TreeSet<>(
            Comparator.comparing(IndexedDecision::getDeviceId).thenComparingLong(IndexedDecision::getCommandSequence));

    /** The later entries, oldest first. Only a search sorts them, because each insertion costs dozens of cache misses and searches are rare. */
    private final List<IndexedDecision> unsortedEntries;

    private long stride;

    public DecisionIndex(DecisionIndexState state) {
        stride = Math.max(MIN_STRIDE, state.getStride());
        unsortedEntries = new ArrayList<>(state.getEntriesList());
    }

    /** Adds the decisions of one log entry. A copy that a move has made replaces the earlier position of its decision. */
    @SuppressWarnings("ByteBufferBackingArray") // A RecordBuffer starts at offset 0 of its array.
    public synchronized void addRecords(RecordBuffer records) {
        ByteBuffer bytes = records.getBytes();
        for (int offset = 0; offset < bytes.limit(); ) {
            int payloadOffset = offset + RecordLayout.HEADER_BYTES;
            int length = RecordLayout.getPayloadLength(bytes, offset);
            boolean isEvent = KINDS[bytes.get(offset + RecordLayout.KIND_AND_LENGTH_OFFSET)].isEvent();
            long sequence = isEvent ? EventFields.readCommandSequence(bytes.array(), payloadOffset, length) : 0;
            if (sequence > 0 && sequence % stride == 0) {
                putEntry(IndexedDecision.newBuilder()
                        .setDeviceId(EventFields.readDeviceId(bytes.array(), payloadOffset, length))
                        .setCommandSequence(sequence)
                        .setPosition(records.getStartPosition() + offset)
                        .build());
            }
            offset = payloadOffset + length;
        }
    }

    synchronized void putEntry(IndexedDecision entry) {
        unsortedEntries.add(entry);
        while (countEntries() > MAX_ENTRY_COUNT) {
            stride *= 2;
            removeEntries(other -> other.getCommandSequence() % stride != 0);
        }
    }

    private int countEntries() {
        return entries.size() + unsortedEntries.size();
    }

    private void removeEntries(Predicate<IndexedDecision> filter) {
        entries.removeIf(filter);
        unsortedEntries.removeIf(filter);
    }

    /** Returns the device's entry with the lowest sequence that is at least {@code commandSequence}, or null. */
    synchronized @Nullable IndexedDecision findCeiling(String deviceId, long commandSequence) {
        for (IndexedDecision entry : unsortedEntries) {
            entries.remove(entry);
            entries.add(entry);
        }
        unsortedEntries.clear();
        IndexedDecision entry = entries.ceiling(IndexedDecision.newBuilder()
                .setDeviceId(deviceId)
                .setCommandSequence(commandSequence)
                .build());
        return entry != null && entry.getDeviceId().equals(deviceId) ? entry : null;
    }

    /** Drops the entries before {@code retainedPosition}, and halves the stride of later entries if few remain. */
    public synchronized void expireEntries(long retainedPosition) {
        removeEntries(entry -> entry.getPosition() < retainedPosition);
        if (countEntries() < MAX_ENTRY_COUNT / 4) {
            stride = Math.max(MIN_STRIDE, stride / 2);
        }
    }

    public synchronized DecisionIndexState captureState() {
        return DecisionIndexState.newBuilder()
                .setStride(stride)
                .addAllEntries(entries)
                .addAllEntries(unsortedEntries)
                .build();
    }
}
