package org.gridmarket.replication.storage;

/** Identifies a log entry. The order is Raft's: the log that ends at the greater position is more complete. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
    public static final LogPosition EMPTY = new LogPosition(0, 0);

    public boolean isAtLeast(LogPosition other) {
        return compareTo(other) >= 0;
    }

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
}
