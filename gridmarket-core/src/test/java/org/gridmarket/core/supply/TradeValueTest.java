package org.gridmarket.core.supply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.gridmarket.core.fixture.TestGrid.ORDER_ID;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;
import static org.gridmarket.core.supply.GridAccounts.closeSlots;
import static org.gridmarket.core.supply.GridAccounts.sumAmounts;
import static org.gridmarket.core.supply.GridAccounts.sumSettlement;

import java.util.List;
import java.util.stream.Stream;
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
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Trades whose value on their shard's curve can differ from their value at the supply point. The two feeders have equal shares. */
class TradeValueTest {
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

    /** Across shards, a report climbs one level in each tick. */
    private void reportLoads(int shardCount) {
        grid.runTicks(shardCount == 1 ? 0 : 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void republishedTrancheThatTheLoadHasUsedIsNotSold(int shardCount) {
        buildTree(shardCount);
        grid.place("a", buy(5000));
        grid.place("c", buy(1000).withLimitPrice(LOW_PRICE));
        reportLoads(shardCount);
        publishSupply(8000);
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("c")).isZero();
    }

    /** The buys and sales of "left" give its shard a tolerance that exceeds its imbalance. */
    @ParameterizedTest
    @ValueSource(ints = {24, 25, 26, 27, 28, 29, 30, 31})
    void busyShardKeepsNoImbalanceOnARepublishedCurve(int publicationTick) {
        buildSuppliedTree(4, 8000);
        for (int tick = 0; tick < 44; tick++) {
            for (int index = 0; index < 6; index++) {
                String deviceId = index % 2 == 0 ? "a" : "b";
                String orderId = "order-" + tick + "-" + index;
                grid.submit(deviceId, Action.PLACE, orderId, buy(3000), Command.NO_QUOTE);
                grid.submit(deviceId, Action.CANCEL, orderId, null, Command.NO_QUOTE);
            }
            if (tick == 8) {
                grid.place("a", buy(2000));
            } else if (tick == publicationTick) {
                publishSupply(3000);
            } else if (tick == publicationTick + 2) {
                grid.place("c", buy(500).withLimitPrice(LOW_PRICE));
            }
            grid.runTicks(1);
        }

        assertThat(grid.sumEnergyWh("c")).isZero();
    }

    @Test
    @ExpectedFailure("a shard prices on a new curve before a round has shown the load of the others")
    void republishedTrancheThatAnUnreportedBuyHasUsedIsNotSold() {
        buildTree(4);
        grid.place("c", buy(1000).withLimitPrice(LOW_PRICE));
        grid.place("a", buy(5000));
        publishSupply(8000);
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("c")).isZero();
    }

    /** The publication follows the buy too closely for a round, so it arrives with the first level that includes the buy. */
    @Test
    void commandThatFollowsARepublicationGetsNoTrancheThatTheLoadHasUsed() {
        buildTree(4);
        grid.place("b", buy(1));
        grid.runTicks(6);
        grid.place("a", buy(5000));
        reportLoads(4);
        publishSupply(8000);
        for (int tick = 0; tick < 8; tick++) {
            grid.runTicks(1);
            TestOrder order = buy(100).withLimitPrice(LOW_PRICE);
            grid.submit("c", Action.PLACE, "order-" + tick, order, Command.NO_QUOTE);
            assertThat(grid.sumEnergyWh("c")).as("tick %d", tick).isZero();
            grid.submit("c", Action.CANCEL, "order-" + tick, null, Command.NO_QUOTE);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void lowerBaseLoadFreesNoTrancheThatTheLoadStillUses(int shardCount) {
        buildSuppliedTree(shardCount, 8000);
        grid.apply(new Operation.SetBaseLoad("gsp", List.of(new BaseLoad(toSlotMillis(1), 100_000))));
        grid.runPriceRounds();
        grid.place("a", buy(5000));
        grid.place("c", buy(1000).withLimitPrice(LOW_PRICE));
        reportLoads(shardCount);
        grid.apply(new Operation.SetBaseLoad("gsp", List.of(new BaseLoad(toSlotMillis(1), 0))));
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("c")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "4, 0", "4, 2"})
    void newFeederSellsNoTrancheThatIsSoldOut(int shardCount, int shardIndex) {
        buildSuppliedTree(shardCount, 8000);
        grid.place("a", buy(5000));
        grid.runPriceRounds();
        NetworkNode node = new NetworkNode("new", "substation", NodeKind.FEEDER, 100_000, 100_000);
        grid.addMarket(new Operation.AddMarket(node, List.of("gsp", "substation"), List.of()), shardIndex);
        grid.enrolDevice(TestGrid.createDevice("e", "new"));
        grid.apply(new Operation.AddChild("substation", "new"));
        grid.apply(new Operation.OpenMarket("new"));
        grid.place("e", buy(1000).withLimitPrice(LOW_PRICE));
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("e")).isZero();
        assertThat(grid.place("b", buy(1000)).sumAmounts()).isEqualTo(1000L * HIGH_PRICE);
    }

