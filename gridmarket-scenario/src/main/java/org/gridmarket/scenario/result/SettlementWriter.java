package org.gridmarket.scenario.result;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gridmarket.core.Units;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.scenario.TemporaryDirectory;
import org.gridmarket.scenario.csv.CsvOutput;

/** Writes settlement.csv. */
public final class SettlementWriter {
    public static final String FILE_NAME = "settlement.csv";
    public static final List<String> COLUMNS = List.of(
            "slot_start",
            "node_id",
            "charged_gbp",
            "paid_to_devices_gbp",
            "paid_to_supply_gbp",
            "congestion_rent_gbp",
            "network_rent_gbp",
            "release_margin_gbp",
            "supply_spread_gbp",
            "unfunded_premium_gbp");

    private SettlementWriter() {}

    /** Sums the {@code rows} of each slot and node, and writes the sums that are not all zero, by slot and node id. */
    public static void write(Path outputDirectory, Iterable<SettlementRow> rows) {
        Map<Long, Map<String, Money>> totalsBySlot = new TreeMap<>();
        for (SettlementRow row : rows) {
            totalsBySlot
                    .computeIfAbsent(row.slotStartMillis(), start -> new TreeMap<>())
                    .merge(row.nodeId(), row.money(), Money::plus);
        }
        try (TemporaryDirectory staging = new TemporaryDirectory(outputDirectory)) {
            try (CsvOutput output = new CsvOutput(staging.getPath().resolve(FILE_NAME), COLUMNS)) {
                totalsBySlot.forEach(
                        (start, totals) -> totals.forEach((nodeId, money) -> writeRow(output, start, nodeId, money)));
            }
            staging.publishFile(FILE_NAME);
        }
    }

    private static void writeRow(CsvOutput output, long slotStartMillis, String nodeId, Money money) {
        if (!money.equals(Money.ZERO)) {
            output.addTime(slotStartMillis).addText(nodeId);
            for (BigInteger amount : List.of(
                    money.charged(),
                    money.paidToDevices(),
                    money.paidToSupply(),
                    money.rent(),
                    money.computeNetworkRent(),
                    money.releaseMargin(),
                    money.supplySpread(),
                    money.unfundedPremium())) {
                output.addEncoded(Units.toPounds(amount).toPlainString().getBytes(StandardCharsets.US_ASCII));
            }
            output.endRow();
        }
    }
}
