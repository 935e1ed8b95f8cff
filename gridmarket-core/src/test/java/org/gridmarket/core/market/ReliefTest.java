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
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.Direction;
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

    /** Slot 2 has two offers, which together cover the buyer. */
    @ParameterizedTest
    @CsvSource({"left, 15000", "left, 20000", "substation, 15000", "gsp, 15000", "gsp, 20000"})
    void buyerTakesTheCheapestReliefOfItsWindow(String bindingId, int secondAskPrice) {
        TestGrid grid = describeTree(bindingId, 4)
                .addDevices("left", "dear", "first", "second")
                .build();
        grid.place("a", buy(10_000).withSlots(1, 2));
        grid.runPriceRounds();
        placeInSlot(grid, "dear", sell(5000).withLimitPrice(55_000), 1);
        placeInSlot(grid, "first", sell(2500).withLimitPrice(15_000), 2);
        placeInSlot(grid, "second", sell(2500).withLimitPrice(secondAskPrice), 2);

        grid.place("b", buy(5000).withSlots(1, 2));
        grid.runPriceRounds();

        assertThat(sumAmounts(grid, "b")).isEqualTo(2500L * (15_000 + secondAskPrice));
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

    /** The sell that relies on the buy in slot 5 is on a feeder that is cut off, so the derating of that slot stays pending. */
    @Test
    void pendingChangeInAnotherSlotDoesNotStopRelief() {
        TestGrid grid = describeTree("substation", 4)
                .addNode("third", "substation", 10_000)
                .addDevices("left", "e")
                .addDevices("third", "f")
                .assignShards(5)
                .build();
        grid.place("a", buy(5000));
        grid.runPriceRounds();
        grid.place("b", buy(5000));
        placeInSlot(grid, "e", buy(2000), 5);
        placeInSlot(grid, "f", sell(2000), 5);
        grid.apply(new Operation.SetLimit("substation", TestGrid.toSlotMillis(5), TestGrid.toSlotMillis(6), 10_000, 0));
        grid.runPriceRounds();
        grid.apply(new Operation.SetLimit("third", TestGrid.toSlotMillis(1), TestGrid.toSlotMillis(2), 0, 0));
        grid.runPriceRounds();
        grid.getNetwork().isolateMarket("third");
        grid.apply(new Operation.SetLimit("left", TestGrid.toSlotMillis(5), TestGrid.toSlotMillis(6), 0, 0));
        grid.runPriceRounds();

        grid.place("c", sell(5000).withLimitPrice(ASK_PRICE));
        grid.runPriceRounds();

        assertThat(grid.getChangeStatus("left").excessWatts()).isPositive();
        assertThat(sumAmounts(grid, "b")).isEqualTo(5000L * ASK_PRICE);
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

    @ParameterizedTest
    @ValueSource(strings = {"left", "substation", "gsp"})
    void ordersAboveADevicesRatingStartNoRelief(String bindingId) {
        TestGrid grid = describeTree(bindingId, 1).useDefaultPolicy().build();
        grid.enrolDevice(new Device("e", "home-e", "left", DeviceKind.BATTERY, 3500, 3500));
        TestOrder order = buy(7000).withPower(3500).withSlots(7, 10);
        for (String orderId : List.of("first", "second", "third")) {
            grid.submit("e", Action.PLACE, orderId, order.withLevel(ServiceLevel.GOLD), Command.NO_QUOTE);
        }
        grid.place("a", order.withLevel(ServiceLevel.BRONZE));
        grid.place("b", sell(5000).withSlots(7, 10).withLimitPrice(ASK_PRICE));
        grid.runPriceRounds();

        assertThat(sumFilledWh(grid, "b")).isZero();
    }

    /** "e" holds its whole rating in every slot of its window, so the rest of its energy is no demand. */
    @Test
    void orderAtItsFullPowerAddsNoExcess() {
        TestGrid grid = describeTree("left", 1).useDefaultPolicy().build();
        grid.enrolDevice(new Device("e", "home-e", "left", DeviceKind.BATTERY, 5000, 5000));
        grid.place("e", buy(15_000).withSlots(9, 10).withLevel(ServiceLevel.GOLD));
        grid.place("a", buy(4000).withPower(4000).withSlots(9, 10).withLevel(ServiceLevel.BRONZE));
        grid.place("b", sell(5000).withSlots(9, 10).withLimitPrice(ASK_PRICE));
        grid.runPriceRounds();

        assertThat(sumFilledWh(grid, "b")).isZero();
    }

    /** The two orders of "e" can take 6 kW together, so the excess is 6 kW and not 12 kW. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void queuedOrdersOfOneDeviceRequestItsRatingOnce(int slot) {
        TestGrid grid = describeTree("substation", 1).build();
        grid.enrolDevice(new Device("e", "home-e", "left", DeviceKind.BATTERY, 6000, 6000));
        grid.place("a", buy(5000).withSlots(slot, slot));
        grid.runPriceRounds();
        for (String orderId : List.of("first", "second")) {
            grid.submit("e", Action.PLACE, orderId, buy(3000).withSlots(slot, slot), Command.NO_QUOTE);
        }
        grid.runPriceRounds();

        assertThat(grid.getMarket("left").slots().get(slot).importFlow().queuedWatts())
                .isEqualTo(6000);
        assertThat(grid.getQueries("left")
                        .computeQueuedPower("left", "left")
                        .getWatts(Direction.IMPORT, TestGrid.toSlotMillis(slot)))
                .isEqualTo(6000);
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
    @ValueSource(ints = {2, 4, 6, 8, 10, 12, 14, 16, 18, 20})
    void saleStaysFirmIfTheBidIsCancelledBetweenShards(int tickCount) {
        assertThat(cancelBidAfter(4, tickCount).getEvents())
                .extracting(RecordedEvent::type)
                .doesNotContain(EventType.CURTAILED);
    }

    /** A cancel by "a" would also withdraw the bid, if "b" could fill from the headroom that it frees. */
    @ParameterizedTest
    @CsvSource({"BUY, b", "BUY, a", "BUY, c", "SELL, b", "SELL, a", "SELL, c"})
    void withdrawnBidGainsNoMoneyBetweenShards(Side side, String cancellingId) {
        long soldWh = 0;
        for (int tickCount = 2; tickCount <= 22; tickCount++) {
            TestGrid grid = createDelayedTree();
            for (int slot = 1; slot <= 3; slot++) {
                assertThat(runWithdrawal(grid, side, slot, cancellingId, tickCount, 40_000))
                        .as("tickCount %d", tickCount)
                        .isNotPositive();
            }
            soldWh += grid.listEvents("c").stream()
                    .filter(event -> event.type() == EventType.FILLED)
                    .mapToLong(RecordedEvent::filledWh)
                    .sum();
            grid.finishAudit();
        }
        assertThat(soldWh).as("relief sold over all timings").isPositive();
    }

    @Test
    void cancelByANeighbourLeavesLaterBidsValid() {
        for (int tickCount = 2; tickCount <= 22; tickCount++) {
            TestGrid grid = createDelayedTree();
            runWithdrawal(grid, Side.BUY, 1, "a", tickCount, 40_000);
            for (String deviceId : List.of("a", "b")) {
                placeInSlot(grid, deviceId, buy(5000), 2);
                grid.runPriceRounds();
            }
            placeInSlot(grid, "c", sell(5000).withLimitPrice(ASK_PRICE), 2);
            grid.runTicks(5 * TICKS_IN_TWO_SECONDS);

            assertThat(sumFilledWh(grid, "b")).as("tickCount %d", tickCount).isEqualTo(5000);
        }
    }

    /** The partition outlasts the parent's wait for the purchase. */
    @ParameterizedTest
    @CsvSource({"substation, left", "gsp, left", "gsp, substation"})
    void buyerPaysThePremiumAfterAShortPartition(String bindingId, String isolatedId) {
        for (int tickCount = 2; tickCount <= 40; tickCount++) {
            TestGrid grid = describeTree(bindingId, 4)
                    .addNode("far", bindingId, 100_000)
                    .addDevices("far", "e")
                    .build();
            for (String deviceId : List.of("a", "b")) {
                grid.place(deviceId, buy(5000));
                grid.runPriceRounds();
            }
            grid.getNetwork().setPolicy(message -> List.of(MarketShard.TICK_MILLIS));
            grid.place("e", sell(5000).withLimitPrice(ASK_PRICE));
            grid.runTicks(tickCount);
            grid.getNetwork().isolateMarket(isolatedId);
            grid.runPriceRounds();
            grid.getNetwork().clearFaults();
            grid.runTicks(10 * TICKS_IN_TWO_SECONDS);

            assertThat(sumAmounts(grid, "b")).as("tickCount %d", tickCount).isEqualTo(5000L * ASK_PRICE);
            grid.finishAudit();
        }
    }

    private static void placeFixedPower(TestGrid grid, String deviceId, Side side, long watts, int premiumPrice) {
        grid.enrolDevice(new Device(deviceId, "home-" + deviceId, "left", DeviceKind.BATTERY, watts, watts, watts));
        grid.place(deviceId, TestOrder.of(side, watts / 2).withLimitPrice(ENERGY_PRICE + premiumPrice));
    }

    /** The buyer takes exactly 5 kW. The first seller has 3 kW, and the second cannot sell only the remaining 2 kW. */
    @ParameterizedTest
    @CsvSource({"left, 1", "substation, 1", "substation, 4"})
    void minimumPowersLeaveNoSideWithoutTheOther(String bindingId, int shardCount) {
        TestGrid grid = describeTree(bindingId, shardCount).build();
        grid.place("a", buy(5000));
        grid.runPriceRounds();
        placeFixedPower(grid, "queued", Side.BUY, 5000, 0);
        placeFixedPower(grid, "buyer", Side.BUY, 5000, 9000);
        grid.runPriceRounds();
        grid.place("b", sell(1500).withLimitPrice(ASK_PRICE));
        placeFixedPower(grid, "seller", Side.SELL, 4000, 2001);
        grid.runPriceRounds();

        assertThat(sumFilledWh(grid, "b", "seller")).isEqualTo(sumFilledWh(grid, "buyer"));
        grid.finishAudit();
    }

    /** The same proportions, with each order above the limits. */
    @Test
    void unmatchedOfferDoesNotOverloadTheFeeder() {
        TestGrid grid = describeTree("left", 1).build();
        grid.setLimits("left", 1000, 1000);
        grid.runPriceRounds();
        placeFixedPower(grid, "waiting", Side.BUY, 5000, 0);
        placeFixedPower(grid, "buyer", Side.BUY, 5000, 9000);
        placeFixedPower(grid, "first", Side.SELL, 3000, 2000);
        placeFixedPower(grid, "second", Side.SELL, 4000, 2001);
        grid.runPriceRounds();

        assertThat(grid.getEvents()).extracting(RecordedEvent::type).doesNotContain(EventType.FILLED);
        grid.finishAudit();
    }

    @ParameterizedTest
    @CsvSource({"left, b", "substation, b", "substation, c"})
    void offerAboveTheExcessDoesNotBlockADearerOne(String bindingId, String sellerId) {
        TestGrid grid = describeTree(bindingId, 4).build();
        grid.place("a", buy(5000));
        grid.runPriceRounds();
        placeFixedPower(grid, "seller", Side.SELL, 10_000, 500);
        grid.place(sellerId, sell(2500).withLimitPrice(ASK_PRICE));
        placeFixedPower(grid, "buyer", Side.BUY, 4000, 9000);
        grid.runPriceRounds();

        assertThat(List.of(sumFilledWh(grid, "buyer"), sumFilledWh(grid, sellerId)))
                .containsOnly(2000L);
    }

    /** The small orders are the cheapest offers or the best bids, and fit into no total of the fixed powers. */
    @ParameterizedTest
    @CsvSource({"left, SELL, 1", "left, BUY, 1", "gsp, SELL, 1", "gsp, BUY, 1", "gsp, SELL, 100", "gsp, BUY, 100"})
    void smallOrdersDoNotBlockFixedPowersThatMatch(String bindingId, Side side, int orderCount) {
        TestGrid grid = describeTree(bindingId, 4).build();
        grid.place("a", buy(5000));
        grid.runPriceRounds();
        for (int index = 0; index < orderCount; index++) {
            grid.enrolDevice(TestGrid.createDevice("small-" + index, index % 2 == 0 ? "left" : "right"));
            grid.place(
                    "small-" + index,
                    side == Side.BUY ? buy(5).withLevel(ServiceLevel.GOLD) : sell(1).withLimitPrice(ASK_PRICE));
        }

        placeFixedPower(grid, "buyer", Side.BUY, 7000, 9000);
        placeFixedPower(grid, "seller", Side.SELL, 7000, 5000);
        grid.runPriceRounds();

        assertThat(List.of(sumAmounts(grid, "buyer"), -sumAmounts(grid, "seller")))
                .containsOnly(3500L * (ENERGY_PRICE + 5000));
        grid.finishAudit();
    }

    @ParameterizedTest
    @ValueSource(strings = {"left", "gsp"})
    void unusableOfferDoesNotBlockItsDeviceInAnotherSlot(String bindingId) {
        TestGrid grid = describeTree(bindingId, 4).addDevices("left", "e").build();
        grid.place("a", buy(10_000).withSlots(1, 2));
        grid.runPriceRounds();
        placeFixedPower(grid, "fixed", Side.BUY, 7000, 9000);
        placeInSlot(grid, "b", buy(1500), 2);

        placeInSlot(grid, "e", sell(500).withLimitPrice(ASK_PRICE), 1);
        placeInSlot(grid, "e", sell(1500).withLimitPrice(2 * ASK_PRICE), 2);
        grid.runPriceRounds();

        assertThat(sumFilledWh(grid, "b")).isEqualTo(1500);
        grid.finishAudit();
    }

    /** The 100 W that "a" leaves make the excess smaller than the buyer's minimum power. */
    @ParameterizedTest
    @ValueSource(strings = {"left", "substation", "gsp"})
    void unusableHeadroomDoesNotBlockAFixedPower(String bindingId) {
        TestGrid grid = describeTree(bindingId, 4).build();
        grid.place("a", buy(4950));
        grid.runPriceRounds();

        placeFixedPower(grid, "buyer", Side.BUY, 7000, 9000);
        placeFixedPower(grid, "seller", Side.SELL, 7000, 5000);
        grid.runPriceRounds();

        assertThat(List.of(sumFilledWh(grid, "buyer"), sumFilledWh(grid, "seller")))
                .containsOnly(3500L);
        grid.finishAudit();
    }

    /** Each bid fits the substation's remaining 5 kW, but the seller needs both. */
    @Test
    void matchingBidsMustFitTheirSubstationTogether() {
        TestGrid grid = describeTree("gsp", 4)
                .addNode("far", "gsp", 100_000)
                .addDevices("far", "e")
                .build();
        grid.setLimits("substation", 15_000, 15_000);
        grid.enrolDevice(new Device("seller", "home-seller", "far", DeviceKind.BATTERY, 8000, 8000, 8000));
        grid.place("a", buy(5000));
        grid.runPriceRounds();
        List.of("b", "d").forEach(deviceId -> grid.place(deviceId, buy(2000)));
        grid.place("e", buy(5000).withLimitPrice(ENERGY_PRICE));

        grid.place("seller", sell(4000).withLimitPrice(ASK_PRICE));
        grid.runPriceRounds();

        assertThat(sumFilledWh(grid, "seller")).isZero();
    }

    @Test
    void offerBelowTheBuyersMinimumJoinsADearerOne() {
        TestGrid grid = describeTree("substation", 4).build();
        grid.place("a", buy(5000));
        grid.runPriceRounds();
        grid.place("c", sell(100).withLimitPrice(ENERGY_PRICE + 500));
        grid.place("d", sell(2500).withLimitPrice(ASK_PRICE));
        placeFixedPower(grid, "buyer", Side.BUY, 4000, 9000);
        grid.runPriceRounds();

        assertThat(List.of(sumFilledWh(grid, "buyer"), sumFilledWh(grid, "c", "d")))
                .containsOnly(2000L);
    }

    @ParameterizedTest
    @CsvSource({"11000, 2500", "12000, 2000"})
    void rankDecidesBetweenTheOrdersOfAllFeeders(int goldLimitPrice, long expectedSilverWh) {
        TestGrid grid = createCongestedTree(4);
        grid.amend("b", buy(2500).withLevel(ServiceLevel.BRONZE));
        grid.place("e", buy(500).withLevel(ServiceLevel.GOLD).withLimitPrice(goldLimitPrice));
        grid.place("d", buy(2500));
        grid.runPriceRounds();
        grid.place("c", sell(2500).withLimitPrice(ASK_PRICE));
        grid.runPriceRounds();

        assertThat(sumFilledWh(grid, "d")).isEqualTo(expectedSilverWh);
    }

    private static TestGrid createDelayedTree() {
        TestGrid grid = describeTree("substation", 4).build();
        grid.getNetwork().setPolicy(message -> List.of(MarketShard.TICK_MILLIS));
        return grid;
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
