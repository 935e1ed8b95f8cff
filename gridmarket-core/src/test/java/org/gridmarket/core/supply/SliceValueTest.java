package org.gridmarket.core.supply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.ORDER_ID;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.List;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Trades whose value on a feeder's slice differs from their value at the supply point. The two feeders have equal shares. */
class SliceValueTest {
    private static final int LOW_PRICE = 5000;
    private static final int HIGH_PRICE = 100_000;

    private TestGrid grid;

    private void buildTree(int shardCount) {
        grid = GridBuilder.describeTree(400_000, 400_000, 100_000)
                .assignShards(shardCount)
                .build();
    }

    private void publishSupply(long lowPriceWatts) {
        grid.publishSupply(
                "gsp",
                toSlotMillis(0),
                toSlotMillis(2),
                new Tranche(LOW_PRICE, lowPriceWatts),
                new Tranche(HIGH_PRICE, 400_000));
    }

    private void buildSuppliedTree(int shardCount, long lowPriceWatts) {
        buildTree(shardCount);
        publishSupply(lowPriceWatts);
        grid.runPriceRounds();
    }

    private Money sumSettlement() {
        return grid.listSettlement().stream().map(SettlementRow::money).reduce(Money.ZERO, Money::plus);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void republishedTrancheThatTheLoadHasUsedIsNotSold(int shardCount) {
        buildTree(shardCount);
        grid.place("a", buy(5000));
        grid.place("c", buy(1000).withLimitPrice(LOW_PRICE));
        publishSupply(8000);
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("c")).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void lowerBaseLoadFreesNoTrancheThatTheLoadStillUses(int shardCount) {
        buildSuppliedTree(shardCount, 8000);
        grid.apply(new Operation.SetBaseLoad("gsp", List.of(new BaseLoad(toSlotMillis(1), 100_000))));
        grid.runPriceRounds();
        grid.place("a", buy(5000));
        grid.place("c", buy(1000).withLimitPrice(LOW_PRICE));
        grid.apply(new Operation.SetBaseLoad("gsp", List.of(new BaseLoad(toSlotMillis(1), 0))));
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("c")).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void newFeederSellsNoTrancheThatIsSoldOut(int shardCount) {
        buildSuppliedTree(shardCount, 8000);
        grid.place("a", buy(5000));
        grid.runPriceRounds();
        NetworkNode node = new NetworkNode("new", "substation", NodeKind.FEEDER, 100_000, 100_000);
        grid.addMarket(new Operation.AddMarket(node, List.of("gsp", "substation"), List.of()), 0);
        grid.enrolDevice(TestGrid.createDevice("e", "new"));
        grid.apply(new Operation.AddChild("substation", "new"));
        grid.apply(new Operation.OpenMarket("new"));
        grid.place("e", buy(1000).withLimitPrice(LOW_PRICE));
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("e")).isZero();
        assertThat(grid.place("b", buy(1000)).sumAmounts()).isEqualTo(1000L * HIGH_PRICE);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 1", "4, 1"})
    void releaseIsRefundedInTheTrancheOfTheSupplyPoint(int shardCount, int slot) {
        buildSuppliedTree(shardCount, 8000);
        grid.apply(new Operation.SetBaseLoad("gsp", List.of(new BaseLoad(toSlotMillis(slot), 9000))));
        grid.enrolDevice(new Device("ev", "home", "left", DeviceKind.EV, 7000, 0));
        grid.runPriceRounds();
        grid.place("ev", buy(3500).withSlots(slot, slot));
        grid.runPriceRounds();

        long version = grid.getQuote("left").version();
        assertThat(grid.submit("ev", Action.AMEND, ORDER_ID, buy(700).withSlots(slot, slot), version)
                        .status())
                .isEqualTo(OrderStatus.REFUSED);
        grid.cancel("ev");
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("ev")).isZero();
        assertThat(sumSettlement()).isEqualTo(Money.ZERO);
        grid.finishAudit();
    }

    @Test
    void supplierGetsTheMeritOrderCostOfAFillInTheLastTick() {
        buildSuppliedTree(4, 2000);
        grid.advanceTo(toSlotMillis(1) - 36_000);
        assertThat(grid.place("a", buy(800).withPower(80_000).withSlots(0, 0)).filledWh())
                .isEqualTo(800);
        grid.advanceTo(toSlotMillis(1));

        assertThat(sumSettlement().paidToSupply()).isEqualTo(800L * LOW_PRICE);
    }

