package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.Snapshots;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.ServiceLevel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TickSchedulingTest {
    private static final List<String> FEEDER_IDS =
            IntStream.range(0, 40).mapToObj(index -> "feeder-" + index).toList();

    private static GridBuilder describeFeeders(long limitWatts, int deviceCount) {
        GridBuilder builder = new GridBuilder().addNode("gsp", null, limitWatts * FEEDER_IDS.size());
        for (String feederId : FEEDER_IDS) {
            builder.addNode(feederId, "gsp", limitWatts)
                    .addDevices(
                            feederId,
                            IntStream.range(0, deviceCount)
                                    .mapToObj(index -> feederId + "-" + index)
                                    .toArray(String[]::new));
        }
        return builder;
    }

    private static long countFeedersWithFlow(TestGrid grid, long watts) {
        return FEEDER_IDS.stream()
                .filter(feederId -> grid.getFlowWatts(feederId, 1) == watts)
                .count();
    }

    @Test
    void gateOpensOverSeveralTicksAtEveryFeeder() {
        TestGrid grid =
                describeFeeders(6000, 1).set(Parameter.HOLDBACK_PERMILLE, 170).build();
        grid.listDeviceIds().forEach(deviceId -> grid.place(deviceId, buy(5000).withLevel(ServiceLevel.BRONZE)));
        grid.advanceTo(TestGrid.toSlotMillis(1) - 2 * TestGrid.MINUTE_MILLIS - 1);
        assertThat(countFeedersWithFlow(grid, 6000)).isZero();

        runTickWithRunningClock(grid);
        assertThat(countFeedersWithFlow(grid, 6000)).isStrictlyBetween(0L, (long) FEEDER_IDS.size());

        IntStream.range(0, 7).forEach(tick -> runTickWithRunningClock(grid));
        assertThat(countFeedersWithFlow(grid, 6000)).isEqualTo(FEEDER_IDS.size());
    }

    private static void runTickWithRunningClock(TestGrid grid) {
        grid.advanceClocks(MarketShard.TICK_MILLIS, MarketShard.TICK_MILLIS);
        grid.applyInput(grid.getShard("gsp"), MarketShard::tick);
    }

    @Test
    void queuesBeyondTheScanBudgetAreServedOnLaterTicks() {
        TestGrid grid = describeFeeders(1_000_000, 500).build();
        grid.setChecksEnabled(false);
        grid.listDeviceIds().forEach(deviceId -> grid.place(deviceId, buy(100).withLimitPrice(0)));
        grid.runTicks(200);

        grid.setPrice("gsp", 1, 0);
        grid.runTicks(1);
        assertThat(countFeedersWithFlow(grid, 100_000)).isStrictlyBetween(0L, (long) FEEDER_IDS.size());

        grid.runTicks(6);
        assertThat(countFeedersWithFlow(grid, 100_000)).isEqualTo(FEEDER_IDS.size());
    }

    /** An order of 3,000 Wh is filled, and one of 5,000 Wh is also in the queue. */
    @ParameterizedTest
    @ValueSource(longs = {3000, 5000})
    void parentLearnsOfFreedHeadroomWithoutRoutineScans(long energyWh) {
        TestGrid grid = describeFeeders(6000, 500).build();
        grid.setLimits("gsp", 1_000_000, 1_000_000);
        grid.setChecksEnabled(false);
        for (String deviceId : grid.listDeviceIds()) {
            grid.place(
                    deviceId,
                    deviceId.endsWith("-0")
                            ? buy(energyWh)
                            : buy(1000).withSlots(3, 3).withLimitPrice(0));
        }
        grid.runTicks(50);
        assertThat(getReportedWatts(grid)).isEqualTo(6000L * FEEDER_IDS.size());

        FEEDER_IDS.forEach(feederId -> grid.cancel(feederId + "-0"));
        grid.runTicks(4);

        assertThat(getReportedWatts(grid)).isZero();
    }

    private static long getReportedWatts(TestGrid grid) {
        return grid.getShard("gsp")
                .getEngine()
                .getQueries()
                .findMarket("gsp")
                .slots()
                .get(1)
                .importFlow()
                .positionWatts();
    }

    /** The fixture compares each restored shard with the original, which keeps running. */
    @Test
    void shardThatIsRestoredBetweenTicksKeepsItsScanBudgets() {
        TestGrid grid = describeFeeders(1_000_000, 500).build();
        grid.setChecksEnabled(false);
        grid.listDeviceIds().forEach(deviceId -> grid.place(deviceId, buy(100).withLimitPrice(0)));
        grid.runTicks(20);
        grid.setPrice("gsp", 1, 0);

        for (int round = 0; round < 3; round++) {
            grid.runTicks(1);
            advancePriceRound(grid, 50);
            grid.getShard("gsp").restart();
        }

        assertThat(countFeedersWithFlow(grid, 100_000)).isStrictlyBetween(0L, (long) FEEDER_IDS.size());
    }

    @Test
    void queuesAreServedInStepsBetweenTicks() {
        TestGrid grid = describeFeeders(6000, 2).build();
        grid.advanceTo(TestGrid.toSlotMillis(1) - TestGrid.MINUTE_MILLIS);
        grid.listDeviceIds().forEach(deviceId -> grid.place(deviceId, buy(3000)));
        grid.runPriceRounds();
        FEEDER_IDS.forEach(feederId -> grid.cancel(feederId + "-0"));
        assertThat(countFeedersWithFlow(grid, 6000)).isZero();

        MarketShard shard = grid.getShard("gsp").getEngine();
        var expectedChunks = Snapshots.takeSnapshot(shard);
        var chunks = Snapshots.startSnapshot(shard);
        advancePriceRound(grid, 25);
        shard.continueSnapshot(Integer.MAX_VALUE);
        assertThat(chunks).as("a snapshot that was running").containsExactlyInAnyOrderElementsOf(expectedChunks);
        assertThat(countFeedersWithFlow(grid, 6000)).isEqualTo(4);
        advancePriceRound(grid, 100);
        assertThat(countFeedersWithFlow(grid, 6000)).isEqualTo(20);
        advancePriceRound(grid, MarketShard.MAX_QUOTE_AGE_MILLIS);
        assertThat(countFeedersWithFlow(grid, 6000)).as("on an expired quote").isEqualTo(20);
        grid.runPriceRounds();
        assertThat(countFeedersWithFlow(grid, 6000)).isEqualTo(FEEDER_IDS.size());
    }

    private static void advancePriceRound(TestGrid grid, long elapsedMillis) {
        grid.advanceClocks(elapsedMillis, elapsedMillis);
        grid.applyInput(grid.getShard("gsp"), MarketShard::advancePriceRound);
    }

    @Test
    void prefetchChangesNoState() {
        TestGrid grid = GridBuilder.describeFeeder(6000).build();
        grid.place("a", buy(5000));
        MarketShard shard = grid.getShard("feeder").getEngine();
        var snapshot = Snapshots.takeSnapshot(shard);

        shard.prefetch(List.of("a", "b", "a", "unknown").stream()
                .map(deviceId -> new Command(deviceId, 2, Action.CANCEL, TestGrid.ORDER_ID, null, Command.NO_QUOTE))
                .toList());

        assertThat(Snapshots.takeSnapshot(shard)).isEqualTo(snapshot);
    }
}
