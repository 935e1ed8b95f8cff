package org.gridmarket.simulation.report;

import java.nio.file.Path;
import java.util.List;
import org.gridmarket.scenario.csv.CsvOutput;
import org.gridmarket.simulation.statistics.AssetLoading;
import org.gridmarket.simulation.statistics.LimitUsage;

/** Writes {@code assets.csv}: both directions of every node, ranked for reinforcement. */
public final class AssetsFile {
    public static final String FILE_NAME = "assets.csv";

    private static final List<String> COLUMNS = List.of(
            "rank",
            "node_id",
            "kind",
            "direction",
            "limit_kw",
            "peak_kw",
            "excess_kw",
            "peak_time",
            "hours_at_limit",
            "hours_overloaded",
            "excess_kwh",
            "unserved_kwh",
            "overload_cause",
            "unmanaged_excess_kw",
            "recoverable_kwh");

    private AssetsFile() {}

    public static void writeAssets(Path file, List<AssetLoading> rankedAssets) {
        try (CsvOutput output = new CsvOutput(file, COLUMNS)) {
            for (AssetLoading asset : rankedAssets) {
                LimitUsage usage = asset.usage();
                output.addInteger(output.getRowCount() + 1)
                        .addText(asset.getNodeId())
                        .addEnum(asset.node().getNode().kind())
                        .addEnum(asset.direction())
                        .addKilo(usage.peak().limitWatts())
                        .addKilo(usage.peak().flowWatts())
                        .addKilo(usage.peak().getExcessWatts())
                        .addTime(usage.peak().startMillis())
                        .addText(Labels.formatHours(usage.atLimitMillis()))
                        .addText(Labels.formatHours(usage.overloadedMillis()))
                        .addKilo(usage.excessWh())
                        .addKilo(asset.unservedWh())
                        .addEnum(usage.cause())
                        .addKilo(asset.unmanagedUsage().peak().getExcessWatts())
                        .addKilo(asset.recoverableWh())
                        .endRow();
            }
        }
    }
}
