package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.Capacities.setCapacities;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;
import static org.gridmarket.core.market.CapacityChangeTest.setBaseLoad;

import java.util.List;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Minimum powers where a parent divides or curtails headroom. */
class MinimumPowerAllowanceTest {
    private static final int MIN_WATTS = DeviceKind.EV.getDefaultMinPowerWatts();

    /** An equal share of the supply point's 3 kW is 750 W, on which no vehicle can start. */
    @ParameterizedTest
    @CsvSource({"BUY, 1", "BUY, 7", "SELL, 1", "SELL, 7"})
    void equalRanksDoNotDivideHeadroomBelowTheMinimum(Side side, int shardCount) {
        GridBuilder builder = new GridBuilder().addNode("gsp", null, 3000);
        for (String id : List.of("north", "south")) {
            builder.addNode(id, "gsp", 100_000).addNode(id + "-1", id, 50_000).addNode(id + "-2", id, 50_000);
        }
        TestGrid grid = builder.useDefaultPolicy().assignShards(shardCount).build();
        for (String feederId : List.of("north-1", "north-2", "south-1", "south-2")) {
            enrolVehicle(grid, feederId, feederId);
            grid.place(feederId, TestOrder.of(side, 3500));
        }

        grid.advanceTo(toSlotMillis(1) - 2 * TestGrid.MINUTE_MILLIS);
        grid.runTicks(60);

        assertThat(Math.abs(grid.getFlowWatts("gsp", 1))).isEqualTo(3000);
        grid.finishAudit();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void headroomBelowTheBestRanksMinimumGoesToAnotherFeeder(int shardCount) {
        TestGrid grid = GridBuilder.describeTree(100_000, MIN_WATTS - 1, 50_000)
                .assignShards(shardCount)
                .build();
        enrolVehicle(grid, "ev", "left");
        grid.place("ev", buy(3500).withSlots(0, 0).withLevel(ServiceLevel.GOLD));
        grid.place("c", buy(3500).withSlots(0, 0).withLevel(ServiceLevel.BRONZE));

        grid.runTicks(60);

        assertThat(grid.getFlowWatts("right", 0)).isEqualTo(MIN_WATTS - 1);
    }

    /** The feeder "right" has a fill and no queue. The fixed order on "left" exceeds the supply point's limit. */
    @ParameterizedTest
    @CsvSource({"BUY, 1, 6", "BUY, 5, 8", "SELL, 1, 10", "SELL, 5, 6"})
    void headroomBelowAMinimumGoesToAnotherFeederAheadOfTheRankedSlots(Side side, int shardCount, int lastSlot) {
        TestGrid grid = GridBuilder.describeTree(5000, 100_000, 100_000)
                .addNode("third", "gsp", 100_000)
                .addDevices("third", "e")
                .assignShards(shardCount)
                .build();
        long slotCount = lastSlot - 5L;
        grid.enrolDevice(new Device("fixed", "home-fixed", "left", DeviceKind.BATTERY, 11_000, 11_000, 11_000));
        grid.place("c", TestOrder.of(side, 500 * slotCount).withPower(1000).withSlots(6, lastSlot));
        grid.place(
                "fixed", TestOrder.of(side, 5500 * slotCount).withPower(11_000).withSlots(6, lastSlot));
        grid.runPriceRounds();

        grid.place("e", TestOrder.of(side, 2000 * slotCount).withPower(4000).withSlots(6, lastSlot));
        grid.runTicks(60);

        // The deadband may leave 200 W of each slot unassigned.
        assertThat(Math.abs(grid.sumEnergyWh("e"))).isBetween(1900 * slotCount, 2000 * slotCount);
        grid.finishAudit();
    }

    /** Each of the eight idle feeders holds 2.5 kW, and the order's mean power is 3.5 kW. */
    @ParameterizedTest
    @CsvSource({"BUY, GOLD, 1", "BUY, BRONZE, 3", "SELL, GOLD, 3", "SELL, BRONZE, 1"})
    void orderWithAMeanPowerBelowItsMinimumFillsOnAnIdleNetwork(Side side, ServiceLevel level, int shardCount) {
        TestGrid grid = createEightFeeders(shardCount);

        grid.place("fixed", TestOrder.of(side, 7000).withSlots(4, 7).withLevel(level));
        grid.runTicks(60);

        assertThat(Math.abs(grid.sumEnergyWh("fixed"))).isEqualTo(7000);
    }

    @ParameterizedTest
    @CsvSource({"BUY, north-1, 1", "BUY, south-1, 3", "SELL, north-1, 3", "SELL, south-1, 1"})
    void goldWithAMeanPowerBelowItsMinimumIsServedBeforeBronze(Side side, String bronzeId, int shardCount) {
        TestGrid grid = createEightFeeders(shardCount);

        grid.place("fixed", TestOrder.of(side, 7000).withSlots(4, 7).withLevel(ServiceLevel.GOLD));
        grid.place(
                bronzeId,
                TestOrder.of(side, 44_000).withPower(22_000).withSlots(4, 7).withLevel(ServiceLevel.BRONZE));
        grid.runTicks(60);
        grid.advanceThroughGates(8);

        assertThat(Math.abs(grid.sumEnergyWh("fixed"))).isEqualTo(7000);
        assertThat(Math.abs(grid.sumEnergyWh(bronzeId))).isEqualTo(33_000);
        grid.finishAudit();
    }

    @Test
    void bronzeGetsNoStepAtTheRankOfGoldOnItsFeeder() {
        TestGrid grid = GridBuilder.describeTree(0, 100_000, 100_000).build();
        queueFixedOrder(grid, "gold", 11_000, buy(3300).withLevel(ServiceLevel.GOLD));
        queueFixedOrder(grid, "bronze", 7000, buy(14_000).withLevel(ServiceLevel.BRONZE));
        grid.place("c", buy(44_000).withPower(22_000).withSlots(8, 11).withLevel(ServiceLevel.SILVER));
        grid.runPriceRounds();

        grid.setLimits("gsp", 12_000, 12_000);
        grid.runTicks(60);

        assertThat(grid.sumEnergyWh("bronze")).isZero();
    }

    @Test
    void bronzeOnItsFeederDoesNotHideTheMinimumOfGold() {
        TestGrid grid = GridBuilder.describeTree(0, 100_000, 100_000).build();
        queueFixedOrder(grid, "gold", 7000, buy(3500).withLevel(ServiceLevel.GOLD));
        for (String deviceId : List.of("a", "c")) {
            grid.place(deviceId, buy(20_000).withSlots(8, 11).withLevel(ServiceLevel.BRONZE));
        }
        grid.runPriceRounds();

        grid.setLimits("gsp", 10_000, 10_000);
        grid.advanceThroughGates(12);

        assertThat(grid.sumEnergyWh("gold")).isEqualTo(3500);
    }

    @Test
    void bronzeOnItsFeederDoesNotLowerTheRankOfSilversStep() {
        TestGrid grid = GridBuilder.describeTree(0, 100_000, 100_000).build();
        queueFixedOrder(grid, "silver", 7000, buy(3500).withLevel(ServiceLevel.SILVER));
        queueFixedOrder(grid, "bronze", 7000, buy(3500).withLevel(ServiceLevel.BRONZE));
        grid.place("c", buy(20_000).withSlots(8, 11).withLevel(ServiceLevel.BRONZE));
        grid.runPriceRounds();

        grid.setLimits("gsp", 10_000, 10_000);
        grid.runTicks(60);

        assertThat(grid.sumEnergyWh("silver")).isEqualTo(3500);
    }

    /** Gold is on "left". A small bronze order queues on its feeder or its substation, and a large one competes at the supply point. */
    @ParameterizedTest
    @CsvSource({"BUY, a, 0, 1", "SELL, a, 150, 5", "BUY, c, 150, 1", "SELL, c, 0, 5"})
    void smallerOrderDoesNotHideTheMinimumOfGoldFromAnAncestor(
            Side side, String smallId, int holdbackPermille, int shardCount) {
        TestGrid grid = GridBuilder.describeTree(0, 100_000, 100_000)
                .addNode("third", "gsp", 100_000)
                .addDevices("third", "e")
                .set(Parameter.HOLDBACK_PERMILLE, holdbackPermille)
                .assignShards(shardCount)
                .build();
        queueFixedOrder(grid, "gold", 7000, TestOrder.of(side, 7000).withLevel(ServiceLevel.GOLD));
        grid.place(smallId, TestOrder.of(side, 2000).withSlots(8, 11).withLevel(ServiceLevel.BRONZE));
        grid.place("e", TestOrder.of(side, 20_000).withSlots(8, 11).withLevel(ServiceLevel.BRONZE));
        grid.runPriceRounds();

        grid.setLimits("gsp", 10_000, 10_000);
        grid.runTicks(60);
        grid.advanceThroughGates(12);

        assertThat(Math.abs(grid.sumEnergyWh("gold"))).isEqualTo(7000);
        grid.finishAudit();
    }

    @ParameterizedTest
    @CsvSource({"SILVER, BRONZE, a", "SILVER, BRONZE, c", "GOLD, GOLD, a", "GOLD, GOLD, c"})
    void flexibleOrderDoesNotHideAMinimumFromAnAncestor(
            ServiceLevel level, ServiceLevel flexibleLevel, String flexibleId) {
        TestGrid grid = createTreeWithoutImport();
        grid.place(flexibleId, buy(2000).withSlots(8, 11).withLevel(flexibleLevel));

        assertFixedOrderFillsBeforeBronze(grid, level);
    }

    @Test
    void pendingReleaseDoesNotHideTheMinimumOfGoldFromAnAncestor() {
        TestGrid grid = createTreeWithoutImport();
        grid.place("c", sell(2000).withPower(1000).withSlots(8, 11));
        grid.place("d", buy(2000).withPower(1000).withSlots(8, 11));
        grid.runTicks(60);
        grid.cancel("c");

        assertFixedOrderFillsBeforeBronze(grid, ServiceLevel.GOLD);
    }

    @Test
    void smallerGoldStepDoesNotHideALargerOneFromAnAncestor() {
        TestGrid grid = createTreeWithoutImport();
        enrolVehicle(grid, "ev", "left");
        grid.place("ev", buy(3000).withSlots(8, 11).withLevel(ServiceLevel.GOLD));

        assertFixedOrderFillsBeforeBronze(grid, ServiceLevel.GOLD);
    }

    @Test
    void goldThatCannotStartGivesBronzeNoHeadroomAtItsRank() {
        TestGrid grid = GridBuilder.describeTree(100_000, 0, 100_000).build();
        grid.place("c", buy(2500).withSlots(0, 0).withLevel(ServiceLevel.SILVER));
        grid.place("a", buy(2500).withSlots(0, 0).withLevel(ServiceLevel.BRONZE));
        grid.enrolDevice(new Device("gold", "home-gold", "left", DeviceKind.BATTERY, 7000, 7000, 7000));
        grid.place("gold", buy(3500).withSlots(0, 0).withLevel(ServiceLevel.GOLD));
        grid.runPriceRounds();

        grid.setLimits("substation", 5000, 5000);
        grid.runTicks(60);

        assertThat(List.of(grid.sumEnergyWh("c"), grid.sumEnergyWh("a"))).containsExactly(2500L, 0L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"GOLD", "SILVER"})
    void onlyOrderOfASubstationGetsItsMinimumBeforeBronze(ServiceLevel level) {
        assertFixedOrderFillsBeforeBronze(createTreeWithoutImport(), level);
    }

    private static TestGrid createTreeWithoutImport() {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 100_000)
                .addNode("third", "gsp", 100_000)
                .addDevices("third", "e")
                .build();
        grid.setLimits("gsp", 0, 100_000);
        return grid;
    }

