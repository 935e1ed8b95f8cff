package org.gridmarket.simulation.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.simulation.statistics.NodeLoading;
import org.gridmarket.simulation.statistics.RunStatistics;

/** The report's section on flow against limits. It summarizes all nodes and draws the most congested ones. */
final class LoadingSection {
    private static final int CHARTS_PER_KIND = 4;

    private interface Power {
        long getWatts(NodeLoading node, int slotIndex);
    }

    /** The flows under one allocation. All instances list the nodes in the same order. */
    private record Flows(String label, String styleClass, Power power, List<PeakLoading> peaks) {
        static Flows compute(String label, String styleClass, RunStatistics run, Power power) {
            List<PeakLoading> peaks = run.getLoading().getNodes().stream()
                    .map(node -> PeakLoading.compute(node, run.getSlotCount(), slot -> power.getWatts(node, slot)))
                    .toList();
            return new Flows(label, styleClass, power, peaks);
        }
    }

    private final Axis slotAxis;
    private final Flows unmanaged;

    /** In drawing order: unmanaged first and the market last. */
    private final List<Flows> flowsList = new ArrayList<>();

    LoadingSection(List<Allocation> allocations) {
        RunStatistics market = allocations.get(0).statistics();
        slotAxis = Axis.ofSlots(market);
        for (Allocation allocation : allocations) {
            flowsList.add(
                    0,
                    Flows.compute(
                            allocation.label(),
                            allocation.styleClass(),
                            allocation.statistics(),
                            NodeLoading::getFlowWatts));
        }
        unmanaged = Flows.compute("Unmanaged", "unmanaged", market, NodeLoading::getUnmanagedFlowWatts);
        flowsList.add(0, unmanaged);
    }

    long countOverloadedNodes() {
        return countOverloaded(flowsList.get(flowsList.size() - 1).peaks());
    }

    long countUnmanagedOverloadedNodes() {
        return countOverloaded(unmanaged.peaks());
    }

    private static long countOverloaded(List<PeakLoading> peaks) {
        return peaks.stream().filter(PeakLoading::overloaded).count();
    }

    void writeTo(Html html) {
        html.addHeading(
                "Loading against limits",
                "Flow is base load plus firm schedules, as the mean over each slot; export is negative. Unmanaged is"
                        + " the same orders at full power from the start of their windows. A node is overloaded when"
                        + " flexible load takes it beyond a limit; an excess of base load alone does not count.");
        writeTable(html);
        List<LineChart> charts = new ArrayList<>();
        charts.add(buildFlowChart("Whole network", findNodeIndexes(node -> node.parentId() == null)));
        charts.add(buildPeakChart());
        for (NodeKind kind : NodeKind.values()) {
            findNodeIndexes(node -> node.kind() == kind).stream()
                    .sorted(Comparator.comparingDouble(
                            index -> -unmanaged.peaks().get(index).percent()))
                    .limit(CHARTS_PER_KIND)
                    .forEach(index -> charts.add(buildFlowChart(
                            Labels.formatKind(kind) + " " + getNode(index).id(), List.of(index))));
        }
        html.addCharts(charts.subList(0, 2));
        html.addHeading("Most congested nodes", "The nodes of each kind with the highest unmanaged loading.");
        html.addCharts(charts.subList(2, charts.size()));
    }

    private void writeTable(Html html) {
        List<String> headings = new ArrayList<>(List.of("Kind", "Nodes"));
        flowsList.forEach(flows -> headings.add(2, flows.label() + ": overloaded (highest loading)"));
        List<List<String>> rows = new ArrayList<>();
        for (NodeKind kind : NodeKind.values()) {
            List<Integer> indexes = findNodeIndexes(node -> node.kind() == kind);
            List<String> row = new ArrayList<>(List.of(Labels.formatKind(kind), Labels.formatCount(indexes.size())));
            for (Flows flows : flowsList) {
                List<PeakLoading> peaks =
                        indexes.stream().map(flows.peaks()::get).toList();
                double percent =
                        peaks.stream().mapToDouble(PeakLoading::percent).max().orElse(0);
                row.add(2, Labels.formatCount(countOverloaded(peaks)) + " (" + Math.round(percent) + "%)");
            }
            if (!indexes.isEmpty()) {
                rows.add(row);
            }
        }
        html.addTable(headings, rows);
    }

    private LineChart buildPeakChart() {
        LineChart chart =
                new LineChart("Peak loading of all nodes, lowest to highest (% of limit)", Axis.ofPercentiles());
        for (Flows flows : flowsList) {
            double[] percents = flows.peaks().stream()
                    .mapToDouble(PeakLoading::percent)
                    .sorted()
                    .toArray();
            chart.addSeries(
                    flows.label(),
                    flows.styleClass(),
                    percent -> percents[(percent * (percents.length - 1) + 50) / 100]);
        }
        chart.addSeries("Limit", "limit", percent -> 100);
        return chart;
    }

    private LineChart buildFlowChart(String title, List<Integer> nodeIndexes) {
        boolean usesMegawatts =
                nodeIndexes.stream().anyMatch(index -> getNode(index).importLimitWatts() >= 5_000_000);
        double unitWatts = usesMegawatts ? 1e6 : 1e3;
        LineChart chart = new LineChart(title + (usesMegawatts ? " (MW)" : " (kW)"), slotAxis);
        chart.addSeries("Base load", "base", sumPower(unmanaged, NodeLoading::getBaseWatts, nodeIndexes, unitWatts));
        boolean hasExport = false;
        for (Flows flows : flowsList) {
            IntToDoubleFunction flow = sumPower(flows, flows.power(), nodeIndexes, unitWatts);
            chart.addSeries(flows.label(), flows.styleClass(), flow);
            hasExport |=
                    IntStream.range(0, slotAxis.pointCount()).mapToDouble(flow).anyMatch(value -> value < 0);
        }
        for (Direction direction : hasExport ? Direction.BOTH : List.of(Direction.IMPORT)) {
            Power limit = (node, slotIndex) -> direction.getSign() * node.getLimitWatts(slotIndex, direction);
            String label = Labels.formatName(direction.name()) + " limit";
            chart.addSeries(label, "limit", sumPower(unmanaged, limit, nodeIndexes, unitWatts));
        }
        return chart;
    }

    private static IntToDoubleFunction sumPower(Flows flows, Power power, List<Integer> nodeIndexes, double unitWatts) {
        return slotIndex -> nodeIndexes.stream()
                        .mapToLong(
                                index -> power.getWatts(flows.peaks().get(index).node(), slotIndex))
                        .sum()
                / unitWatts;
    }

    private List<Integer> findNodeIndexes(Predicate<NetworkNode> condition) {
        return IntStream.range(0, unmanaged.peaks().size())
                .filter(index -> condition.test(getNode(index)))
                .boxed()
                .toList();
    }

    private NetworkNode getNode(int index) {
        return unmanaged.peaks().get(index).node().getNode();
    }
}
