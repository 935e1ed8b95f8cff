package org.gridmarket.shard.history;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BinaryOperator;
import org.gridmarket.files.DurableFiles;
import org.jspecify.annotations.Nullable;

/**
 * The segment files of a history. One thread appends, one replaces closed segments, and any thread may read up to {@link
 * #getEndPosition}.
 *
 * <p>Appending calls no fsync. A snapshot makes the segments durable, and a restart regenerates the rest from the log.
 *
 * <p>Each replica decides by itself when a segment takes its next {@link Form}, so that must never affect the result of a
 * log entry.
 */
public final class History implements Closeable {
    private static final long SEGMENT_BYTES = 64L << 20;

    private final Path directory;
    private final long segmentBytes;
    private final long durableEndPosition;
    private final NavigableMap<Long, SegmentFile> filesByStartPosition = new ConcurrentSkipListMap<>();
    private final NavigableMap<Long, Path> statementFilesByStartPosition = new ConcurrentSkipListMap<>();
    private final Map<Long, Long> emittedBeforeMillisByEndPosition = new ConcurrentHashMap<>();
    private @Nullable FileChannel activeChannel;
    private volatile long retainedPosition;
    private volatile long endPosition;
    private volatile boolean closed;

    /** The forms through which a segment goes. Its records keep their positions. */
    public enum Form {
        RAW,
        /** See {@link CompressedSegment}. */
        COMPRESSED,
        /** See {@link CompactedSegment}. For a while it has a {@link StatementFile} beside it. */
        COMPACTED
    }

    /** A segment file, which covers the whole records in {@code [startPosition, endPosition)}. */
    public record Segment(Path file, long startPosition, long endPosition, Form form) {
        /** Returns how many bytes of the file belong to the segment. */
        public long readLengthBytes() throws IOException {
            return form == Form.RAW ? endPosition - startPosition : Files.size(file);
        }
    }

