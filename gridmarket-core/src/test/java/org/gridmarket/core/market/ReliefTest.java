package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.ENERGY_PRICE;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.List;
import java.util.stream.Stream;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReliefTest {
    private static final int TICKS_IN_TWO_SECONDS = 2000 / MarketShard.TICK_MILLIS;
    private static final int ASK_PRICE = ENERGY_PRICE + 2000;

    /** Describes a tree in which only {@code bindingId} has a limit of 10 kW. */
    private static GridBuilder describeTree(String bindingId, int shardCount) {
        return GridBuilder.describeTree(
                        bindingId.equals("gsp") ? 10_000 : 400_000,
                        bindingId.equals("substation") ? 10_000 : 200_000,
                        bindingId.equals("left") ? 10_000 : 100_000)
                .set(Parameter.MAX_RELIEF_RENT, Parameter.MAX_RELIEF_RENT.getDefaultValue())
                .assignShards(shardCount);
    }

    /** Returns a tree in which "a" has bought all headroom of the substation in slot 1, and "b" queues for as much. */
    private static TestGrid createCongestedTree(int shardCount) {
        TestGrid grid =
                describeTree("substation", shardCount).addDevices("left", "e").build();
        grid.place("a", buy(5000));
        grid.runPriceRounds();
        grid.place("b", buy(5000));
        grid.runPriceRounds();
        return grid;
    }

    private static long sumAmounts(TestGrid grid, String... deviceIds) {
        return Stream.of(deviceIds)
                .flatMap(id -> grid.listEvents(id).stream())
                .mapToLong(RecordedEvent::sumAmounts)
                .sum();
    }

    private static long sumFilledWh(TestGrid grid, String... deviceIds) {
        return Stream.of(deviceIds)
                .mapToLong(id -> grid.getLastEvent(id).filledWh())
                .sum();
    }

    static Stream<Arguments> listCongestionCases() {
        return Stream.of("left", "substation", "gsp")
                .flatMap(bindingId -> Stream.of(Side.values())
                        .flatMap(side -> Stream.of(1, 4)
                                .flatMap(shardCount -> Stream.of(false, true)
                                        .map(offerFirst -> Arguments.of(bindingId, side, shardCount, offerFirst)))));
    }

    @ParameterizedTest
    @MethodSource("listCongestionCases")
    void queueBuysReliefAtItsAskWithinTwoSeconds(String bindingId, Side side, int shardCount, boolean offerFirst) {
        TestGrid grid = describeTree(bindingId, shardCount).useDefaultPolicy().build();
        int sign = side.getDirection().getSign();
        int askPrice = ENERGY_PRICE + sign * 500;
        String sellerId = bindingId.equals("left") ? "e" : "c";
        grid.enrolDevice(TestGrid.createDevice("e", "left"));
        TestOrder order = TestOrder.of(side, 10_000).withSlots(1, 2).withLevel(ServiceLevel.GOLD);
        Runnable placeOffer = () -> grid.place(
                sellerId,
                TestOrder.of(side == Side.BUY ? Side.SELL : Side.BUY, 10_000)
                        .withSlots(1, 2)
                        .withLimitPrice(askPrice));
        Runnable placeQueue = () -> List.of("a", "b").forEach(id -> grid.place(id, order));

        (offerFirst ? placeOffer : placeQueue).run();
        grid.runPriceRounds();
        (offerFirst ? placeQueue : placeOffer).run();
        grid.runTicks(TICKS_IN_TWO_SECONDS);

        // The holdback hides the last watts of the excess until the gate.
        assertThat(sumFilledWh(grid, sellerId)).isGreaterThan(9900);
        grid.advanceTo(TestGrid.toSlotMillis(1));
        grid.advanceTo(TestGrid.toSlotMillis(2));
        assertThat(sumAmounts(grid, sellerId)).isEqualTo(-sign * 10_000L * askPrice);
        assertThat(sumFilledWh(grid, "a", "b")).isEqualTo(20_000);
        assertThat(sumAmounts(grid, "a", "b")).isEqualTo(sign * 10_000L * (ENERGY_PRICE + askPrice));
        grid.finishAudit();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void smallExpensiveOfferPricesOnlyItsOwnEnergy(int shardCount) {
        TestGrid grid = createCongestedTree(shardCount);
        grid.place("c", sell(100).withLimitPrice(50_000));
        grid.place("d", sell(3000).withLimitPrice(ASK_PRICE));
        grid.runTicks(TICKS_IN_TWO_SECONDS);

        assertThat(sumAmounts(grid, "d")).isEqualTo(-3000L * ASK_PRICE);
        assertThat(sumAmounts(grid, "b")).isEqualTo(3000L * ASK_PRICE + 100L * 50_000);
        grid.finishAudit();
    }

    @Test
    void cheapestOfferBehindTheLimitSellsOnlyTheExcess() {
        TestGrid grid = createCongestedTree(1);
        grid.place("e", sell(5000).withLimitPrice(2 * ASK_PRICE));
        grid.place("c", sell(20_000).withPower(40_000).withLimitPrice(ASK_PRICE));
        grid.runPriceRounds();

        assertThat(sumFilledWh(grid, "c")).isEqualTo(5000);
        assertThat(sumFilledWh(grid, "e")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"60000, 60000, 5000", "60001, 70000, 0", "12000, 11999, 0"})
    void reliefStaysInsideTheCapAndTheLimitPrice(int askPrice, int limitPrice, long expectedWh) {
        TestGrid grid = createCongestedTree(4);
        grid.amend("b", buy(5000).withLimitPrice(limitPrice));
        grid.place("c", sell(5000).withLimitPrice(askPrice));
        grid.runPriceRounds();

        assertThat(List.of(sumFilledWh(grid, "b"), sumFilledWh(grid, "c"))).containsOnly(expectedWh);
    }

    @Test
    void rankAndNotLimitPriceRationsRelief() {
        TestGrid grid = createCongestedTree(4);
        grid.place("d", buy(5000).withLevel(ServiceLevel.GOLD).withLimitPrice(ASK_PRICE));
        grid.runPriceRounds();
        grid.place("c", sell(4000).withLimitPrice(ASK_PRICE));
        grid.runPriceRounds();

        assertThat(sumFilledWh(grid, "d")).isEqualTo(4000);
    }

    @Test
    void holdbackAloneBuysNoRelief() {
        TestGrid grid = describeTree("left", 1).useDefaultPolicy().build();
        grid.place("a", buy(5000).withSlots(9, 9));
        grid.place("b", sell(5000).withSlots(9, 9).withLimitPrice(ASK_PRICE));
        grid.runPriceRounds();
        assertThat(sumFilledWh(grid, "a")).isLessThan(5000);

        grid.advanceTo(TestGrid.toSlotMillis(9));
        assertThat(sumAmounts(grid, "a")).isEqualTo(5000L * ENERGY_PRICE);
    }

    /** "a" fills the limit, "b" queues only to attract relief, and "c" would sell it. Together they have no net flow. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void cancelledBidGainsNoMoneyOnOneShard(int tickCount) {
        TestGrid grid = cancelBidAfter(1, tickCount);

        assertThat(sumAmounts(grid, "a", "b", "c"))
                .isEqualTo((sumFilledWh(grid, "a", "b") - sumFilledWh(grid, "c")) * ENERGY_PRICE);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 6, 8, 10, 12, 14})
    void saleStaysFirmIfTheBidIsCancelledBetweenShards(int tickCount) {
        assertThat(cancelBidAfter(4, tickCount).getEvents())
                .extracting(RecordedEvent::type)
                .doesNotContain(EventType.CURTAILED);
    }

    /** A cancel by "a" also withdraws the bid, because "b" then fills from the headroom that it frees. */
    @ParameterizedTest
    @CsvSource({"BUY, b", "BUY, a", "SELL, b", "SELL, a"})
    void withdrawnBidGainsMoneyAtMostOnceBetweenShards(Side side, String cancellingId) {
        long maxGainCount = 0;
        for (int tickCount = 2; tickCount <= 14; tickCount++) {
            TestGrid grid = createDelayedTree();
            long gainCount = 0;
            for (int slot = 1; slot <= 3; slot++) {
                gainCount += runWithdrawal(grid, side, slot, cancellingId, tickCount, 40_000) > 0 ? 1 : 0;
            }
            grid.finishAudit();
            maxGainCount = Math.max(maxGainCount, gainCount);
        }

        assertThat(maxGainCount).isEqualTo(1);
    }

    @Test
    void suspendedHomeDoesNotBlockTheBidOfAnotherFeeder() {
        TestGrid grid = createTreeWithSuspendedHome();
        placeInSlot(grid, "a", buy(5000), 2);
        grid.runPriceRounds();
        placeInSlot(grid, "b", buy(5000).withLevel(ServiceLevel.GOLD), 2);
        placeInSlot(grid, "d", buy(5000), 2);
        grid.runPriceRounds();
        placeInSlot(grid, "c", sell(5000).withLimitPrice(ASK_PRICE), 2);
        grid.runTicks(5 * TICKS_IN_TWO_SECONDS);

        assertThat(sumFilledWh(grid, "d")).isEqualTo(5000);
    }

    /** The unpaid premium of 2p falls to the limit of 1p in 48 slots. */
    @ParameterizedTest
    @CsvSource({"47, 0", "49, 5000"})
    void suspensionEndsWhenTheUnpaidPremiumIsWrittenOff(int slot, long expectedWh) {
        TestGrid grid = createTreeWithSuspendedHome();
        grid.setPrice("gsp", slot + 1, ENERGY_PRICE);
        grid.advanceTo(TestGrid.toSlotMillis(slot));
        placeInSlot(grid, "a", buy(5000), slot + 1);
        grid.runPriceRounds();
        placeInSlot(grid, "b", buy(5000), slot + 1);
        grid.runPriceRounds();
        placeInSlot(grid, "c", sell(5000).withLimitPrice(ASK_PRICE), slot + 1);
        grid.runTicks(5 * TICKS_IN_TWO_SECONDS);

        assertThat(sumFilledWh(grid, "b")).isEqualTo(expectedWh);
    }

    private static TestGrid createDelayedTree() {
        TestGrid grid = describeTree("substation", 4).build();
        grid.getNetwork().setPolicy(message -> List.of(MarketShard.TICK_MILLIS));
        return grid;
    }

    /** Returns a tree in which the home of "b" has left a premium of 2p unpaid. */
    private static TestGrid createTreeWithSuspendedHome() {
        for (int tickCount = 2; tickCount <= 14; tickCount++) {
            TestGrid grid = createDelayedTree();
            if (runWithdrawal(grid, Side.BUY, 1, "b", tickCount, 400) > 0) {
                return grid;
            }
        }
        throw new AssertionError("no tickCount from 2 to 14 cancels between the BID and BUY steps");
    }

    /** Cancels {@code tickCount} ticks after an offer of relief, and returns the homes' joint gain over the energy price. */
    private static long runWithdrawal(
            TestGrid grid, Side side, int slot, String cancellingId, int tickCount, int premiumPrice) {
        int sign = side.getDirection().getSign();
        long oldAmount = sumAmounts(grid, "a", "b", "c");
        for (String deviceId : List.of("a", "b")) {
            placeInSlot(grid, deviceId, TestOrder.of(side, 5000), slot);
            grid.runPriceRounds();
        }
        TestOrder offer = TestOrder.of(side == Side.BUY ? Side.SELL : Side.BUY, 5000);
        placeInSlot(grid, "c", offer.withLimitPrice(ENERGY_PRICE + sign * premiumPrice), slot);
        grid.runTicks(tickCount);
        grid.submit(cancellingId, Action.CANCEL, "slot-" + slot, null, Command.NO_QUOTE);
        grid.runPriceRounds();
        long importWh = sign * (sumFilledWh(grid, "a", "b") - sumFilledWh(grid, "c"));
        return importWh * ENERGY_PRICE - (sumAmounts(grid, "a", "b", "c") - oldAmount);
    }

    private static void placeInSlot(TestGrid grid, String deviceId, TestOrder order, int slot) {
        grid.submit(deviceId, Action.PLACE, "slot-" + slot, order.withSlots(slot, slot), Command.NO_QUOTE);
    }

    private static TestGrid cancelBidAfter(int shardCount, int tickCount) {
        TestGrid grid = createCongestedTree(shardCount);
        grid.getNetwork().setPolicy(message -> List.of(MarketShard.TICK_MILLIS));
        grid.place("c", sell(5000).withLimitPrice(50_000));
        grid.runTicks(tickCount);
        grid.cancel("b");
        grid.runPriceRounds();
        grid.finishAudit();
        return grid;
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6, 7, 8, 9})
    void queueIsServedAfterAPartitionDuringARound(int tickCount) {
        for (String isolatedId : List.of("left", "right")) {
            TestGrid grid = createCongestedTree(4);
            grid.getNetwork().setPolicy(message -> List.of(MarketShard.TICK_MILLIS));
            grid.place("c", sell(5000).withLimitPrice(ASK_PRICE));
            grid.runTicks(tickCount);
            grid.getNetwork().isolateMarket(isolatedId);
            grid.runPriceRounds();
            grid.getNetwork().clearFaults();
            grid.runPriceRounds();

            assertThat(sumFilledWh(grid, "b")).isEqualTo(5000);
            grid.finishAudit();
        }
    }
}
