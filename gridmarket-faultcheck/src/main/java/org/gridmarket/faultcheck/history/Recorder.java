package org.gridmarket.faultcheck.history;

import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.GZIPOutputStream;
import org.gridmarket.scenario.result.FillSink;
import org.gridmarket.scenario.result.FillsWriter;

/**
 * Puts the observations of all threads into one order, writes them to history.log.gz and fills.csv, and passes them to
 * its listeners one at a time.
 */
public final class Recorder implements Closeable {
    private final PrintWriter log;
    private final FillsWriter fills;
    private final FillSink fillSink;
    private final List<Consumer<Observation>> listeners = new ArrayList<>();
    private boolean isClosed;

    public Recorder(Path outputDirectory) throws IOException {
        fills = new FillsWriter(outputDirectory);
        fillSink = fills.createSink();
        log = new PrintWriter(
                new GZIPOutputStream(Files.newOutputStream(outputDirectory.resolve("history.log.gz")), 1 << 16),
                false,
                StandardCharsets.UTF_8);
    }

    public synchronized void addListener(Consumer<Observation> listener) {
        listeners.add(listener);
    }

    public synchronized void removeListener(Consumer<Observation> listener) {
        listeners.remove(listener);
    }

    public synchronized void addObservation(Observation observation) {
        if (isClosed) {
            return;
        }
        writeLine(observation.toString());
        if (observation instanceof Observation.EventDelivered delivered) {
            fillSink.addEvent(delivered.event());
        }
        listeners.forEach(listener -> listener.accept(observation));
    }

    /** Writes {@code text} to the log, after the wall-clock time in epoch milliseconds. */
    public synchronized void writeLine(String text) {
        log.println(System.currentTimeMillis() + " " + text);
    }

    @Override
    public synchronized void close() throws IOException {
        isClosed = true;
        try (fills;
                log) {
            fills.finish();
        }
        if (log.checkError()) {
            throw new IOException("cannot write history.log.gz");
        }
    }
}