    private record SegmentFile(Path path, SegmentName name) {}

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
            SegmentName name = SegmentName.parse(directory.resolve(file.getKey()));
            durableEndPosition = Math.max(
                    durableEndPosition,
                    name.getForm() == Form.RAW ? name.startPosition() + file.getValue() : name.endPosition());
        }
        return new History(directory, SEGMENT_BYTES, durableEndPosition);
    }

    private History(Path directory, long segmentBytes, long durableEndPosition) throws IOException {
        this.directory = directory;
        this.segmentBytes = segmentBytes;
        this.durableEndPosition = durableEndPosition;
        findFiles();
        findPositions();
    }

    /** Returns whether this history was opened after a crash, and {@code position} had no fsync before it. */
    public boolean mayHaveLostWrite(long position) {
        return position >= durableEndPosition;
    }

    /** A crash can leave two forms of a segment, of which the later one is complete. */
    private void findFiles() throws IOException {
        for (Path file : DurableFiles.listDirectory(directory)) {
            SegmentName name = SegmentName.parse(file);
            if (name.suffix().equals(SegmentName.STATEMENTS_SUFFIX)) {
                statementFilesByStartPosition.put(name.startPosition(), file);
            } else {
                filesByStartPosition.merge(
                        name.startPosition(),
                        new SegmentFile(file, name),
                        BinaryOperator.maxBy(
                                Comparator.comparing(segment -> segment.name().getForm())));
            }
        }
    }

    private void findPositions() throws IOException {
        long position = 0;
        for (SegmentFile file : filesByStartPosition.values()) {
            SegmentName name = file.name();
            if (name.startPosition() > position && mayHaveLostWrite(position)) {
                filesByStartPosition.tailMap(name.startPosition()).clear();
                break;
            }
            if (name.startPosition() != position) {
                throw new IOException(file.path() + " follows segments that end at position " + position);
            }
            if (name.getForm() == Form.COMPACTED && position == retainedPosition) {
                retainedPosition = name.endPosition();
            }
            position = name.getForm() == Form.RAW ? position + Files.size(file.path()) : name.endPosition();
        }
        endPosition = position;
    }

    /** Writes the records of one log entry. They share a segment. */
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
            SegmentName name = new SegmentName(endPosition, SegmentName.NO_END, SegmentName.RECORDS_SUFFIX);
            Path file = Files.createFile(name.resolveIn(Files.createDirectories(directory)));
            filesByStartPosition.put(endPosition, new SegmentFile(file, name));
        }
        if (activeChannel == null) {
            activeChannel =
                    FileChannel.open(filesByStartPosition.lastEntry().getValue().path(), StandardOpenOption.APPEND);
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
        return readEmittedBeforeMillis(retainedPosition);
    }

    /** As {@link #readExpiredBeforeMillis}, for the deleted events that no statement file covers. */
    public long readStatementsExpiredBeforeMillis() throws IOException {
        long position = retainedPosition;
        Long firstPosition = statementFilesByStartPosition.ceilingKey(0L);
        return readEmittedBeforeMillis(firstPosition == null ? position : Math.min(position, firstPosition));
    }

    /** Returns a market time before which the events up to the end of a compacted segment were emitted, or 0 for position 0. */
    long readEmittedBeforeMillis(long segmentEndPosition) throws IOException {
        Long millis =
                segmentEndPosition == 0 ? Long.valueOf(0) : emittedBeforeMillisByEndPosition.get(segmentEndPosition);
        if (millis == null) {
            millis = CompactedSegment.read(getSegment(segmentEndPosition - 1))
                    .index()
                    .getExpiredBeforeMillis();
            emittedBeforeMillisByEndPosition.put(segmentEndPosition, millis);
        }
        return millis;
    }

    /**
     * Reduces the events of the closed segments that end by {@code position} to statement files.
     *
     * @param temporaryDirectory a directory on the same file system
     */
    public void expireEvents(long position, Path temporaryDirectory) throws IOException {
        while (retainedPosition < position && getSegment(retainedPosition).endPosition() <= position) {
            Segment segment = getSegment(retainedPosition);
            SegmentName name = SegmentName.of(segment, SegmentName.RECORDS_SUFFIX);
            SegmentName statements = SegmentName.of(segment, SegmentName.STATEMENTS_SUFFIX);
            CompactedSegment.write(
                    this, segment, name.resolveIn(temporaryDirectory), statements.resolveIn(temporaryDirectory));
            // A reader that misses an event must already find its statement block.
            statementFilesByStartPosition.put(
                    segment.startPosition(), adoptFile(statements.resolveIn(temporaryDirectory)));
            replaceSegment(name.resolveIn(temporaryDirectory));
        }
    }

    /** Deletes the statement files in which every change starts before {@code beforeMillis}. */
    public void expireStatements(long beforeMillis) throws IOException {
        for (Map.Entry<Long, Path> file : List.copyOf(statementFilesByStartPosition.entrySet())) {
            long emittedBeforeMillis =
                    readEmittedBeforeMillis(getSegment(file.getKey()).endPosition());
            if (StatementReader.computeChangesEndMillis(emittedBeforeMillis) > beforeMillis) {
                return;
            }
            statementFilesByStartPosition.remove(file.getKey());
            deleteFile(file.getValue());
        }
    }

    /** Replaces a closed segment by {@code temporaryFile}, which is a later form of it under its final name. */
    void replaceSegment(Path temporaryFile) throws IOException {
        SegmentName name = SegmentName.parse(temporaryFile);
        Path previousFile = getSegment(name.startPosition()).file();
        filesByStartPosition.put(name.startPosition(), new SegmentFile(adoptFile(temporaryFile), name));
        if (name.getForm() == Form.COMPACTED) {
            retainedPosition = name.endPosition();
        }
        deleteFile(previousFile);
    }

    private synchronized Path adoptFile(Path temporaryFile) throws IOException {
        requireOpen();
        Path file = directory.resolve(temporaryFile.getFileName());
        DurableFiles.moveAtomically(temporaryFile, file);
        return file;
    }

    private synchronized void deleteFile(Path file) throws IOException {
        requireOpen();
        Files.delete(file);
    }

    private void requireOpen() throws IOException {
        if (closed) {
            throw new IOException("history " + directory + " was closed while its files changed");
        }
    }

    /** Verifies the records of a raw or compacted segment, except those in the first {@code verifiedBytes} of its file. */
    public void verifyRecords(Segment segment, long verifiedBytes) throws IOException {
        if (verifiedBytes == segment.readLengthBytes()) {
            return;
        }
        try (HistoryReader reader = HistoryReader.createSequential(this)) {
            if (segment.form() == Form.COMPACTED) {
                for (long position : CompactedSegment.read(segment).index().getPositionsList()) {
                    reader.seek(position);
                }
                return;
            }
            for (long position = segment.startPosition() + verifiedBytes;
                    position < segment.endPosition();
                    position = reader.getNextPosition()) {
                reader.seek(position);
            }
        }
    }

    /** Verifies every block of a compressed segment or a statement file. */
    public static void verifyBlocks(Path file) throws IOException {
        BlockFile blocks = BlockFile.open(file);
        for (int blockIndex = 0; blockIndex < blocks.index().getChecksumsCount(); blockIndex++) {
            blocks.readBlock(blockIndex);
        }
    }

    public List<Path> listStatementFiles() {
        return List.copyOf(statementFilesByStartPosition.values());
    }

    @Nullable
    Path findStatementFile(Segment segment) {
        return statementFilesByStartPosition.get(segment.startPosition());
    }

    public List<Segment> listSegments() {
        return filesByStartPosition.keySet().stream().map(this::getSegment).toList();
    }

    /** Returns the segment that holds {@code position}, which must be before the end. */
    public Segment getSegment(long position) {
        long currentEndPosition = endPosition;
        Map.Entry<Long, SegmentFile> segment = filesByStartPosition.floorEntry(position);
        Long nextStartPosition = filesByStartPosition.higherKey(position);
        return new Segment(
                segment.getValue().path(),
                segment.getKey(),
                nextStartPosition == null ? currentEndPosition : nextStartPosition,
                segment.getValue().name().getForm());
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