    private static void assertFixedOrderFillsBeforeBronze(TestGrid grid, ServiceLevel level) {
        queueFixedOrder(grid, "fixed", 7000, buy(3500).withLevel(level));
        grid.place("e", buy(20_000).withSlots(8, 11).withLevel(ServiceLevel.BRONZE));
        grid.runPriceRounds();

        grid.setLimits("gsp", 10_000, 100_000);
        grid.runTicks(60);
        grid.advanceThroughGates(12);

        assertThat(grid.sumEnergyWh("fixed")).isEqualTo(3500);
    }

    /** The buy of "e" relies on the cancelled sell. The new limit holds its release or one gold order, but not both. */
    @Test
    void goldStepTakesNoHeadroomFromAPendingRelease() {
        TestGrid grid = GridBuilder.describeTree(100_000, 0, 100_000)
                .addNode("third", "substation", 100_000)
                .addDevices("third", "e")
                .build();
        grid.setLimits("substation", 0, 100_000);
        grid.place("c", sell(1000).withSlots(8, 8));
        grid.place("e", buy(1000).withSlots(8, 8));
        grid.runTicks(60);
        assertThat(grid.cancel("c").pendingReleaseWh()).isEqualTo(1000);
        TestOrder order = buy(3500).withSlots(8, 11).withLevel(ServiceLevel.GOLD);
        queueFixedOrder(grid, "gold", 7000, order);
        grid.enrolDevice(new Device("other", "home-other", "right", DeviceKind.BATTERY, 7000, 7000, 7000));
        grid.place("other", order);
        grid.runTicks(60);

        grid.setLimits("substation", 8000, 100_000);
        grid.runTicks(60);

        assertThat(grid.sumEnergyWh("c")).isZero();
    }

