package org.gridmarket.simulation.report;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.simulation.statistics.AssetLoading;
import org.gridmarket.simulation.statistics.LimitUsage;
import org.gridmarket.simulation.statistics.NodeLoading;
import org.gridmarket.simulation.statistics.OverloadCause;
import org.gridmarket.simulation.statistics.RunStatistics;

/** The report's section on flow against limits. It summarizes all nodes and draws the most congested ones. */
final class LoadingSection {
    private static final int CHARTS_PER_KIND = 4;

    private interface Power {
        long getWatts(NodeLoading node, int slotIndex);
    }

    /** The flows of one of the compared cases. */
    private record Flows(
            String label, String styleClass, RunStatistics run, Power power, Function<AssetLoading, LimitUsage> usage) {
        List<AssetLoading> listAssets(NodeKind kind) {
            return run.getRankedAssets().stream()
                    .filter(asset -> asset.node().getNode().kind() == kind)
                    .toList();
        }

        /** Returns each node's peak loading in its more loaded direction, in ascending order. */
        double[] sortPeakPercents(List<AssetLoading> assets) {
            return assets.stream()
                    .collect(Collectors.toMap(
                            AssetLoading::getNodeId, asset -> usage.apply(asset).maxLoadingPercent(), Math::max))
                    .values()
                    .stream()
                    .mapToDouble(Double::doubleValue)
                    .sorted()
                    .toArray();
        }
    }

    private final Axis slotAxis;
    private final Flows market;

    /** The market first, and unmanaged last. */
    private final List<Flows> cases = new ArrayList<>();

    LoadingSection(List<Allocation> allocations) {
        allocations.forEach(allocation -> cases.add(new Flows(
                allocation.label(),
                allocation.styleClass(),
                allocation.statistics(),
                NodeLoading::getFlowWatts,
                AssetLoading::usage)));
        market = cases.get(0);
        cases.add(new Flows(
                "Unmanaged",
                "unmanaged",
                market.run(),
                NodeLoading::getUnmanagedFlowWatts,
                AssetLoading::unmanagedUsage));
        slotAxis = Axis.ofSlots(market.run());
    }

    void writeTo(Html html) {
        html.addHeading(
                "Loading against limits",
                "A node is overloaded if its flow exceeds its import or export limit in any slot, whatever the cause.");
        writeOverloadTable(html);
        List<LineChart> charts = new ArrayList<>();
        for (Direction direction : Direction.BOTH) {
            List<AssetLoading> roots = market.run().getRankedAssets().stream()
                    .filter(asset -> asset.direction() == direction
                            && asset.node().getNode().parentId() == null)
                    .toList();
            if (roots.stream().anyMatch(LoadingSection::isUsed)) {
                charts.add(buildFlowChart("Whole network", roots));
            }
        }
        charts.add(buildPeakChart());
        html.addCharts(charts);
        html.addHeading(
                "Most congested nodes",
                "The highest-ranked assets of each kind. A chart shows one direction, in which an opposite flow counts as 0.");
        html.addCharts(Arrays.stream(NodeKind.values())
                .flatMap(kind -> market.listAssets(kind).stream()
                        .filter(LoadingSection::isUsed)
                        .limit(CHARTS_PER_KIND)
                        .map(asset ->
                                buildFlowChart(Labels.formatKind(kind) + " " + asset.getNodeId(), List.of(asset))))
                .toList());
    }

    private static boolean isUsed(AssetLoading asset) {
        return asset.isConstraint()
                || asset.usage().peak().flowWatts() > 0
                || asset.unmanagedUsage().peak().flowWatts() > 0;
    }

