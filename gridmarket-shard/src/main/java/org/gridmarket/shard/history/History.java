package org.gridmarket.shard.history;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gridmarket.files.DurableFiles;
import org.jspecify.annotations.Nullable;

/**
 * The segment files of a history. One thread appends, and any thread may read up to {@link #getEndPosition}.
 *
 * <p>Appending calls no fsync. A snapshot makes the segments durable, and a restart regenerates the rest from the log.
 *
 * <p>The segments before {@link #getRetainedPosition} are {@linkplain CompactedSegment compacted}. Each replica decides
 * by itself when to compact, so that position must never affect the result of a log entry.
 */
public final class History implements Closeable {
    private static final long SEGMENT_BYTES = 64L << 20;
    private static final int FORMAT_VERSION = 1;
    private static final String SUFFIX = ".v" + FORMAT_VERSION + ".history";
    /** The start position and, for a compacted segment, the end position. */
    private static final Pattern SEGMENT_NAME = Pattern.compile("(\\d{19})(?:-(\\d{19}))?" + Pattern.quote(SUFFIX));

    private final Path directory;
    private final long segmentBytes;
    private final long durableEndPosition;
    private final NavigableMap<Long, Path> filesByStartPosition = new ConcurrentSkipListMap<>();
    private final NavigableMap<Long, Segment> compactedByStartPosition = new ConcurrentSkipListMap<>();
    private @Nullable FileChannel activeChannel;
    private volatile long retainedPosition;
    private volatile long endPosition;
    private volatile boolean closed;

    /** A segment file, which covers the whole records in {@code [startPosition, endPosition)}. */
    public record Segment(Path file, long startPosition, long endPosition, boolean compacted) {
        /** Returns how many bytes of the file belong to the segment. */
        public long readLengthBytes() throws IOException {
            return compacted ? Files.size(file) : endPosition - startPosition;
        }
    }

    /** Opens the segments in {@code directory}, which may be missing, without modifying it. */
    public History(Path directory) throws IOException {
        this(directory, SEGMENT_BYTES);
    }

    public History(Path directory, long segmentBytes) throws IOException {
        this(directory, segmentBytes, Long.MAX_VALUE);
    }

    /** Opens a history that may have lost writes. It ends at the first gap, which must lie after all durable bytes. */
    public static History openAfterCrash(Path directory, Map<String, Long> durableBytesByFileName) throws IOException {
        long durableEndPosition = 0;
        for (Map.Entry<String, Long> file : durableBytesByFileName.entrySet()) {
            Matcher name = parseSegmentName(directory.resolve(file.getKey()));
            durableEndPosition = Math.max(
                    durableEndPosition,
                    name.group(2) != null
                            ? Long.parseLong(name.group(2))
                            : Long.parseLong(name.group(1)) + file.getValue());
        }
        return new History(directory, SEGMENT_BYTES, durableEndPosition);
    }

    private History(Path directory, long segmentBytes, long durableEndPosition) throws IOException {
        this.directory = directory;
        this.segmentBytes = segmentBytes;
        this.durableEndPosition = durableEndPosition;
        if (Files.isDirectory(directory)) {
            findSegments();
        }
    }

    /** Returns whether this history was opened after a crash, and {@code position} had no fsync before it. */
    public boolean mayHaveLostWrite(long position) {
        return position >= durableEndPosition;
    }

    private static Matcher parseSegmentName(Path file) throws IOException {
        Matcher name = SEGMENT_NAME.matcher(file.getFileName().toString());
        if (!name.matches()) {
            throw new IOException(file + " is not a history segment of format version " + FORMAT_VERSION);
        }
        return name;
    }

