package org.gridmarket.simulation.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.simulation.SmallScenario.formatOrder;
import static org.gridmarket.simulation.SmallScenario.writeScenario;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.simulation.statistics.RunStatistics;
import org.gridmarket.simulation.virtual.Simulation;
import org.gridmarket.simulation.virtual.SimulationOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportTest {
    @TempDir
    Path directory;

    private String renderReport(String... orders) throws IOException {
        Scenario scenario = writeScenario(directory, orders);
        RunStatistics run = new Simulation(scenario, SimulationOptions.of(scenario.getParameters()), reason -> {})
                .runWithoutResultFiles();
        Path file = directory.resolve(Report.FILE_NAME);
        Report.writeReport(file, "<img>", run, null);
        return Files.readString(file);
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
