package org.gridmarket.simulation.report;

import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.simulation.statistics.AssetLoading;
import org.gridmarket.simulation.statistics.LimitUsage;
import org.gridmarket.simulation.statistics.OverloadCause;

/** The report's ranking of the assets to reinforce, and the names of those that were overloaded. */
final class ReinforcementSection {
    private static final int MAX_ROW_COUNT = 10;
    private static final int MAX_NAME_COUNT = 500;

    private ReinforcementSection() {}

    static void writeTo(Html html, List<AssetLoading> rankedAssets) {
        List<AssetLoading> constraints =
                rankedAssets.stream().filter(AssetLoading::isConstraint).toList();
        html.addElement("h2", "Assets to reinforce");
        if (constraints.isEmpty()) {
            html.addElement(
                    "p",
                    "No asset was overloaded, and no limit left energy unserved. " + AssetsFile.FILE_NAME
                            + " ranks all assets by peak loading.");
            return;
        }
        int rowCount = Math.min(MAX_ROW_COUNT, constraints.size());
        html.addElement(
                "p",
                "The first " + rowCount + " of " + Labels.formatCount(constraints.size())
                        + " limits that were exceeded or left energy unserved, ranked by excess energy plus unserved energy. "
                        + AssetsFile.FILE_NAME
                        + " has every asset. Reinforcing one can move the constraint to its parent, so simulate again with the new limits.");
        html.addWideTable(
                List.of(
                        "Asset",
                        "Direction",
                        "Rating",
                        "Limit at the peak",
                        "Peak",
                        "Excess",
                        "Time of peak",
                        "Hours at the limit",
                        "Excess energy",
                        "Unserved energy",
                        "Recoverable energy",
                        "Overload cause"),
                IntStream.range(0, rowCount)
                        .mapToObj(index -> buildRow(index + 1, constraints.get(index)))
                        .toList());
        AssetLoading.groupOverloadedNodes(rankedAssets, AssetLoading::usage)
                .forEach((cause, ids) -> writeNames(html, cause, ids));
    }

    private static List<String> buildRow(int rank, AssetLoading asset) {
        LimitUsage usage = asset.usage();
        return List.of(
                rank + ". " + asset.getNodeId(),
                Labels.formatName(asset.direction().name()),
                Labels.formatPower(asset.node().getRatingWatts(asset.direction())),
                Labels.formatPower(usage.peak().limitWatts()),
                Labels.formatPower(usage.peak().flowWatts()),
                Labels.formatPower(usage.peak().getExcessWatts()),
                Labels.formatTime(usage.peak().startMillis()),
                Labels.formatHours(usage.atLimitMillis()),
                Labels.formatEnergy(usage.excessWh()),
                Labels.formatEnergy(asset.unservedWh()),
                Labels.formatEnergy(asset.recoverableWh()),
                Labels.formatName(usage.cause().name()));
    }

    private static void writeNames(Html html, OverloadCause cause, List<String> nodeIds) {
        html.openElement("details");
        html.addElement(
                "summary",
                "Nodes overloaded by " + Labels.formatCause(cause) + ": " + Labels.formatCount(nodeIds.size()));
        html.openElement("ul", "class", "names");
        nodeIds.stream().limit(MAX_NAME_COUNT).forEach(id -> html.addElement("li", id));
        html.closeElement("ul");
        if (nodeIds.size() > MAX_NAME_COUNT) {
            html.addElement(
                    "p",
                    "The other " + Labels.formatCount(nodeIds.size() - MAX_NAME_COUNT) + " are in "
                            + AssetsFile.FILE_NAME + ".");
        }
        html.closeElement("details");
    }
}