    private void writeOverloadTable(Html html) {
        List<List<String>> rows = new ArrayList<>();
        rows.add(buildRow(
                "All",
                flows -> Labels.formatCount(
                        AssetLoading.countOverloadedNodes(flows.run().getRankedAssets(), flows.usage()))));
        for (OverloadCause cause :
                List.of(OverloadCause.BASE_LOAD, OverloadCause.DERATING, OverloadCause.FLEXIBLE_LOAD)) {
            rows.add(buildRow(
                    "By " + Labels.formatCause(cause)
                            + (cause == OverloadCause.FLEXIBLE_LOAD ? ", wholly or partly" : " alone"),
                    flows -> Labels.formatCount(
                            AssetLoading.groupOverloadedNodes(flows.run().getRankedAssets(), flows.usage())
                                    .getOrDefault(cause, List.of())
                                    .size())));
        }
        for (NodeKind kind : NodeKind.values()) {
            int nodeCount = market.listAssets(kind).size() / Direction.BOTH.size();
            if (nodeCount > 0) {
                rows.add(buildRow(
                        Labels.formatKind(kind) + "s, of " + Labels.formatCount(nodeCount),
                        flows -> describeKind(flows, kind)));
            }
        }
        html.addTable(buildRow("Overloaded nodes (highest peak loading)", Flows::label), rows);
    }

    private List<String> buildRow(String label, Function<Flows, String> formatter) {
        return Stream.concat(Stream.of(label), cases.stream().map(formatter)).toList();
    }

    private static String describeKind(Flows flows, NodeKind kind) {
        List<AssetLoading> assets = flows.listAssets(kind);
        double[] percents = flows.sortPeakPercents(assets);
        double percent = percents[percents.length - 1];
        return Labels.formatCount(AssetLoading.countOverloadedNodes(assets, flows.usage())) + " ("
                + (Double.isFinite(percent) ? Labels.formatCount(Math.round(percent)) + "%" : "limit of 0") + ")";
    }

    private LineChart buildPeakChart() {
        LineChart chart =
                new LineChart("Peak loading of all nodes, lowest to highest (% of limit)", Axis.ofPercentiles());
        for (Flows flows : Lists.reverse(cases)) {
            double[] percents = flows.sortPeakPercents(flows.run().getRankedAssets());
            chart.addSeries(
                    flows.label(),
                    flows.styleClass(),
                    percent -> percents[(percent * (percents.length - 1) + 50) / 100]);
        }
        chart.addSeries("Limit", "limit", percent -> 100);
        return chart;
    }

    /** Draws the sum of {@code assets}, which share a direction. The other direction's limit does not affect the scale. */
    private LineChart buildFlowChart(String title, List<AssetLoading> assets) {
        Direction direction = assets.get(0).direction();
        boolean usesMegawatts = assets.stream().anyMatch(asset -> asset.node().getRatingWatts(direction) >= 5_000_000);
        double unitWatts = usesMegawatts ? 1e6 : 1e3;
        LineChart chart = new LineChart(
                title + ", " + direction.name().toLowerCase(Locale.ROOT) + (usesMegawatts ? " (MW)" : " (kW)"),
                slotAxis);
        chart.addSeries("Base load", "base", sumPower(market, NodeLoading::getBaseWatts, assets, unitWatts));
        for (Flows flows : Lists.reverse(cases)) {
            chart.addSeries(flows.label(), flows.styleClass(), sumPower(flows, flows.power(), assets, unitWatts));
        }
        Power limit = (node, slotIndex) ->
                direction.getSign() * node.computeLimit(slotIndex, direction).meanWatts();
        chart.addSeries(
                Labels.formatName(direction.name()) + " limit", "limit", sumPower(market, limit, assets, unitWatts));
        return chart;
    }

    private static IntToDoubleFunction sumPower(Flows flows, Power power, List<AssetLoading> assets, double unitWatts) {
        return slotIndex -> Math.max(
                        0,
                        assets.stream()
                                .mapToLong(asset -> asset.direction().getSign()
                                        * power.getWatts(
                                                flows.run().getLoading().getNode(asset.getNodeId()), slotIndex))
                                .sum())
                / unitWatts;
    }
}
