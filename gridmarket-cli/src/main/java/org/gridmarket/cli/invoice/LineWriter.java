package org.gridmarket.cli.invoice;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.gridmarket.scenario.csv.CsvOutput;
import org.jspecify.annotations.Nullable;

/** Nets one slot at a time by account, writes its lines and missing readings, and keeps each invoice's totals. */
final class LineWriter implements AutoCloseable {
    static final String LINES_FILE = "lines.csv";
    static final String MISSING_READINGS_FILE = "missing_readings.csv";

    private static final List<String> LINE_COLUMNS = List.of(
            "aggregator_id",
            "device_id",
            "slot_start",
            "energy_kwh",
            "amount_gbp",
            "curtailed_kwh",
            "metered_kwh",
            "imbalance_kwh",
            "price_per_mwh",
            "imbalance_gbp");
    private static final List<String> MISSING_COLUMNS = List.of("aggregator_id", "device_id", "start", "energy_kwh");

    private final @Nullable Metering metering;
    private final CsvOutput lineOutput;
    private final @Nullable CsvOutput missingOutput;
    private final SortedMap<String, Invoice> invoicesById = new TreeMap<>();

    /** By device and invoice. */
    private final Line[] sortedLines;

    private final Line[] linesByAccountIndex;

    /** The indexes in {@link #sortedLines} of those that have entries in the present slot. */
    private final BitSet usedLines = new BitSet();

    private long slotStartMillis;

    /** The sums of all of a device's accounts in the present slot. */
    private static final class DeviceSlot {
        final String deviceId;
        final byte[] encodedId;
        final Map<Long, Integer> pricesByStart;
        long slotStartMillis = -1;
        long scheduledWh;
        long readingRowNumber;

        DeviceSlot(String deviceId, Map<Long, Integer> pricesByStart) {
            this.deviceId = deviceId;
            this.encodedId = CsvOutput.encodeText(deviceId);
            this.pricesByStart = pricesByStart;
        }
    }

    /** One account's sums in the present slot. */
    private static final class Line {
        final int sortedIndex;
        final Invoice invoice;
        final DeviceSlot device;
        long energyWh;
        long amount;
        long curtailedWh;
        boolean hasReading;
        int meteredWh;

        Line(int sortedIndex, Invoice invoice, DeviceSlot device) {
            this.sortedIndex = sortedIndex;
            this.invoice = invoice;
            this.device = device;
        }
    }

    LineWriter(Path directory, Accounts accounts, @Nullable Metering metering) {
        this.metering = metering;
        List<Accounts.Account> sortedAccounts = accounts.listSorted();
        sortedLines = new Line[sortedAccounts.size()];
        linesByAccountIndex = new Line[sortedAccounts.size()];
        DeviceSlot device = null;
        for (int index = 0; index < sortedLines.length; index++) {
            String deviceId = sortedAccounts.get(index).deviceId();
            String invoiceId = sortedAccounts.get(index).invoiceId();
            if (device == null || !device.deviceId.equals(deviceId)) {
                device = new DeviceSlot(deviceId, metering == null ? Map.of() : metering.getPrices(deviceId));
            }
            sortedLines[index] = new Line(index, invoicesById.computeIfAbsent(invoiceId, Invoice::new), device);
            linesByAccountIndex[accounts.getIndex(deviceId, invoiceId)] = sortedLines[index];
        }
        lineOutput = new CsvOutput(directory.resolve(LINES_FILE), LINE_COLUMNS);
        missingOutput =
                metering == null ? null : new CsvOutput(directory.resolve(MISSING_READINGS_FILE), MISSING_COLUMNS);
    }

    /** Returns the sum of the slot's amounts. */
    BigInteger writeSlot(SlotFiles slots, int slotIndex, long startMillis) throws IOException {
        slotStartMillis = startMillis;
        slots.drainSlot(slotIndex, this::addEntry);
        AmountSum slotAmount = new AmountSum();
        for (int index = usedLines.nextSetBit(0); index >= 0; index = usedLines.nextSetBit(index + 1)) {
            Line line = sortedLines[index];
            slotAmount.addAmount(line.amount);
            writeLine(line);
            line.energyWh = 0;
            line.amount = 0;
            line.curtailedWh = 0;
            line.hasReading = false;
        }
        usedLines.clear();
        return slotAmount.getTotal();
    }

    List<Invoice> listInvoices() {
        return List.copyOf(invoicesById.values());
    }

    private void addEntry(SlotFiles.Kind kind, int accountIndex, int energyWh, long value) {
        Line line = linesByAccountIndex[accountIndex];
        DeviceSlot device = line.device;
        usedLines.set(line.sortedIndex);
        if (device.slotStartMillis != slotStartMillis) {
            device.slotStartMillis = slotStartMillis;
            device.scheduledWh = 0;
            device.readingRowNumber = 0;
        }
        if (kind != SlotFiles.Kind.READING) {
            device.scheduledWh += energyWh;
            line.energyWh += energyWh;
            line.amount = Math.addExact(line.amount, value);
            line.curtailedWh += kind == SlotFiles.Kind.CURTAILMENT ? Math.abs(energyWh) : 0;
        } else if (device.readingRowNumber == 0) {
            device.readingRowNumber = value;
            line.hasReading = true;
            line.meteredWh = energyWh;
        } else {
            throw Objects.requireNonNull(metering)
                    .createRepeatError(value, device.readingRowNumber, device.deviceId, slotStartMillis);
        }
    }

    private void writeLine(Line line) {
        long imbalanceWh = line.hasReading ? line.meteredWh - line.device.scheduledWh : 0;
        if (line.energyWh == 0 && line.amount == 0 && line.curtailedWh == 0 && imbalanceWh == 0) {
            return;
        }
        Invoice invoice = line.invoice;
        invoice.energyWh += line.energyWh;
        invoice.amount.addAmount(line.amount);
        startRow(lineOutput, line).addPounds(line.amount).addKilo(line.curtailedWh);
        if (line.hasReading) {
            invoice.imbalanceWh += imbalanceWh;
            lineOutput.addKilo(line.meteredWh).addKilo(imbalanceWh);
            Integer price = line.device.pricesByStart.get(slotStartMillis);
            if (price != null) {
                invoice.imbalanceAmount.addAmount(imbalanceWh * price);
                lineOutput.addPrice(price).addPounds(imbalanceWh * price);
            } else if (imbalanceWh != 0) {
                invoice.unpricedCount++;
            }
        } else if (missingOutput != null && line.energyWh != 0 && line.device.readingRowNumber == 0) {
            invoice.missingReadingCount++;
            startRow(missingOutput, line).endRow();
        }
        lineOutput.endRow();
    }

    private CsvOutput startRow(CsvOutput output, Line line) {
        return output.addEncoded(line.invoice.encodedId)
                .addEncoded(line.device.encodedId)
                .addTime(slotStartMillis)
                .addKilo(line.energyWh);
    }

    @Override
    public void close() {
        try (lineOutput) {
            if (missingOutput != null) {
                missingOutput.close();
            }
        }
    }
}
