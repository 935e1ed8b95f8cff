package org.gridmarket.replication.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import org.gridmarket.files.DurableFiles;
import org.jspecify.annotations.Nullable;

/**
 * The log's records in a directory of segment files. One thread modifies it, and every modification is durable when it
 * returns. Any thread may read, and sees only durable records. After an exception it must be closed and reopened.
 */
public final class SegmentedLog implements Closeable {
    /** Raft asks for the term of the latest records with every message, so they are kept in memory. */
    private static final int CACHED_RECORD_COUNT = 16;

    private final Path directory;
    private final long segmentBytes;
    private final NavigableMap<Long, Segment> segments = new TreeMap<>();
    private final NavigableMap<Long, LogRecord> membershipRecords = new ConcurrentSkipListMap<>();
    private final NavigableMap<Long, LogRecord> cachedRecords = new TreeMap<>();
    private volatile LogPosition lastPosition = LogPosition.EMPTY;
    private volatile @Nullable Long appendStartNanos;
    private volatile long lastAppendDurationNanos;
    private volatile long lastAppendEndNanos;

    private SegmentedLog(Path directory, long segmentBytes) {
        this.directory = directory;
        this.segmentBytes = segmentBytes;
    }

    /** Opens and verifies the log. A torn tail is ignored, and if {@code writable} it is truncated. */
    static SegmentedLog open(Path directory, long segmentBytes, boolean writable) throws IOException {
        SegmentedLog log = new SegmentedLog(directory, segmentBytes);
        try {
            log.loadSegments(writable);
            return log;
        } catch (IOException e) {
            log.close();
            throw e;
        }
    }

    private synchronized void loadSegments(boolean writable) throws IOException {
        NavigableMap<Long, Path> files = LogFiles.listByIndex(directory, Segment.SUFFIX);
        Segment segment = null;
        for (Map.Entry<Long, Path> file : files.entrySet()) {
            long firstIndex = file.getKey();
            if (segment != null && segment.getNextIndex() != firstIndex) {
                throw new CorruptDataException(
                        file.getValue(), "expected a segment that starts at index " + segment.getNextIndex());
            }
            segment = new Segment(file.getValue(), firstIndex, writable);
            segments.put(firstIndex, segment);
            segment.loadRecords(firstIndex == files.lastKey(), this::trackRecord);
        }
        if (writable && segment != null) {
            // Also fsyncs what a killed process had written but not yet synced.
            segment.truncateAfter(segment.getNextIndex() - 1);
        }
    }

    private void trackRecord(LogRecord record) {
        if (record.isMembership()) {
            // Re-encoded, because a loaded payload references the bytes of its whole segment.
            membershipRecords.put(
                    record.getIndex(), LogRecord.ofMembership(record.position(), record.parseMembership()));
        }
        lastPosition = record.position();
    }

    /** Returns the index of the first record, or 1 if there is none. */
    public synchronized long getFirstIndex() {
        return isEmpty() ? 1 : segments.firstKey();
    }

    /** Returns the position of the last record, or {@link LogPosition#EMPTY}. */
    public LogPosition getLastPosition() {
        return lastPosition;
    }

    boolean isEmpty() {
        return lastPosition.index() == 0;
    }

    /** Takes no lock, because a truncation holds it during an fsync. */
    public List<LogRecord> getMembershipRecords() {
        return List.copyOf(membershipRecords.values());
    }

    /** Returns the last membership record up to {@code index}. Takes no lock. */
    @Nullable
    LogRecord findMembershipRecord(long index) {
        Map.Entry<Long, LogRecord> entry = membershipRecords.floorEntry(index);
        return entry == null ? null : entry.getValue();
    }

    /** Returns null if {@code index} is outside the log. */
    public synchronized @Nullable LogRecord readRecord(long index) throws IOException {
        Map.Entry<Long, Segment> segment = segments.floorEntry(index);
        if (segment == null || index > lastPosition.index()) {
            return null;
        }
        LogRecord cached = cachedRecords.get(index);
        return cached != null ? cached : segment.getValue().readRecord(index);
    }

