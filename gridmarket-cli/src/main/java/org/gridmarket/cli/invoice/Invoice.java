package org.gridmarket.cli.invoice;

import java.nio.file.Path;
import java.util.List;
import org.gridmarket.scenario.csv.CsvOutput;

/** The totals of one aggregator. Amounts are positive when it pays. */
final class Invoice {
    static final String FILE = "invoices.csv";

    private static final List<String> COLUMNS = List.of(
            "aggregator_id",
            "energy_kwh",
            "amount_gbp",
            "imbalance_gbp",
            "imbalance_kwh",
            "missing_reading_count",
            "unpriced_imbalance_count");

    final String id;
    final byte[] encodedId;
    final AmountSum amount = new AmountSum();
    final AmountSum imbalanceAmount = new AmountSum();
    long energyWh;
    long imbalanceWh;
    long missingReadingCount;

    /** The lines with an imbalance in a slot that has no final price. */
    long unpricedCount;

    Invoice(String id) {
        this.id = id;
        encodedId = CsvOutput.encodeText(id);
    }

    static void writeFile(Path directory, List<Invoice> invoices) {
        try (CsvOutput output = new CsvOutput(directory.resolve(FILE), COLUMNS)) {
            invoices.forEach(invoice -> output.addEncoded(invoice.encodedId)
                    .addKilo(invoice.energyWh)
                    .addPounds(invoice.amount.getTotal())
                    .addPounds(invoice.imbalanceAmount.getTotal())
                    .addKilo(invoice.imbalanceWh)
                    .addInteger(invoice.missingReadingCount)
                    .addInteger(invoice.unpricedCount)
                    .endRow());
        }
    }
}
