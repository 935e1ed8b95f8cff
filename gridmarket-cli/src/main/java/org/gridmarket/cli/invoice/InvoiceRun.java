package org.gridmarket.cli.invoice;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import org.gridmarket.client.Charge;
import org.gridmarket.client.ChargeStream;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.OrderSnapshot;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.scenario.TemporaryDirectory;
import org.jspecify.annotations.Nullable;

/** Writes the invoices of one period. The output directory changes only once they are complete. */
public final class InvoiceRun {
    private final GridClient client;
    private final ChargeStream charges;
    private final InvoicePeriod period;
    private final Consumer<String> warnings;
    private final Accounts accounts = new Accounts();

    /** Throws if the period is not final, or not complete. */
    public InvoiceRun(
            GridClient client, long fromMillis, long toMillis, boolean hasReadings, Consumer<String> warnings) {
        this.client = client;
        this.warnings = warnings;
        charges = Futures.await(ChargeStream.open(client, fromMillis, toMillis, hasReadings));
        period = new InvoicePeriod(fromMillis, toMillis, charges.getSlotMillis());
    }

    /** Returns the path of the file of totals. */
    public Path writeInvoices(Path outputDirectory, @Nullable Path readingsFile) throws IOException {
        try (TemporaryDirectory temporary = new TemporaryDirectory(outputDirectory)) {
            SlotFiles slots = new SlotFiles(temporary.getPath(), period.countSlots());
            Metering metering = readingsFile == null ? null : addReadings(readingsFile, slots);
            addCharges(slots);
            if (metering != null) {
                metering.addPrices(charges.listPrices());
            }
            List<Invoice> invoices = writeLines(temporary.getPath(), slots, metering);
            Invoice.writeFile(temporary.getPath(), invoices);
            // An interrupted run must not leave the totals of one period beside the lines of another.
            Files.deleteIfExists(outputDirectory.resolve(Invoice.FILE));
            List.of(LineWriter.LINES_FILE, LineWriter.MISSING_READINGS_FILE, Invoice.FILE)
                    .forEach(temporary::publishFile);
            invoices.forEach(this::printWarnings);
        }
        return outputDirectory.resolve(Invoice.FILE);
    }

    private Metering addReadings(Path file, SlotFiles slots) throws IOException {
        if (!charges.getOwners().coversAllDevices()) {
            throw new InvalidInputException("--readings needs a token with the permission 'billing'");
        }
        OrderSnapshot snapshot = Futures.await(client.getQueries().listOrders());
        RoutingTable table = Futures.await(client.getQueries().getRoutingTable());
        Metering metering = new Metering(file, period, snapshot.getDevices(), table, charges.getOwners());
        if (metering.addReadings(accounts, slots, warnings) == 0) {
            throw new InvalidInputException(file + ": no row has a reading from "
                    + Instant.ofEpochMilli(period.fromMillis()) + " to " + Instant.ofEpochMilli(period.toMillis()));
        }
        return metering;
    }

    private void addCharges(SlotFiles slots) throws IOException {
        // Decoding a page on the client's own thread would delay the responses of the other shards.
        CompletableFuture<List<Charge>> nextPage = charges.readPage(ForkJoinPool.commonPool());
        while (nextPage != null) {
            List<Charge> page = Futures.await(nextPage);
            nextPage = charges.hasNextPage() ? charges.readPage(ForkJoinPool.commonPool()) : null;
            for (Charge charge : page) {
                slots.addEntry(
                        period.toSlotIndex(charge.slotStartMillis()),
                        charge.kind() == FillKind.CURTAILMENT ? SlotFiles.Kind.CURTAILMENT : SlotFiles.Kind.TRADE,
                        accounts.getIndex(charge),
                        charge.energyWh(),
                        charge.amount());
            }
        }
    }

    private List<Invoice> writeLines(Path directory, SlotFiles slots, @Nullable Metering metering) throws IOException {
        int marketCount =
                Futures.await(client.getQueries().getRoutingTable()).markets().size();
        SettlementTotals settlement = new SettlementTotals(client.getQueries(), period, marketCount);
        try (LineWriter writer = new LineWriter(directory, accounts, metering)) {
            for (int slotIndex = 0; slotIndex < period.countSlots(); slotIndex++) {
                BigInteger amount = writer.writeSlot(slots, slotIndex, period.getStartMillis(slotIndex));
                if (charges.getOwners().coversAllDevices()) {
                    settlement.checkSlot(period.getStartMillis(slotIndex), amount);
                }
            }
            return writer.listInvoices();
        }
    }

    private void printWarnings(Invoice invoice) {
        String subject = "invoice '" + invoice.id + "' has ";
        if (charges.getOwners().lacksSingleOwner(invoice.id)) {
            warnings.accept(subject + "devices without an aggregator id that no token, or more than one, covers");
        }
        if (invoice.missingReadingCount > 0) {
            warnings.accept(subject + invoice.missingReadingCount + " scheduled slots without a reading; see "
                    + LineWriter.MISSING_READINGS_FILE);
        }
        if (invoice.unpricedCount > 0) {
            warnings.accept(subject + invoice.unpricedCount
                    + " imbalances in slots without a final price, which imbalance_gbp omits");
        }
    }
}
