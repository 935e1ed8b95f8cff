package org.gridmarket.simulation.virtual;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.simulation.SmallScenario.formatOrder;
import static org.gridmarket.simulation.SmallScenario.formatTime;
import static org.gridmarket.simulation.SmallScenario.writeScenario;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.Direction;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.generator.GeneratedScenario;
import org.gridmarket.scenario.generator.GeneratorOptions;
import org.gridmarket.scenario.generator.ScenarioKind;
import org.gridmarket.simulation.SmallScenario;
import org.gridmarket.simulation.statistics.AssetLoading;
import org.gridmarket.simulation.statistics.NodeLoading;
import org.gridmarket.simulation.statistics.OverloadCause;
import org.gridmarket.simulation.statistics.RunStatistics;
import org.gridmarket.simulation.statistics.Summary;
import org.gridmarket.simulation.statistics.SummaryFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SimulationTest {
    /** The index of 18:00 in a run that starts at 16:00. */
    private static final int FIRST_SUPPLIED_SLOT = 4;

    @TempDir
    Path directory;

    private final List<String> skippedRows = new ArrayList<>();

    private RunStatistics runAudited(Scenario scenario, int threadCount, Path outputDirectory) throws IOException {
        Violations violations = new Violations();
        RunStatistics run = new Simulation(
                        scenario,
                        new SimulationOptions(
                                scenario.getParameters(), SimulationOptions.DEFAULT_CLOCK_SPEED, threadCount),
                        skippedRows::add)
                .runWithResultFiles(outputDirectory, violations);
        SummaryFormat.writeJson(run.computeSummary(), outputDirectory.resolve(SummaryFormat.FILE_NAME));
        assertThat(violations.listExamples()).isEmpty();
        return run;
    }

    private RunStatistics runOrders(String... orders) throws IOException {
        return runAudited(writeScenario(directory, orders), 1, directory.resolve("output"));
    }

    private Scenario generateScenarioWithSeveralRoots() throws IOException {
        writeScenario(directory);
        for (int root = 0; root < 4; root++) {
            Files.write(
                    directory.resolve("network.csv"),
                    List.of("g" + root + ",,gsp,60,60", "f" + root + ",g" + root + ",feeder,80,80"),
                    APPEND);
        }
        List<String> devices = IntStream.range(0, 400)
                .mapToObj(index ->
                        "d%d,h%d,f%d,%s,5,5".formatted(index, index, index / 100, DeviceKind.values()[index % 4]))
                .toList();
        Files.write(directory.resolve("devices.csv"), devices, APPEND);
        return new GeneratedScenario(GeneratorOptions.of(ScenarioKind.EVENING_PEAK, 1, 7), Scenario.open(directory));
    }

    @Test
    void writesIdenticalFilesWithAnyThreadCount() throws IOException {
        Scenario scenario = generateScenarioWithSeveralRoots();

        Summary summary = runAudited(scenario, 1, directory.resolve("serial")).computeSummary();
        runAudited(scenario, 4, directory.resolve("parallel"));

        assertThat(summary.buy().total().getServedWh()).isPositive();
        for (String name : List.of("fills.csv", "settlement.csv", "summary.json")) {
            assertThat(directory.resolve("parallel").resolve(name))
                    .hasSameBinaryContentAs(directory.resolve("serial").resolve(name));
        }
    }

    @Test
    void countsUncancelledOrdersAtTheirLastRevision() throws IOException {
        Summary summary = runOrders(
                        formatOrder("17:00", "place", "ev0", 5, "20:00"),
                        formatOrder("17:01", "place", "ev1", 20, "20:00"),
                        formatOrder("17:02", "place", "ev2", 20, "20:00"),
                        formatOrder("17:03", "amend", "ev0", 20, "20:00"),
                        formatOrder("17:04", "cancel", "ev2", 20, "20:00"))
                .computeSummary();

        assertThat(summary.buy().total().getRequestedWh()).isEqualTo(40_000);
        assertThat(summary.servedPercent()).isEqualByComparingTo("50");
        assertThat(summary.buy().byDay()).containsOnlyKeys("2027-01-12");
        assertThat(summary.levels().get("silver").homes().homeCount()).isEqualTo(2);
        assertThat(summary.money().supplyCostPerMwh()).isEqualByComparingTo("50");
        assertThat(summary.money().chargedGbp())
                .isEqualTo(summary.money().paidToSupplyGbp().add(summary.money().congestionRentGbp()));
    }

    @Test
    void measuresTheUnfairnessOfFirstComeAllocation() throws IOException {
        String[] orders = new String[5];
        Arrays.setAll(orders, index -> formatOrder("17:0" + index, "place", "ev" + index, 10, "20:00"));
        Scenario scenario = writeScenario(directory, orders);

        Summary.Level silver = new Simulation(
                        scenario, SimulationOptions.of(MarketParameters.DEFAULTS.toFirstCome()), skippedRows::add)
                .runWithoutResultFiles()
                .computeSummary()
                .levels()
                .get("silver");

        assertThat(silver.arrivals().get("ev").earliestFifthServedPercent()).isEqualByComparingTo("100");
        assertThat(silver.arrivals().get("ev").latestFifthServedPercent()).isZero();
        assertThat(silver.homes().meanServedPercent()).isEqualByComparingTo("40");
        assertThat(silver.homes().worstOnePercentServedPercent()).isZero();
    }

    @Test
    void continuesAfterRefusedAndUndecidableRows() throws IOException {
        Summary summary = runOrders(
                        formatOrder("17:00", "place", "unknown", 5, "20:00"),
                        formatOrder("17:01", "place", "ev0", 0, "20:00"),
                        formatOrder("17:02", "amend", "ev0", 5, "20:00"),
                        formatOrder("17:03", "place", "ev0", 5, "20:00"))
                .computeSummary();

        assertThat(skippedRows).hasSize(2);
        assertThat(summary.commands().refusalCounts()).isEqualTo(Map.of("unknown_order", 1L));
        assertThat(summary.buy().total().getServedWh()).isEqualTo(5_000);
    }

    @Test
    void tracksLoadingAndCurtailmentUnderADerating() throws IOException {
        Files.writeString(
                directory.resolve("events.csv"),
                "time,action,node_id,start,end,import_limit_kw,export_limit_kw\n"
                        + String.join(
                                ",",
                                formatTime("18:05"),
                                "set_limit",
                                SmallScenario.FEEDER_ID,
                                formatTime("18:15"),
                                formatTime("18:30"),
                                "2",
                                "12"));

        RunStatistics run = runOrders(
                formatOrder("17:00", "place", "ev0", 5, "18:30"), formatOrder("17:01", "place", "ev1", 5, "18:30"));

        NodeLoading feeder = run.getLoading().getNodes().get(1);
        assertThat(feeder.computeLimit(FIRST_SUPPLIED_SLOT, Direction.IMPORT).meanWatts())
                .isEqualTo(7_000);
        assertThat(feeder.getFlowWatts(FIRST_SUPPLIED_SLOT)).isBetween(3_000L, 7_000L);
        assertThat(feeder.getUnmanagedFlowWatts(FIRST_SUPPLIED_SLOT)).isEqualTo(22_000);
        assertThat(run.computeSummary().curtailment().energyWh()).isGreaterThanOrEqualTo(2_490);
    }

    /** The base load is 2 kW. Unmanaged, the vehicle draws 10 kW from 18:00 until it has its energy. */
    @ParameterizedTest
    @CsvSource({"17:30, 10, 12000", "18:15, 10, 12000", "17:30, 2, 2000"})
    void comparesTheFlowWithALimitInsideASlotInThatPeriod(String arrivalTime, int energyKwh, long expectedExcessWatts)
            throws IOException {
        Files.writeString(
                directory.resolve("events.csv"),
                "time,action,node_id,start,end,import_limit_kw,export_limit_kw\n"
                        + String.join(
                                ",",
                                formatTime(arrivalTime),
                                "set_limit",
                                SmallScenario.FEEDER_ID,
                                formatTime("18:15"),
                                formatTime("18:45"),
                                "0",
                                "0"));

        RunStatistics run = runOrders(formatOrder("17:00", "place", "ev0", energyKwh, "19:00"));

        AssetLoading asset = run.getRankedAssets().stream()
                .filter(other ->
                        other.getNodeId().equals(SmallScenario.FEEDER_ID) && other.direction() == Direction.IMPORT)
                .findFirst()
                .orElseThrow();
        assertThat(asset.unmanagedUsage().peak().getExcessWatts()).isEqualTo(expectedExcessWatts);
        assertThat(asset.usage().cause()).isEqualTo(OverloadCause.DERATING);
        assertThat(asset.usage().overloadedMillis()).isEqualTo(1_800_000);
        assertThat(asset.usage().peak().limitWatts()).isZero();
    }

    @Test
    void rejectsAnotherSlotLengthThanTheScenarios() throws IOException {
        Scenario scenario = writeScenario(directory);
        MarketParameters parameters = scenario.getParameters().withValues(Map.of("slot_minutes", 5L));

        assertThatThrownBy(() -> new Simulation(scenario, SimulationOptions.of(parameters), skippedRows::add))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("slot_minutes 5");
    }
}