    @Test
    void holdbackDoesNotGiveTheMinimumOfGoldToLaterBronze() {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 8000)
                .set(Parameter.HOLDBACK_PERMILLE, 150)
                .build();
        queueFixedOrder(grid, "gold", 7000, buy(7000).withLevel(ServiceLevel.GOLD));
        grid.place("a", buy(20_000).withSlots(8, 11).withLevel(ServiceLevel.BRONZE));

        grid.advanceThroughGates(12);

        assertThat(grid.sumEnergyWh("gold")).isEqualTo(7000);
    }

    @ParameterizedTest
    @CsvSource({"BUY, SILVER, BRONZE, 1", "SELL, GOLD, SILVER, 4", "SELL, SILVER, BRONZE, 4"})
    void lowerLevelGetsWhatTheMinimumOfAHigherOneLeaves(
            Side side, ServiceLevel level, ServiceLevel lowerLevel, int shardCount) {
        TestGrid grid = createTreeWithHoldback(shardCount);
        queueFixedOrder(grid, "fixed", 7000, TestOrder.of(side, 14_000).withLevel(level));
        grid.place("a", TestOrder.of(side, 3000).withSlots(8, 11).withLevel(lowerLevel));

        grid.advanceThroughGates(12);

        assertThat(Math.abs(grid.sumEnergyWh("fixed"))).isEqualTo(14_000);
        assertThat(Math.abs(grid.sumEnergyWh("a"))).isEqualTo(2000);
        grid.finishAudit();
    }

    @Test
    void cancelOfGoldEndsItsReservation() {
        TestGrid grid = createTreeWithHoldback(1);
        queueFixedOrder(grid, "gold", 7000, buy(7000).withLevel(ServiceLevel.GOLD));
        grid.place("a", buy(2000).withSlots(9, 11).withLevel(ServiceLevel.BRONZE));
        grid.runPriceRounds();
        assertThat(grid.sumEnergyWh("a")).isZero();

        grid.cancel("gold");
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("a")).isEqualTo(2000);
    }

    /** The first amendment changes only the level. The second only raises the minimum power, above the feeder's limit. */
    @ParameterizedTest
    @CsvSource({"BRONZE, 7000", "GOLD, 9000"})
    void amendmentOfGoldEndsItsReservation(ServiceLevel level, int minWatts) {
        TestGrid grid = createTreeWithHoldback(1);
        grid.enrolDevice(new Device("gold", "home-gold", "left", DeviceKind.EV, 11_000, 0));
        submitBuy(grid, Action.PLACE, ServiceLevel.GOLD, 7000);
        grid.place("a", buy(2000).withSlots(9, 11).withLevel(ServiceLevel.SILVER));
        grid.runTicks(60);
        assertThat(grid.sumEnergyWh("a")).isZero();

        submitBuy(grid, Action.AMEND, level, minWatts);
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("a")).isEqualTo(2000);
    }

    private static void submitBuy(TestGrid grid, Action action, ServiceLevel level, int minWatts) {
        OrderTerms terms = new OrderTerms(
                Side.BUY, 7000, toSlotMillis(8), toSlotMillis(12), 11_000, level, OrderTerms.NO_LIMIT_PRICE, minWatts);
        grid.execute(new Command(
                "gold", grid.getDevice("gold").nextSequence(), action, TestGrid.ORDER_ID, terms, Command.NO_QUOTE));
    }

    /** The first order's minimum power exceeds the feeder's limit, and the second refuses the energy price. */
    @ParameterizedTest
    @CsvSource({"11000, 20000", "7000, 5000"})
    void goldThatCannotFillReservesNothing(int minWatts, int limitPrice) {
        TestGrid grid = createTreeWithHoldback(1);
        queueFixedOrder(
                grid, "gold", minWatts, buy(7000).withLevel(ServiceLevel.GOLD).withLimitPrice(limitPrice));

        assertThat(grid.place("a", buy(2000).withSlots(8, 11).withLevel(ServiceLevel.BRONZE))
                        .filledWh())
                .isEqualTo(2000);
    }

    private static TestGrid createTreeWithHoldback(int shardCount) {
        return GridBuilder.describeTree(100_000, 100_000, 8000)
                .set(Parameter.HOLDBACK_PERMILLE, 150)
                .assignShards(shardCount)
                .build();
    }

    private static void queueFixedOrder(TestGrid grid, String deviceId, int watts, TestOrder order) {
        grid.enrolDevice(new Device(deviceId, "home-" + deviceId, "left", DeviceKind.BATTERY, watts, watts, watts));
        grid.place(deviceId, order.withPower(watts).withSlots(8, 11));
    }

    /** Returns two substations below a limit of 20 kW. Each feeder has a device of its name, and "north-0" also "fixed", of 7 kW. */
    private static TestGrid createEightFeeders(int shardCount) {
        GridBuilder builder = new GridBuilder().addNode("gsp", null, 20_000);
        for (String id : List.of("north", "south")) {
            builder.addNode(id, "gsp", 100_000);
            for (int index = 0; index < 4; index++) {
                builder.addNode(id + "-" + index, id, 100_000).addDevices(id + "-" + index, id + "-" + index);
            }
        }
        TestGrid grid = builder.useDefaultPolicy()
                .set(Parameter.ADVANCE_SHARE_GAIN, 0)
                .assignShards(shardCount)
                .build();
        grid.enrolDevice(new Device("fixed", "home-fixed", "north-0", DeviceKind.BATTERY, 7000, 7000, 7000));
        return grid;
    }

    /** The unserved gold on "right" is 100 W, which is within the deadband. */
    @Test
    void unusableShareReachesEveryRankOfAnotherFeeder() {
        TestGrid grid = GridBuilder.describeTree(100_000, 3900, 100_000).build();
        grid.place("c", buy(2000).withPower(4000).withSlots(6, 6).withLevel(ServiceLevel.GOLD));
        grid.runTicks(60);
        grid.enrolDevice(new Device("fixed", "home-fixed", "left", DeviceKind.BATTERY, 11_000, 11_000, 11_000));
        grid.place("fixed", buy(5500).withPower(11_000).withSlots(6, 6).withLevel(ServiceLevel.GOLD));
        grid.place("d", buy(3500).withSlots(6, 6).withLevel(ServiceLevel.BRONZE));
        grid.runTicks(60);

        grid.setLimits("substation", 7000, 7000);
        grid.runTicks(60);

        assertThat(grid.getFlowWatts("right", 6)).isEqualTo(7000);
    }

    /** The share of "left" must rise by 100 W, which is within the deadband. */
    @ParameterizedTest
    @CsvSource({"BUY, 1", "SELL, 4"})
    void deadbandDoesNotKeepAShareBelowTheMinimum(Side side, int shardCount) {
        TestGrid grid = GridBuilder.describeTree(100_000, 3900, 100_000)
                .assignShards(shardCount)
                .build();
        grid.setLimits("right", 0, 0);
        grid.enrolDevice(new Device("fixed", "home-fixed", "left", DeviceKind.BATTERY, 7000, 7000, 4000));
        grid.place("fixed", TestOrder.of(side, 3500).withPower(7000).withSlots(6, 6));
        grid.runTicks(60);

        grid.setLimits("substation", 4000, 4000);
        grid.runTicks(60);

        assertThat(Math.abs(grid.getFlowWatts("substation", 6))).isEqualTo(4000);
    }

    /** The derating alone would leave the vehicle 1 kW, on which "c" relies. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void nettedCurtailmentLeavesNoFillBelowTheMinimum(int shardCount) {
        TestGrid grid = GridBuilder.describeTree(100_000, 4000, 50_000)
                .assignShards(shardCount)
                .build();
        enrolVehicle(grid, "ev", "left");
        grid.place("ev", sell(2000));
        grid.runPriceRounds();
        grid.place("c", buy(4000));
        grid.advanceTo(toSlotMillis(1) - 2 * TestGrid.MINUTE_MILLIS);
        grid.runTicks(60);
        assertThat(grid.getFlowWatts("right", 1)).isEqualTo(8000);

        grid.setLimits("left", 50_000, 1000);
        grid.runTicks(120);

        assertThat(List.of(grid.getFlowWatts("left", 1), grid.getFlowWatts("right", 1)))
                .containsExactly(0L, 4000L);
        assertThat(grid.getChangeStatus("left").isPending()).isFalse();
        grid.finishAudit();
    }

    @Test
    void curtailmentLeavesNoFillBelowTheMinimumOfAnOrderWithAPendingRelease() {
        TestGrid grid = GridBuilder.describeTree(100_000, 4000, 50_000).build();
        enrolVehicle(grid, "ev", "left");
        grid.place("ev", sell(2000));
        grid.runPriceRounds();
        grid.place("c", buy(4000));
        grid.advanceTo(toSlotMillis(1) - 2 * TestGrid.MINUTE_MILLIS);
        assertThat(grid.cancel("ev").pendingReleaseWh()).isEqualTo(2000);

        grid.setLimits("left", 50_000, 1000);
        grid.runTicks(120);

        assertThat(List.of(grid.getFlowWatts("left", 1), grid.getFlowWatts("right", 1)))
                .containsExactly(0L, 4000L);
        grid.finishAudit();
    }

    /** The derating alone would leave the vehicle 1 kW, on which a buy on its own feeder relies. */
    @Test
    void remainderIsCurtailedWithThePartSlotFillThatReliesOnIt() {
        TestGrid grid = GridBuilder.describeFeeder(20_000).build();
        enrolVehicle(grid, "ev", "feeder");
        grid.place("ev", sell(2000));
        grid.place("a", buy(5000).withPower(5000).withWindow(toSlotMillis(1), toSlotMillis(2) - 1000));
        grid.runPriceRounds();

        grid.setLimits("feeder", 4000, 1000);
        grid.runTicks(60);

        assertThat(grid.sumEnergyWh("ev")).isZero();
        grid.finishAudit();
    }

    /** The feeder's import limit stops the cut at 1 kW, and the same input cuts the rest. */
    @Test
    void remainderIsCurtailedWithTheLocalBuyThatReliesOnIt() {
        TestGrid grid = GridBuilder.describeFeeder(20_000).build();
        enrolVehicle(grid, "ev", "feeder");
        grid.place("ev", sell(2000));
        grid.place("a", buy(2500));
        setBaseLoad(grid, "feeder", -4000);
        grid.runPriceRounds();

        setCapacities(grid, "feeder", 0, 0);
        grid.runTicks(4);
        assertThat(List.of(grid.sumEnergyWh("ev"), grid.sumEnergyWh("a"))).containsExactly(0L, 2000L);
        grid.cancel("ev");
        setCapacities(grid, "feeder", 0, 20_000);
        grid.runTicks(60);

        assertThat(List.of(grid.sumEnergyWh("ev"), grid.sumEnergyWh("a"))).containsExactly(0L, 2000L);
        grid.finishAudit();
    }

    /** The cut leaves the buy 2 kW against the flexible sell, and the substation allows no export. */
    @Test
    void remainderIsCurtailedWithTheLocalSellThatAnAncestorCannotCarry() {
        TestGrid grid = GridBuilder.describeTree(100_000, 20_000, 20_000).build();
        placeFixedOrder(grid, "buyer", Side.BUY, 7000, ServiceLevel.BRONZE);
        placeFixedOrder(grid, "seller", Side.SELL, 11_000, ServiceLevel.SILVER);
        grid.place("a", sell(1000).withPower(2000).withLevel(ServiceLevel.GOLD));
        grid.runPriceRounds();

        grid.setLimits("substation", 2000, 0);
        grid.runTicks(60);

        assertThat(grid.getChangeStatus("substation").isPending()).isFalse();
        assertThat(grid.sumEnergyWh("buyer")).isZero();
    }

    /** The flow must stay between 2 and 2.5 kW of export while there is a buy. */
    @Test
    void curtailmentOfFixedPowersEndsBelowAnOverload() {
        TestGrid grid = GridBuilder.describeTree(20_000, 20_000, 20_000).build();
        placeFixedOrder(grid, "large-seller", Side.SELL, 11_000, ServiceLevel.SILVER);
        placeFixedOrder(grid, "small-buyer", Side.BUY, 2000, ServiceLevel.BRONZE);
        placeFixedOrder(grid, "small-seller", Side.SELL, 7000, ServiceLevel.GOLD);
        grid.place("a", buy(3500).withPower(7000).withLevel(ServiceLevel.BRONZE));
        placeFixedOrder(grid, "large-buyer", Side.BUY, 3000, ServiceLevel.SILVER);
        setBaseLoad(grid, "gsp", 22_000);
        grid.runPriceRounds();

        grid.setLimits("substation", 2500, 2500);

        assertEventsEnd(grid);
    }

    /** The substation's order to curtail every buy arrives only after the feeder has finished the curtailment that caused it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 50_000})
    void curtailmentOfFixedPowersEndsWithDelayedSignals(int maxReliefRent) {
        TestGrid grid = GridBuilder.describeTree(20_000, 20_000, 20_000)
                .set(Parameter.MAX_RELIEF_RENT, maxReliefRent)
                .assignShard("substation", 1)
                .build();
        placeFixedOrder(grid, "first-seller", Side.SELL, 2000, ServiceLevel.SILVER);
        placeFixedOrder(grid, "buyer", Side.BUY, 5000, ServiceLevel.BRONZE);
        placeFixedOrder(grid, "second-seller", Side.SELL, 5000, ServiceLevel.SILVER);
        placeFixedOrder(grid, "third-seller", Side.SELL, 2000, ServiceLevel.SILVER);
        setBaseLoad(grid, "substation", 22_000);
        grid.runPriceRounds();

        grid.setLimits("left", 5000, 2500);

        assertEventsEnd(grid);
    }

    /** The cut of the buy that relies on the remainder needs export headroom, which the supply point takes from the refilled sell. */
    @Test
    void curtailmentEndsIfTheRemainderCouldBeRefilled() {
        TestGrid grid = GridBuilder.describeTree(20_000, 20_000, 20_000)
                .addNode("third", "gsp", 20_000)
                .addDevices("third", "e")
                .build();
        placeFixedOrder(grid, "seller", Side.SELL, 6000, ServiceLevel.SILVER);
        grid.place("e", buy(1000).withPower(2000));
        grid.setLimits("gsp", 1400, 4000);
        grid.runPriceRounds();

        grid.setLimits("left", 20_000, 5400);
        grid.runTicks(4);
        grid.setLimits("left", 20_000, 20_000);

        assertEventsEnd(grid);
    }

    /** The sell needs only 2 kW beside the buy of its own feeder. The part-slot buy of "d" would keep those 2 kW. */
    @Test
    void releaseRequestsOnlyWhatTheOppositeReleasesOfItsFeederLeave() {
        TestGrid grid = GridBuilder.describeTree(100_000, 20_000, 20_000)
                .assignShards(4)
                .build();
        placeFixedOrder(grid, "seller", Side.SELL, 5000, ServiceLevel.GOLD);
        grid.place("a", buy(1500));
        grid.place("c", buy(1000));
        grid.setLimits("substation", 0, 2000);
        grid.runPriceRounds();
        assertThat(grid.sumEnergyWh("seller")).isEqualTo(-2500);
        List.of("a", "seller").forEach(grid::cancel);
        grid.place("d", buy(5000).withWindow(toSlotMillis(1), toSlotMillis(2) - 1000));
        grid.advanceTo(toSlotMillis(1) - 2 * TestGrid.MINUTE_MILLIS);

        grid.setLimits("substation", 2000, 2000);
        grid.runTicks(120);

        assertThat(List.of("a", "seller")).map(grid::sumEnergyWh).containsOnly(0L);
        grid.finishAudit();
    }

    private static void assertEventsEnd(TestGrid grid) {
        grid.runTicks(240);
        int eventCount = grid.getEvents().size();
        grid.runPriceRounds();

        assertThat(grid.getEvents().size()).isEqualTo(eventCount);
        grid.finishAudit();
    }

    private static void placeFixedOrder(TestGrid grid, String deviceId, Side side, int watts, ServiceLevel level) {
        grid.enrolDevice(new Device(deviceId, "home-" + deviceId, "left", DeviceKind.BATTERY, watts, watts, watts));
        grid.place(deviceId, TestOrder.of(side, watts / 2).withPower(watts).withLevel(level));
        grid.runPriceRounds();
    }

    private static void enrolVehicle(TestGrid grid, String deviceId, String feederId) {
        grid.enrolDevice(new Device(deviceId, "home-" + deviceId, feederId, DeviceKind.EV, 7000, 7000));
    }
}