    private void findSegments() throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
            for (Path file : files) {
                Matcher name = parseSegmentName(file);
                long startPosition = Long.parseLong(name.group(1));
                filesByStartPosition.put(startPosition, file);
                if (name.group(2) != null) {
                    compactedByStartPosition.put(
                            startPosition, new Segment(file, startPosition, Long.parseLong(name.group(2)), true));
                }
            }
        }
        long position = 0;
        for (Map.Entry<Long, Path> segment : filesByStartPosition.entrySet()) {
            if (segment.getKey() > position && mayHaveLostWrite(position)) {
                filesByStartPosition.tailMap(segment.getKey()).clear();
                break;
            }
            if (segment.getKey() != position) {
                throw new IOException(segment.getValue() + " follows segments that end at position " + position);
            }
            Segment compacted = compactedByStartPosition.get(position);
            if (compacted != null && position == retainedPosition) {
                position = compacted.endPosition();
                retainedPosition = position;
            } else {
                position += Files.size(segment.getValue());
            }
        }
        endPosition = position;
    }

    /** Writes the records of one log entry. They share a segment, so all replicas have the same segments. */
    public void append(RecordBuffer records) throws IOException {
        if (records.getStartPosition() != endPosition) {
            throw new IOException("history " + directory + " ends at position " + endPosition
                    + ", but the next record has position " + records.getStartPosition());
        }
        ByteBuffer bytes = records.getBytes();
        if (!bytes.hasRemaining()) {
            return;
        }
        FileChannel channel = openActiveSegment();
        while (bytes.hasRemaining()) {
            channel.write(bytes);
        }
        endPosition = records.getEndPosition();
    }

    private FileChannel openActiveSegment() throws IOException {
        if (filesByStartPosition.isEmpty() || endPosition - filesByStartPosition.lastKey() >= segmentBytes) {
            closeActiveSegment();
            String name = formatPosition(endPosition) + SUFFIX;
            filesByStartPosition.put(
                    endPosition,
                    Files.createFile(Files.createDirectories(directory).resolve(name)));
        }
        if (activeChannel == null) {
            activeChannel = FileChannel.open(filesByStartPosition.lastEntry().getValue(), StandardOpenOption.APPEND);
        }
        return activeChannel;
    }

    public long getEndPosition() {
        return endPosition;
    }

    /** Returns the position from which every event is retained. */
    public long getRetainedPosition() {
        return retainedPosition;
    }

    /** Returns a market time before which every deleted event was emitted, or 0 if none was deleted. */
    public long readExpiredBeforeMillis() throws IOException {
        return retainedPosition == 0
                ? 0
                : CompactedSegment.read(getSegment(retainedPosition - 1))
                        .index()
                        .getExpiredBeforeMillis();
    }

    /**
     * Deletes the events of {@code segment}, and returns what remains. It may run beside the appending thread.
     *
     * @param segment the segment at {@link #getRetainedPosition}, which must not be the last
     * @param temporaryDirectory a directory on the same file system
     */
    public Segment compactSegment(Segment segment, Path temporaryDirectory) throws IOException {
        String name = formatPosition(segment.startPosition()) + "-" + formatPosition(segment.endPosition()) + SUFFIX;
        Segment compacted = new Segment(directory.resolve(name), segment.startPosition(), segment.endPosition(), true);
        CompactedSegment.write(this, segment, temporaryDirectory.resolve(name));
        synchronized (this) {
            if (closed) {
                throw new IOException("history " + directory + " was closed during a compaction");
            }
            DurableFiles.moveAtomically(temporaryDirectory.resolve(name), compacted.file());
            compactedByStartPosition.put(compacted.startPosition(), compacted);
            retainedPosition = compacted.endPosition();
            Files.delete(segment.file());
        }
        return compacted;
    }

    private static String formatPosition(long position) {
        return String.format(Locale.ROOT, "%019d", position);
    }

    public List<Segment> listSegments() {
        return filesByStartPosition.keySet().stream().map(this::getSegment).toList();
    }

    /** Returns the segment that holds {@code position}, which must be before the end. */
    public Segment getSegment(long position) {
        if (position < retainedPosition) {
            return compactedByStartPosition.floorEntry(position).getValue();
        }
        long currentEndPosition = endPosition;
        Map.Entry<Long, Path> segment = filesByStartPosition.floorEntry(position);
        Long nextStartPosition = filesByStartPosition.higherKey(position);
        return new Segment(
                segment.getValue(),
                segment.getKey(),
                nextStartPosition == null ? currentEndPosition : nextStartPosition,
                false);
    }

    /** Returns whether a snapshot may since have replaced the files, so that a failed read does not imply damage. */
    public boolean isClosed() {
        return closed;
    }

    @Override
    public synchronized void close() throws IOException {
        closed = true;
        closeActiveSegment();
    }

    private void closeActiveSegment() throws IOException {
        if (activeChannel != null) {
            activeChannel.close();
            activeChannel = null;
        }
    }
}
