package org.gridmarket.simulation.statistics;

import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.util.DefaultIndenter;
import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.gridmarket.core.Units;
import org.jspecify.annotations.Nullable;

/** Renders a {@link Summary} as JSON and as text for a terminal. */
public final class SummaryFormat {
    public static final String FILE_NAME = "summary.json";

    private SummaryFormat() {}

    public static void writeJson(Summary summary, Path file) throws IOException {
        // Reflection lists getters in no fixed order, so they are sorted. Record components keep their order.
        JsonMapper mapper = JsonMapper.builder()
                .enable(MapperFeature.SORT_PROPERTIES_ALPHABETICALLY)
                .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
                .build();
        DefaultPrettyPrinter printer = new DefaultPrettyPrinter().withObjectIndenter(new DefaultIndenter("  ", "\n"));
        Files.writeString(file, mapper.writer(printer).writeValueAsString(summary) + "\n");
    }

    public static List<String> formatLines(Summary summary) {
        List<String> lines = new ArrayList<>();
        Summary.Commands commands = summary.commands();
        Summary.Accounts money = summary.money();
        addLine(
                lines,
                "Run",
                summary.marketCount() + " markets, " + summary.deviceCount() + " devices, " + commands.commandCount()
                        + " commands, " + summary.start() + " to " + summary.end());
        addLine(lines, "Refused", joinEntries(commands.refusalCounts(), String::valueOf));
        if (summary.skippedRows().rowCount() > 0) {
            addLine(
                    lines,
                    "Skipped input rows",
                    String.valueOf(summary.skippedRows().rowCount()));
        }
        Summary.Overloads overloads = summary.overloads();
        addLine(
                lines,
                "Nodes overloaded",
                overloads.nodeCount() + " (" + overloads.unmanagedNodeCount() + " if unmanaged)");
        addLine(
                lines,
                "  by cause",
                joinEntries(overloads.nodeIdsByCause(), nodeIds -> String.valueOf(nodeIds.size())));
        addLine(lines, "Served", formatPercent(summary.servedPercent()));
        addServiceLines(lines, "buy", summary.buy());
        addServiceLines(lines, "sell", summary.sell());
        summary.levels().forEach((name, level) -> addLevelLines(lines, "Level " + name, "paid ", level));
        summary.sellLevels().forEach((name, level) -> addLevelLines(lines, "Sellers, " + name, "received ", level));
        addLine(lines, "Supply cost", formatPrice(money.supplyCostPerMwh()));
        addLine(lines, "Congestion rent", formatPercent(money.rentPercentOfCharges()) + " of charges");
        addLine(lines, "Release margin", formatPercent(money.releaseMarginPercentOfCharges()) + " of charges");
        addLine(lines, "Supply spread", formatPercent(money.supplySpreadPercentOfCharges()) + " of charges");
        addLine(
                lines,
                "Filled at the command",
                formatPercent(commands.energyFilledAtCommandPercent()) + " of energy, "
                        + formatPercent(commands.ordersFilledOnPlacementPercent()) + " of orders in full");
        addLine(
                lines,
                "Curtailed",
                Units.toKilo(summary.curtailment().energyWh()) + " kWh in "
                        + summary.curtailment().eventCount() + " events");
        return lines;
    }

    private static void addServiceLines(List<String> lines, String side, Summary.Service service) {
        if (service.total().getOrderCount() == 0) {
            return;
        }
        Function<ServiceTally, String> formatter = tally -> formatPercent(tally.getServedPercent());
        addLine(
                lines,
                "  " + side,
                formatter.apply(service.total()) + ": " + joinEntries(service.byLevel(), formatter));
        addLine(lines, "  " + side + " by day", joinEntries(service.byDay(), formatter));
    }

    private static void addLevelLines(List<String> lines, String label, String pricePrefix, Summary.Level level) {
        Summary.Homes homes = level.homes();
        Summary.Feeders feeders = level.feeders();
        addLine(lines, label, pricePrefix + formatPrice(level.meanPricePerMwh()));
        addLine(
                lines,
                "  worst 1% / mean home",
                formatPair(homes.worstOnePercentServedPercent(), homes.meanServedPercent()));
        addLine(
                lines,
                "  small / large feeders",
                formatPair(feeders.smallestFifthServedPercent(), feeders.largestFifthServedPercent()));
        addLine(
                lines,
                "  early / late arrivers",
                joinEntries(
                        level.arrivals(),
                        fifths -> formatPair(fifths.earliestFifthServedPercent(), fifths.latestFifthServedPercent())));
    }

    private static void addLine(List<String> lines, String label, String text) {
        if (!text.isEmpty()) {
            lines.add(String.format(Locale.ROOT, "%-25s%s", label, text));
        }
    }

    private static <V> String joinEntries(Map<String, V> map, Function<V, String> formatter) {
        return map.entrySet().stream()
                .map(entry -> entry.getKey() + " " + formatter.apply(entry.getValue()))
                .collect(Collectors.joining(", "));
    }

    public static String formatPair(@Nullable BigDecimal firstPercent, @Nullable BigDecimal secondPercent) {
        return formatPercent(firstPercent) + " / " + formatPercent(secondPercent);
    }

    public static String formatPercent(@Nullable BigDecimal percent) {
        return percent == null ? "n/a" : percent + "%";
    }

    public static String formatPrice(@Nullable BigDecimal poundsPerMwh) {
        return poundsPerMwh == null ? "n/a" : poundsPerMwh + " GBP/MWh";
    }
}
