package org.gridmarket.scenario;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.scenario.csv.CsvOutput;
import org.gridmarket.scenario.csv.CsvTable;
import org.gridmarket.scenario.csv.ProblemHandler;

/** Reads and writes supply.csv. The rows with the same published_at and gsp_id form one publication. */
final class SupplyFile {
    static final String NAME = "supply.csv";
    private static final List<String> COLUMNS =
            List.of("published_at", "gsp_id", "start", "price_per_mwh", "quantity_kw");

    private record Publication(long timeMillis, String rootId) {}

    private SupplyFile() {}

    static List<TimedOperation> read(Path directory, NetworkFile network, long slotMillis, ProblemHandler problems) {
        return readFile(ScenarioFiles.findFile(directory, NAME), network, slotMillis, problems);
    }

    static List<TimedOperation> readFile(Path file, NetworkFile network, long slotMillis, ProblemHandler problems) {
        Map<Publication, Map<Long, List<Tranche>>> publications = new LinkedHashMap<>();
        CsvTable.read(file, COLUMNS, problems, row -> {
            Publication publication = new Publication(
                    row.getTime("published_at"),
                    network.readNodeId(row, "gsp_id", node -> node.parentId() == null, "the node is not a root"));
            long startMillis = row.getAlignedTime("start", slotMillis);
            Tranche tranche = new Tranche(
                    row.getPrice("price_per_mwh"), row.getKilo("quantity_kw", 0, InputBounds.MAX_NODE_WATTS));
            List<Tranche> tranches = publications
                    .computeIfAbsent(publication, key -> new TreeMap<>())
                    .computeIfAbsent(startMillis, key -> new ArrayList<>());
            if (tranches.size() == InputBounds.MAX_TRANCHES_PER_SLOT) {
                throw row.createError("start", "the slot has over " + InputBounds.MAX_TRANCHES_PER_SLOT + " tranches");
            }
            tranches.add(tranche);
        });
        List<TimedOperation> operations = new ArrayList<>();
        publications.forEach((publication, tranchesByStart) -> {
            List<SlotSupply> slots = new ArrayList<>();
            tranchesByStart.forEach((startMillis, tranches) -> slots.add(new SlotSupply(startMillis, tranches)));
            operations.add(new TimedOperation(
                    publication.timeMillis(), new Operation.PublishSupply(publication.rootId(), slots)));
        });
        return operations;
    }

    static void write(Path directory, List<TimedOperation> operations) {
        try (CsvOutput output = new CsvOutput(directory.resolve(NAME), COLUMNS)) {
            for (TimedOperation entry : operations) {
                if (entry.operation() instanceof Operation.PublishSupply publication) {
                    writePublication(output, entry.timeMillis(), publication);
                }
            }
        }
    }

    private static void writePublication(CsvOutput output, long timeMillis, Operation.PublishSupply publication) {
        for (SlotSupply slot : publication.slots()) {
            for (Tranche tranche : slot.tranches()) {
                output.addTime(timeMillis).addText(publication.marketId()).addTime(slot.startMillis());
                output.addPrice(tranche.price()).addKilo(tranche.quantityWatts());
                output.endRow();
            }
        }
    }
}
