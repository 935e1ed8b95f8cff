package org.gridmarket.scenario.result;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.gridmarket.scenario.Cursor;
import org.gridmarket.scenario.csv.CsvOutput;

/** Formats batches of records on several threads, and writes them in order. */
final class FillFormatter {
    private static final int BATCH_BYTES = 64 << 10;
    private static final int TEXT_BYTES_PER_RECORD_BYTE = 6;
    private static final int MAX_PENDING_BATCHES = 32;

    /** More threads would only wait for the merge or the disk. */
    private static final int MAX_THREAD_COUNT = 8;

    private record Text(ByteArrayOutputStream bytes, long rowCount) {}

    private FillFormatter() {}

    /** Writes the rows of {@code records} to {@code stream}, and returns their count. */
    static long writeRows(Cursor<FillRecord> records, OutputStream stream) {
        ExecutorService executor = Executors.newFixedThreadPool(
                Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));
        try {
            Queue<CompletableFuture<Long>> pendingWrites = new ArrayDeque<>();
            CompletableFuture<Long> rowCount = CompletableFuture.completedFuture(0L);
            while (true) {
                List<FillRecord> batch = readBatch(records);
                if (batch.isEmpty()) {
                    return rowCount.join();
                }
                rowCount = rowCount.thenCombineAsync(
                        CompletableFuture.supplyAsync(() -> formatBatch(batch), executor),
                        (previousCount, text) -> previousCount + writeText(text, stream),
                        executor);
                pendingWrites.add(rowCount);
                if (pendingWrites.size() == MAX_PENDING_BATCHES) {
                    pendingWrites.remove().join();
                }
            }
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
        } finally {
            executor.shutdownNow();
        }
    }

    private static List<FillRecord> readBatch(Cursor<FillRecord> records) {
        List<FillRecord> batch = new ArrayList<>();
        int byteCount = 0;
        FillRecord record;
        while (byteCount < BATCH_BYTES && (record = records.readNext()) != null) {
            batch.add(record);
            byteCount += record.getByteCount();
        }
        return batch;
    }

    private static Text formatBatch(List<FillRecord> batch) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream(TEXT_BYTES_PER_RECORD_BYTE * BATCH_BYTES);
        try (CsvOutput output = new CsvOutput(bytes, FillRecord.COLUMNS.size())) {
            batch.forEach(record -> record.writeRows(output));
            return new Text(bytes, output.getRowCount());
        }
    }

    private static long writeText(Text text, OutputStream stream) {
        try {
            text.bytes().writeTo(stream);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return text.rowCount();
    }
}
