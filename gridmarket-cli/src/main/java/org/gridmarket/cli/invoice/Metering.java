package org.gridmarket.cli.invoice;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.gridmarket.client.InvoiceOwners;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Units;
import org.gridmarket.core.network.EnrolmentHistory;
import org.gridmarket.core.network.Ownership;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.protocol.v1.FinalPrice;
import org.gridmarket.scenario.csv.CsvTable;

/** A file of meter readings, with the owner that answers for each and the price of its imbalance. */
final class Metering {
    private static final List<String> COLUMNS = List.of("device_id", "start", "energy_kwh");

    /** A device may exceed its enrolled rating somewhat. More is another unit, a cumulative register or another meter. */
    private static final int MAX_RATING_MULTIPLE = 2;

    private static final long HOUR_MILLIS = 3_600_000;

    private final Path file;
    private final InvoicePeriod period;
    private final Map<String, MeteredDevice> devicesById = new HashMap<>();
    private final Map<String, Map<Long, Integer>> pricesByRootIdAndStart = new HashMap<>();

    private record MeteredDevice(
            String deviceId,
            Ownership ownership,
            EnrolmentHistory history,
            long highestRatingWatts,
            LongFunction<String> prefixInvoiceIds,
            String rootId) {}

    Metering(
            Path file, InvoicePeriod period, Iterable<DeviceDetail> devices, RoutingTable table, InvoiceOwners owners) {
        this.file = file;
        this.period = period;
        for (DeviceDetail detail : devices) {
            String deviceId = detail.device().id();
            String rootId = Objects.requireNonNull(
                    Iterables.getLast(table.listPathIds(detail.device().feederId())));
            long highestRatingWatts = Math.max(
                    detail.enrolmentHistory().formerRatingWatts(),
                    Math.max(detail.device().maxImportWatts(), detail.device().maxExportWatts()));
            devicesById.put(
                    deviceId,
                    new MeteredDevice(
                            deviceId,
                            detail.ownership(),
                            detail.enrolmentHistory(),
                            highestRatingWatts,
                            owners.findPrefixInvoiceIds(deviceId),
                            rootId));
        }
    }

    /** Adds the period's readings, each for the owner at the start of its slot, and returns their count. An empty energy is no reading. */
    long addReadings(Accounts accounts, SlotFiles slots, Consumer<String> warnings) throws IOException {
        long readingCount = 0;
        long skippedCount = 0;
        String firstSkippedField = "";
        try (CsvTable row = CsvTable.open(file, COLUMNS)) {
            while (row.readRow()) {
                if (!period.contains(row.getTime("start"))) {
                    continue;
                }
                long startMillis = row.getAlignedTime("start", period.slotMillis());
                MeteredDevice device = devicesById.get(row.getId("device_id"));
                if (device == null) {
                    throw row.createError("device_id", "the cluster has no such device");
                }
                if (row.isEmpty("energy_kwh")) {
                    continue;
                }
                if (device.history().isAbsentThroughout(startMillis, startMillis + period.slotMillis())) {
                    firstSkippedField = skippedCount++ == 0 ? row.describeField("device_id") : firstSkippedField;
                    continue;
                }
                String ownerId = device.ownership().findAggregatorId(startMillis);
                slots.addEntry(
                        period.toSlotIndex(startMillis),
                        SlotFiles.Kind.READING,
                        accounts.getIndex(
                                device.deviceId(),
                                ownerId.isEmpty() ? device.prefixInvoiceIds().apply(startMillis) : ownerId),
                        readEnergyWh(row, device),
                        row.getRowNumber());
                readingCount++;
            }
        }
        if (skippedCount > 0) {
            warnings.accept(skippedCount
                    + " readings are not billed, because their device was not enrolled in their slot; the first is "
                    + firstSkippedField);
        }
        return readingCount;
    }

    private int readEnergyWh(CsvTable row, MeteredDevice device) {
        long energyWh = row.getKilo("energy_kwh", -InputBounds.MAX_ORDER_WH, InputBounds.MAX_ORDER_WH);
        if (Math.abs(energyWh) * HOUR_MILLIS
                > MAX_RATING_MULTIPLE * device.highestRatingWatts() * period.slotMillis()) {
            throw row.createError(
                    "energy_kwh",
                    "over " + MAX_RATING_MULTIPLE + " times what device '" + device.deviceId()
                            + "' can transfer in a slot at its rating of "
                            + Units.toKilo(device.highestRatingWatts()).toPlainString()
                            + " kW; expected the kWh of one slot, not Wh or a cumulative register");
        }
        return (int) energyWh;
    }

    void addPrices(List<FinalPrice> prices) {
        prices.forEach(price -> pricesByRootIdAndStart
                .computeIfAbsent(price.getMarketId(), id -> new HashMap<>())
                .put(price.getSlotStartMillis(), price.getPrice()));
    }

    /** Returns the final prices at the supply point of {@code deviceId}, by slot start. */
    Map<Long, Integer> getPrices(String deviceId) {
        MeteredDevice device = devicesById.get(deviceId);
        return device == null ? Map.of() : pricesByRootIdAndStart.getOrDefault(device.rootId(), Map.of());
    }

    InvalidInputException createRepeatError(long rowNumber, long firstRowNumber, String deviceId, long startMillis) {
        return new InvalidInputException(file + ", row " + rowNumber + ", field start, value '"
                + Instant.ofEpochMilli(startMillis) + "': row " + firstRowNumber + " already has a reading of device '"
                + deviceId + "' for this slot");
    }
}
