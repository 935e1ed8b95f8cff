package org.gridmarket.scenario;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A stable external merge sort of order rows by time. Sorted runs are spilled under {@code java.io.tmpdir}. */
public final class OrderSorter implements Cursor<OrderRow> {
    /** About 100 MB of heap. */
    private static final int DEFAULT_RUN_LENGTH = 500_000;

    private final int runLength;
    private final List<OrderRow> buffer = new ArrayList<>();
    private final List<Cursor<OrderRow>> runs = new ArrayList<>();
    private final TemporaryDirectory spillDirectory =
            new TemporaryDirectory(Path.of(System.getProperty("java.io.tmpdir")));
    private Cursor<OrderRow> merged = Cursor.of(List.of());

    private OrderSorter(int runLength) {
        this.runLength = runLength;
    }

    /** Returns the rows that {@code producer} emits, in time order. */
    public static Cursor<OrderRow> sortByTime(Consumer<Consumer<OrderRow>> producer) {
        return sortByTime(producer, DEFAULT_RUN_LENGTH);
    }

    static Cursor<OrderRow> sortByTime(Consumer<Consumer<OrderRow>> producer, int runLength) {
        OrderSorter sorter = new OrderSorter(runLength);
        try {
            producer.accept(sorter::addRow);
            sorter.runs.add(sorter.sortBuffer());
            sorter.merged = new MergingCursor<>(sorter.runs, TimelineEntry.BY_TIME);
            return sorter;
        } catch (RuntimeException exception) {
            sorter.close();
            throw exception;
        }
    }

    @Override
    public @Nullable OrderRow readNext() {
        return merged.readNext();
    }

    @Override
    public void close() {
        runs.forEach(Cursor::close);
        spillDirectory.close();
    }

    private void addRow(OrderRow row) {
        buffer.add(row);
        if (buffer.size() == runLength) {
            Path file = spillDirectory.getPath().resolve("run-" + runs.size());
            OrdersFile.write(file, sortBuffer());
            buffer.clear();
            runs.add(new OrdersFile(file, refusal -> {
                throw new IllegalStateException(refusal);
            }));
        }
    }

    private Cursor<OrderRow> sortBuffer() {
        buffer.sort(TimelineEntry.BY_TIME);
        return Cursor.of(buffer);
    }
}
