package org.gridmarket.scenario;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Units;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.scenario.csv.CsvOutput;
import org.gridmarket.scenario.csv.CsvTable;
import org.jspecify.annotations.Nullable;

/** Reads and writes the optional orders.csv. An instance returns the rows of one file in file order. The calling thread splits the file into fields, and the common pool converts them, which is most of the work. */
final class OrdersFile implements Cursor<OrderRow> {
    static final String NAME = "orders.csv";
    static final List<String> COLUMNS = List.of(
            "time",
            "action",
            "device_id",
            "order_id",
            "side",
            "energy_kwh",
            "earliest_start",
            "deadline",
            "max_power_kw",
            "service_level",
            "limit_price_per_mwh");

    private static final String MIN_POWER_COLUMN = "min_power_kw";
    private static final int BATCH_ROW_COUNT = 512;
    private static final int MAX_PENDING_BATCHES = 16;

    private record Batch(List<OrderRow> rows, List<String> refusals) {}

    private final Queue<FutureTask<Batch>> pendingBatches = new ArrayDeque<>();
    private Iterator<OrderRow> currentRows = Collections.emptyIterator();
    private final CsvTable table;
    private final Consumer<String> refusalHandler;

    OrdersFile(Path file, Consumer<String> refusalHandler) {
        table = CsvTable.open(file, COLUMNS);
        this.refusalHandler = refusalHandler;
    }

    /** Implements {@link Scenario#openOrders}. Either pass over the file parses every row before one is returned. */
    static Cursor<OrderRow> openSorted(Path directory, Consumer<String> refusalHandler) {
        Path file = ScenarioFiles.findFile(directory, NAME);
        if (!Files.exists(file)) {
            return Cursor.of(List.of());
        }
        if (isSorted(file)) {
            return new OrdersFile(file, refusalHandler);
        }
        try (OrdersFile rows = new OrdersFile(file, refusalHandler)) {
            return OrderSorter.sortByTime(rows::forEachRemaining);
        }
    }

    static long write(Path file, Cursor<OrderRow> rows) {
        try (CsvOutput output = new CsvOutput(
                file,
                Stream.concat(COLUMNS.stream(), Stream.of(MIN_POWER_COLUMN)).toList())) {
            rows.forEachRemaining(row -> writeRow(output, row));
            return output.getRowCount();
        }
    }

    /** Returns null for a row that is passed to {@code refusalHandler}; throws for a malformed row. */
    static @Nullable OrderRow parseRow(CsvTable row, Consumer<String> refusalHandler) {
        long timeMillis = row.getTime("time");
        Action action = row.getEnum("action", Action.values());
        String deviceId = row.getId("device_id");
        String orderId = row.getId("order_id");
        if (action == Action.CANCEL) {
            return new OrderRow(timeMillis, action, deviceId, orderId, null);
        }
        OrderTerms terms = parseTerms(row, refusalHandler);
        return terms == null ? null : new OrderRow(timeMillis, action, deviceId, orderId, terms);
    }

    @Override
    public @Nullable OrderRow readNext() {
        while (!currentRows.hasNext()) {
            submitBatches();
            if (pendingBatches.isEmpty()) {
                return null;
            }
            Batch batch = completeBatch(pendingBatches.remove());
            batch.refusals().forEach(refusalHandler);
            currentRows = batch.rows().iterator();
        }
        return currentRows.next();
    }

    @Override
    public void close() {
        table.close();
    }

    private void submitBatches() {
        while (pendingBatches.size() < MAX_PENDING_BATCHES) {
            CsvTable rows = table.splitBatch(BATCH_ROW_COUNT);
            if (rows == null) {
                return;
            }
            FutureTask<Batch> task = new FutureTask<>(() -> parseBatch(rows));
            pendingBatches.add(task);
            ForkJoinPool.commonPool().execute(task);
        }
    }

    /** Runs the task on this thread unless the pool has started it, so that a busy pool does not stall the reader. */
    private static Batch completeBatch(FutureTask<Batch> task) {
        task.run();
        try {
            return task.get();
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while reading " + NAME, exception);
        }
    }

    private static Batch parseBatch(CsvTable rows) {
        Batch batch = new Batch(new ArrayList<>(BATCH_ROW_COUNT), new ArrayList<>());
        while (rows.readRow()) {
            OrderRow row = parseRow(rows, batch.refusals()::add);
            if (row != null) {
                batch.rows().add(row);
            }
        }
        return batch;
    }

    private static boolean isSorted(Path file) {
        try (OrdersFile rows = new OrdersFile(file, refusal -> {})) {
            long previousMillis = 0;
            for (OrderRow row = rows.readNext(); row != null; row = rows.readNext()) {
                if (row.timeMillis() < previousMillis) {
                    return false;
                }
                previousMillis = row.timeMillis();
            }
            return true;
        }
    }

    private static @Nullable OrderTerms parseTerms(CsvTable row, Consumer<String> refusalHandler) {
        Side side = row.getEnum("side", Side.values());
        long energyWh = row.getNumber("energy_kwh", Units::fromKilo);
        long startMillis = row.isEmpty("earliest_start") ? 0 : row.getTime("earliest_start");
        long deadlineMillis = row.getTime("deadline");
        long powerWatts = row.getNumber("max_power_kw", Units::fromKilo);
        ServiceLevel level = row.getEnum("service_level", ServiceLevel.values());
        int limitPrice = row.isEmpty("limit_price_per_mwh")
                ? OrderTerms.NO_LIMIT_PRICE
                : (int) row.getNumber("limit_price_per_mwh", side::toLimitPrice);
        row.checkColumnName(MIN_POWER_COLUMN, DevicesFile.MIN_POWER_STEM);
        long minWatts = row.isEmpty(MIN_POWER_COLUMN)
                ? OrderTerms.DEVICE_MIN_POWER
                : row.getKilo(MIN_POWER_COLUMN, 0, InputBounds.MAX_DEVICE_WATTS);
        try {
            return new OrderTerms(side, energyWh, startMillis, deadlineMillis, powerWatts, level, limitPrice, minWatts);
        } catch (InvalidInputException exception) {
            refusalHandler.accept(row.describeField(findRefusedColumn(energyWh, powerWatts, minWatts)) + ": "
                    + exception.getMessage());
            return null;
        }
    }

    private static String findRefusedColumn(long energyWh, long powerWatts, long minWatts) {
        if (energyWh < 1 || energyWh > InputBounds.MAX_ORDER_WH) {
            return "energy_kwh";
        }
        if (powerWatts < 1 || powerWatts > InputBounds.MAX_DEVICE_WATTS) {
            return "max_power_kw";
        }
        return minWatts > powerWatts ? MIN_POWER_COLUMN : "deadline";
    }

    private static void writeRow(CsvOutput output, OrderRow row) {
        output.addTime(row.timeMillis()).addEnum(row.action());
        output.addText(row.deviceId()).addText(row.orderId());
        OrderTerms terms = row.terms();
        if (terms != null) {
            output.addEnum(terms.side()).addKilo(terms.energyWh());
            output.addTime(terms.earliestStartMillis()).addTime(terms.deadlineMillis());
            output.addKilo(terms.maxPowerWatts()).addEnum(terms.serviceLevel());
            if (terms.hasLimitPrice()) {
                output.addPrice(terms.limitPrice());
            } else {
                output.addText("");
            }
            if (terms.hasMinPower()) {
                output.addKilo(terms.minPowerWatts());
            }
        }
        output.endRow();
    }
}
