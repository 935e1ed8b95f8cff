package org.gridmarket.core.supply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;
import static org.gridmarket.core.supply.GridAccounts.closeSlots;
import static org.gridmarket.core.supply.GridAccounts.sumSettlement;

import java.util.List;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.RefusalReason;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.settlement.Money;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Slot 1 has 4 kWh at the low price. On four shards, each of the two feeders starts with half. */
class SupplyDepthTest {
    private static final int LOW_PRICE = 5000;
    private static final int HIGH_PRICE = 30_000;

    /** A partition of this length outlasts a claim to a rebate. */
    private static final int CLAIM_TICK_COUNT = 61;

    private static GridBuilder describeTree(int shardCount) {
        return GridBuilder.describeTree(400_000, 400_000, 100_000).assignShards(shardCount);
    }

    private static TestGrid buildTree(int shardCount) {
        TestGrid grid = describeTree(shardCount).build();
        publishSupply(grid, "gsp", 8000);
        return grid;
    }

    private static void publishSupply(TestGrid grid, String rootId, long lowPriceWatts) {
        submitSupply(grid, rootId, lowPriceWatts);
        grid.runPriceRounds();
    }

    private static void submitSupply(TestGrid grid, String rootId, long lowPriceWatts) {
        grid.publishSupply(
                rootId,
                toSlotMillis(1),
                toSlotMillis(2),
                new Tranche(LOW_PRICE, lowPriceWatts),
                new Tranche(HIGH_PRICE, 400_000));
    }

    @Test
    void tradeAcrossAnEdgePaysEachTranchesPriceInBothDirections() {
        TestGrid grid = GridBuilder.describeFeeder(100_000).build();
        publishSupply(grid, "feeder", 8000);
        long cost = 4000L * LOW_PRICE + 1000L * HIGH_PRICE;

        assertThat(grid.place("a", buy(5000)).sumAmounts()).isEqualTo(cost);
        grid.runPriceRounds();
        assertThat(grid.place("b", sell(5000)).sumAmounts()).isEqualTo(-cost);
        assertThat(sumSettlement(grid)).isEqualTo(new Money(cost, cost, 0, 0));
    }

    @ParameterizedTest
    @CsvSource({"1, 4000", "4, 2000"})
    void limitPriceStopsAtTheShardsEdgeAndThenGetsTheRestOfTheTranche(int shardCount, long depthWh) {
        TestGrid grid = buildTree(shardCount);

        assertThat(grid.place("a", buy(5000).withLimitPrice(6000)).filledWh()).isEqualTo(depthWh);
        grid.runTicks(12);

        assertThat(grid.getLastEvent("a").filledWh()).isBetween(3998L, 4000L);
        assertThat(grid.listEvents("a")).hasSize(shardCount == 1 ? 1 : 2);
        assertThat(sumSettlement(grid).charged())
                .isEqualTo(grid.getLastEvent("a").filledWh() * LOW_PRICE);
        grid.finishAudit();
    }

    /** At the edge only the import price rises, and beyond it the export price follows. Slot 2 costs 10,000. */
    @Test
    void siblingComparesSlotsByEachDirectionsPriceAtAnEdge() {
        TestGrid grid = buildTree(1);

        grid.place("a", buy(4000));
        assertThat(grid.place("c", sell(100).withSlots(1, 2)).sumAmounts()).isEqualTo(-100L * TestGrid.ENERGY_PRICE);
        grid.place("b", buy(1000));
        assertThat(grid.place("d", sell(100).withSlots(1, 2)).sumAmounts()).isEqualTo(-100L * HIGH_PRICE);
    }

    /** Keeps the rounds from being quiet, with orders in a slot without an edge. */
    private static void runBusyTicks(TestGrid grid, int tickCount) {
        for (int tick = 0; tick < tickCount; tick++) {
            for (String deviceId : List.of("c", "d", "c", "d", "c")) {
                String orderId = "busy-" + grid.getEvents().size();
                grid.submit(deviceId, Action.PLACE, orderId, buy(1).withSlots(2, 2), Command.NO_QUOTE);
                grid.submit(deviceId, Action.CANCEL, orderId, null, Command.NO_QUOTE);
            }
            grid.runTicks(1);
        }
    }

