package org.gridmarket.core.supply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;
import static org.gridmarket.core.supply.GridAccounts.closeSlots;
import static org.gridmarket.core.supply.GridAccounts.sumAmounts;

import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.time.ShardClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each of two shards has 2 kWh at the low price. "a" buys 3 kWh, and something else happens around its rebate. */
class RebateTest {
    private static final int LOW_PRICE = 5000;
    private static final int HIGH_PRICE = 30_000;
    private static final long SHARD_AMOUNT = 2000L * LOW_PRICE + 1000L * HIGH_PRICE;
    private static final long TREE_AMOUNT = 3000L * LOW_PRICE;

    private final TestGrid grid = new GridBuilder()
            .addNode("gsp", null, 400_000)
            .addNode("left", "gsp", 50_000)
            .addNode("sibling", "gsp", 50_000)
            .addNode("right", "gsp", 100_000)
            .addDevices("left", "a")
            .addDevices("sibling", "b")
            .addDevices("right", "c")
            .assignShard("left", 1)
            .assignShard("sibling", 1)
            .assignShard("right", 2)
            .build();

    private void buyAcrossTheEdge(int slot) {
        grid.publishSupply(
                "gsp",
                toSlotMillis(0),
                toSlotMillis(2),
                new Tranche(LOW_PRICE, 8000),
                new Tranche(HIGH_PRICE, 400_000));
        grid.runPriceRounds();
        assertThat(grid.place("a", buy(3000).withSlots(slot, slot)).sumAmounts())
                .isEqualTo(SHARD_AMOUNT);
    }