    /** Visits the records from {@code firstIndex} to {@code lastIndex} inclusive, all of which must exist. */
    public void forEachRecord(long firstIndex, long lastIndex, RecordVisitor visitor) throws IOException {
        for (long index = firstIndex; index <= lastIndex; index++) {
            LogRecord record = readRecord(index);
            if (record == null) {
                throw new IOException(directory + ": no record at index " + index);
            }
            visitor.visit(record);
        }
    }

    public boolean containsPosition(LogPosition position) throws IOException {
        LogRecord record = readRecord(position.index());
        return record != null && record.position().equals(position);
    }

    /** Appends consecutive records. An empty log may start at any index. */
    public void appendRecords(List<LogRecord> records) throws IOException {
        long firstIndex = records.get(0).getIndex();
        if (!isEmpty() && firstIndex != lastPosition.index() + 1) {
            throw new IOException(directory + ": cannot append index " + firstIndex + " after " + lastPosition);
        }
        appendStartNanos = System.nanoTime();
        Segment segment = getLastSegment();
        if (segment == null || segment.getSizeBytes() - FileFormat.EMPTY_BLOCK_BYTES > segmentBytes) {
            segment = Segment.create(directory, firstIndex);
            synchronized (this) {
                segments.put(firstIndex, segment);
            }
        }
        segment.appendRecords(records);
        lastAppendDurationNanos = getAppendWaitNanos();
        lastAppendEndNanos = System.nanoTime();
        appendStartNanos = null;
        publishRecords(records);
    }

    /** Returns for how long the present append has waited for the disk, or 0 if there is none. */
    public long getAppendWaitNanos() {
        Long startNanos = appendStartNanos;
        return startNanos == null ? 0 : System.nanoTime() - startNanos;
    }

    /** Returns the longer of the present append's wait, and the duration of the last one if it ended within a second. */
    public long getRecentAppendNanos() {
        boolean isRecent = System.nanoTime() - lastAppendEndNanos < TimeUnit.SECONDS.toNanos(1);
        return Math.max(getAppendWaitNanos(), isRecent ? lastAppendDurationNanos : 0);
    }

    private synchronized @Nullable Segment getLastSegment() {
        return segments.isEmpty() ? null : segments.lastEntry().getValue();
    }

    private synchronized void publishRecords(List<LogRecord> records) {
        for (LogRecord record : records) {
            trackRecord(record);
            cachedRecords.put(record.getIndex(), record);
        }
        cachedRecords.headMap(lastPosition.index() - CACHED_RECORD_COUNT, true).clear();
    }

    /** Deletes the segments that lie wholly before {@code firstIndexKept}. */
    public void truncatePrefix(long firstIndexKept) throws IOException {
        if (firstIndexKept > lastPosition.index()) {
            truncateSuffix(0);
            return;
        }
        // The next append waits for this thread.
        appendStartNanos = System.nanoTime();
        for (Segment segment : detachSegmentsBefore(firstIndexKept)) {
            segment.deleteFile();
        }
        DurableFiles.syncPath(directory);
        appendStartNanos = null;
    }

    private synchronized List<Segment> detachSegmentsBefore(long index) {
        long firstIndexKept = Objects.requireNonNullElse(segments.floorKey(index), 0L);
        List<Segment> detached = List.copyOf(segments.headMap(firstIndexKept).values());
        segments.headMap(firstIndexKept).clear();
        membershipRecords.headMap(firstIndexKept).clear();
        return detached;
    }

    /** Removes the records after {@code lastIndexKept}, newest first, so that a crash leaves a prefix of the log. */
    public synchronized void truncateSuffix(long lastIndexKept) throws IOException {
        LogRecord lastRecord = readRecord(Math.min(lastIndexKept, lastPosition.index()));
        lastPosition = lastRecord == null ? LogPosition.EMPTY : lastRecord.position();
        cachedRecords.clear();
        membershipRecords.tailMap(lastIndexKept, false).clear();
        while (!segments.isEmpty() && segments.lastKey() > lastPosition.index()) {
            segments.pollLastEntry().getValue().deleteFile();
            DurableFiles.syncPath(directory);
        }
        Segment lastSegment = getLastSegment();
        if (lastSegment != null) {
            lastSegment.truncateAfter(lastPosition.index());
        }
    }

    @Override
    public synchronized void close() throws IOException {
        for (Segment segment : segments.values()) {
            segment.close();
        }
    }
}