    /** Base load lies 500 Wh above the low price. The tree has room for the release in the high one, and half of it has not. */
    private void buyAboveTheEdge(int shardCount, int slot) {
        buildSuppliedTree(shardCount, 8000);
        grid.apply(new Operation.SetBaseLoad("gsp", List.of(new BaseLoad(toSlotMillis(slot), 9000))));
        grid.enrolDevice(new Device("ev", "home", "left", DeviceKind.EV, 7000, 0));
        grid.runPriceRounds();
        grid.place("ev", buy(3500).withSlots(slot, slot));
        grid.runPriceRounds();
    }

    private RecordedEvent amendAtQuote(int slot) {
        long version = grid.getQuote("left").version();
        return grid.submit("ev", Action.AMEND, ORDER_ID, buy(700).withSlots(slot, slot), version);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void releaseOnOneShardIsRefundedInTheTrancheOfTheSupplyPoint(int slot) {
        buyAboveTheEdge(1, slot);

        assertThat(amendAtQuote(slot).sumAmounts()).isEqualTo(-2800L * HIGH_PRICE);
        assertThat(grid.cancel("ev").sumAmounts()).isEqualTo(-700L * HIGH_PRICE);
        assertThat(sumSettlement(grid)).isEqualTo(Money.ZERO);
        grid.finishAudit();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void releaseBeyondTheDepthOfItsShardExecutesAtOnceUnlessItNamesAQuote(boolean cutOff) {
        buyAboveTheEdge(4, 1);
        if (cutOff) {
            grid.getNetwork().isolateMarket("left");
        }

        assertThat(amendAtQuote(1).status()).isEqualTo(OrderStatus.REFUSED);
        assertThat(grid.cancel("ev").sumAmounts()).isEqualTo(-2000L * HIGH_PRICE - 1500L * LOW_PRICE);
        grid.getNetwork().clearFaults();
        long spread = 1500L * (HIGH_PRICE - LOW_PRICE);
        assertThat(closeSlots(grid, 2)).isEqualTo(new Money(spread, 0, 0, spread, 0, spread));
        grid.finishAudit();
    }

    @Test
    void cancelOfTheOnlyFillIsRefundedWhatWasPaid() {
        buyAboveTheEdge(4, 1);
        grid.cancel("ev");
        grid.runPriceRounds();

        assertThat(sumAmounts(grid, "ev")).isZero();
        assertThat(closeSlots(grid, 2)).isEqualTo(Money.ZERO);
        grid.finishAudit();
    }

    @Test
    void supplierGetsTheMeritOrderCostOfAFillInTheLastTick() {
        buildSuppliedTree(4, 2000);
        grid.advanceTo(toSlotMillis(1) - 36_000);
        assertThat(grid.place("a", buy(800).withPower(80_000).withSlots(0, 0)).filledWh())
                .isEqualTo(800);
        grid.advanceTo(toSlotMillis(1));

        assertThat(sumSettlement(grid).paidToSupply()).isEqualTo(800L * LOW_PRICE);
    }

    @Test
    void releaseAcrossAnEdgeIsRefundedWhatWasPaid() {
        buildSuppliedTree(1, 1000);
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
        assertThat(sumAmounts(grid, "c")).isZero();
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

    /** The buy alone would pass the edge. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void bothSidesOfACrossingHaveOnePrice(int shardCount) {
        buildSuppliedTree(shardCount, 400);
        grid.setLimits("left", 1, 1);
        grid.runPriceRounds();
        grid.place("a", buy(1000));
        grid.place("b", sell(1000));
        grid.runTicks(1);

        assertThat(sumAmounts(grid, "a")).isEqualTo(1000L * LOW_PRICE).isEqualTo(-sumAmounts(grid, "b"));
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

        assertThat(sumSettlement(grid).charged()).isEqualTo(3500L * LOW_PRICE);
    }

    @Test
    void cancelInANarrowTrancheIsReleasedAtItsCommand() {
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

    /** The supply point cannot know of the first buy, so the other shard sells its half of the new tranche. */
    @Test
    void supplierGetsTheCostOfATrancheThatIsSoldAgainBesideACutOffFeeder() {
        buildTree(4);
        grid.place("a", buy(5000));
        grid.place("c", buy(3000).withLimitPrice(LOW_PRICE));
        grid.getNetwork().isolateMarket("left");
        publishSupply(8000);
        grid.runPriceRounds();
        grid.getNetwork().clearFaults();
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("c")).isEqualTo(2000);
        Money money = closeSlots(grid, 2);
        assertThat(money.paidToSupply()).isEqualTo(5000L * TestGrid.ENERGY_PRICE + 2000L * HIGH_PRICE);
        assertThat(money.supplySpread()).isEqualTo(-2000L * (HIGH_PRICE - LOW_PRICE));
    }

    @Test
    void supplierGetsTheMeritOrderCostIfTwoFeedersCrossAnEdgeInTheLastTick() {
        buildSuppliedTree(4, 2000);
        grid.advanceTo(toSlotMillis(1) - 36_000);
        grid.place("a", buy(800).withPower(80_000).withSlots(0, 0));
        grid.place("c", buy(800).withPower(80_000).withSlots(0, 0));
        grid.advanceTo(toSlotMillis(1));

        assertThat(sumSettlement(grid).paidToSupply()).isEqualTo(1000L * LOW_PRICE + 600L * HIGH_PRICE);
        assertThat(sumSettlement(grid).supplySpread()).isZero();
        assertThat(grid.getSettledRows().stream().map(SettlementRow::money).reduce(Money.ZERO, Money::plus))
                .isEqualTo(sumSettlement(grid))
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
        assertThat(sumSettlement(grid).paidToSupply()).isEqualTo(1000L * LOW_PRICE + 600L * HIGH_PRICE);
        grid.finishAudit();
    }

    @Test
    void supplierGetsTheMeritOrderCostIfTwoFeedersCrossAnEdgeJustBeforeARepublication() {
        buildSuppliedTree(4, 2000);
        grid.place("a", buy(700));
        grid.place("c", buy(700));
        publishSupply(8000);
        grid.runPriceRounds();

        assertThat(sumSettlement(grid).paidToSupply()).isEqualTo(1000L * LOW_PRICE + 400L * HIGH_PRICE);
    }

    @Test
    void supplierGetsTheMeritOrderCostIfARepublicationFallsInAPartition() {
        crossEdgeWhileCutOff("left");
        publishSupply(8000);
        grid.runPriceRounds();
        grid.getNetwork().clearFaults();
        grid.runPriceRounds();

        assertThat(sumSettlement(grid).paidToSupply()).isEqualTo(1000L * LOW_PRICE + 600L * HIGH_PRICE);
    }

    @Test
    void supplierGetsTheMeritOrderCostIfAPartitionOutlastsTwoSlots() {
        crossEdgeWhileCutOff("left");
        grid.advanceThroughGates(2);
        grid.getNetwork().clearFaults();
        grid.runPriceRounds();

        assertThat(sumSettlement(grid).paidToSupply()).isEqualTo(1000L * LOW_PRICE + 600L * HIGH_PRICE);
    }

    @Test
    void fillInTheRunningSlotPaysNoDearerTrancheWhileCheaperSupplyIsUnsold() {
        buildSuppliedTree(1, 8000);
        grid.place("a", buy(3500).withSlots(0, 0));
        grid.runPriceRounds();

        assertThat(sumSettlement(grid).charged()).isEqualTo(3500L * LOW_PRICE);
    }

    @Test
    void fullPowerFillInTheRunningSlotPaysNoDearerTrancheWhileCheaperSupplyIsUnsold() {
        buildSuppliedTree(1, 8000);
        grid.place("a", buy(3500).withPower(7000).withSlots(0, 0));
        grid.runPriceRounds();

        assertThat(sumSettlement(grid).charged()).isEqualTo(3500L * LOW_PRICE);
    }

    /** The tree has used 3 of its 4 kWh at the low price, all on the feeder that stays. */
    @ParameterizedTest
    @ValueSource(strings = {"left", "right"})
    void feederThatMovesTakesItsPartOfTheShardsLoad(String movedId) {
        grid = GridBuilder.describeTree(400_000, 400_000, 100_000)
                .assignShard("gsp", 1)
                .build();
        publishSupply(8000);
        grid.runPriceRounds();
        grid.place("a", buy(3000));
        grid.moveMarket(movedId, grid.getShard("gsp"));
        grid.getNetwork().setPolicy(message -> List.of());
        grid.runTicks(1);

        assertThat(List.of("b", "c"))
                .extracting(deviceId -> grid.place(deviceId, buy(5000).withLimitPrice(LOW_PRICE))
                        .filledWh())
                .containsExactly(500L, 500L);
    }

    /**
     * "a" trades 8 kWh, and its shard misses the result of an offer to give them away. "b" reverses up to {@code earlyWh}, and "right"
     * moves to a shard of its own. Returns the most energy that all reversals together get at {@code price}, for any timing. Homes
     * must pay the merit-order cost, apart from rounding.
     */
    private long reverseAroundMove(Side side, int price, int earlyWh, Tranche... tranches) {
        Side oppositeSide = side == Side.BUY ? Side.SELL : Side.BUY;
        TestOrder reversal =
                TestOrder.of(oppositeSide, 20_000).withPower(40_000).withLimitPrice(price);
        long maxReversedWh = 0;
        for (int tickCount = 0; tickCount < 12; tickCount++) {
            grid = GridBuilder.describeTree(800_000, 400_000, 100_000)
                    .addNode("other", "gsp", 200_000)
                    .addDevices("left", "f")
                    .addDevices("other", "e")
                    .assignShard("left", 1)
                    .assignShard("right", 1)
                    .assignShard("other", 2)
                    .build();
            grid.publishSupply("gsp", toSlotMillis(1), toSlotMillis(2), tranches);
            grid.apply(new Operation.SetBaseLoad("gsp", List.of(new BaseLoad(toSlotMillis(1), 8000))));
            grid.runPriceRounds();
            grid.place("a", TestOrder.of(side, 8000).withPower(16_000));
            grid.runTicks(tickCount);
            grid.getNetwork().isolateMarket("right");
            grid.runTicks(1);
            grid.place(
                    "b", TestOrder.of(oppositeSide, earlyWh).withPower(40_000).withLimitPrice(price));
            grid.getNetwork().setPolicy(message -> List.of());
            grid.moveMarket("right", grid.getShard("gsp"));
            Stream.of("c", "e", "f").forEach(deviceId -> grid.place(deviceId, reversal));
            grid.runTicks(4);
            grid.getNetwork().clearFaults();
            grid.runTicks(60);
            maxReversedWh = Math.max(
                    maxReversedWh,
                    Math.abs(Stream.of("b", "c", "e", "f")
                            .mapToLong(grid::sumEnergyWh)
                            .sum()));
            assertThat(closeSlots(grid, 2).supplySpread().longValueExact())
                    .as("spread after %d ticks", tickCount)
                    .isGreaterThan(-4L * HIGH_PRICE);
        }
        return maxReversedWh;
    }

    /** The only edge is at zero load. */
    @ParameterizedTest
    @CsvSource({"BUY, " + HIGH_PRICE, "SELL, " + LOW_PRICE})
    void feederThatMovesTakesTheDepthForItsOpenOffer(Side side, int price) {
        assertThat(reverseAroundMove(
                        side, price, 20_000, new Tranche(LOW_PRICE, 8000), new Tranche(HIGH_PRICE, 400_000)))
                .isEqualTo(8000);
    }

    /** The tranche at the high price holds the loads from 2,000 to 8,004 Wh. The buyer's shard has paid for those from 1,000 Wh, and a move rounds by 1 Wh. */
    @Test
    void feederThatMovesWithAWideOfferSellsNoTrancheTwice() {
        assertThat(reverseAroundMove(
                        Side.BUY,
                        HIGH_PRICE,
                        2000,
                        new Tranche(LOW_PRICE, 12_000),
                        new Tranche(HIGH_PRICE, 12_008),
                        new Tranche(2 * HIGH_PRICE, 400_000)))
                .isBetween(6000L, 7001L);
    }

    /** The feeder "right" has not received the publication, and "other" on its shard has. */
    @Test
    void shardTradesOnTheNewestCurveThatAnyOfItsFeedersHas() {
        grid = GridBuilder.describeTree(400_000, 400_000, 100_000)
                .addNode("other", "gsp", 100_000)
                .assignShard("right", 1)
                .assignShard("other", 1)
                .build();
        grid.getNetwork().isolateMarket("right");
        publishSupply(12_000);
        grid.runTicks(2);

        assertThat(grid.place("c", buy(5000)).sumAmounts())
                .isCloseTo(4000L * LOW_PRICE + 1000L * HIGH_PRICE, within((long) HIGH_PRICE));
        grid.getNetwork().clearFaults();
        assertThat(closeSlots(grid, 2).paidToSupply()).isEqualTo(5000L * LOW_PRICE);
    }
}
