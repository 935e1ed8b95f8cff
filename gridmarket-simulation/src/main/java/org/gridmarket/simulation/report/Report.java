package org.gridmarket.simulation.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.gridmarket.simulation.statistics.SummaryFormat.formatPercent;
import static org.gridmarket.simulation.statistics.SummaryFormat.formatPrice;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.gridmarket.simulation.statistics.NodeLoading;
import org.gridmarket.simulation.statistics.RunStatistics;
import org.gridmarket.simulation.statistics.Summary;
import org.jspecify.annotations.Nullable;

/** Writes {@code report.html}. */
public final class Report {
    public static final String FILE_NAME = "report.html";

    private static final int MAX_GAP_EXAMPLES = 10;

    private static final String HEAD = """
            <!doctype html>
            <html lang="en">
            <meta charset="utf-8">
            <meta name="viewport" content="width=device-width, initial-scale=1">
            <meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
            """;

    private Report() {}

    /** Writes the report of {@code market}, compared with {@code firstCome} unless that is null. */
    public static void writeReport(Path file, String title, RunStatistics market, @Nullable RunStatistics firstCome)
            throws IOException {
        Summary summary = market.computeSummary();
        List<Allocation> allocations = new ArrayList<>(List.of(new Allocation("Market", "market", market, summary)));
        if (firstCome != null) {
            allocations.add(new Allocation("First come", "first-come", firstCome, firstCome.computeSummary()));
        }
        Html html = new Html();
        writeHeader(html, title, summary);
        writeExcludedInput(html, summary);
        writeForecastGaps(html, market);
        ReinforcementSection.writeTo(html, market.getRankedAssets());
        new LoadingSection(allocations).writeTo(html);
        new ServiceSection(allocations).writeTo(html);
        new MoneySection(allocations).writeTo(html);
        writeParameters(html, summary);
        Files.writeString(
                file,
                HEAD + "<style>\n" + readResource("report.css") + "</style>\n" + html + readResource("terms.html"));
    }

    private static String readResource(String name) throws IOException {
        return Resources.toString(Resources.getResource(Report.class, name), UTF_8);
    }

    private static void writeHeader(Html html, String title, Summary summary) {
        html.addElement("title", title + " - gridmarket simulation");
        html.addElement("h1", title);
        html.addElement(
                "p",
                Labels.formatCount(summary.deviceCount()) + " devices sent "
                        + Labels.formatCount(summary.commands().commandCount())
                        + " commands to " + Labels.formatCount(summary.marketCount()) + " markets, from "
                        + summary.start()
                        + " to " + summary.end()
                        + ". All times are UTC. Flows are linear, with no losses or voltage, and"
                        + " settlement is on schedules. Terms are defined at the end.");
        html.openElement("div", "class", "tiles");
        writeTile(html, formatPercent(summary.servedPercent()), "of requested energy served");
        writeTile(
                html,
                Labels.formatCount(summary.overloads().nodeCount()),
                "nodes overloaded (" + Labels.formatCount(summary.overloads().unmanagedNodeCount()) + " if unmanaged)");
        writeTile(html, formatPrice(summary.money().supplyCostPerMwh()), "supply cost");
        writeTile(html, formatPercent(summary.money().rentPercentOfCharges()), "of charges is congestion rent");
        writeTile(html, Labels.formatEnergy(summary.curtailment().energyWh()), "curtailed");
        html.closeElement("div");
    }

    /** Skipped rows and refused commands are in no other figure, so they would make the service look better. */
    private static void writeExcludedInput(Html html, Summary summary) {
        Summary.SkippedRows skipped = summary.skippedRows();
        Map<String, Long> refusalCounts = summary.commands().refusalCounts();
        if (skipped.rowCount() == 0 && refusalCounts.isEmpty()) {
            return;
        }
        html.openElement("div", "class", "warning");
        html.addElement("strong", "Input that the figures exclude");
        if (skipped.rowCount() > 0) {
            html.addElement(
                    "p",
                    "Input rows skipped: " + Labels.formatCount(skipped.rowCount())
                            + (skipped.rowCount() > skipped.examples().size() ? ", such as these" : ""));
            html.openElement("ul");
            skipped.examples().forEach(reason -> html.addElement("li", reason));
            html.closeElement("ul");
        }
        refusalCounts.forEach((reason, count) ->
                html.addElement("p", "Commands refused as " + reason + ": " + Labels.formatCount(count)));
        html.closeElement("div");
    }

    private static void writeForecastGaps(Html html, RunStatistics run) {
        List<String> nodeIds = run.getLoading().getNodes().stream()
                .filter(NodeLoading::hasForecastGap)
                .map(node -> node.getNode().id())
                .toList();
        if (nodeIds.isEmpty()) {
            return;
        }
        html.openElement("div", "class", "warning");
        html.addElement("strong", "Nodes with a gap in their base load: " + Labels.formatCount(nodeIds.size()));
        html.addElement(
                "p",
                "The market assumed each node's extreme load there. Hours at the limit and unserved energy count that load, and flows do not."
                        + " The first are "
                        + String.join(", ", nodeIds.subList(0, Math.min(MAX_GAP_EXAMPLES, nodeIds.size()))) + ".");
        html.closeElement("div");
    }

    private static void writeTile(Html html, String value, String caption) {
        html.openElement("div", "class", "tile");
        html.addElement("strong", value);
        html.addElement("span", caption);
        html.closeElement("div");
    }

    private static void writeParameters(Html html, Summary summary) {
        html.openElement("details");
        html.addElement("summary", "Market parameters");
        html.addTable(
                List.of("Parameter", "Value"),
                summary.parameters().entrySet().stream()
                        .map(entry -> List.of(entry.getKey(), entry.getValue().toString()))
                        .toList());
        html.closeElement("details");
    }
}
