package org.gridmarket.simulation.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.simulation.SmallScenario.FEEDER_ID;
import static org.gridmarket.simulation.SmallScenario.formatOrder;
import static org.gridmarket.simulation.SmallScenario.formatTime;
import static org.gridmarket.simulation.SmallScenario.writeScenario;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.simulation.statistics.RunStatistics;
import org.gridmarket.simulation.statistics.Summary;
import org.gridmarket.simulation.virtual.Simulation;
import org.gridmarket.simulation.virtual.SimulationOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportTest {
    @TempDir
    Path directory;

    private String renderReport(String... orders) throws IOException {
        writeScenario(directory, orders);
        return renderReport(runScenario());
    }

    private RunStatistics runScenario() {
        Scenario scenario = Scenario.open(directory);
        return new Simulation(scenario, SimulationOptions.of(scenario.getParameters()), reason -> {})
                .runWithoutResultFiles();
    }

    private String renderReport(RunStatistics run) throws IOException {
        Path file = directory.resolve(Report.FILE_NAME);
        Report.writeReport(file, "<img>", run, null);
        return Files.readString(file);
    }

    /** Returns the rows of assets.csv, with short forms of the feeder's id and the date. */
    private List<String> renderAssets(RunStatistics run) throws IOException {
        Path file = directory.resolve(AssetsFile.FILE_NAME);
        AssetsFile.writeAssets(file, run.getRankedAssets());
        return Files.readString(file)
                .replace(FEEDER_ID, "f")
                .replace("2027-01-12T", "")
                .lines()
                .skip(1)
                .toList();
    }

    private void replaceText(String fileName, String target, String replacement) throws IOException {
        Path file = directory.resolve(fileName);
        Files.writeString(file, Files.readString(file).replace(target, replacement));
    }

    @ParameterizedTest
    @CsvSource({"1.5, 0.5, 1", "0, 2, 4"})
    void countsAndNamesAnOverloadByBaseLoad(String limitKw, String excessKw, String excessKwh) throws IOException {
        writeScenario(directory);
        replaceText("network.csv", "12,12", limitKw + ",12");

        RunStatistics run = runScenario();

        assertThat(run.computeSummary().overloads())
                .isEqualTo(new Summary.Overloads(1, 1, Map.of("base_load", List.of(FEEDER_ID))));
        assertThat(renderAssets(run).get(0))
                .isEqualTo("1,f,feeder,import," + limitKw + ",2," + excessKw + ",18:00:00Z,2,2," + excessKwh
                        + ",0,base_load," + excessKw + ",0");
        assertThat(renderReport(run))
                .contains(
                        "<strong>1</strong>\n<span>nodes overloaded",
                        "Nodes overloaded by base load: 1",
                        "<li>&lt;script&gt;feeder",
                        "<figcaption>Feeder &lt;script&gt;feeder")
                .doesNotContain("Infinity", "NaN");
    }

    @Test
    void findsADeratingThatIsShorterThanASlot() throws IOException {
        writeScenario(directory);
        Files.writeString(
                directory.resolve("events.csv"),
                "time,action,node_id,start,end,import_limit_kw,export_limit_kw\n"
                        + String.join(
                                ",",
                                formatTime("17:00"),
                                "set_limit",
                                FEEDER_ID,
                                formatTime("19:00"),
                                formatTime("19:06"),
                                "0",
                                "12"));

        assertThat(renderAssets(runScenario()).get(0))
                .isEqualTo("1,f,feeder,import,0,2,2,19:00:00Z,0.1,0.1,0.2,0,derating,2,0");
    }

    @Test
    void attributesUnservedEnergyToTheNodeWhoseLimitBinds() throws IOException {
        writeScenario(directory, formatOrder("17:00", "place", "ev0", 15, "20:00"));
        replaceText("network.csv", "100,100", "7,100");

        assertThat(renderAssets(runScenario()))
                .startsWith(
                        "1,gsp,gsp,import,7,7,0,18:00:00Z,2,0,0,5,none,5,5",
                        "2,f,feeder,import,12,7,0,18:00:00Z,0,0,0,0,none,0,0");
    }

    @Test
    void limitsRecoverableEnergyToTheHeadroomOfTheParent() throws IOException {
        writeScenario(directory, formatOrder("17:00", "place", "ev0", 20, "20:00"));
        replaceText("network.csv", "12,12", "7,12");
        replaceText("network.csv", "100,100", "9,100");

        assertThat(renderAssets(runScenario()).get(0)).isEqualTo("1,f,feeder,import,7,7,0,18:00:00Z,2,0,0,10,none,5,4");
    }

    /** The two orders share the feeder's last 5 kW. */
    @Test
    void limitsRecoverableEnergyToTheHeadroomOfTheChild() throws IOException {
        writeScenario(
                directory,
                formatOrder("17:00", "place", "ev0", 20, "20:00"),
                formatOrder("17:01", "place", "ev1", 20, "20:00"));
        replaceText("network.csv", "100,100", "7,100");

        assertThat(runScenario().getRankedAssets().get(0).recoverableWh()).isEqualTo(10_000);
    }

    @Test
    void attributesUnservedEnergyToAForecastGapAndNamesIt() throws IOException {
        writeScenario(directory, formatOrder("17:00", "place", "ev0", 15, "20:00"));
        Files.writeString(
                directory.resolve("base_load.csv"),
                "node_id,start,load_kw\n" + FEEDER_ID + "," + formatTime("18:00") + ",7\n");

        RunStatistics run = runScenario();

        assertThat(renderAssets(run).get(0)).isEqualTo("1,f,feeder,import,12,12,0,18:00:00Z,2,0,0,5,none,5,5");
        assertThat(renderReport(run)).contains("Nodes with a gap in their base load: 1");
    }

    @Test
    void attributesHeadroomBelowTheMinimumPowerToItsNode() throws IOException {
        writeScenario(directory, formatOrder("17:00", "place", "ev0", 10, "20:00"));
        replaceText("network.csv", "12,12", "3,12");

        assertThat(runScenario().getRankedAssets().get(0).unservedWh()).isEqualTo(10_000);
    }

    @Test
    void attributesAShortWindowToTheNodeThatWasFullDuringIt() throws IOException {
        writeScenario(
                directory,
                formatOrder("17:00", "place", "ev0", 2, "18:12"),
                formatOrder("17:01", "place", "ev1", 2, "18:12"));

        assertThat(runScenario().getRankedAssets().get(0).unservedWh()).isBetween(1990L, 2010L);
    }

    @Test
    void attributesNothingToAFullNodeIfThePriceWasTooHighAnyway() throws IOException {
        assertThat(renderReport(
                        formatOrder("17:00", "place", "ev0", 20, "20:00"),
                        formatOrder("17:01", "place", "ev1", 10, "20:00") + "1"))
                .contains("no limit left energy unserved");
    }

    @Test
    void attributesNothingToAFullNodeIfTheOrderHadItsFullPower() throws IOException {
        assertThat(renderReport(formatOrder("17:00", "place", "ev0", 30, "20:00")))
                .contains("no limit left energy unserved");
    }

    @Test
    void limitsUnmanagedOrdersToTheRatingOfTheirDevice() throws IOException {
        String order = formatOrder("17:00", "place", "ev0", 5, "20:00");

        assertThat(renderReport(order, order.replace("order", "second"))).contains("nodes overloaded (0 if unmanaged)");
    }

    @Test
    void countsAnOutageAsTimeAtTheLimit() throws IOException {
        writeScenario(directory, formatOrder("17:00", "place", "ev0", 10, "20:00"));
        Files.delete(directory.resolve("base_load.csv"));
        writeImportLimit("18:00", "20:00", 0);

        assertThat(runScenario().getRankedAssets().get(0).usage().atLimitMillis())
                .isEqualTo(2 * 3_600_000);
    }

    @Test
    void showsTheHighestLoadingWhenAnotherSlotHasTheLargestExcess() throws IOException {
        writeScenario(directory);
        replaceText("base_load.csv", "19:30:00Z,2", "19:30:00Z,15");
        writeImportLimit("18:00", "18:30", 1);

        assertThat(renderReport(runScenario())).contains("1 (200%)").doesNotContain("(125%)");
    }

    @Test
    void keepsTheOverloadBeforeAnEventThatEndsAnOutageEarly() throws IOException {
        writeScenario(directory);
        writeImportLimit("18:00", "20:00", 1);
        String row = Files.readAllLines(directory.resolve("events.csv")).get(1);
        replaceText(
                "events.csv", row, row + "\n" + row.replace("T16:00", "T19:00").replace(",1,12", ",12,12"));

        assertThat(renderAssets(runScenario()).get(0))
                .isEqualTo("1,f,feeder,import,1,2,1,18:00:00Z,1,1,1,0,derating,1,0");
    }

    /** The feeder has 5 kW for the 10 kW that the order requests in its last hour. */
    @Test
    void attributesEnergyThatAnAmendmentAddedToTheLimitAfterIt() throws IOException {
        writeScenario(
                directory,
                formatOrder("17:00", "place", "ev0", 1, "20:00"),
                formatOrder("19:00", "amend", "ev0", 11, "20:00"));
        replaceText("network.csv", "12,12", "7,12");

        assertThat(runScenario().getRankedAssets().get(0).unservedWh()).isBetween(5000L, 6000L);
    }

    @Test
    void attributesNothingToAFullNodeIfOrdersUsedTheRatingOfTheirDevice() throws IOException {
        String order = formatOrder("17:00", "place", "ev0", 20, "20:00");

        writeScenario(directory, order, order.replace("order", "second"));

        assertThat(runScenario().getRankedAssets().get(0).unservedWh())
                .as("1 Wh of rounding for each order")
                .isLessThanOrEqualTo(2);
    }

    @Test
    void orderThatItsLimitPriceStopsTakesNoneOfTheRating() throws IOException {
        writeScenario(
                directory,
                formatOrder("17:00", "place", "ev0", 20, "20:00").replace("order", "bid") + "1",
                formatOrder("17:01", "place", "ev0", 15, "20:00"));
        replaceText("network.csv", "12,12", "7,12");

        assertThat(runScenario().getRankedAssets().get(0).unservedWh()).isBetween(4990L, 5010L);
    }

    @Test
    void recoversNothingIfTheParentHasLessThanTheMinimumPower() throws IOException {
        writeScenario(directory, formatOrder("17:00", "place", "ev0", 10, "20:00"));
        replaceText("network.csv", "12,12", "3,12");
        replaceText("network.csv", "100,100", "3.2,100");

        assertThat(runScenario().getRankedAssets().get(0).recoverableWh()).isZero();
    }

    private void writeImportLimit(String start, String end, int limitKw) throws IOException {
        Files.writeString(
                directory.resolve("events.csv"),
                "time,action,node_id,start,end,import_limit_kw,export_limit_kw\n"
                        + String.join(
                                ",",
                                formatTime("16:00"),
                                "set_limit",
                                FEEDER_ID,
                                formatTime(start),
                                formatTime(end),
                                limitKw + ",12"));
    }

    @Test
    void attributesNothingToALimitIfThePriceWasTooHigh() throws IOException {
        assertThat(renderReport(
                        formatOrder("17:00", "place", "ev0", 5, "18:30"),
                        formatOrder("17:01", "place", "ev1", 10, "20:00") + "40"))
                .contains("no limit left energy unserved");
    }

    @Test
    void showsSellersAndScalesTheirChartToTheExportLimit() throws IOException {
        writeScenario(
                directory, formatOrder("17:00", "place", "ev0", 20, "20:00").replace("buy", "sell"));
        replaceText("devices.csv", "ev,10,0", "battery,10,10");
        replaceText("network.csv", "12,12", "90,3");

        RunStatistics run = runScenario();

        assertThat(run.computeSummary().sellLevels().get("silver").homes().worstOnePercentServedPercent())
                .isEqualByComparingTo("50");
        assertThat(renderAssets(run).get(0)).isEqualTo("1,f,feeder,export,3,3,0,18:00:00Z,2,0,0,10,none,5,10");
        String html = renderReport(run);
        assertThat(html).contains("Silver sellers (% served)", "50.00% / 50.00%", "Received by sellers, silver");
        int chartIndex = html.indexOf("&gt;, export (kW)");
        assertThat(html.substring(chartIndex, html.indexOf("</figure>", chartIndex)))
                .contains(">8</text>")
                .doesNotContain("Import limit", ">10</text>");
    }

    @Test
    void supplyCostIsAPriceWhenSalesCancelPurchases() throws IOException {
        writeScenario(
                directory,
                formatOrder("17:00", "place", "ev0", 5, "18:30"),
                formatOrder("17:01", "place", "ev1", 4, "20:00")
                        .replace("buy", "sell")
                        .replace("T18:00", "T19:30"));
        replaceText("devices.csv", "ev,10,0", "battery,10,10");
        replaceText("supply.csv", "19:30:00Z,50", "19:30:00Z,10");

        assertThat(runScenario().computeSummary().money().supplyCostPerMwh()).isEqualByComparingTo("50");
    }

    @Test
    void showsSkippedRowsAndRefusedCommands() throws IOException {
        assertThat(renderReport(
                        formatOrder("17:00", "place", "missing", 5, "20:00"),
                        formatOrder("17:01", "amend", "ev0", 5, "20:00")))
                .contains(
                        "Input rows skipped: 1", "device_id &#39;missing&#39;", "Commands refused as unknown_order: 1");
    }

    @Test
    void showsTheUnmanagedOverloadAndEscapesIds() throws IOException {
        String html = renderReport(
                formatOrder("17:00", "place", "ev0", 10, "20:00"), formatOrder("17:01", "place", "ev1", 10, "20:00"));

        assertThat(html)
                .contains("<strong>0</strong>\n<span>nodes overloaded (1 if unmanaged)", "<td>1 (183%)</td>")
                .contains("&lt;script&gt;feeder&lt;/script&gt;")
                .doesNotContain("<script", "<img", "://");
    }

    @Test
    void showsPoundsByLevelWithCancelledOrdersApart() throws IOException {
        writeScenario(
                directory,
                formatOrder("17:00", "place", "ev0", 2, "18:30"),
                formatOrder("18:59", "place", "ev1", 10, "20:00"),
                formatOrder("19:30", "cancel", "ev1", 10, "20:00"));
        replaceText("supply.csv", "19:00:00Z,50", "19:00:00Z,40");
        RunStatistics run = runScenario();
        Summary summary = run.computeSummary();
        Summary.Level silver = summary.levels().get("silver");

        assertThat(silver.amountGbp())
                .isEqualByComparingTo(silver.meanPricePerMwh().multiply(new BigDecimal("0.002")));
        assertThat(silver.meanPricePerMwh()).isEqualByComparingTo("50");
        assertThat(summary.buy().cancelledAmountGbp())
                .isPositive()
                .isEqualByComparingTo(summary.money().chargedGbp().subtract(silver.amountGbp()));
        assertThat(renderReport(run))
                .contains("Paid by buyers, silver", "0.10 GBP at 50.00 GBP/MWh", "Paid by buyers, cancelled orders");
    }

    @Test
    void formatsNoNegativeZero() {
        assertThat(List.of(Labels.formatMoney(-1), Labels.formatEnergy(-1), Labels.formatPower(-1)))
                .containsExactly("0.00 GBP", "0.0 kWh", "0.0 kW");
    }

    @Test
    void rendersARunWithoutOrders() throws IOException {
        assertThat(renderReport()).contains("No firm schedule was curtailed").doesNotContain("NaN", "null");
    }

    @Test
    void keepsThePeakOfALongSeries() {
        LineChart chart = new LineChart("Flow", new Axis(100_000, Map.of()));
        chart.addSeries("Market", "market", index -> index == 54_321 ? 100 : 0);
        Html html = new Html();

        chart.writeTo(html);

        assertThat(html.toString()).hasSizeLessThan(20_000).containsOnlyOnce(" 10.0L");
    }
}