    @Test
    void orderWaitsForDepthRatherThanPayALargeSpread() {
        buildSuppliedTree(4, 8000);
        grid.place("a", buy(3500));
        grid.runPriceRounds();

        assertThat(sumSettlement().charged()).isEqualTo(3500L * LOW_PRICE);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void releaseInPartsAcrossAnEdgeIsRefundedWhatWasPaid(int shardCount) {
        buildSuppliedTree(shardCount, 1000);
        grid.place("a", buy(300));
        grid.runPriceRounds();
        grid.publishSupply(
                "gsp",
                toSlotMillis(1),
                toSlotMillis(2),
                new Tranche(0, 600),
                new Tranche(LOW_PRICE, 4000),
                new Tranche(HIGH_PRICE, 400_000));
        grid.runPriceRounds();
        grid.place("c", buy(4000));
        grid.runTicks(200);
        grid.cancel("c");
        grid.runTicks(200);

        assertThat(grid.sumEnergyWh("c")).isZero();
        assertThat(grid.listEvents("c").stream()
                        .mapToLong(RecordedEvent::sumAmounts)
                        .sum())
                .isBetween(0L, 4L * HIGH_PRICE);
    }

    @Test
    void releaseInPartsKeepsItsRefundWhenTheOrdersMoveToOtherRows() {
        assertThat(computeCostOfCancelledBuy(12)).isEqualTo(computeCostOfCancelledBuy(0));
    }

    /** A neighbour places {@code orderCount} orders for another slot while a part of the release waits for depth. */
    private long computeCostOfCancelledBuy(int orderCount) {
        buildSuppliedTree(4, 4000);
        grid.enrolDevice(
                TestGrid.createDevice("neighbour", grid.getDevice("c").device().feederId()));
        TestOrder otherOrder = buy(100).withSlots(3, 3);
        grid.place("neighbour", otherOrder);
        grid.place("c", buy(5000));
        grid.runTicks(200);
        grid.cancel("c");
        assertThat(grid.sumEnergyWh("c")).isStrictlyBetween(0L, 5000L);

        for (int index = 0; index < orderCount; index++) {
            grid.submit("neighbour", Action.PLACE, "other-" + index, otherOrder, Command.NO_QUOTE);
        }
        grid.runTicks(200);

        assertThat(grid.sumEnergyWh("c")).isZero();
        return grid.listEvents("c").stream()
                .mapToLong(RecordedEvent::sumAmounts)
                .sum();
    }

    @Test
    void releaseWithACappedRefundLeavesNoCheaperTrancheToTheNextFill() {
        buildSuppliedTree(1, 8000);
        grid.place("a", buy(2000));
        grid.place("c", buy(4500));
        grid.runPriceRounds();
        grid.cancel("a");

        assertThat(grid.place("b", buy(500)).sumAmounts()).isEqualTo(500L * HIGH_PRICE);
    }

    @Test
    void crossingAtTheEndOfASliceHasThePriceOfTheSupplyPoint() {
        buildSuppliedTree(4, 8000);
        grid.setLimits("left", 0, 0);
        grid.runPriceRounds();
        grid.place("c", buy(5000).withLimitPrice(LOW_PRICE));
        for (int tick = 0; tick < 20 && grid.getQuote("left").slots().get(1).price() == LOW_PRICE; tick++) {
            grid.runTicks(1);
        }
        assertThat(grid.getQuote("left").slots().get(1).price()).isEqualTo(HIGH_PRICE);
        grid.cancel("c");
        grid.place("a", buy(1000));
        grid.place("b", sell(1000));
        grid.runTicks(1);

        assertThat(grid.getLastEvent("a").sumAmounts()).isEqualTo(1000L * LOW_PRICE);
    }

    /** "a" fills the feeder at its command, and takes the slice 100 Wh into the high price. */
    @Test
    void reliefAtTheEndOfASliceIsCappedFromThePriceOfTheSupplyPoint() {
        grid = GridBuilder.describeTree(400_000, 400_000, 4200)
                .set(Parameter.MAX_RELIEF_RENT, 50_000)
                .assignShards(4)
                .build();
        publishSupply(8000);
        grid.runPriceRounds();
        grid.getNetwork().isolateMarket("left");
        grid.place("a", buy(2100));
        grid.submit("a", Action.PLACE, "second", buy(1000), Command.NO_QUOTE);
        grid.place("b", sell(1000).withLimitPrice(HIGH_PRICE + 1));
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("b")).as("relief at an ask above the cap").isZero();
    }

