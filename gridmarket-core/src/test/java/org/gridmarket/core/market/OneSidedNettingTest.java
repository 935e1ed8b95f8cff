package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;
import static org.gridmarket.core.market.CapacityChangeTest.createBalancedTree;
import static org.gridmarket.core.market.CapacityChangeTest.setBaseLoad;

import java.util.List;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.Recoveries;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.view.MarketDetail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A parent nets in one direction of a slot at a time, so offsetting fills unwind one feeder at a time on any placement. */
class OneSidedNettingTest {
    private static TestGrid createTree(int shardCount) {
        return GridBuilder.describeTree(100_000, 10_000, 100_000)
                .assignShards(shardCount)
                .build();
    }

    private static List<Long> listFeederWatts(TestGrid grid) {
        return List.of(grid.getFlowWatts("left", 1), grid.getFlowWatts("right", 1));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void oneDirectionFitsWithoutNetting(int shardCount) {
        TestGrid grid = createTree(shardCount);

        grid.place("a", buy(25_000).withPower(50_000));
        grid.place("c", sell(25_000).withPower(50_000));
        grid.runTicks(60);

        assertThat(listFeederWatts(grid)).isIn(List.of(20_000L, -10_000L), List.of(10_000L, -20_000L));
        grid.finishAudit();
    }

    private static MarketDetail.Flow getLeftExport(TestGrid grid) {
        return grid.getMarket("left").slots().get(1).exportFlow();
    }

    /** The left feeder's export pledge arrives only in the recovery, after the substation has begun to net import. */
    @ParameterizedTest
    @ValueSource(longs = {10_000, 1000})
    void recoveryReturnsAPledgeThatWasInFlight(long limitWatts) {
        TestGrid grid = GridBuilder.describeTree(100_000, 10_000, 100_000)
                .addNode("third", "substation", 100_000)
                .addDevices("third", "e")
                .addDevices("right", "x")
                .assignShards(5)
                .build();
        grid.place("a", buy(5000));
        grid.runPriceRounds();
        grid.place("c", sell(10_000).withPower(20_000));
        for (int tick = 0; tick < 20 && getLeftExport(grid).targetWatts() >= 0; tick++) {
            grid.runTicks(1);
        }
        grid.getNetwork().setPolicy(message -> message.senderId().equals("left") ? List.of() : List.of(0));
        grid.runPriceRounds();
        assertThat(getLeftExport(grid).allowanceWatts()).isNegative();
        grid.cancel("c");
        grid.runPriceRounds();
        grid.place("e", buy(5000));
        grid.place("d", sell(1000).withPower(2000));
        grid.runPriceRounds();
        grid.place("x", sell(10_000).withPower(20_000));
        grid.runPriceRounds();
        assertThat(grid.getFlowWatts("third", 1)).isPositive();

        grid.getShard("substation").changeLeader(0);
        grid.applyInput(grid.getShard("substation"), Recoveries::beginConfirmedRecovery);
        grid.apply(new Operation.ConfirmChildren("substation"));
        grid.setLimits("substation", limitWatts, limitWatts);
        grid.getNetwork().clearFaults();
        grid.runTicks(60);

        assertThat(grid.getFlowWatts("right", 1)).isEqualTo(-limitWatts);
        grid.setLimits("gsp", 0, 0);
        assertChangesBecomeEffective(grid);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void directionChangesOnceNoPledgeIsLeft(int shardCount) {
        TestGrid grid = NettingTest.createNettedTree(shardCount);
        grid.amend("c", sell(25_000).withPower(50_000));
        grid.runTicks(60);
        assertThat(listFeederWatts(grid)).containsExactly(20_000L, -10_000L);

        grid.amend("a", buy(5000).withPower(10_000));
        grid.runTicks(60);

        assertThat(listFeederWatts(grid)).containsExactly(10_000L, -20_000L);
        grid.finishAudit();
    }

    /** By its share of the spare capacity, the substation would get too little import for its buy alone. */
    @Test
    void spareHeadroomAtTheGateReturnsThePledgesInsideAChild() {
        TestGrid grid = GridBuilder.describeTree(10_000, 10_000, 100_000)
                .addNode("third", "gsp", 100_000)
                .assignShards(5)
                .build();
        grid.place("a", buy(4000));
        grid.place("c", sell(4000));
        grid.advanceTo(toSlotMillis(1) - 2 * TestGrid.MINUTE_MILLIS);
        assertThat(listFeederWatts(grid)).containsExactly(8000L, -8000L);

        assertThat(grid.cancel("c").pendingReleaseWh()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1, substation", "4, substation", "1, gsp", "4, gsp"})
    void deratingInBothDirectionsLeavesOneWithoutNetting(int shardCount, String nodeId) {
        TestGrid grid = createBalancedTree(shardCount);

        grid.setLimits(nodeId, 1000, 1000);

        assertChangesBecomeEffective(grid);
        assertThat(listFeederWatts(grid)).isIn(List.of(2000L, -1000L), List.of(1000L, -2000L));
    }

    /** The supply point's base load needs all the export that the substation can carry, and the seller's feeder is then derated. */
    @ParameterizedTest
    @CsvSource({"1, 4000", "5, 4000", "5, 5000"})
    void deratingTakesEffectBetweenTheOppositeLimitsOfTwoAncestors(int shardCount, long rootImportWatts) {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 100_000)
                .addNode("loaded", "gsp", 100_000)
                .assignShards(shardCount)
                .build();
        setBaseLoad(grid, "loaded", 7000);
        grid.place("c", sell(2500).withPower(5000));
        grid.place("a", buy(1000).withPower(2000));
        grid.runPriceRounds();
        grid.setLimits("substation", 100_000, 3000);
        grid.runPriceRounds();
        grid.setLimits("gsp", rootImportWatts, 100_000);
        grid.runPriceRounds();

        grid.setLimits("right", 100_000, 2000);

        assertChangesBecomeEffective(grid);
        assertThat(listFeederWatts(grid)).containsExactly(0L, -2000L);
    }

    /** "a" relies on "c" inside the substation. The supply point has no unsold import for it unless its limit is raised. */
    @ParameterizedTest
    @CsvSource({"15000, 10000", "18000, 13000", "30000, 20000"})
    void pledgeIsReplacedByUnsoldHeadroomButNeverByAnotherSubtreesFills(long rootWatts, long expectedWatts) {
        TestGrid grid = GridBuilder.describeTree(15_000, 100_000, 100_000)
                .addNode("third", "gsp", 100_000)
                .addDevices("third", "e")
                .assignShards(5)
                .build();
        grid.place("e", buy(2500).withLevel(ServiceLevel.BRONZE));
        grid.place("c", sell(5000));
        grid.runPriceRounds();
        grid.place("a", buy(10_000).withPower(20_000).withLevel(ServiceLevel.GOLD));
        grid.runPriceRounds();
        assertThat(listFeederWatts(grid)).containsExactly(20_000L, -10_000L);

        grid.setLimits("gsp", rootWatts, 15_000);
        grid.setLimits("right", 100_000, 0);

        assertChangesBecomeEffective(grid);
        assertThat(listFeederWatts(grid)).containsExactly(expectedWatts, 0L);
        assertThat(grid.listEvents("e")).noneMatch(event -> event.type() == EventType.CURTAILED);
        assertThat(grid.listEvents("a").stream()
                        .filter(event -> event.type() == EventType.CURTAILED)
                        .mapToLong(event -> -2 * event.sumEnergyWh())
                        .sum())
                .isEqualTo(20_000 - expectedWatts);
    }

    @ParameterizedTest
    @CsvSource({"1, BUY", "4, BUY", "1, SELL", "4, SELL"})
    void cancelledFillsThatOffsetEachOtherAreReleased(int shardCount, Side relyingSide) {
        TestGrid grid = createTree(shardCount);
        int sign = relyingSide.getDirection().getSign();
        placeFixedPower(grid, "pledged", "left", sign * -5000);
        placeFixedPower(grid, "relying", "right", sign * 5000);
        grid.setLimits("substation", sign > 0 ? 0 : 5000, sign > 0 ? 5000 : 0);
        grid.runPriceRounds();

        grid.cancel("pledged");
        grid.runPriceRounds();
        assertThat(grid.getLastEvent("pledged").pendingReleaseWh()).isEqualTo(2500);
        grid.cancel("relying");
        grid.runPriceRounds();

        assertThat(listFeederWatts(grid)).containsExactly(0L, 0L);
        grid.finishAudit();
    }

    /** The two releases would keep the flow of the supply point, but the substation needs the sell for its live buy. */
    @Test
    void limitBetweenTheFeedersKeepsBothFillsFirm() {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 100_000)
                .addNode("third", "gsp", 100_000)
                .assignShards(5)
                .build();
        placeFixedPower(grid, "seller", "left", -5000);
        placeFixedPower(grid, "buyer", "third", 5000);
        placeFixedPower(grid, "live-buyer", "right", 3000);
        placeFixedPower(grid, "live-seller", "third", -3000);
        grid.setLimits("substation", 2000, 5000);
        grid.setLimits("gsp", 100_000, 5000);
        grid.runPriceRounds();
        List<String> deviceIds = List.of("seller", "buyer");

        deviceIds.forEach(grid::cancel);
        grid.runTicks(60);

        assertThat(deviceIds).map(grid::sumEnergyWh).containsExactly(-2500L, 2500L);
        grid.finishAudit();
    }

    @Test
    void partSlotFillYieldsToAncestorsDerating() {
        TestGrid grid = createBalancedTree(4);
        grid.place("b", buy(250));
        grid.runPriceRounds();
        grid.place(
                "e",
                sell(10_000)
                        .withPower(10_499)
                        .withLevel(ServiceLevel.GOLD)
                        .withWindow(toSlotMillis(1), toSlotMillis(2) - 1000));
        grid.runPriceRounds();

        grid.setLimits("gsp", 498, 100_000);

        assertChangesBecomeEffective(grid);
    }

    /** The buy is a pledge for the sell, so each of its cuts waits for a cut of that sell. */
    @Test
    void finishedCurtailmentInsideTheDeadbandIsNotOrderedAgain() {
        TestGrid grid = GridBuilder.describeTree(10_000, 40_000, 40_000)
                .set(Parameter.CURVE_INTERVAL_MILLIS, 500)
                .set(Parameter.CURTAILMENT_DELAY_MILLIS, 0)
                .set(Parameter.DEADBAND_PERMILLE, 30)
                .addNode("sellers", "gsp", 40_000)
                .addDevices("sellers", "f")
                .assignShard("left", 1)
                .build();
        grid.place("a", buy(5000).withSlots(4, 4));
        grid.place("f", sell(5000).withSlots(4, 4));
        grid.runPriceRounds();
        grid.setLimits("gsp", 10_000, 0);
        grid.runPriceRounds();
        grid.setLimits("substation", 9900, 9900);
        grid.runTicks(10);

        grid.setLimits("substation", 9890, 9890);

        assertChangesBecomeEffective(grid);
        assertThat(grid.getFlowWatts("left", 4)).isEqualTo(9890);
        assertThat(grid.listEvents("a"))
                .filteredOn(event -> event.type() == EventType.CURTAILED)
                .extracting(RecordedEvent::sumEnergyWh)
                .containsExactly(-50L, -5L);
    }

    /** No instant has both limits at zero. */
    @Test
    void limitsOfZeroAtDifferentTimesOfASlotAreNoOutage() {
        TestGrid grid = createTree(4);
        grid.place("a", buy(2000));
        grid.place("b", sell(2000));
        long middleMillis = toSlotMillis(1) + 15 * TestGrid.MINUTE_MILLIS;

        grid.apply(new Operation.SetLimit("substation", toSlotMillis(1), middleMillis, 0, 10_000));
        grid.apply(new Operation.SetLimit("substation", middleMillis, toSlotMillis(2), 10_000, 0));

        assertChangesBecomeEffective(grid);
        assertThat(List.of("a", "b")).map(grid::sumEnergyWh).containsExactly(2000L, -2000L);
    }

    /** Each feeder has a live fill against its cancelled one, so either release alone would exceed a limit. */
    @Test
    void releasesThatFitOnlyTogetherStayPending() {
        TestGrid grid = createTree(4);
        for (String feederId : List.of("left", "right")) {
            placeFixedPower(grid, feederId + "-buyer", feederId, 5000);
            placeFixedPower(grid, feederId + "-seller", feederId, -5000);
        }
        grid.setLimits("substation", 1000, 1000);
        grid.runPriceRounds();
        List<String> deviceIds = List.of("left-buyer", "right-seller");

        deviceIds.forEach(grid::cancel);
        grid.runTicks(60);
        assertThat(deviceIds)
                .map(id -> grid.getLastEvent(id).pendingReleaseWh())
                .containsOnly(2500L);

        grid.setLimits("substation", 1000, 5000);
        grid.runTicks(60);
        assertThat(deviceIds).map(grid::sumEnergyWh).containsOnly(0L);
        grid.finishAudit();
    }

    @ParameterizedTest
    @CsvSource({"1, left", "4, left", "1, substation", "4, substation", "4, gsp"})
    void outageCurtailsOffsettingFillsUntilItEnds(int shardCount, String nodeId) {
        TestGrid grid = createTree(shardCount);
        grid.place("a", buy(7000).withPower(7000).withSlots(1, 2));
        grid.place("b", sell(7000).withPower(7000).withSlots(1, 2));
        grid.runPriceRounds();

        grid.apply(new Operation.SetLimit(nodeId, toSlotMillis(1), toSlotMillis(2), 0, 0));

        assertChangesBecomeEffective(grid);
        assertThat(List.of("a", "b")).map(grid::sumEnergyWh).containsExactly(3500L, -3500L);
        assertThat(grid.getMarket(nodeId).slots().get(1).importFlow().capacityWatts())
                .isZero();
        assertThat(grid.getChangeStatus(nodeId).overload()).isNull();
    }

    /** Without the outage, the base load would leave 18 kW of export capacity. */
    @ParameterizedTest
    @ValueSource(strings = {"left", "substation"})
    void nothingSellsAgainstBaseLoadInAnOutage(String nodeId) {
        TestGrid grid = createTree(4);
        setBaseLoad(grid, "left", 18_000);
        grid.setLimits(nodeId, 0, 0);
        grid.runPriceRounds();

        grid.place("b", sell(3500));

        assertChangesBecomeEffective(grid);
        assertThat(grid.sumEnergyWh("b")).isZero();
    }

    private static void placeFixedPower(TestGrid grid, String deviceId, String feederId, int importWatts) {
        int watts = Math.abs(importWatts);
        grid.enrolDevice(new Device(deviceId, deviceId, feederId, DeviceKind.BATTERY, watts, watts, watts));
        grid.place(
                deviceId,
                TestOrder.of(importWatts > 0 ? Side.BUY : Side.SELL, watts / 2).withPower(watts));
        grid.runPriceRounds();
        assertThat(grid.sumEnergyWh(deviceId)).isEqualTo(importWatts / 2);
    }

    private static void assertChangesBecomeEffective(TestGrid grid) {
        grid.runTicks(60);

        assertThat(grid.listMarketIds())
                .noneMatch(id -> grid.getChangeStatus(id).isPending());
        grid.finishAudit();
    }
}
