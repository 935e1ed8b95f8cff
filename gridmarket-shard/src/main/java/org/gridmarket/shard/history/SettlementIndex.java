package org.gridmarket.shard.history;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.protocol.v1.log.SettledSlot;

/**
 * Finds the records of a {@link SettlementHistory} by slot. The chain links only backward, so without an index each page
 * of an export would read all later slots. It indexes each record once, and only as far back as a caller reads. It is
 * thread-safe.
 */
public final class SettlementIndex {
    private final NavigableMap<Long, Set<Long>> positionsBySlot = new TreeMap<>();
    private long newestPosition = DeviceEvent.NO_POSITION;

    /** The record that precedes the indexed part of the chain. */
    private long unindexedPosition = DeviceEvent.NO_POSITION;

    /** No record at or before {@code unindexedPosition} has a slot from this time on. */
    private long indexedFromMillis = Long.MAX_VALUE;

    /**
     * Returns the rows of the slots that start in {@code [fromMillis, toMillis)}, by slot.
     *
     * @param lastPosition the newest record to include
     * @param rowLimit the reading stops, and leaves out the newest slots, once it has more rows than this
     */
    public List<SettlementRow> listRows(
            History history, long lastPosition, long fromMillis, long toMillis, int rowLimit) throws IOException {
        List<SettlementRow> rows = new ArrayList<>();
        try (HistoryReader reader = HistoryReader.createRandom(history)) {
            for (long position : findPositions(reader, lastPosition, fromMillis, toMillis)) {
                if (rows.size() > rowLimit) {
                    break;
                }
                reader.seek(position);
                rows.addAll(SettlementHistory.readRows(reader));
            }
        }
        return rows;
    }

    /** Returns the start of the first slot from {@code fromMillis} on that has a record, or {@code Long.MAX_VALUE}. */
    public synchronized long findFirstSlot(History history, long lastPosition, long fromMillis) throws IOException {
        try (HistoryReader reader = HistoryReader.createRandom(history)) {
            extendIndex(reader, lastPosition, fromMillis);
        }
        return Objects.requireNonNullElse(positionsBySlot.ceilingKey(fromMillis), Long.MAX_VALUE);
    }

    private synchronized List<Long> findPositions(
            HistoryReader reader, long lastPosition, long fromMillis, long toMillis) throws IOException {
        extendIndex(reader, lastPosition, fromMillis);
        return positionsBySlot.subMap(fromMillis, Math.max(fromMillis, toMillis)).values().stream()
                .flatMap(Collection::stream)
                .filter(position -> position <= lastPosition)
                .toList();
    }

    private void extendIndex(HistoryReader reader, long lastPosition, long fromMillis) throws IOException {
        if (newestPosition == DeviceEvent.NO_POSITION) {
            unindexedPosition = lastPosition;
        } else {
            for (long position = lastPosition; position > newestPosition; position = reader.getPreviousPosition()) {
                indexRecord(reader, position);
            }
        }
        newestPosition = Math.max(newestPosition, lastPosition);
        while (unindexedPosition != DeviceEvent.NO_POSITION && indexedFromMillis > fromMillis) {
            SettledSlot slot = indexRecord(reader, unindexedPosition);
            unindexedPosition = reader.getPreviousPosition();
            if (!slot.getLate()) {
                indexedFromMillis = slot.getRows(0).getSlotStartMillis() + 1;
            }
        }
    }

    private SettledSlot indexRecord(HistoryReader reader, long position) throws IOException {
        reader.seek(position);
        SettledSlot slot = SettlementHistory.parseSlot(reader);
        positionsBySlot
                .computeIfAbsent(slot.getRows(0).getSlotStartMillis(), start -> new TreeSet<>())
                .add(position);
        return slot;
    }
}
