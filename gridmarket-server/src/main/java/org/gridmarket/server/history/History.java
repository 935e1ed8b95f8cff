package org.gridmarket.server.history;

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
import org.jspecify.annotations.Nullable;

/**
 * The segment files of a history. One thread appends, and any thread may read up to {@link #getEndPosition}.
 *
 * <p>Nothing here calls fsync. A snapshot makes the segments durable, and a restart regenerates the rest from the log.
 */
public final class History implements Closeable {
    private static final long SEGMENT_BYTES = 64L << 20;
    private static final int FORMAT_VERSION = 1;
    private static final Pattern SEGMENT_NAME = Pattern.compile("(\\d{19})\\.v" + FORMAT_VERSION + "\\.history");

    private final Path directory;
    private final long segmentBytes;
    private final NavigableMap<Long, Path> filesByStartPosition = new ConcurrentSkipListMap<>();
    private @Nullable FileChannel activeChannel;
    private volatile long endPosition;
    private volatile boolean closed;

    /** A segment file, which holds the whole records in {@code [startPosition, endPosition)}. */
    public record Segment(Path file, long startPosition, long endPosition) {}

    /** Opens the segments in {@code directory}, which may be missing. Only {@link #append} modifies it. */
    public History(Path directory) throws IOException {
        this(directory, SEGMENT_BYTES);
    }

    History(Path directory, long segmentBytes) throws IOException {
        this.directory = directory;
        this.segmentBytes = segmentBytes;
        if (Files.isDirectory(directory)) {
            findSegments();
        }
    }

    private void findSegments() throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
            for (Path file : files) {
                Matcher name = SEGMENT_NAME.matcher(file.getFileName().toString());
                if (!name.matches()) {
                    throw new IOException(file + " is not a history segment of format version " + FORMAT_VERSION);
                }
                filesByStartPosition.put(Long.parseLong(name.group(1)), file);
            }
        }
        long position = 0;
        for (Map.Entry<Long, Path> segment : filesByStartPosition.entrySet()) {
            if (segment.getKey() != position) {
                throw new IOException(segment.getValue() + " follows segments that end at position " + position);
            }
            position += Files.size(segment.getValue());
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
            String name = String.format(Locale.ROOT, "%019d.v%d.history", endPosition, FORMAT_VERSION);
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

    public List<Segment> listSegments() {
        return filesByStartPosition.keySet().stream().map(this::getSegment).toList();
    }

    /** Returns the segment that holds {@code position}, which must be before the end. */
    Segment getSegment(long position) {
        long currentEndPosition = endPosition;
        Map.Entry<Long, Path> segment = filesByStartPosition.floorEntry(position);
        Long nextStartPosition = filesByStartPosition.higherKey(position);
        return new Segment(
                segment.getValue(),
                segment.getKey(),
                nextStartPosition == null ? currentEndPosition : nextStartPosition);
    }

    /** Returns whether a snapshot may since have replaced the files, so that a failed read does not imply damage. */
    public boolean isClosed() {
        return closed;
    }

    @Override
    public void close() throws IOException {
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