    /** The second round must have the level after the fill that the first has allowed. */
    @Test
    void limitOrderOnABusyTreeGetsItsShareOfTheRestInEachRound() {
        TestGrid grid = buildTree(4);
        runBusyTicks(grid, 16);
        grid.place("a", buy(5000).withLimitPrice(LOW_PRICE));
        runBusyTicks(grid, 40);

        assertThat(grid.listEvents("a"))
                .extracting(event -> (long) event.filledWh())
                .startsWith(2000L, 3000L, 3500L, 3750L, 3875L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void sellerGetsTheHighPriceOnlyForTheSupplyThatItDisplaces(int shardCount) {
        TestGrid grid = buildTree(shardCount);
        grid.place("a", buy(5000));
        grid.runPriceRounds();

        grid.place("c", sell(5000).withLimitPrice(HIGH_PRICE));
        grid.runTicks(120);

        assertThat(grid.getLastEvent("c").filledWh()).isBetween(shardCount == 1 ? 1000L : 998L, 1000L);
    }

    @Test
    void exampleOfTheMarketRulesHasItsAmounts() {
        TestGrid grid = describeTree(4).build();
        grid.apply(new Operation.SetBaseLoad("gsp", List.of(new BaseLoad(toSlotMillis(1), 100_000))));
        publishSupply(grid, "gsp", 120_000);

        assertThat(grid.place("a", buy(8000).withPower(16_000)).sumAmounts()).isEqualTo(115_000_000);
        grid.runPriceRounds();
        assertThat(grid.place("c", buy(1000)).sumAmounts()).isEqualTo(5_000_000);
        grid.publishSupply(
                "gsp", toSlotMillis(1), toSlotMillis(2), new Tranche(8000, 120_000), new Tranche(HIGH_PRICE, 400_000));
        grid.runPriceRounds();
        assertThat(grid.cancel("c").sumAmounts()).isEqualTo(-5_000_000);
        assertThat(closeSlots(grid, 2)).isEqualTo(new Money(40_000_000, 0, 37_000_000, 3_000_000, 3_000_000, 0));
    }

    @Test
    void orderThatNamesAQuoteIsRefusedBeyondItsDepth() {
        TestGrid grid = buildTree(1);
        long version = grid.getQuote("left").version();

        assertThat(grid.submit("a", Action.PLACE, "large", buy(5000), version).refusalReason())
                .isEqualTo(RefusalReason.QUOTE_UNFILLABLE);
        assertThat(grid.submit("a", Action.PLACE, "small", buy(2000), version).sumAmounts())
                .isEqualTo(2000L * LOW_PRICE);
    }

    @Test
    void feedersOfOneShardTradeInSequenceAndQuoteEachOthersTrades() {
        TestGrid grid = buildTree(1);

        assertThat(grid.place("a", buy(3000)).sumAmounts()).isEqualTo(3000L * LOW_PRICE);
        assertThat(grid.place("c", buy(3000)).sumAmounts()).isEqualTo(1000L * LOW_PRICE + 2000L * HIGH_PRICE);
        grid.runTicks(1);
        assertThat(grid.getQuote("left").slots().get(1).price()).isEqualTo(HIGH_PRICE);
    }

    @Test
    void orderChoosesItsSlotByThePriceThatASiblingHasJustLeft() {
        TestGrid grid = buildTree(1);
        grid.place("a", buy(4000));
        grid.runPriceRounds();
        grid.cancel("a");

        assertThat(grid.place("c", buy(1000).withSlots(1, 2)).sumAmounts()).isEqualTo(1000L * LOW_PRICE);
    }

    @Test
    void orderBeyondTheDepthOfItsShardFillsAtItsCommand() {
        assertThat(buildTree(4).place("a", buy(3000)).sumAmounts()).isEqualTo(2000L * LOW_PRICE + 1000L * HIGH_PRICE);
    }

    @Test
    void paymentAboveTheMeritOrderCostBecomesSupplySpread() {
        TestGrid grid = buildTree(4);
        grid.getNetwork().isolateMarket("left");
        grid.runPriceRounds();
        assertThat(grid.place("a", buy(3000)).filledWh()).isEqualTo(3000);
        grid.runTicks(CLAIM_TICK_COUNT);
        grid.getNetwork().clearFaults();
        grid.runPriceRounds();

        long cost = 3000L * LOW_PRICE;
        long spread = 1000L * (HIGH_PRICE - LOW_PRICE);
        assertThat(grid.getQuote("left").slots().get(1).price()).isEqualTo(LOW_PRICE);
        assertThat(closeSlots(grid, 2))
                .isEqualTo(new Money(cost + spread, 0, cost, spread, 0, spread))
                .isEqualTo(grid.getMarket("gsp").money());
        grid.finishAudit();
    }

    @Test
    void moneyKeptFromAReleaseIsNoNetworkRent() {
        TestGrid grid = buildTree(1);
        grid.place("a", buy(2000));
        grid.setPrice("gsp", 1, HIGH_PRICE);
        grid.runPriceRounds();
        grid.cancel("a");
        grid.runPriceRounds();

        Money money = grid.getMarket("gsp").money();
        assertThat(money.releaseMargin()).isEqualTo(2000L * (HIGH_PRICE - LOW_PRICE));
        assertThat(money.computeNetworkRent()).isZero();
        grid.finishAudit();
    }

    @Test
    void newPublicationDoesNotRepriceEarlierTrades() {
        TestGrid grid = buildTree(1);
        grid.place("a", buy(900));
        publishSupply(grid, "gsp", 2000);

        assertThat(sumSettlement(grid)).isEqualTo(new Money(900L * LOW_PRICE, 0, 900L * LOW_PRICE, 0));
        assertThat(grid.getQuote("left").slots().get(1).price()).isEqualTo(LOW_PRICE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
    void publicationDuringARoundDoesNotRepriceEarlierTrades(int tickCount) {
        TestGrid grid = buildTree(4);
        grid.place("a", buy(1500));
        grid.runTicks(tickCount);
        grid.place("b", buy(400));
        publishSupply(grid, "gsp", 3600);

        assertThat(sumSettlement(grid)).isEqualTo(new Money(1900L * LOW_PRICE, 0, 1900L * LOW_PRICE, 0));
    }

    @ParameterizedTest
    @ValueSource(strings = {"left", "right", "substation"})
    void publicationDuringAPartitionDoesNotRepriceEarlierTrades(String isolatedMarketId) {
        TestGrid grid = buildTree(4);
        grid.place("a", buy(900));
        grid.getNetwork().isolateMarket(isolatedMarketId);
        publishSupply(grid, "gsp", 1000);
        grid.runPriceRounds();
        grid.getNetwork().clearFaults();
        grid.runPriceRounds();

        assertThat(sumSettlement(grid)).isEqualTo(new Money(900L * LOW_PRICE, 0, 900L * LOW_PRICE, 0));
    }

    @Test
    void newPricesAtTheSameEdgesDoNotRepriceAnEarlierOverpayment() {
        TestGrid grid = buildTree(4);
        buyWhileCutOff(grid, 3000);
        grid.publishSupply(
                "gsp",
                toSlotMillis(1),
                toSlotMillis(2),
                new Tranche(LOW_PRICE, 8000),
                new Tranche(2 * HIGH_PRICE, 400_000));
        grid.getNetwork().clearFaults();
        grid.runPriceRounds();

        long amount = 2000L * LOW_PRICE + 1000L * HIGH_PRICE;
        long cost = 3000L * LOW_PRICE;
        assertThat(sumSettlement(grid)).isEqualTo(new Money(amount, 0, cost, amount - cost, 0, amount - cost));
    }

    @Test
    void overpaymentBecomesSupplySpreadAgainOnceARepublishedSlotIsBalanced() {
        TestGrid grid = buildTree(4);
        grid.place("a", buy(900));
        publishSupply(grid, "gsp", 3000);
        buyWhileCutOff(grid, 500);
        grid.getNetwork().clearFaults();
        grid.runPriceRounds();

        long cost = 1400L * LOW_PRICE;
        long spread = 200L * (HIGH_PRICE - LOW_PRICE);
        assertThat(closeSlots(grid, 2)).isEqualTo(new Money(cost + spread, 0, cost, spread, 0, spread));
    }

    private static void buyWhileCutOff(TestGrid grid, int energyWh) {
        grid.getNetwork().isolateMarket("left");
        grid.runPriceRounds();
        assertThat(grid.place("b", buy(energyWh)).filledWh()).isEqualTo(energyWh);
        grid.runTicks(CLAIM_TICK_COUNT);
    }

    @Test
    void cutOffFeederKeepsItsDepthAndNoSiblingGetsIt() {
        TestGrid grid = buildTree(4);
        grid.getNetwork().isolateMarket("right");
        grid.place("a", buy(5000).withLimitPrice(LOW_PRICE));
        grid.runPriceRounds();

        assertThat(grid.getLastEvent("a").filledWh()).isEqualTo(2000);
        assertThat(grid.place("c", buy(5000)).sumAmounts()).isEqualTo(2000L * LOW_PRICE + 3000L * HIGH_PRICE);
    }

    @Test
    void newFeederGetsNoShareThatACutOffFeederHolds() {
        TestGrid grid = buildTree(4);
        grid.getNetwork().isolateMarket("right");
        NetworkNode node = new NetworkNode("new", "substation", NodeKind.FEEDER, 200_000, 200_000);
        grid.addMarket(new Operation.AddMarket(node, List.of("gsp", "substation"), List.of()), 0);
        grid.enrolDevice(TestGrid.createDevice("e", "new"));
        grid.apply(new Operation.AddChild("substation", "new"));
        grid.apply(new Operation.OpenMarket("new"));
        grid.runPriceRounds();

        assertThat(List.of("a", "c", "e"))
                .extracting(deviceId -> grid.place(deviceId, buy(5000).withLimitPrice(LOW_PRICE))
                        .filledWh())
                .containsExactly(666L, 2000L, 1333L);
    }

    @Test
    void marketsAreIdleOnceARoundAtAnEdgeHasEnded() {
        TestGrid grid = buildTree(1);
        grid.place("a", buy(5000).withLimitPrice(LOW_PRICE));
        grid.place("c", buy(1001));
        grid.runPriceRounds();

        assertThat(grid.getShard("gsp").getEngine().getIdleUntilMillis()).isGreaterThan(grid.getMarketMillis());
    }

    /** A round that closes without a child's answer must be followed by another, although that answer has arrived meanwhile. */
    @ParameterizedTest
    @ValueSource(ints = {0, 300})
    void shardsAreBalancedWheneverAPartitionEnds(int delayMillis) {
        for (int tickCount = 4; tickCount < 24; tickCount++) {
            TestGrid grid = describeTree(1).assignShard("right", 1).build();
            publishSupply(grid, "gsp", 8000);
            grid.getNetwork().isolateMarket("right");
            grid.place("a", buy(3000));
            grid.runTicks(tickCount);
            grid.getNetwork().setPolicy(message -> List.of(delayMillis));
            grid.runTicks(40);

            assertThat(grid.getQuote("left").slots().get(1).price())
                    .as("after %d ticks", tickCount)
                    .isEqualTo(LOW_PRICE);
        }
    }

    /** Returns a tree with 100 kWh at the low price, of which each of two shards has bought its half. */
    private static TestGrid buildTreeAtAnEdge() {
        TestGrid grid = GridBuilder.describeTree(800_000, 800_000, 400_000)
                .assignShards(4)
                .build();
        publishSupply(grid, "gsp", 200_000);
        grid.place("b", buy(50_000).withPower(100_000));
        grid.place("d", buy(50_000).withPower(100_000));
        grid.runPriceRounds();
        return grid;
    }

    /** Lowers the order of "b" by {@code loweredWh} and raises it by {@code raisedWh}, and returns the sum of the amounts. */
    private static long amendTwice(TestGrid grid, int loweredWh, int raisedWh) {
        int energyWh = (int) grid.sumEnergyWh("b") - loweredWh;
        return grid.amend("b", buy(energyWh).withPower(100_000)).sumAmounts()
                + grid.amend("b", buy(energyWh + raisedWh).withPower(100_000)).sumAmounts();
    }

    @Test
    void busyShardKeepsTheDepthThatItsOwnTradesRefill() {
        TestGrid grid = buildTreeAtAnEdge();
        runBusyTicks(grid, 16);
        long amount = 0;
        for (int step = 0; step < 10; step++) {
            amount += amendTwice(grid, 20_000, 18_000);
            runBusyTicks(grid, 8);
            amount += amendTwice(grid, 18_000, 20_000);
            runBusyTicks(grid, 8);
        }

        assertThat(amount).isZero();
    }

    @Test
    void shardIsBalancedOnceItsTurnoverHasEnded() {
        TestGrid grid = buildTreeAtAnEdge();
        amendTwice(grid, 40_000, 38_000);
        grid.runTicks(40);

        assertThat(grid.place("c", buy(5000).withLimitPrice(LOW_PRICE)).filledWh())
                .isEqualTo(1000);
    }

    /** A feeder can answer a round between two ticks, when a cancel has made its level out of date. */
    @Test
    void roundMovesNoPriceOnOneShard() {
        for (int tickCount = 0; tickCount < 8; tickCount++) {
            TestGrid grid = buildTree(1);
            grid.place("a", buy(5000));
            grid.runTicks(tickCount);
            grid.cancel("a");
            grid.place("d", buy(1000).withLimitPrice(0));
            grid.advanceClocks(0, MarketShard.TICK_MILLIS - 1);
            grid.applyInput(grid.getShard("gsp"), MarketShard::advancePriceRound);

            assertThat(grid.place("c", buy(3000)).sumAmounts()).isEqualTo(3000L * LOW_PRICE);
        }
    }

    /** 1 kWh of the low price is left. Every message is lost from {@code tickCount} ticks after the feeder was added. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void newFeederTakesItsShareTogetherWithItsPartOfTheLoad(int tickCount) {
        TestGrid grid = buildTree(4);
        grid.place("a", buy(3000));
        grid.runPriceRounds();
        NetworkNode node = new NetworkNode("new", "substation", NodeKind.FEEDER, 200_000, 200_000);
        grid.addMarket(new Operation.AddMarket(node, List.of("gsp", "substation"), List.of()), 0);
        grid.apply(new Operation.AddChild("substation", "new"));
        grid.apply(new Operation.OpenMarket("new"));
        grid.runTicks(tickCount);
        grid.getNetwork().setPolicy(message -> List.of());
        grid.runTicks(1);

        assertThat(grid.place("d", sell(1000)).sumAmounts()).isEqualTo(-1000L * LOW_PRICE);
    }
}
