package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.MeasuredFlow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MeasurementTest {
    private static final int TICKS_IN_TWO_SECONDS = 8;

    /** Returns a tree with 20 kW limits at {@code nodeId}, which two devices on "left" fill in the running slot 1. */
    private static TestGrid createFullTree(int shardCount, String nodeId, Direction direction) {
        TestGrid grid = GridBuilder.describeTree(
                        100_000, nodeId.equals("left") ? 50_000 : 20_000, nodeId.equals("left") ? 20_000 : 50_000)
                .set(Parameter.CURTAILMENT_DELAY_MILLIS, 750)
                .set(Parameter.CURVE_INTERVAL_MILLIS, 500)
                .assignShards(shardCount)
                .build();
        for (String deviceId : List.of("a", "b")) {
            grid.place(deviceId, direction == Direction.IMPORT ? buy(5000) : sell(5000));
        }
        grid.runPriceRounds();
        grid.advanceTo(toSlotMillis(1) + 120_000);
        grid.runPriceRounds();
        assertThat(getFlowWatts(grid)).isEqualTo(direction.getSign() * 20_000L);
        return grid;
    }

    private static long getFlowWatts(TestGrid grid) {
        return grid.getNode("left").getFlowWatts(toSlotMillis(2) - 1);
    }

    private static void reportFlow(TestGrid grid, String nodeId, long ageMillis, long watts) {
        grid.apply(new Operation.ReportMeasurement(nodeId, grid.getMarketMillis() - ageMillis, watts));
    }

    private static void advanceSeconds(TestGrid grid, int seconds) {
        grid.runPriceRounds();
        grid.advanceTo(grid.getMarketMillis() + 1000L * seconds);
        grid.runPriceRounds();
    }

    private static MeasuredFlow getMeasurement(TestGrid grid, String nodeId) {
        return grid.getMarket(nodeId).overview().measurement();
    }

    private static List<Long> listCapacities(TestGrid grid, String nodeId) {
        return IntStream.range(0, 3)
                .mapToObj(slot ->
                        grid.getMarket(nodeId).slots().get(slot).importFlow().capacityWatts())
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"1, left, IMPORT", "1, substation, EXPORT", "4, left, EXPORT", "4, substation, IMPORT"})
    void excessIsCurtailedWithinTwoSeconds(int shardCount, String nodeId, Direction direction) {
        TestGrid grid = createFullTree(shardCount, nodeId, direction);
        long version = grid.getChangeStatus(nodeId).requestedVersion();

        reportFlow(grid, nodeId, 0, direction.getSign() * 26_000L);
        grid.runTicks(TICKS_IN_TWO_SECONDS);

        assertThat(getFlowWatts(grid)).isEqualTo(direction.getSign() * 14_000L);
        assertThat(grid.getChangeStatus(nodeId).requestedVersion()).isEqualTo(version);
    }

    @ParameterizedTest
    @CsvSource({"left, 0", "left, 4", "substation, 4"})
    void closedLoopNeitherCurtailsTwiceNorOscillates(String nodeId, int laggingReadingCount) {
        TestGrid grid = createFullTree(4, nodeId, Direction.IMPORT);

        for (int index = 0; index < 12; index++) {
            reportFlow(grid, nodeId, 0, 6000 + (index <= laggingReadingCount ? 20_000 : getFlowWatts(grid)));
            advanceSeconds(grid, 10);
            assertThat(getFlowWatts(grid)).as("after reading %d", index).isEqualTo(14_000);
        }

        reportFlow(grid, nodeId, 0, 14_000);
        grid.runPriceRounds();
        assertThat(getFlowWatts(grid)).isEqualTo(20_000);
    }

    @Test
    void cancelledFlowIsExpectedForOneMinute() {
        TestGrid grid = createFullTree(1, "left", Direction.IMPORT);
        grid.cancel("a");

        advanceSeconds(grid, 50);
        reportFlow(grid, "left", 0, 20_000);
        assertThat(getMeasurement(grid, "left").importReductionWatts()).isZero();

        advanceSeconds(grid, 20);
        reportFlow(grid, "left", 0, 20_000);
        assertThat(getMeasurement(grid, "left").importReductionWatts()).isEqualTo(10_000);
    }

    @Test
    void smallFallWaitsForFiveMinutes() {
        TestGrid grid = GridBuilder.describeTree(100_000, 30_000, 20_000)
                .set(Parameter.DEADBAND_PERMILLE, 30)
                .build();
        reportFlow(grid, "left", 0, 10_000);

        advanceSeconds(grid, 280);
        reportFlow(grid, "left", 0, 9800);
        assertThat(getMeasurement(grid, "left").importReductionWatts()).isEqualTo(10_000);

        advanceSeconds(grid, 20);
        reportFlow(grid, "left", 0, 9800);
        assertThat(getMeasurement(grid, "left").importReductionWatts()).isEqualTo(9800);
    }

    @Test
    void forecastIsPartOfTheExpectedFlow() {
        TestGrid grid = GridBuilder.describeTree(100_000, 30_000, 20_000).build();
        grid.apply(new Operation.SetBaseLoad("left", List.of(new BaseLoad(toSlotMillis(0), 5000))));
        grid.runPriceRounds();

        reportFlow(grid, "substation", 0, 7000);

        assertThat(getMeasurement(grid, "substation").importReductionWatts()).isEqualTo(2000);
    }

    /** Sets the base flow of "left" in the first three slots. */
    private static void setForecast(TestGrid grid, long watts) {
        grid.apply(new Operation.SetBaseLoad(
                "left",
                IntStream.range(0, 3)
                        .mapToObj(slot -> new BaseLoad(toSlotMillis(slot), watts))
                        .toList()));
        grid.runPriceRounds();
    }

    /** Returns a tree in the running slot 1 with 14 kW limits at {@code nodeId}, and an order for 13 kW on "left". */
    private static TestGrid createTreeWithQueue(String nodeId, Direction direction, long forecastWatts) {
        TestGrid grid = GridBuilder.describeTree(100_000, 50_000, 50_000)
                .set(Parameter.CURTAILMENT_DELAY_MILLIS, 750)
                .assignShards(4)
                .build();
        grid.setLimits(nodeId, 14_000, 14_000);
        setForecast(grid, direction.getSign() * forecastWatts);
        grid.place("a", (direction == Direction.IMPORT ? buy(6500) : sell(6500)).withPower(13_000));
        grid.advanceTo(toSlotMillis(1));
        advanceSeconds(grid, 120);
        return grid;
    }

    @ParameterizedTest
    @CsvSource({"left, IMPORT", "left, EXPORT", "substation, IMPORT", "gsp, EXPORT"})
    void loweredForecastFreesNothingUntilTheMeasuredFlowFalls(String nodeId, Direction direction) {
        TestGrid grid = createTreeWithQueue(nodeId, direction, 13_000);
        int sign = direction.getSign();
        reportFlow(grid, nodeId, 0, sign * 14_000L);

        setForecast(grid, sign * 1000L);
        for (int index = 0; index < 8; index++) {
            advanceSeconds(grid, 10);
            assertThat(getFlowWatts(grid)).as("before reading %d", index).isEqualTo(sign * 1000L);
            reportFlow(grid, nodeId, 0, sign * 14_000L);
        }

        reportFlow(grid, nodeId, 0, sign * 2000L);
        advanceSeconds(grid, 1);
        assertThat(getFlowWatts(grid)).isEqualTo(sign * 13_000L);
    }

    @ParameterizedTest
    @CsvSource({"left, 9000, 5000", "substation, 9000, 5000", "left, 2000, 12000"})
    void loweredForecastFreesWhatTheMeasurementConfirms(String nodeId, long loadWatts, long expectedWatts) {
        TestGrid grid = createTreeWithQueue(nodeId, Direction.IMPORT, 13_000);
        reportFlow(grid, nodeId, 0, loadWatts + 1000);

        setForecast(grid, 1000);
        advanceSeconds(grid, 1);

        assertThat(getFlowWatts(grid)).isEqualTo(expectedWatts);
    }

    @Test
    void firstMeasurementIsComparedWithTheLatestForecast() {
        TestGrid grid = GridBuilder.describeTree(100_000, 30_000, 14_000).build();
        setForecast(grid, 13_000);
        advanceSeconds(grid, 120);
        setForecast(grid, 1000);

        reportFlow(grid, "left", 0, 13_000);

        assertThat(listCapacities(grid, "left")).containsExactly(1000L, 1000L, 13_000L);
    }

    @ParameterizedTest
    @CsvSource({"left, IMPORT", "left, EXPORT", "substation, IMPORT"})
    void forecastThatIsRaisedToTheMeasuredLoadCurtailsNothing(String nodeId, Direction direction) {
        TestGrid grid = createTreeWithQueue(nodeId, direction, 1000);
        int sign = direction.getSign();
        reportFlow(grid, nodeId, 0, sign * 20_000L);
        advanceSeconds(grid, 10);
        assertThat(getFlowWatts(grid)).isEqualTo(sign * 7000L);

        setForecast(grid, sign * 7000L);
        advanceSeconds(grid, 10);

        assertThat(getFlowWatts(grid)).isEqualTo(sign * 7000L);
    }

    @Test
    void raisedForecastFreesNoExportThatTheMeasurementContradicts() {
        TestGrid grid = GridBuilder.describeTree(100_000, 30_000, 14_000).build();
        setForecast(grid, 1000);
        advanceSeconds(grid, 120);
        reportFlow(grid, "left", 0, 1000);

        setForecast(grid, 13_000);

        assertThat(grid.getMarket("left").slots().get(0).exportFlow().capacityWatts())
                .isEqualTo(15_000);
    }

    @Test
    void measurementOfAnEarlierHalfHourContradictsNoForecast() {
        TestGrid grid = GridBuilder.describeTree(100_000, 30_000, 14_000).build();
        setForecast(grid, 13_000);
        reportFlow(grid, "left", 0, 13_500);
        grid.advanceTo(toSlotMillis(1));

        setForecast(grid, 1000);

        assertThat(getMeasurement(grid, "left").importReductionWatts()).isEqualTo(500);
    }

    @Test
    void switchedBaseLoadChangesNoReduction() {
        TestGrid grid = GridBuilder.describeTree(100_000, 30_000, 20_000)
                .addNode("new", "gsp", 30_000)
                .addNode("host", "new", 30_000)
                .build();
        setForecast(grid, 5000);
        advanceSeconds(grid, 120);
        List<String> nodeIds = List.of("substation", "new", "gsp");
        nodeIds.forEach(nodeId -> reportFlow(grid, nodeId, 0, 7000));

        grid.apply(new Operation.BeginSwitch("left", List.of("gsp", "new")));
        grid.runTicks(60);
        grid.apply(grid.getQueries("left").listDueTransfers().get(0));
        grid.runPriceRounds();

        assertThat(nodeIds)
                .map(nodeId -> getMeasurement(grid, nodeId).importReductionWatts())
                .containsExactly(2000L, 7000L, 2000L);
    }

    @Test
    void reductionFollowsTheRunningSlotWhileTheMeterIsSilent() {
        TestGrid grid = createFullTree(1, "left", Direction.IMPORT);
        reportFlow(grid, "left", 0, 26_000);
        assertThat(listCapacities(grid, "left")).containsExactly(14_000L, 14_000L, 20_000L);
        assertThat(getMeasurement(grid, "left").stale()).isFalse();

        grid.advanceTo(toSlotMillis(2) - 1000);
        grid.runTicks(1);
        grid.advanceClocks(1000, 0);
        grid.applyInput(grid.getShard("left"), shard -> {});

        assertThat(listCapacities(grid, "left")).containsExactly(14_000L, 14_000L, 20_000L);
        assertThat(getMeasurement(grid, "left").stale()).isTrue();
    }

    @Test
    void olderAndStaleMeasurementsFreeNothing() {
        TestGrid grid = createFullTree(1, "left", Direction.IMPORT);
        reportFlow(grid, "left", 0, 26_000);

        reportFlow(grid, "left", 1, 0);
        assertThat(getMeasurement(grid, "left").watts()).isEqualTo(26_000);
        advanceSeconds(grid, 90);
        reportFlow(grid, "left", 61_000, 0);

        assertThat(getMeasurement(grid, "left"))
                .isEqualTo(new MeasuredFlow(grid.getMarketMillis() - 61_000, 0, 6000, 0, true));
    }

    @Test
    void measurementFromTheFutureIsRefused() {
        TestGrid grid = createFullTree(1, "left", Direction.IMPORT);

        assertThatThrownBy(() -> reportFlow(grid, "left", -61_000, 26_000))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("is after the market time");
        assertThat(getMeasurement(grid, "left")).isNull();
    }

    @Test
    void measurementThatChangesNothingWakesNoMarket() {
        TestGrid grid = createFullTree(1, "left", Direction.IMPORT);
        MarketShard shard = grid.getShard("left").getEngine();
        long idleUntilMillis = shard.getIdleUntilMillis();
        assertThat(idleUntilMillis).isGreaterThan(grid.getMarketMillis());

        List.of("left", "substation", "gsp").forEach(nodeId -> reportFlow(grid, nodeId, 0, 20_000));

        assertThat(shard.getIdleUntilMillis()).isEqualTo(idleUntilMillis);
    }
}
