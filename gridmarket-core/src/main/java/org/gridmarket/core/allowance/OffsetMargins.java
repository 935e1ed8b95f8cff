package org.gridmarket.core.allowance;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.state.Codec;

/**
 * The cumulative release margins that one end of a link has sent, of fills that were curtailed because a parent returned a pledge. They
 * pass up to that parent, and down to the feeders that required the pledge. It is immutable.
 */
public record OffsetMargins(List<Entry> entries) {
    static final OffsetMargins NONE = new OffsetMargins(List.of());

    /** The margin of one row, for which the parent at {@code depth} has returned the pledge. */
    public record Entry(long rowId, int depth, long amount) {
        private boolean hasSameKey(Entry other) {
            return rowId == other.rowId && depth == other.depth;
        }

        public Entry withAmount(long newAmount) {
            return new Entry(rowId, depth, newAmount);
        }
    }

    private long getAmount(Entry key) {
        return entries.stream().filter(key::hasSameKey).mapToLong(Entry::amount).sum();
    }

    /** Returns the totals with {@code added}, and without the rows before {@code firstRowId}. */
    OffsetMargins addEntry(Entry added, long firstRowId) {
        List<Entry> newEntries = new ArrayList<>(entries);
        newEntries.removeIf(entry -> entry.rowId < firstRowId || entry.hasSameKey(added));
        newEntries.add(added.withAmount(getAmount(added) + added.amount));
        return new OffsetMargins(newEntries);
    }

    /** Returns what has been added since {@code earlier}. */
    List<Entry> listChanges(OffsetMargins earlier) {
        return entries.stream()
                .map(entry -> entry.withAmount(entry.amount - earlier.getAmount(entry)))
                .filter(entry -> entry.amount != 0)
                .toList();
    }

    OffsetMargins readOrWriteFields(Codec codec) {
        List<Entry> result = codec.readOrWriteList(
                entries,
                new Entry(0, 0, 0),
                entry -> new Entry(
                        codec.readOrWriteField(entry.rowId),
                        codec.readOrWriteField(entry.depth),
                        codec.readOrWriteField(entry.amount)));
        return result.isEmpty() ? NONE : new OffsetMargins(result);
    }
}
