package org.gridmarket.cli;

import java.io.PrintWriter;
import java.util.Locale;
import java.util.Timer;
import java.util.TimerTask;
import java.util.function.DoubleSupplier;
import picocli.CommandLine.Help.Ansi;

/** Shows the progress of a task until it is closed: redrawn in place on a terminal, otherwise one line per tenth. */
final class ProgressBar implements AutoCloseable {
    private static final int WIDTH = 30;
    private static final long PERIOD_MILLIS = 250;

    private final PrintWriter writer;
    private final String label;
    private final DoubleSupplier progress;
    private final boolean redraws = Ansi.AUTO.enabled();
    private final long startNanos = System.nanoTime();
    private final Timer timer = new Timer("progress-bar", true);
    private int printedTenths;
    private boolean closed;

    /** Starts to poll {@code progress}, a share from 0 to 1, from another thread. */
    ProgressBar(PrintWriter writer, String label, DoubleSupplier progress) {
        this.writer = writer;
        this.label = label;
        this.progress = progress;
        TimerTask task = new TimerTask() {
            @Override
            public void run() {
                drawBar();
            }
        };
        timer.schedule(task, PERIOD_MILLIS, PERIOD_MILLIS);
    }

    private synchronized void drawBar() {
        int percent = (int) Math.max(0, Math.min(100, 100 * progress.getAsDouble()));
        if (closed || (!redraws && percent / 10 <= printedTenths)) {
            return;
        }
        printedTenths = percent / 10;
        String bar = "#".repeat(percent * WIDTH / 100);
        long elapsedSeconds = (System.nanoTime() - startNanos) / 1_000_000_000;
        String line = String.format(
                Locale.ROOT,
                "%-11s [%s%s] %3d%% %4d s",
                label,
                bar,
                "-".repeat(WIDTH - bar.length()),
                percent,
                elapsedSeconds);
        writer.print(redraws ? "\r" + line : line + System.lineSeparator());
        writer.flush();
    }

    @Override
    public synchronized void close() {
        timer.cancel();
        drawBar();
        closed = true;
        if (redraws) {
            writer.println();
        }
    }
}