    /** The other buy takes the shard beyond its edge again, so a round still saves money. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 20})
    void cancelGainsNothing(int tickCount) {
        buyAcrossTheEdge(1);
        grid.runTicks(tickCount);
        grid.cancel("a");
        grid.place("b", buy(3500));
        grid.runPriceRounds();

        assertThat(sumAmounts(grid, "a")).isNotNegative();
        assertThat(grid.getDevice("a").orders()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void oppositeFillOfTheSameHomeGainsNothing(int tickCount) {
        buyAcrossTheEdge(1);
        grid.runTicks(tickCount);
        grid.submit("a", Action.PLACE, "sale", sell(3000), Command.NO_QUOTE);
        grid.place("b", buy(3000));
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("a")).isZero();
        assertThat(sumAmounts(grid, "a")).isNotNegative();
    }

    @Test
    void curtailmentRefundsWhatWasPaidAfterTheRebate() {
        buyAcrossTheEdge(1);
        grid.runPriceRounds();
        grid.setLimits("left", 2000, 2000);
        grid.runPriceRounds();

        assertThat(sumAmounts(grid, "a")).isEqualTo(1000L * LOW_PRICE);
    }

    @Test
    void energyThatWasDeliveredMeanwhileGetsItsRebate() {
        buyAcrossTheEdge(0);
        grid.advanceClocks(60_000, 0);
        grid.runPriceRounds();

        assertThat(sumAmounts(grid, "a")).isEqualTo(TREE_AMOUNT);
        grid.cancel("a");
        assertThat(sumAmounts(grid, "a")).isEqualTo(grid.sumEnergyWh("a") * LOW_PRICE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void claimSurvivesARestart(int tickCount) {
        buyAcrossTheEdge(1);
        grid.runTicks(tickCount);
        grid.getShard("left").restart();
        grid.runPriceRounds();

        assertThat(sumAmounts(grid, "a")).isEqualTo(TREE_AMOUNT);
        assertThat(closeSlots(grid, 2).supplySpread()).isZero();
        grid.finishAudit();
    }

    /** The order is lowered before the shard's offer, while that is open, between the commit and the payment, or after all. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 20})
    void loweredOrderEndsAtTheAmountOfOneShard(int tickCount) {
        buyAcrossTheEdge(1);
        grid.runTicks(tickCount);
        grid.amend("a", buy(2800));
        grid.runPriceRounds();

        assertThat(sumAmounts(grid, "a")).isEqualTo(2800L * LOW_PRICE);
        grid.cancel("a");
        grid.runPriceRounds();
        assertThat(sumAmounts(grid, "a")).isZero();
        grid.finishAudit();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 20})
    void cancelBeforeTheRebateLosesNothing(int tickCount) {
        buyAcrossTheEdge(1);
        grid.runTicks(tickCount);
        grid.cancel("a");
        grid.runPriceRounds();

        assertThat(sumAmounts(grid, "a")).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 20})
    void saleOfTheSameHomeLeavesTheRebateOfTheRest(int tickCount) {
        buyAcrossTheEdge(1);
        grid.runTicks(tickCount);
        grid.submit("a", Action.PLACE, "sale", sell(200), Command.NO_QUOTE);
        grid.runPriceRounds();

        assertThat(sumAmounts(grid, "a")).isBetween(2800L * LOW_PRICE, 2600L * LOW_PRICE + 200L * HIGH_PRICE);
        grid.finishAudit();
    }

    @Test
    @ExpectedFailure("a round's price is the mean up to a level that still includes the released energy")
    void orderThatIsLoweredAtOnceAcrossAnEdgeOfTheTreeEndsAtTheAmountOfOneShard() {
        for (int tickCount = 0; tickCount < 4; tickCount++) {
            int slot = tickCount + 1;
            String orderId = "order-" + slot;
            grid.publishSupply(
                    "gsp",
                    toSlotMillis(slot),
                    toSlotMillis(slot + 1),
                    new Tranche(LOW_PRICE, 8000),
                    new Tranche(HIGH_PRICE, 400_000));
            grid.runPriceRounds();
            grid.submit(
                    "a", Action.PLACE, orderId, buy(5000).withPower(10_000).withSlots(slot, slot), Command.NO_QUOTE);
            grid.runTicks(tickCount);
            grid.submit("a", Action.AMEND, orderId, buy(3500).withSlots(slot, slot), Command.NO_QUOTE);
            grid.runPriceRounds();

            assertThat(sumAmounts(grid, "a")).isCloseTo(slot * 3500L * LOW_PRICE, within(10L * HIGH_PRICE));
        }
    }

    @Test
    @ExpectedFailure("the sale has its home's floor price, and the release margin keeps the rest of its shard's")
    void saleOfTheSameHomeBeforeTheRebateEndsAtTheAmountOfOneShard() {
        buyAcrossTheEdge(1);
        grid.submit("a", Action.PLACE, "sale", sell(200), Command.NO_QUOTE);
        grid.runPriceRounds();

        assertThat(sumAmounts(grid, "a")).isEqualTo(2800L * LOW_PRICE);
    }

    /** The home's first sale sets the floor of its buy, which starts 500 Wh below the edge. That buy sets the floor of the second sale. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rebateOfABuyAtItsHomesFloorDoesNotLowerThePriceOfALaterSale(boolean isOnOneShard) {
        int middlePrice = 10_000;
        if (isOnOneShard) {
            List.of("left", "sibling", "right").forEach(id -> grid.moveMarket(id, grid.getShard("gsp")));
        }
        grid.enrolDevice(new Device("a2", "home-a", "left", DeviceKind.BATTERY, 100_000, 100_000));
        grid.publishSupply(
                "gsp",
                toSlotMillis(0),
                toSlotMillis(2),
                new Tranche(LOW_PRICE, 8000),
                new Tranche(middlePrice, 8000),
                new Tranche(HIGH_PRICE, 400_000));
        grid.runTicks(40);
        grid.place("c", buy(6000).withPower(12_000));
        grid.runTicks(40);
        grid.place("a", sell(2500));
        grid.runTicks(40);
        grid.place("a2", buy(4000));
        grid.runTicks(40);
        long oldAmount = sumAmounts(grid, "a");

        grid.amend("a", sell(3500).withLimitPrice(LOW_PRICE));
        grid.runTicks(40);

        assertThat(sumAmounts(grid, "a2")).isEqualTo(4000L * middlePrice);
        assertThat(sumAmounts(grid, "a") - oldAmount).isEqualTo(-1000L * middlePrice);
        grid.finishAudit();
    }

    @Test
    void rebateAcrossManyEdgesIsPaidWithinTenSeconds() {
        Tranche[] tranches = IntStream.range(0, 250)
                .mapToObj(index -> new Tranche(LOW_PRICE + 100 * index, 60))
                .toArray(Tranche[]::new);
        grid.publishSupply("gsp", toSlotMillis(0), toSlotMillis(2), tranches);
        grid.runPriceRounds();
        grid.place("a", buy(3000));
        grid.runTicks(10_000 / ShardClock.TICK_MILLIS);

        long treeAmount = IntStream.range(0, 100)
                .mapToLong(index -> 30L * (LOW_PRICE + 100 * index))
                .sum();
        assertThat(grid.sumEnergyWh("a")).isEqualTo(3000);
        assertThat(sumAmounts(grid, "a")).isBetween(treeAmount, treeAmount + 5L * HIGH_PRICE);
        grid.finishAudit();
    }

    /** A move to a shard, or a change of its leader, advances its real time as if every remote link had been silent. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void rebateAcrossAnEdgeSurvivesAChangeOfTheRootsLeader(int tickCount) {
        grid.getNetwork().setPolicy(message -> List.of(ShardClock.TICK_MILLIS));
        buyAcrossTheTreesEdge();
        grid.runTicks(tickCount);
        grid.getShard("gsp").changeLeader(0);
        grid.runTicks(40);

        assertThat(sumAmounts(grid, "a")).isCloseTo(4000L * LOW_PRICE + 1000L * HIGH_PRICE, within(5L * HIGH_PRICE));
    }

    @Test
    void claimDoesNotTimeOutInAJumpOfRealTime() {
        buyAcrossTheTreesEdge();
        for (int index = 0; index < 10; index++) {
            grid.getShard("left").changeLeader(0);
            grid.applyInput(grid.getShard("left"), engine -> {});
        }
        grid.runTicks(40);

        assertThat(sumAmounts(grid, "a")).isCloseTo(4000L * LOW_PRICE + 1000L * HIGH_PRICE, within(5L * HIGH_PRICE));
    }

    private void buyAcrossTheTreesEdge() {
        grid.publishSupply(
                "gsp",
                toSlotMillis(0),
                toSlotMillis(2),
                new Tranche(LOW_PRICE, 8000),
                new Tranche(HIGH_PRICE, 400_000));
        grid.runTicks(40);
        grid.place("a", buy(5000).withPower(10_000));
    }

    @Test
    void queuedLimitOrderDoesNotFillAtAPriceThatOnlyItsShardHas() {
        grid.place("b", sell(3000).withLimitPrice(HIGH_PRICE));
        buyAcrossTheEdge(1);
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("b")).isZero();
        assertThat(sumAmounts(grid, "a")).isEqualTo(TREE_AMOUNT);
    }

    /** Until the buyer's feeder has made its offer, both the round's level and the shard's load include the buy. */
    @Test
    void queuedLimitOrderDoesNotCountATradeTwiceInAnOpenRound() {
        grid.place("b", sell(3000).withLimitPrice(HIGH_PRICE));
        buyAcrossTheEdge(1);
        grid.getNetwork().setPolicy(message -> List.of(message.recipientId().equals("left") ? 750 : 0));
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("b")).isZero();
        assertThat(sumAmounts(grid, "a")).isEqualTo(TREE_AMOUNT);
    }

    /** The buy takes the tree 1 kWh into the second tranche, and its shard into the third. */
    @Test
    @ExpectedFailure("a queued order whose limit the tree has reached fills at its shard's price before the round")
    void queuedLimitOrderGetsThePriceOfTheTree() {
        int middlePrice = 10_000;
        grid.publishSupply(
                "gsp",
                toSlotMillis(0),
                toSlotMillis(2),
                new Tranche(LOW_PRICE, 8000),
                new Tranche(middlePrice, 4000),
                new Tranche(HIGH_PRICE, 400_000));
        grid.runTicks(40);
        grid.place("b", sell(1000).withLimitPrice(middlePrice));
        grid.runTicks(40);
        grid.place("a", buy(5000).withPower(10_000));
        grid.runTicks(40);

        assertThat(sumAmounts(grid, "a")).isCloseTo(4000L * LOW_PRICE + 1000L * middlePrice, within(5L * HIGH_PRICE));
        assertThat(sumAmounts(grid, "b")).isCloseTo(-1000L * middlePrice, within(5L * HIGH_PRICE));
    }

    @Test
    void queuedLimitOrderFillsOnceTheTreeHasItsPrice() {
        grid.place("b", sell(3000).withLimitPrice(HIGH_PRICE));
        buyAcrossTheEdge(1);
        grid.runTicks(1);
        grid.place("c", buy(3000));
        grid.runTicks(40);

        assertThat(grid.sumEnergyWh("b")).isCloseTo(-2000, within(5L));
    }

    @Test
    void claimMovesWithItsFeeder() {
        buyAcrossTheEdge(1);
        grid.moveMarket("left", grid.getShard("gsp"));
        grid.moveMarket("sibling", grid.getShard("gsp"));
        grid.runPriceRounds();

        assertThat(sumAmounts(grid, "a")).isEqualTo(TREE_AMOUNT);
    }

    @Test
    void shardsThatBuyTheSameDepthAtOnceGetNoRebate() {
        buyAcrossTheEdge(1);
        grid.place("c", buy(3000));
        grid.runPriceRounds();

        assertThat(sumAmounts(grid, "a")).isEqualTo(SHARD_AMOUNT).isEqualTo(sumAmounts(grid, "c"));
        assertThat(closeSlots(grid, 2).supplySpread()).isZero();
    }

    @Test
    void rebateEndsAtWhatAnotherShardHasLeft() {
        buyAcrossTheEdge(1);
        grid.place("c", buy(1600));
        grid.runPriceRounds();

        assertThat(SHARD_AMOUNT - sumAmounts(grid, "a")).isBetween(399L * 25_000, 400L * 25_000);
    }
}
