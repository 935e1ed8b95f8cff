package org.gridmarket.simulation;

import java.util.function.Consumer;
import org.gridmarket.scenario.OrderRow;

/** Counts the input rows that no market could decide, and reports the first few. It is thread-safe. */
public final class SkippedRows implements Consumer<String> {
    private static final int MAX_REPORTED_COUNT = 10;

    private final Consumer<String> reporter;
    private long count;

    public SkippedRows(Consumer<String> reporter) {
        this.reporter = reporter;
    }

    public static String describeUnknownDevice(OrderRow row) {
        return "orders.csv: device_id '" + row.deviceId() + "' of order '" + row.orderId() + "' is not in devices.csv";
    }

    @Override
    public synchronized void accept(String reason) {
        if (++count <= MAX_REPORTED_COUNT) {
            reporter.accept("warning: skipped a row: " + reason);
        }
    }

    /** Reports the total if some rows went unreported. */
    public synchronized void reportTotal() {
        if (count > MAX_REPORTED_COUNT) {
            reporter.accept("warning: skipped " + count + " rows in total");
        }
    }
}
