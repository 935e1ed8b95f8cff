package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.Capacities.setCapacities;
import static org.gridmarket.core.fixture.TestGrid.ENERGY_PRICE;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.List;
import java.util.stream.Stream;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.view.ChangeStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CapacityChangeTest {
    /** Returns a full 30 kW substation: gold "a" and bronze "b" on the left, silver "c" on the right, 10 kW each. */
    private static TestGrid createFullTree(int shardCount) {
        TestGrid grid = GridBuilder.describeTree(100_000, 30_000, 40_000)
                .set(Parameter.CURTAILMENT_DELAY_MILLIS, 750)
                .set(Parameter.CURVE_INTERVAL_MILLIS, 500)
                .assignShards(shardCount)
                .build();
        grid.place("a", buy(5000).withLevel(ServiceLevel.GOLD));
        grid.place("b", buy(5000).withLevel(ServiceLevel.BRONZE));
        grid.place("c", buy(5000));
        grid.runPriceRounds();
        return grid;
    }

    private static List<Long> listFilledWh(TestGrid grid) {
        return Stream.of("a", "b", "c")
                .map(id -> grid.getLastEvent(id).filledWh())
                .toList();
    }

    static void setBaseLoad(TestGrid grid, String nodeId, long watts) {
        grid.apply(new Operation.SetBaseLoad(nodeId, List.of(new BaseLoad(toSlotMillis(1), watts))));
    }

    @ParameterizedTest
    @CsvSource({"1, substation", "4, substation", "1, gsp", "4, gsp"})
    void deratingCurtailsInReverseRankWithinFiveSeconds(int shardCount, String nodeId) {
        TestGrid grid = createFullTree(shardCount);

        grid.setLimits(nodeId, 14_000, 30_000);
        assertThat(grid.getChangeStatus(nodeId))
                .extracting(ChangeStatus::isPending, ChangeStatus::excessWatts)
                .containsExactly(true, 16_000L);
        grid.runPriceRounds();

        assertThat(grid.getChangeStatus(nodeId).isPending()).isFalse();
        assertThat(listFilledWh(grid)).containsExactly(5000L, 0L, 2000L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"left", "substation"})
    void overloadByBaseLoadOutlastsTheChange(String nodeId) {
        TestGrid grid = GridBuilder.describeTree(100_000, 30_000, 40_000).build();
        setBaseLoad(grid, "left", 19_700);
        grid.runPriceRounds();
        assertThat(grid.getChangeStatus(nodeId).overload()).isNull();

        grid.setLimits(nodeId, 5000, 5000);
        grid.runPriceRounds();

        assertThat(grid.getChangeStatus(nodeId).isPending()).isFalse();
        assertThat(grid.getChangeStatus(nodeId).overload().excessWatts()).isEqualTo(14_700);
    }

    @Test
    void curtailmentFollowsTheAmendedServiceLevel() {
        TestGrid grid = createFullTree(1);
        grid.amend("b", buy(5000).withLevel(ServiceLevel.GOLD));

        grid.setLimits("substation", 20_000, 30_000);
        grid.runPriceRounds();

        assertThat(listFilledWh(grid)).containsExactly(5000L, 5000L, 0L);
    }

    @Test
    void curtailmentRefundsThePricePaidAndQueuesTheEnergy() {
        TestGrid grid = createFullTree(1);
        grid.setPrice("gsp", 1, 1);
        grid.setLimits("left", 10_000, 10_000);
        grid.runPriceRounds();
        assertThat(grid.getLastEvent("b"))
                .extracting(RecordedEvent::type, RecordedEvent::queuedWh, RecordedEvent::sumAmounts)
                .containsExactly(EventType.CURTAILED, 5000L, -5000L * ENERGY_PRICE);

        grid.setLimits("left", 40_000, 40_000);
        grid.runPriceRounds();

        assertThat(listFilledWh(grid)).containsOnly(5000L);
        grid.finishAudit();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void recallOfUnsoldAllowanceCurtailsNothing(int shardCount) {
        TestGrid grid = createFullTree(shardCount);
        grid.cancel("c");
        grid.runPriceRounds();
        grid.setLimits("gsp", 20_000, 0);
        grid.runPriceRounds();

        assertThat(grid.getChangeStatus("gsp").isPending()).isFalse();
        assertThat(grid.getEvents()).extracting(RecordedEvent::type).doesNotContain(EventType.CURTAILED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void curtailingSellerUnderObligationCurtailsItsBuyersFirst(int shardCount) {
        TestGrid grid = NettingTest.createNettedTree(shardCount);

        grid.setLimits("right", 40_000, 4000);
        grid.runPriceRounds();

        assertThat(grid.getChangeStatus("right").isPending()).isFalse();
        assertThat(grid.getEvents())
                .filteredOn(event -> event.type() == EventType.CURTAILED)
                .extracting(RecordedEvent::deviceId)
                .startsWith("a")
                .endsWith("c");
        assertThat(grid.getFlowWatts("left", 1)).isEqualTo(14_000);
        assertThat(grid.getFlowWatts("right", 1)).isEqualTo(-4000);
        grid.finishAudit();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void changeThatRemovesAllHeadroomWaitsForCurtailmentsBelow(int shardCount) {
        TestGrid grid = createBalancedTree(shardCount);

        grid.setLimits("right", 40_000, 4000);
        setCapacities(grid, "substation", 0, 0);
        grid.runTicks(60);

        assertThat(grid.listMarketIds())
                .noneMatch(id -> grid.getChangeStatus(id).isPending());
        assertThat(grid.getFlowWatts("right", 1)).isBetween(-4000L, 0L);
        grid.finishAudit();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void partSlotFillsYieldToCurtailmentsThatWaitForEachOther(int shardCount) {
        TestGrid grid = createBalancedTree(shardCount);
        grid.place("e", buy(5000).withLevel(ServiceLevel.GOLD).withWindow(toSlotMillis(1), toSlotMillis(2) - 1000));
        grid.place("f", sell(5000).withLevel(ServiceLevel.GOLD).withWindow(toSlotMillis(1), toSlotMillis(2) - 1000));
        grid.runPriceRounds();

        grid.setLimits("right", 40_000, 4000);
        grid.runTicks(60);

        assertThat(grid.getChangeStatus("right").isPending()).isFalse();
        assertThat(grid.getFlowWatts("right", 1)).isEqualTo(-4000);
        grid.finishAudit();
    }

    /** Returns a 10 kW substation with 10 kW bought on the left, 10 kW sold on the right, and a third, idle feeder. */
    static TestGrid createBalancedTree(int shardCount) {
        TestGrid grid = GridBuilder.describeTree(100_000, 10_000, 40_000)
                .addNode("third", "substation", 40_000)
                .addDevices("third", "e", "f")
                .assignShards(shardCount)
                .build();
        grid.place("a", buy(5000));
        grid.place("c", sell(5000));
        grid.runPriceRounds();
        return grid;
    }

    @Test
    void consecutivePartSlotFillsOfAnOrderShareTheirHeadroom() {
        TestGrid grid = GridBuilder.describeFeeder(10_000).build();
        long startMillis = TestGrid.toSlotMillis(1);
        grid.place("a", buy(1000).withPower(6000).withWindow(startMillis, startMillis + 10 * TestGrid.MINUTE_MILLIS));
        grid.amend("a", buy(1500).withPower(6000).withWindow(startMillis, startMillis + 20 * TestGrid.MINUTE_MILLIS));
        assertThat(grid.getMarket("feeder").slots().get(1).importFlow().positionWatts())
                .isEqualTo(6000);

        grid.setLimits("feeder", 4200, 0);
        grid.runPriceRounds();

        // The second fill, of 3000 W, still fits.
        assertThat(grid.getLastEvent("a").filledWh()).isEqualTo(700 + 500);
        grid.finishAudit();
    }

    @Test
    void deratingStaysPendingAndNamesTheUnreachableChild() {
        TestGrid grid = createFullTree(4);
        grid.getNetwork().isolateMarket("left");
        grid.setLimits("substation", 5000, 30_000);
        grid.runPriceRounds();
        assertThat(grid.getChangeStatus("substation"))
                .isEqualTo(new ChangeStatus(
                        1,
                        0,
                        15_000,
                        List.of("left"),
                        new ChangeStatus.Overload(Direction.IMPORT, toSlotMillis(1), 15_000)));

        grid.getNetwork().clearFaults();
        grid.runPriceRounds();

        assertThat(grid.getChangeStatus("substation")).isEqualTo(new ChangeStatus(1, 1, 0, List.of()));
    }

    @Test
    void latestLimitWinsInsideItsIntervalAndMarginAppliesOnTop() {
        TestGrid grid = GridBuilder.describeFeeder(10_000).build();
        grid.apply(new Operation.SetLimit("feeder", toSlotMillis(1), toSlotMillis(3) + 1, 4000, 4000));
        grid.apply(new Operation.SetLimit("feeder", toSlotMillis(2), toSlotMillis(3), 8000, 8000));
        grid.apply(new Operation.SetMargin("feeder", 1000));
        grid.runPriceRounds();

        assertThat(grid.place("a", buy(50_000).withSlots(0, 4)).changes())
                .extracting(RecordedEvent.Change::watts)
                .containsExactly(9000L, 3000L, 7000L, 9000L, 9000L);
        assertThat(grid.getNode("feeder").getFlowWatts(toSlotMillis(3))).isLessThanOrEqualTo(3000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void higherForecastIsEffectiveOnceAncestorsHaveMadeRoom(int shardCount) {
        TestGrid grid = createFullTree(shardCount);

        setBaseLoad(grid, "right", 6000);
        grid.runTicks(2);
        assertThat(grid.getChangeStatus("right").isPending()).isTrue();
        grid.runPriceRounds();

        assertThat(grid.getChangeStatus("right").isPending()).isFalse();
        assertThat(listFilledWh(grid)).containsExactly(5000L, 2000L, 5000L);
    }

    @Test
    void lowerForecastAppliesWhileItIsPending() {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 10_000)
                .assignShards(4)
                .build();
        setBaseLoad(grid, "left", 6000);
        grid.runPriceRounds();
        grid.getNetwork().isolateMarket("gsp");
        setBaseLoad(grid, "left", 2000);
        grid.place("a", buy(5000));
        grid.runPriceRounds();
        assertThat(grid.getChangeStatus("left").isPending()).isTrue();
        assertThat(grid.getFlowWatts("left", 1)).isEqualTo(8000);

        grid.getNetwork().clearFaults();
        grid.runPriceRounds();

        assertThat(grid.getChangeStatus("left").isPending()).isFalse();
    }

    @Test
    void baseLoadAboveLimitIsReportedStopsBuysAndBidsForRelief() {
        TestGrid grid = GridBuilder.describeFeeder(10_000)
                .set(Parameter.MAX_CURVE_RENT, 4900)
                .build();
        setBaseLoad(grid, "feeder", 14_000);
        grid.runPriceRounds();

        assertThat(grid.getMarket("feeder").slots().get(1).importFlow().capacityWatts())
                .isEqualTo(-4000);
        assertThat(grid.place("b", sell(1000)).sumAmounts()).isEqualTo(-1000L * (ENERGY_PRICE + 4900));
        assertThat(grid.place("a", buy(1000)).filledWh()).isZero();
    }
}
