package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.core.fixture.TestGrid.MINUTE_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.MeasuredFlow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A meter expects the fills that flow now, and each half hour's own forecast. */
class ExpectedFlowTest {
    private static TestGrid createTree() {
        return GridBuilder.describeTree(100_000, 100_000, 40_000)
                .assignShards(3)
                .build();
    }

    private static MeasuredFlow reportFlow(TestGrid grid, String nodeId, long watts) {
        grid.apply(new Operation.ReportMeasurement(nodeId, grid.getMarketMillis(), watts));
        return grid.getMarket(nodeId).overview().measurement();
    }

    private static void advanceToMinute(TestGrid grid, int minute) {
        grid.advanceTo(toSlotMillis(1) + minute * MINUTE_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"left", "substation", "gsp"})
    void laterFillIsExpectedFromItsStart(String nodeId) {
        TestGrid grid = createTree();
        grid.place("a", buy(5000));
        grid.place("b", buy(1000).withWindow(toSlotMillis(1) + 24 * MINUTE_MILLIS, toSlotMillis(2)));
        grid.runPriceRounds();
        advanceToMinute(grid, 0);
        assertThat(reportFlow(grid, nodeId, 22_000).importReductionWatts()).isEqualTo(12_000);

        advanceToMinute(grid, 24);
        advanceToMinute(grid, 26);

        assertThat(reportFlow(grid, nodeId, 25_000).importReductionWatts()).isEqualTo(5000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"left", "substation", "gsp"})
    void partSlotSellIsExpectedUntilItsEnd(String nodeId) {
        TestGrid grid = createTree();
        grid.place("a", sell(2000).withWindow(toSlotMillis(1), toSlotMillis(1) + 12 * MINUTE_MILLIS));
        grid.runPriceRounds();
        advanceToMinute(grid, 0);
        advanceToMinute(grid, 2);
        assertThat(reportFlow(grid, nodeId, 2000).importReductionWatts()).isEqualTo(12_000);

        advanceToMinute(grid, 12);
        advanceToMinute(grid, 14);

        assertThat(reportFlow(grid, nodeId, 2000).importReductionWatts()).isEqualTo(2000);
    }

    @Test
    void parentExpectsTheNextSlotOfAFeederThatIsCutOff() {
        TestGrid grid = createTree();
        grid.place("a", buy(5000));
        grid.place("b", buy(1000).withWindow(toSlotMillis(1) + 24 * MINUTE_MILLIS, toSlotMillis(2)));
        grid.runPriceRounds();
        grid.getNetwork().isolateMarket("left");

        advanceToMinute(grid, 0);

        assertThat(reportFlow(grid, "substation", 22_000).importReductionWatts())
                .isEqualTo(12_000);
    }

    @ParameterizedTest
    @CsvSource({"left, false", "substation, false", "gsp, false", "substation, true", "gsp, true"})
    void scheduledStartCausesNoReductionBeforeItsSummary(String nodeId, boolean isCutOff) {
        TestGrid grid = createTree();
        long startMillis = toSlotMillis(1) + 24 * MINUTE_MILLIS;
        grid.place("b", buy(1000).withWindow(startMillis, toSlotMillis(2)));
        advanceToMinute(grid, 0);
        if (isCutOff) {
            grid.getNetwork().isolateMarket("left");
        }
        advanceToMinute(grid, 20);
        grid.advanceTo(startMillis - 2000);

        grid.advanceClocks(2000, 0);

        assertThat(reportFlow(grid, nodeId, 10_000).importReductionWatts()).isZero();
    }

    @Test
    void generationIsExpectedExceptDuringItsOutage() {
        TestGrid grid = createTree();
        setForecast(grid, 0, 6, -30_000);
        advanceToMinute(grid, 0);
        advanceToMinute(grid, 2);
        reportFlow(grid, "substation", -15_000);
        long outageMillis = toSlotMillis(1) + 10 * MINUTE_MILLIS;
        grid.apply(new Operation.AddLimit("left", "work", outageMillis, outageMillis + 10 * MINUTE_MILLIS, 0, 0));

        for (int minute = 3; minute < 30; minute++) {
            advanceToMinute(grid, minute);
            long watts = minute >= 10 && minute < 20 ? 15_000 : -15_000;
            assertThat(reportFlow(grid, "substation", watts).importReductionWatts())
                    .as("in minute %d", minute)
                    .isEqualTo(15_000);
        }
    }

