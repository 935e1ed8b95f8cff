package org.gridmarket.shard.history;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The records of a leader's latest entries, so that only a reader that is behind touches the files. It is thread-safe. */
public final class RecentRecords {

    // Small enough for the copies to die in the young generation.
    private static final int MAX_ENTRY_COUNT = 32;
    private static final int MAX_BYTES = 2 << 20;

    private final Deque<EntryRecords> newestFirst = new ArrayDeque<>();

    public synchronized void add(RecordBuffer records) {
        if (records.getEndPosition() > records.getStartPosition()) {
            newestFirst.addFirst(new EntryRecords(records));
            while (newestFirst.size() > MAX_ENTRY_COUNT
                    || records.getStartPosition() - newestFirst.getLast().getStartPosition() > MAX_BYTES) {
                newestFirst.removeLast();
            }
        }
    }

    /** Returns the entry that holds {@code position}, or null if it is not in memory. */
    public synchronized @Nullable EntryRecords find(long position) {
        for (EntryRecords entry : newestFirst) {
            if (entry.getStartPosition() <= position) {
                return position < entry.getEndPosition() ? entry : null;
            }
        }
        return null;
    }
}
