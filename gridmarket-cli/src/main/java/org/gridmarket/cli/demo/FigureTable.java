package org.gridmarket.cli.demo;

import java.io.PrintWriter;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import org.gridmarket.core.Units;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.core.view.Quote;
import org.gridmarket.simulation.fleet.FleetFigures;

/** Prints the demo's live figures, one row at a time. */
public final class FigureTable {
    private static final int BINDING_PERMILLE = 980;
    private static final int SLOTS_PER_HOUR = 2;
    private static final int ROWS_PER_HEADER = 25;
    private static final String ROW = "%-6s %9s %8s %8s %7s   %7s %7s %7s   %7s %11s %4s%n";
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("HH:mm").withZone(ZoneOffset.UTC);

    private final PrintWriter output;
    private int rowCount;

    public FigureTable(PrintWriter output) {
        this.output = output;
    }

    public void printRow(FleetFigures fleet, List<MarketOverview> markets, Quote quote) {
        if (rowCount++ % ROWS_PER_HEADER == 0) {
            output.printf(
                    "%n%-6s %9s %8s %8s %7s   %23s   %24s%n",
                    "market",
                    "",
                    "bought",
                    "sold",
                    "queued",
                    "GBP/MWh at feeder " + quote.marketId(),
                    "at 98% of the limit");
            output.printf(
                    ROW,
                    "time",
                    "commands",
                    "kWh",
                    "kWh",
                    "orders",
                    "now",
                    "in 2 h",
                    "in 6 h",
                    "feeders",
                    "substations",
                    "gsp");
        }
        List<MarketOverview> feeders = filterByKind(markets, NodeKind.FEEDER);
        output.printf(
                ROW,
                TIME.format(Instant.ofEpochMilli(fleet.marketMillis())),
                formatCount(fleet.commandCount()),
                formatCount(Units.toKilo(fleet.boughtWh()).longValue()),
                formatCount(Units.toKilo(fleet.soldWh()).longValue()),
                formatCount(feeders.stream()
                        .mapToLong(MarketOverview::queuedOrderCount)
                        .sum()),
                formatPrice(quote, 0),
                formatPrice(quote, 2),
                formatPrice(quote, 6),
                formatBindingShare(feeders),
                formatBindingShare(filterByKind(markets, NodeKind.SUBSTATION)),
                formatBindingShare(filterByKind(markets, NodeKind.GSP)));
    }

    private static List<MarketOverview> filterByKind(List<MarketOverview> markets, NodeKind kind) {
        return markets.stream().filter(market -> market.node().kind() == kind).toList();
    }

    private static String formatBindingShare(List<MarketOverview> markets) {
        long bindingCount = markets.stream()
                .filter(market -> market.peakLoadingPermille() >= BINDING_PERMILLE)
                .count();
        return bindingCount + "/" + markets.size();
    }

    private static String formatPrice(Quote quote, int hoursAhead) {
        int slotIndex = hoursAhead * SLOTS_PER_HOUR;
        return slotIndex < quote.slots().size()
                ? Units.toPoundsPerMwh(quote.slots().get(slotIndex).price()).toPlainString()
                : "-";
    }

    private static String formatCount(long count) {
        return String.format(Locale.ROOT, "%,d", count);
    }
}