    @Test
    void fixedPowerOrderPaysNoDearerTrancheWhileCheaperSupplyIsUnsold() {
        buildTree(1);
        grid.publishSupply(
                "gsp",
                toSlotMillis(1),
                toSlotMillis(2),
                new Tranche(0, 0),
                new Tranche(LOW_PRICE, 8000),
                new Tranche(HIGH_PRICE, 400_000));
        grid.runPriceRounds();
        grid.enrolDevice(new Device("ev", "home", "left", DeviceKind.EV, 7000, 0, 7000));
        grid.place("ev", buy(3500));
        grid.runTicks(200);

        assertThat(sumSettlement().charged()).isEqualTo(3500L * LOW_PRICE);
    }

    @Test
    void cancelInANarrowTrancheIsReleasedWithinThreeSeconds() {
        grid = new GridBuilder()
                .addNode("gsp", null, 8_000_000)
                .addNode("left", "gsp", 10_000)
                .addNode("right", "gsp", 7_490_000)
                .addDevices("left", "a")
                .build();
        grid.place("a", buy(3300));
        grid.publishSupply(
                "gsp",
                toSlotMillis(1),
                toSlotMillis(2),
                new Tranche(0, 0),
                new Tranche(LOW_PRICE, 200_000),
                new Tranche(HIGH_PRICE, 8_000_000));
        grid.runPriceRounds();
        grid.cancel("a");
        grid.runTicks(12);

        assertThat(grid.sumEnergyWh("a")).isZero();
    }

    @Test
    void republishedTrancheThatACutOffFeederHasReportedAsUsedIsNotSold() {
        buildTree(4);
        grid.place("a", buy(5000));
        grid.place("c", buy(1000).withLimitPrice(LOW_PRICE));
        grid.advanceTo(grid.getMarketMillis() + 5 * TestGrid.MINUTE_MILLIS);
        grid.getNetwork().isolateMarket("left");
        publishSupply(8000);
        grid.runTicks(40);

        assertThat(grid.sumEnergyWh("c")).isZero();
        assertThat(grid.getQuote("right").slots().get(1).price()).isEqualTo(HIGH_PRICE);
    }

