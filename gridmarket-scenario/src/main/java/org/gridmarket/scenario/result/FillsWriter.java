package org.gridmarket.scenario.result;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.gridmarket.scenario.Cursor;
import org.gridmarket.scenario.MergingCursor;
import org.gridmarket.scenario.TemporaryDirectory;
import org.gridmarket.scenario.csv.CsvOutput;

/**
 * Writes fills.csv from events that arrive in any order, on any number of threads. Rows are sorted by time, device id
 * and event sequence, and an event's changes keep their order. Each event must be added once.
 *
 * <pre>{@code
 * try (FillsWriter writer = new FillsWriter(outputDirectory)) {
 *     FillSink sink = writer.createSink(); // one per thread
 *     events.forEach(sink::addEvent);
 *     long rowCount = writer.finish();
 * }
 * }</pre>
 */
public final class FillsWriter implements AutoCloseable {
    public static final String FILE_NAME = "fills.csv";
    private static final int DEFAULT_RUN_BYTES = 16 << 20;

    private final TemporaryDirectory spillDirectory;
    private final int runBytes;
    private final List<FillSink> sinks = new ArrayList<>();

    /** Creates {@code outputDirectory} if it is absent. */
    public FillsWriter(Path outputDirectory) {
        this(outputDirectory, DEFAULT_RUN_BYTES);
    }

    FillsWriter(Path outputDirectory, int runBytes) {
        spillDirectory = new TemporaryDirectory(outputDirectory);
        this.runBytes = runBytes;
    }

    /** Returns a new sink, whose buffer grows up to 16 MiB. */
    public synchronized FillSink createSink() {
        FillSink sink = new FillSink(spillDirectory.getPath().resolve("sink-" + sinks.size()), runBytes);
        sinks.add(sink);
        return sink;
    }

    /** Writes the file and returns its row count. Every call of {@link FillSink#addEvent} must have returned. */
    public synchronized long finish() {
        List<Cursor<FillRecord>> runs = new ArrayList<>();
        long rowCount;
        Path file = spillDirectory.getPath().resolve(FILE_NAME);
        new CsvOutput(file, FillRecord.COLUMNS).close();
        try (OutputStream stream = Files.newOutputStream(file, StandardOpenOption.APPEND)) {
            sinks.forEach(sink -> sink.openRuns(runs::add));
            rowCount = FillFormatter.writeRows(new MergingCursor<>(runs, FillRecord::compare), stream);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } finally {
            runs.forEach(Cursor::close);
        }
        spillDirectory.publishFile(FILE_NAME);
        return rowCount;
    }

    /** Deletes the intermediate files. Without {@link #finish}, no fills.csv is written. */
    @Override
    public void close() {
        spillDirectory.close();
    }
}