    /** The substation measures 3 kW of unforecast load. The outage of "left" is in force from minute 0 or from minute 20. */
    @ParameterizedTest
    @CsvSource({"0, 5000, 1000, 3000", "0, 5000, 7000, 3000", "0, -5000, -7000, 3000", "20, -5000, -3000, 1000"})
    void revisionChangesAReductionOnlyIfItsBaseLoadFlows(
            int outageMinute, long oldWatts, long newWatts, long expectedWatts) {
        TestGrid grid = createTree();
        setForecast(grid, 0, 6, oldWatts);
        long outageMillis = toSlotMillis(1) + outageMinute * MINUTE_MILLIS;
        grid.apply(new Operation.AddLimit("left", "work", outageMillis, toSlotMillis(2), 0, 0));
        advanceToMinute(grid, 0);
        advanceToMinute(grid, 3);
        long measuredWatts = 3000 + (outageMinute == 0 ? 0 : oldWatts);
        for (String nodeId : List.of("substation", "gsp")) {
            assertThat(reportFlow(grid, nodeId, measuredWatts).importReductionWatts())
                    .isEqualTo(3000);
        }

        setForecast(grid, 0, 6, newWatts);
        grid.advanceClocks(1000, 0);

        for (String nodeId : List.of("substation", "gsp")) {
            assertThat(grid.getMarket(nodeId).overview().measurement().importReductionWatts())
                    .isEqualTo(expectedWatts);
            assertThat(reportFlow(grid, nodeId, measuredWatts + 500).importReductionWatts())
                    .isEqualTo(expectedWatts + 500);
        }
    }

    @Test
    void fillThatIsCancelledBeforeTheNextTickIsExpected() {
        TestGrid grid = createTree();
        grid.place("a", buy(5000).withSlots(0, 0));
        grid.advanceClocks(2000, 0);
        grid.cancel("a");

        assertThat(reportFlow(grid, "left", 10_000).importReductionWatts()).isZero();
    }

    /** Sets the base load of "left" in {@code [firstSlot, endSlot)}. */
    private static void setForecast(TestGrid grid, int firstSlot, int endSlot, long watts) {
        grid.apply(new Operation.SetBaseLoad(
                "left",
                IntStream.range(firstSlot, endSlot)
                        .mapToObj(slot -> new BaseLoad(toSlotMillis(slot), watts))
                        .toList()));
        grid.runPriceRounds();
    }

    /** Returns a tree whose "left" has a forecast of 10 kW and 40 kW limits, and has measured {@code watts}. */
    private static TestGrid createMeasuredTree(GridBuilder builder, long watts) {
        TestGrid grid = builder.build();
        setForecast(grid, 0, 6, 10_000);
        grid.advanceTo(TestGrid.START_MILLIS + 2 * MINUTE_MILLIS);
        reportFlow(grid, "left", watts);
        grid.advanceTo(TestGrid.START_MILLIS + 4 * MINUTE_MILLIS);
        return grid;
    }

    private static List<Long> listCapacities(TestGrid grid) {
        return grid.getMarket("left").slots().stream()
                .limit(2)
                .map(slot -> slot.importFlow().capacityWatts())
                .toList();
    }

    @Test
    void meteringEndsOnlyOnceTheMeasurementIsStale() {
        TestGrid grid = createMeasuredTree(GridBuilder.describeTree(100_000, 100_000, 40_000), 25_000);

        grid.apply(new Operation.EndMetering("left"));
        assertThat(grid.getMarket("left").overview().measurement()).isNull();
        assertThat(listCapacities(grid)).containsExactly(30_000L, 30_000L);

        reportFlow(grid, "left", 20_000);
        assertThatThrownBy(() -> grid.apply(new Operation.EndMetering("left"))).hasMessageContaining("stop reporting");
        assertThat(listCapacities(grid)).containsExactly(20_000L, 20_000L);
    }

    @Test
    void forecastExplainsAReductionInItsOwnHalfHoursOnly() {
        TestGrid grid = createMeasuredTree(GridBuilder.describeTree(100_000, 100_000, 40_000), 25_000);

        setForecast(grid, 0, 1, 25_000);
        assertThat(listCapacities(grid)).containsExactly(15_000L, 15_000L);

        setForecast(grid, 1, 2, 25_000);
        assertThat(listCapacities(grid)).containsExactly(15_000L, 15_000L);

        grid.advanceTo(toSlotMillis(1));
        assertThat(listCapacities(grid)).containsExactly(15_000L, 15_000L);
    }

    @Test
    void reductionReturnsWithTheFirstShortSlotOfAnUnrevisedHalfHour() {
        TestGrid grid = createMeasuredTree(
                GridBuilder.describeTree(100_000, 100_000, 40_000).set(Parameter.SLOT_MINUTES, 5), 25_000);
        setForecast(grid, 0, 1, 25_000);

        grid.advanceTo(TestGrid.START_MILLIS + 25 * MINUTE_MILLIS);

        assertThat(listCapacities(grid)).containsExactly(15_000L, 15_000L);
    }

    @Test
    void lowerForecastOfTheRunningHalfHourDoesNotReduceTheNextOne() {
        TestGrid grid = createMeasuredTree(GridBuilder.describeTree(100_000, 100_000, 40_000), 10_000);

        setForecast(grid, 0, 1, 1000);

        assertThat(listCapacities(grid)).containsExactly(30_000L, 30_000L);
    }
}
