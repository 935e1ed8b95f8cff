package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.time.TickPace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard under load defers routine work, and none for which a limit, a quote or an unserved order waits. */
class DeferredWorkTest {
    private static final int FEEDER_COUNT = 100;
    private static final int PHASE_MILLIS = 25;
    private static final int PHASES_PER_TICK = MarketShard.TICK_MILLIS / PHASE_MILLIS;

    @Test
    void loadedShardVisitsEachFeederOnceASecond() {
        TestGrid grid = buildWideGrid(1, 1_000_000, 100_000);
        forEachFeeder(feeder -> grid.place("d" + feeder + "-0", buy(1000).withSlots(2, 2)));
        ShardContext context = grid.getShard("gsp").getEngine().getContext();
        int secondCount = 5;
        long startCount = 0;

        for (int tick = -20; tick < secondCount * TickPace.INTERVAL_TICKS; tick++) {
            startCount = tick == 0 ? context.feederVisitCount : startCount;
            for (int count = 0; count < 3; count++) {
                int energyWh = 1000 + Math.floorMod(3 * tick + count, 7);
                forEachFeeder(
                        feeder -> grid.amend("d" + feeder + "-0", buy(energyWh).withSlots(2, 2)));
            }
            runTick(grid);
        }

        assertThat(context.feederVisitCount - startCount).isEqualTo((long) secondCount * FEEDER_COUNT);
    }

    @Test
    void massCurtailmentRebuildsOnlyTheCurvesThatTheBudgetAllows() {
        TestGrid grid = buildWideGrid(200, 100_000_000, 1_000_000);
        forEachFeeder(feeder -> IntStream.range(0, 200)
                .forEach(device -> grid.place(
                        "d" + feeder + "-" + device, buy(500).withPower(1000).withSlots(2, 2))));
        grid.runTicks(40);
        ShardContext context = grid.getShard("gsp").getEngine().getContext();
        long startCount = context.scratch.getCurveScanCount();

        int stepCount = 8;
        for (int step = 1; step <= stepCount; step++) {
            grid.setLimits("gsp", 20_000_000 - step * 200_000, 100_000_000);
            runTick(grid);
        }
        countTicksUntil(grid, () -> !grid.getChangeStatus("gsp").isPending());

        assertThat(grid.getFlowWatts("gsp", 2)).isBetween(18_000_000L, 18_400_000L);
        assertThat(context.scratch.getCurveScanCount() - startCount).isLessThan(6L * FEEDER_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void deratingTakesAtMostOneTickLonger(int offsetTicks) {
        assertThat(countDeratingTicks(TickPace.Level.SATURATED, offsetTicks))
                .isLessThanOrEqualTo(countDeratingTicks(TickPace.Level.QUIET, offsetTicks) + 1);
    }

    private static int countDeratingTicks(TickPace.Level level, int offsetTicks) {
        TestGrid grid = buildTree(level, offsetTicks);
        grid.place("a", buy(1000).withPower(2000).withSlots(2, 2));
        grid.place("c", buy(1000).withPower(2000).withSlots(2, 2));

        grid.setLimits("gsp", 3000, 10_000);
        int tickCount = countTicksUntil(grid, () -> !grid.getChangeStatus("gsp").isPending());

        assertThat(grid.getFlowWatts("gsp", 2)).isEqualTo(3000);
        return tickCount;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void recallPrecedesCurtailment(int offsetTicks) {
        TestGrid grid = buildTree(TickPace.Level.SATURATED, offsetTicks);
        grid.place("a", buy(1000).withPower(2000).withSlots(2, 2));

        grid.setLimits("gsp", 2500, 10_000);

        assertThat(countTicksUntil(grid, () -> !grid.getChangeStatus("gsp").isPending()))
                .isLessThanOrEqualTo(3);
        assertThat(grid.getEvents()).noneMatch(event -> event.type() == EventType.CURTAILED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void queuedOrderGetsASiblingsHeadroomWithinASecond(int offsetTicks) {
        TestGrid grid = buildTree(TickPace.Level.BUSY, offsetTicks);

        grid.place("a", buy(3500).withPower(7000).withSlots(2, 2));

        assertThat(grid.sumEnergyWh("a")).isLessThan(3500);
        assertThat(countTicksUntil(grid, () -> grid.sumEnergyWh("a") == 3500)).isLessThanOrEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void quoteFollowsASiblingsTradeAtTheNextTick(int offsetTicks) {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 100_000).build();
        grid.publishSupply(
                "gsp",
                TestGrid.toSlotMillis(2),
                TestGrid.toSlotMillis(3),
                new Tranche(5000, 1000),
                new Tranche(30_000, 100_000));
        grid.runPriceRounds();
        Paces.setMinLevel(grid, TickPace.Level.SATURATED);
        grid.runTicks(8 + offsetTicks);

        grid.place("a", buy(1000).withPower(2000).withSlots(2, 2));
        runTick(grid);

        assertThat(grid.getQuote("right").slots().get(2).energyPrice()).isEqualTo(30_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void quoteFollowsARepublicationAtTheNextTick(int offsetTicks) {
        TestGrid grid = buildTree(TickPace.Level.SATURATED, offsetTicks);

        grid.publishSupply("gsp", TestGrid.toSlotMillis(2), TestGrid.toSlotMillis(3), new Tranche(30_000, 100_000));
        runTick(grid);

        assertThat(grid.getQuote("right").slots().get(2).energyPrice()).isEqualTo(30_000);
    }

    private static TestGrid buildTree(TickPace.Level level, int offsetTicks) {
        TestGrid grid = GridBuilder.describeTree(10_000, 10_000, 10_000).build();
        Paces.setMinLevel(grid, level);
        grid.runTicks(16 + offsetTicks);
        return grid;
    }

    private static TestGrid buildWideGrid(int devicesPerFeeder, long gspWatts, long feederWatts) {
        GridBuilder builder = new GridBuilder().addNode("gsp", null, gspWatts);
        forEachFeeder(feeder -> builder.addNode("f" + feeder, "gsp", feederWatts)
                .addDevices(
                        "f" + feeder,
                        IntStream.range(0, devicesPerFeeder)
                                .mapToObj(device -> "d" + feeder + "-" + device)
                                .toArray(String[]::new)));
        TestGrid grid = builder.build();
        grid.setChecksEnabled(false);
        return grid;
    }

    private static void forEachFeeder(IntConsumer action) {
        IntStream.range(0, FEEDER_COUNT).forEach(action);
    }

    /** Runs the phases of one tick interval, and then the tick. */
    private static void runTick(TestGrid grid) {
        for (int phase = 1; phase <= PHASES_PER_TICK; phase++) {
            grid.advanceClocks(PHASE_MILLIS, PHASE_MILLIS);
            grid.applyInput(
                    grid.getShard("gsp"), phase < PHASES_PER_TICK ? MarketShard::advancePriceRound : MarketShard::tick);
        }
    }

    private static int countTicksUntil(TestGrid grid, BooleanSupplier condition) {
        int tickCount = 0;
        for (; !condition.getAsBoolean(); tickCount++) {
            assertThat(tickCount).as("ticks until the condition holds").isLessThan(40);
            runTick(grid);
        }
        return tickCount;
    }
}