    @Test
    @ExpectedFailure("the supply point cannot measure the load of a feeder that is cut off")
    void republishedTrancheThatACutOffFeederHasUsedIsNotSold() {
        buildTree(4);
        grid.place("a", buy(5000));
        grid.place("c", buy(1000).withLimitPrice(LOW_PRICE));
        grid.getNetwork().isolateMarket("left");
        publishSupply(8000);
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("c")).isZero();
    }

    @Test
    void supplierGetsTheMeritOrderCostIfTwoFeedersCrossAnEdgeInTheLastTick() {
        buildSuppliedTree(4, 2000);
        grid.advanceTo(toSlotMillis(1) - 36_000);
        grid.place("a", buy(800).withPower(80_000).withSlots(0, 0));
        grid.place("c", buy(800).withPower(80_000).withSlots(0, 0));
        grid.advanceTo(toSlotMillis(1));

        assertThat(sumSettlement().paidToSupply()).isEqualTo(1000L * LOW_PRICE + 600L * HIGH_PRICE);
        assertThat(sumSettlement().supplySpread()).isZero();
        assertThat(grid.getSettledRows().stream().map(SettlementRow::money).reduce(Money.ZERO, Money::plus))
                .isEqualTo(sumSettlement())
                .isEqualTo(grid.getMarket("gsp").money());
        grid.finishAudit();
    }

    private void crossEdgeWhileCutOff(String marketId) {
        buildSuppliedTree(4, 2000);
        grid.getNetwork().isolateMarket(marketId);
        grid.runPriceRounds();
        grid.place("a", buy(800).withSlots(0, 0));
        grid.place("c", buy(800).withSlots(0, 0));
        grid.runPriceRounds();
    }

    @ParameterizedTest
    @ValueSource(strings = {"left", "substation"})
    void supplierGetsTheMeritOrderCostOnceAPartitionThatOutlastsTheSlotHasHealed(String marketId) {
        crossEdgeWhileCutOff(marketId);
        grid.advanceTo(toSlotMillis(1));
        grid.getShard("gsp").restart();
        grid.getNetwork().clearFaults();
        grid.runPriceRounds();

        assertThat(grid.getMarket("gsp").finalBeforeMillis()).isEqualTo(toSlotMillis(1));
        assertThat(sumSettlement().paidToSupply()).isEqualTo(1000L * LOW_PRICE + 600L * HIGH_PRICE);
        grid.finishAudit();
    }

    @Test
    void supplierGetsTheMeritOrderCostIfTwoFeedersCrossAnEdgeJustBeforeARepublication() {
        buildSuppliedTree(4, 2000);
        grid.place("a", buy(700));
        grid.place("c", buy(700));
        publishSupply(8000);
        grid.runPriceRounds();

        assertThat(sumSettlement().paidToSupply()).isEqualTo(1000L * LOW_PRICE + 400L * HIGH_PRICE);
    }

    @Test
    void supplierGetsTheMeritOrderCostIfARepublicationFallsInAPartition() {
        crossEdgeWhileCutOff("left");
        publishSupply(8000);
        grid.runPriceRounds();
        grid.getNetwork().clearFaults();
        grid.runPriceRounds();

        assertThat(sumSettlement().paidToSupply()).isEqualTo(1000L * LOW_PRICE + 600L * HIGH_PRICE);
    }

    @Test
    void supplierGetsTheMeritOrderCostIfAPartitionOutlastsTwoSlots() {
        crossEdgeWhileCutOff("left");
        grid.advanceThroughGates(2);
        grid.getNetwork().clearFaults();
        grid.runPriceRounds();

        assertThat(sumSettlement().paidToSupply()).isEqualTo(1000L * LOW_PRICE + 600L * HIGH_PRICE);
    }

    @Test
    void fillInTheRunningSlotPaysNoDearerTrancheWhileCheaperSupplyIsUnsold() {
        buildSuppliedTree(1, 8000);
        grid.place("a", buy(3500).withSlots(0, 0));
        grid.runPriceRounds();

        assertThat(sumSettlement().charged()).isEqualTo(3500L * LOW_PRICE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"left", "substation"})
    void fillThatWaitsInTheRunningSlotLosesNoHeadroomToANeighbour(String nodeId) {
        assertWaitingFillKeepsHeadroom(4, nodeId, "b");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void fillThatWaitsInTheRunningSlotLosesNoHeadroomToAnotherFeeder(int shardCount) {
        assertWaitingFillKeepsHeadroom(shardCount, "substation", "c");
    }

    private void assertWaitingFillKeepsHeadroom(int shardCount, String nodeId, String laterDeviceId) {
        buildSuppliedTree(shardCount, 8000);
        grid.setLimits(nodeId, 20_000, 20_000);
        grid.runPriceRounds();
        assertThat(grid.place("a", buy(3500).withSlots(0, 0)).queuedWh()).isPositive();
        grid.place(laterDeviceId, buy(50_000).withPower(100_000).withSlots(0, 0).withLevel(ServiceLevel.GOLD));
        grid.runTicks(40);

        assertThat(grid.sumEnergyWh("a")).isEqualTo(3500);
        assertThat(grid.sumEnergyWh(laterDeviceId)).isEqualTo(6500);
        grid.finishAudit();
    }

    @Test
    @ExpectedFailure("a wait for depth would lose energy, and a feeder cannot know at once what the others have sold")
    void fullPowerFillInTheRunningSlotPaysNoDearerTrancheWhileCheaperSupplyIsUnsold() {
        buildSuppliedTree(1, 8000);
        grid.place("a", buy(3500).withPower(7000).withSlots(0, 0));
        grid.runPriceRounds();

        assertThat(sumSettlement().charged()).isEqualTo(3500L * LOW_PRICE);
    }

    @Test
    @ExpectedFailure("a feeder that is cut off knows only its own slice")
    void releaseOnACutOffFeederIsRefundedInTheTrancheOfTheSupplyPoint() {
        buildSuppliedTree(4, 8000);
        grid.apply(new Operation.SetBaseLoad("gsp", List.of(new BaseLoad(toSlotMillis(1), 9000))));
        grid.runPriceRounds();
        grid.place("a", buy(3500));
        grid.runPriceRounds();
        grid.getNetwork().isolateMarket("left");
        grid.cancel("a");
        grid.runPriceRounds();

        assertThat(sumSettlement().charged()).isZero();
    }
}
