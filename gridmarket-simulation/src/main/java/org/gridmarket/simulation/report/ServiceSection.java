package org.gridmarket.simulation.report;

import static org.gridmarket.simulation.statistics.SummaryFormat.formatPair;
import static org.gridmarket.simulation.statistics.SummaryFormat.formatPercent;
import static org.gridmarket.simulation.statistics.SummaryFormat.formatPrice;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.simulation.statistics.HomeDistribution;
import org.gridmarket.simulation.statistics.ServiceTally;
import org.gridmarket.simulation.statistics.Summary;

/** The report's sections on who was served, with one column or line per allocation. */
final class ServiceSection {
    private final List<Allocation> allocations;

    ServiceSection(List<Allocation> allocations) {
        this.allocations = allocations;
    }

    void writeTo(Html html) {
        html.addHeading(
                "Service", "The share of requested energy that was served, over the orders that were not cancelled.");
        writeComparison(html, "Orders", ServiceSection::describeService);
        writeComparison(html, "Payments", ServiceSection::describePayments);
        writeComparison(html, "Day of the deadline", ServiceSection::describeDays);
        html.addHeading(
                "Spread over homes",
                "Each line ranks the homes that bought or sold at one level from the worst served to the best. A flat line is an even"
                        + " spread. Early and late are the first and last fifth of the orders placed on one feeder"
                        + " for one day, level and kind of device.");
        for (Side side : Side.values()) {
            Map<String, Summary.Level> levels = allocations.get(0).summary().selectLevels(side);
            if (!levels.isEmpty()) {
                html.addCharts(ServiceLevel.ALL.stream()
                        .filter(level -> levels.containsKey(level.name().toLowerCase(Locale.ROOT)))
                        .map(level -> buildHomeChart(side, level))
                        .toList());
                writeComparison(
                        html,
                        "Share served, " + formatParticipants(side),
                        summary -> describeFairness(summary.selectLevels(side)));
            }
        }
    }

    private static String formatParticipants(Side side) {
        return side == Side.BUY ? "buyers" : "sellers";
    }

    private LineChart buildHomeChart(Side side, ServiceLevel level) {
        LineChart chart = new LineChart(
                Labels.formatName(level.name()) + " " + formatParticipants(side) + " (% served)", Axis.ofPercentiles());
        for (Allocation allocation : allocations) {
            HomeDistribution homes = allocation.statistics().computeHomeDistribution(side, level);
            chart.addSeries(
                    allocation.label(), allocation.styleClass(), percent -> homes.getPercentile(percent) / 100.0);
        }
        return chart;
    }

    private void writeComparison(Html html, String heading, Function<Summary, Map<String, String>> describer) {
        List<String> headings = new ArrayList<>(List.of(heading));
        allocations.forEach(allocation -> headings.add(allocation.label()));
        List<Map<String, String>> columns =
                allocations.stream().map(Allocation::summary).map(describer).toList();
        List<List<String>> rows = new ArrayList<>();
        for (String label : columns.get(0).keySet()) {
            List<String> row = new ArrayList<>(List.of(label));
            columns.forEach(column -> row.add(column.getOrDefault(label, "n/a")));
            rows.add(row);
        }
        html.addTable(headings, rows);
    }

    private static Map<String, String> describeService(Summary summary) {
        Map<String, String> cells = new LinkedHashMap<>();
        addTallies(cells, "Buy", Map.of("all", summary.buy().total()));
        addTallies(cells, "Buy", summary.buy().byLevel());
        addTallies(cells, "Sell", Map.of("all", summary.sell().total()));
        addTallies(cells, "Sell", summary.sell().byLevel());
        cells.put(
                "Energy filled at the time of the command",
                formatPercent(summary.commands().energyFilledAtCommandPercent()));
        return cells;
    }

    private static Map<String, String> describePayments(Summary summary) {
        Map<String, String> cells = new LinkedHashMap<>();
        addPayments(cells, "Paid by buyers, ", summary.levels(), summary.buy());
        addPayments(cells, "Received by sellers, ", summary.sellLevels(), summary.sell());
        return cells;
    }

    private static void addPayments(
            Map<String, String> cells, String prefix, Map<String, Summary.Level> levels, Summary.Service service) {
        levels.forEach((name, level) -> cells.put(
                prefix + name, Labels.formatMoney(level.amountGbp()) + " at " + formatPrice(level.meanPricePerMwh())));
        cells.put(prefix + "cancelled orders", Labels.formatMoney(service.cancelledAmountGbp()));
    }

    private static Map<String, String> describeDays(Summary summary) {
        Map<String, String> cells = new LinkedHashMap<>();
        addTallies(cells, "Buy", summary.buy().byDay());
        addTallies(cells, "Sell", summary.sell().byDay());
        return cells;
    }

    private static void addTallies(Map<String, String> cells, String side, Map<String, ServiceTally> tallies) {
        tallies.forEach((name, tally) -> {
            if (tally.getOrderCount() > 0) {
                cells.put(
                        side + ", " + name,
                        formatPercent(tally.getServedPercent()) + " of " + Labels.formatEnergy(tally.getRequestedWh()));
            }
        });
    }

    private static Map<String, String> describeFairness(Map<String, Summary.Level> levels) {
        Map<String, String> cells = new LinkedHashMap<>();
        levels.forEach((name, level) -> {
            String prefix = Labels.formatName(name) + ": ";
            cells.put(
                    prefix + "worst 1% / mean home",
                    formatPair(
                            level.homes().worstOnePercentServedPercent(),
                            level.homes().meanServedPercent()));
            cells.put(
                    prefix + "small / large feeders",
                    formatPair(
                            level.feeders().smallestFifthServedPercent(),
                            level.feeders().largestFifthServedPercent()));
            level.arrivals()
                    .forEach((kind, fifths) -> cells.put(
                            prefix + "early / late, " + kind,
                            formatPair(fifths.earliestFifthServedPercent(), fifths.latestFifthServedPercent())));
        });
        return cells;
    }
}
