package org.gridmarket.shard.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.gridmarket.files.DurableFiles;

/**
 * Compresses a history's closed segments in two steps. A background thread prepares the files. The next snapshot installs
 * them, so a snapshot neither waits for a compression nor has a file replaced under it.
 */
public final class SegmentCompressor {
    private final History history;
    private final NavigableMap<Long, Path> preparedFilesByEndPosition = new ConcurrentSkipListMap<>();

    public SegmentCompressor(History history) {
        this.history = history;
    }

    /** Returns the raw segments that have no prepared file, except the last two, which retries and subscribers read. */
    public List<History.Segment> listPendingSegments() {
        List<History.Segment> segments = history.listSegments();
        return segments.stream()
                .limit(Math.max(0, segments.size() - 2))
                .filter(segment -> segment.form() == History.Form.RAW)
                .filter(segment -> !preparedFilesByEndPosition.containsKey(segment.endPosition()))
                .toList();
    }

    /** Writes the compressed {@code segment} to {@code directory}, which has no other use, on the history's file system. */
    public void prepareSegment(History.Segment segment, Path directory) throws IOException {
        if (preparedFilesByEndPosition.isEmpty()) {
            DurableFiles.deleteRecursively(directory);
            Files.createDirectory(directory);
        }
        Path file = SegmentName.of(segment, SegmentName.COMPRESSED_SUFFIX).resolveIn(directory);
        CompressedSegment.write(history, segment, file);
        preparedFilesByEndPosition.put(segment.endPosition(), file);
    }

    /** Replaces the prepared segments that end by {@code position}. */
    public void installSegments(long position) throws IOException {
        for (Map.Entry<Long, Path> file :
                preparedFilesByEndPosition.headMap(position, true).entrySet()) {
            if (history.getSegment(file.getKey() - 1).form() == History.Form.RAW) {
                history.replaceSegment(file.getValue());
            } else {
                Files.delete(file.getValue());
            }
            preparedFilesByEndPosition.remove(file.getKey());
        }
    }
}
