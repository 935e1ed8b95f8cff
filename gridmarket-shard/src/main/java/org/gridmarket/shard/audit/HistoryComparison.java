package org.gridmarket.shard.audit;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.gridmarket.core.audit.Check;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.replication.ReplicaDirectories;
import org.gridmarket.shard.ShardDirectory;
import org.gridmarket.shard.history.History;
import org.gridmarket.shard.history.HistoryReader;
import org.gridmarket.shard.history.InvalidRecordException;
import org.gridmarket.shard.history.RecordBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Compares one replica's stored history, byte for byte, with the replayed records. The stored history may be shorter,
 * because a replica can stop before it has applied its log, or lose power before its next snapshot.
 * Only the first difference is reported.
 */
final class HistoryComparison implements Closeable {
    private static final int SECTOR_BYTES = 512;

    private final Path directory;
    private final Violations violations;
    private @Nullable HistoryReader reader;
    private @Nullable History history;
    private long retainedPosition;
    private long storedEndPosition;

    HistoryComparison(ShardDirectory replica, Violations violations) {
        this.directory = replica.getHistoryDirectory();
        this.violations = violations;
        try {
            history = History.openAfterCrash(
                    directory, ReplicaDirectories.readDurableBytesByFileName(replica.getLogDirectory()));
            reader = HistoryReader.createSequential(history);
            retainedPosition = history.getRetainedPosition();
            storedEndPosition = history.getEndPosition();
        } catch (IOException exception) {
            violations.add(Check.HISTORY, String.valueOf(exception.getMessage()));
        }
    }

    void compare(RecordBuffer records) throws IOException {
        long startPosition = records.getStartPosition();
        long length = Math.min(storedEndPosition, records.getEndPosition()) - startPosition;
        if (reader == null || length <= 0 || startPosition < retainedPosition) {
            return;
        }
        ByteBuffer stored;
        try {
            stored = reader.readBytes(startPosition, (int) length);
        } catch (InvalidRecordException exception) {
            violations.add(Check.HISTORY, String.valueOf(exception.getMessage()));
            close();
            return;
        }
        ByteBuffer expected = records.getBytes().limit((int) length).slice();
        if (!stored.equals(expected) && !hasOnlyLostWrites(stored, expected, startPosition)) {
            violations.add(
                    Check.HISTORY,
                    directory + " differs from the replayed events in the " + length + " bytes from position "
                            + startPosition);
            close();
        }
    }

    private boolean hasOnlyLostWrites(ByteBuffer stored, ByteBuffer expected, long startPosition) throws IOException {
        int[] offsets = IntStream.range(0, stored.limit())
                .filter(offset -> stored.get(offset) != expected.get(offset))
                .toArray();
        for (int offset : offsets) {
            if (!isLostWrite(startPosition + offset)) {
                return false;
            }
        }
        return true;
    }

    /** A file's length can reach the disk before its data, which then reads as zeros to the end of a sector or the file. */
    private boolean isLostWrite(long position) throws IOException {
        if (history == null || reader == null || !history.mayHaveLostWrite(position)) {
            return false;
        }
        long fileOffset = position - history.getSegment(position).startPosition();
        ByteBuffer bytes = reader.readBytes(position, SECTOR_BYTES - (int) (fileOffset % SECTOR_BYTES));
        return bytes.equals(ByteBuffer.allocate(bytes.remaining()));
    }

    /** Checks that the replica has stored, and so perhaps sent, no event that the log does not produce. */
    void checkEnd(long replayedEndPosition) {
        if (storedEndPosition > replayedEndPosition) {
            violations.add(
                    Check.HISTORY,
                    directory + " ends at position " + storedEndPosition + ", but the log produces only "
                            + replayedEndPosition + " bytes");
        }
    }

    @Override
    public void close() throws IOException {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }
}
