package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.ENERGY_PRICE;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Disturbs a relief round between shards at each of its ticks. "a" holds the substation's headroom, "buyer" queues and "c" sells. */
class InterruptedReliefTest {
    private static final int PREMIUM_PRICE = 40_000;
    private static final int CHEAP_PRICE = 1000;
    private static final int CHEAP_WH = 4000;
    private static final int ROUND_TICK_COUNT = 22;
    private static final int TICKS_PER_MINUTE = 60_000 / MarketShard.TICK_MILLIS;

    private static TestGrid createCongestedTree() {
        return createCongestedTree(10_000);
    }

    private static TestGrid createCongestedTree(int buyerMinWatts) {
        TestGrid grid = GridBuilder.describeTree(400_000, 10_000, 20_000)
                .set(Parameter.MAX_RELIEF_RENT, PREMIUM_PRICE)
                .assignShards(4)
                .build();
        grid.enrolDevice(new Device("buyer", "home-buyer", "left", DeviceKind.BATTERY, 10_000, 10_000, buyerMinWatts));
        grid.place("a", buy(5000));
        grid.runPriceRounds();
        grid.place("buyer", buy(5000));
        grid.runPriceRounds();
        return grid;
    }

    private static void offerRelief(TestGrid grid, int delayMillis) {
        grid.getNetwork().setPolicy(message -> List.of(delayMillis));
        grid.place("c", sell(5000).withLimitPrice(ENERGY_PRICE + PREMIUM_PRICE));
    }

    /** Returns what the device has paid above the energy price. */
    private static long sumPremiums(TestGrid grid, String deviceId) {
        return grid.listEvents(deviceId).stream()
                        .mapToLong(RecordedEvent::sumAmounts)
                        .sum()
                - grid.sumEnergyWh(deviceId) * ENERGY_PRICE;
    }

    private static Money sumSettlement(TestGrid grid) {
        return grid.listSettlement().stream().map(SettlementRow::money).reduce(Money.ZERO, Money::plus);
    }

    private static void assertPremiumIsFunded(Supplier<TestGrid> createGrid, Consumer<TestGrid> disturbRound) {
        assertPremiumIsFunded(createGrid, ROUND_TICK_COUNT, disturbRound);
    }

    private static void assertPremiumIsFunded(
            Supplier<TestGrid> createGrid, int maxTickCount, Consumer<TestGrid> disturbRound) {
        int saleCount = 0;
        for (int tickCount = 1; tickCount <= maxTickCount; tickCount++) {
            TestGrid grid = createGrid.get();
            offerRelief(grid, MarketShard.TICK_MILLIS);
            grid.runTicks(tickCount);
            disturbRound.accept(grid);
            grid.runTicks(TICKS_PER_MINUTE);

            assertThat(Stream.of("a", "b", "buyer")
                            .mapToLong(deviceId -> sumPremiums(grid, deviceId))
                            .sum())
                    .as("tickCount %d", tickCount)
                    .isGreaterThanOrEqualTo(-sumPremiums(grid, "c"));
            saleCount += sumPremiums(grid, "c") < 0 ? 1 : 0;
            grid.finishAudit();
        }
        assertThat(saleCount).as("timings with a sale").isPositive();
    }

    /** Returns the number of timings in which the binding market's rent account paid, and checks that no other account did. */
    private static int countRentPayments(Consumer<TestGrid> disturbRound) {
        int paymentCount = 0;
        for (int tickCount = 1; tickCount <= ROUND_TICK_COUNT; tickCount++) {
            TestGrid grid = createCongestedTree();
            offerRelief(grid, MarketShard.TICK_MILLIS);
            grid.runTicks(tickCount);
            disturbRound.accept(grid);
            grid.runTicks(TICKS_PER_MINUTE);

            long unpaidPremium = -sumPremiums(grid, "c") - sumPremiums(grid, "buyer");
            assertThat(sumPremiums(grid, "a")).isZero();
            assertThat(sumPremiums(grid, "buyer")).isBetween(0L, grid.sumEnergyWh("buyer") * PREMIUM_PRICE);
            assertThat(grid.listSettlement())
                    .allSatisfy(row -> assertThat(row.money().computeNetworkRent())
                            .isEqualTo(
                                    row.nodeId().equals("substation")
                                            ? row.money().rent()
                                            : BigInteger.ZERO)
                            .isEqualTo(row.money().unfundedPremium().negate()));
            assertThat(List.of(sumSettlement(grid), grid.getMarket("gsp").money()))
                    .as("tickCount %d", tickCount)
                    .map(money -> money.unfundedPremium().longValueExact())
                    .containsOnly(unpaidPremium);
            paymentCount += unpaidPremium > 0 ? 1 : 0;
            grid.finishAudit();
        }
        return paymentCount;
    }

    @ParameterizedTest
    @ValueSource(strings = {"left", "right", "substation"})
    void cancelDuringAPartitionGainsNoMoney(String isolatedId) {
        assertPremiumIsFunded(InterruptedReliefTest::createCongestedTree, grid -> {
            grid.getNetwork().isolateMarket(isolatedId);
            grid.runTicks(TICKS_PER_MINUTE);
            grid.cancel("buyer");
            grid.getNetwork().clearFaults();
        });
    }

    /** The seller needs all export capacity of its feeder, and the buyer takes no less than all of the offer. */
    @Test
    void neighbourCannotTakeTheCapacityOfACommittedOffer() {
        assertPremiumIsFunded(
                () -> {
                    TestGrid grid = createCongestedTree();
                    grid.setLimits("right", 20_000, 10_000);
                    grid.runPriceRounds();
                    return grid;
                },
                grid -> grid.place("d", sell(50)));
    }

    /** The buyer's feeder has no headroom in slot 2, so only a crossing can fill there. */
    @Test
    void crossingSkipsACommittedBuyer() {
        assertPremiumIsFunded(
                () -> {
                    TestGrid grid = createCongestedTree(0);
                    grid.apply(new Operation.SetLimit("left", toSlotMillis(2), toSlotMillis(3), 0, 0));
                    grid.runPriceRounds();
                    grid.amend("buyer", buy(5000).withSlots(1, 2));
                    grid.runPriceRounds();
                    return grid;
                },
                grid -> grid.place("b", sell(5000).withSlots(2, 2)));
    }

    /** So many orders of one device make the feeder regroup its rows, and one of them would take a part of the buyer's power. */
    @Test
    void reservationFollowsAnOrderToAnotherRow() {
        assertPremiumIsFunded(InterruptedReliefTest::createCongestedTree, grid -> {
            for (int index = 0; index < 15; index++) {
                grid.submit("a", Action.PLACE, "order-" + index, buy(50).withPower(100), Command.NO_QUOTE);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"left", "right", "substation"})
    void roundSurvivesALeaderChangeAStallAndAMove(String marketId) {
        assertPremiumIsFunded(
                InterruptedReliefTest::createCongestedTree,
                grid -> grid.getShard(marketId).changeLeader(0));
        assertPremiumIsFunded(InterruptedReliefTest::createCongestedTree, grid -> {
            grid.advanceClocks(0, 1500);
            grid.deliverMessages();
            grid.moveMarket(marketId, grid.getShard(marketId.equals("left") ? "substation" : "left"));
        });
    }

    /** At these delays, the echo on an idle link is often too old for an ordinary grant. */
    @ParameterizedTest
    @ValueSource(ints = {500, 750})
    void reliefTradesOnASlowLink(int delayMillis) {
        TestGrid grid = createCongestedTree();
        offerRelief(grid, delayMillis);
        grid.runTicks(TICKS_PER_MINUTE / 2);

        assertThat(List.of(sumPremiums(grid, "buyer"), -sumPremiums(grid, "c"))).containsOnly(5000L * PREMIUM_PRICE);
    }

    /** "b" frees allowance of the cut-off feeder in slot 2, which the buyer needs beside its relief in slot 1. */
    @Test
    void committedOrderFillsItsOtherSlotsDuringAPartition() {
        assertPremiumIsFunded(
                () -> {
                    TestGrid grid = createCongestedTree(0);
                    grid.place("b", buy(5000).withSlots(2, 2));
                    grid.runPriceRounds();
                    grid.amend("buyer", buy(8000).withSlots(1, 2));
                    grid.runPriceRounds();
                    return grid;
                },
                grid -> {
                    grid.getNetwork().isolateMarket("left");
                    grid.runPriceRounds();
                    grid.cancel("b");
                    grid.runPriceRounds();
                    assertThat(grid.getFlowWatts("left", 2)).isGreaterThan(5900);
                    grid.getNetwork().clearFaults();
                });
    }

    /** The first order would take the committed device's rating, and the second would raise its cost floor above the ask. */
    @Test
    void committedHomesPlaceOrdersDuringAPartition() {
        assertPremiumIsFunded(InterruptedReliefTest::createCongestedTree, grid -> {
            grid.getNetwork().isolateMarket("substation");
            grid.runPriceRounds();
            grid.amend("a", buy(4000));
            grid.submit("buyer", Action.PLACE, "second", buy(500).withPower(1000), Command.NO_QUOTE);
            grid.submit("c", Action.PLACE, "second", buy(500), Command.NO_QUOTE);
            grid.getNetwork().clearFaults();
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"gsp", "substation"})
    void allowanceMovesBetweenOtherFeedersWhileASellerIsCutOff(String parentId) {
        for (int tickCount = 1; tickCount <= 2 * ROUND_TICK_COUNT; tickCount++) {
            TestGrid grid = GridBuilder.describeTree(10_000, 100_000, 100_000)
                    .addNode("holder", parentId, 100_000)
                    .addNode("taker", parentId, 100_000)
                    .addDevices("holder", "e")
                    .addDevices("taker", "f")
                    .set(Parameter.MAX_RELIEF_RENT, PREMIUM_PRICE)
                    .assignShards(6)
                    .build();
            for (String deviceId : List.of("e", "b")) {
                grid.place(deviceId, buy(5000));
                grid.runPriceRounds();
            }
            offerRelief(grid, MarketShard.TICK_MILLIS);
            grid.runTicks(tickCount);
            grid.getNetwork().isolateMarket("right");

            grid.place("f", buy(2000).withLevel(ServiceLevel.GOLD).withLimitPrice(ENERGY_PRICE));
            grid.runPriceRounds();
            grid.amend("e", buy(3000));
            grid.runTicks(TICKS_PER_MINUTE / 4);

            assertThat(grid.sumEnergyWh("f")).as("tickCount %d", tickCount).isEqualTo(2000);
            grid.getNetwork().clearFaults();
            grid.runTicks(TICKS_PER_MINUTE / 4);
            assertThat(sumPremiums(grid, "b")).isPositive().isEqualTo(-sumPremiums(grid, "c"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"left", "substation"})
    void curtailmentInAnotherSlotLeavesThePremiumFunded(String nodeId) {
        assertPremiumIsFunded(
                () -> {
                    TestGrid grid = createCongestedTree();
                    grid.place("b", buy(2000).withSlots(3, 3));
                    grid.runPriceRounds();
                    return grid;
                },
                grid -> grid.apply(new Operation.SetLimit(nodeId, toSlotMillis(3), toSlotMillis(4), 1000, 10_000)));
    }

    /** The supply point binds, and "c" sells from outside the buyer's substation. */
    private static TestGrid createCongestedSupplyPoint() {
        TestGrid grid = new GridBuilder()
                .addNode("gsp", null, 10_000, 100_000)
                .addNode("substation", "gsp", 100_000)
                .addNode("left", "substation", 100_000)
                .addNode("right", "gsp", 100_000)
                .addDevices("left", "a", "buyer")
                .addDevices("right", "c")
                .set(Parameter.MAX_RELIEF_RENT, PREMIUM_PRICE)
                .assignShards(4)
                .build();
        for (String deviceId : List.of("a", "buyer")) {
            grid.place(deviceId, buy(5000));
            grid.runPriceRounds();
        }
        return grid;
    }

    /** A lower export limit leaves a parent with an excess until its children have returned their unsold allowance. */
    @ParameterizedTest
    @CsvSource({
        "gsp, 10000, 10000",
        "substation, 20000, 100000",
        "substation, 100000, 0",
        "left, 20000, 0",
        "right, 0, 10000"
    })
    void deratingThatTheTradeFitsLeavesThePremiumFunded(String nodeId, int importWatts, int exportWatts) {
        assertPremiumIsFunded(
                InterruptedReliefTest::createCongestedSupplyPoint,
                2 * ROUND_TICK_COUNT,
                grid -> grid.setLimits(nodeId, importWatts, exportWatts));
    }

    @Test
    void cancelCostsNoMoreThanItsDecisionStates() {
        int chargedCount = 0;
        for (int tickCount = 1; tickCount <= ROUND_TICK_COUNT; tickCount++) {
            TestGrid grid = createCongestedTree();
            offerRelief(grid, MarketShard.TICK_MILLIS);
            grid.runTicks(tickCount);
            long maxCharge = grid.cancel("buyer").maxLaterCharge();
            long premium = sumPremiums(grid, "buyer");
            grid.runTicks(TICKS_PER_MINUTE);

            // The supply has one price, so the reversal of the energy loses nothing.
            assertThat(maxCharge).as("tickCount %d", tickCount).isIn(0L, 5000L * PREMIUM_PRICE);
            assertThat(sumPremiums(grid, "buyer") - premium)
                    .as("tickCount %d", tickCount)
                    .isIn(0L, maxCharge);
            chargedCount += sumPremiums(grid, "buyer") > premium ? 1 : 0;
        }
        assertThat(chargedCount).as("timings with a charge").isPositive();
    }

    /** The cancel of "a" frees headroom, which a buyer that had lost its commitment would book instead of the relief. */
    @Test
    void higherRatingWithdrawsNoCommitment() {
        for (int tickCount = 1; tickCount <= ROUND_TICK_COUNT; tickCount++) {
            TestGrid grid = createCongestedTree();
            offerRelief(grid, MarketShard.TICK_MILLIS);
            grid.runTicks(tickCount);
            grid.apply(new Operation.ChangeDevice("left", "buyer", 11_000L, null, null, null));
            grid.cancel("a");
            grid.runTicks(40);

            assertThat(grid.listEvents("buyer").stream().flatMap(event -> event.changes().stream()))
                    .as("tickCount %d", tickCount)
                    .allMatch(change -> change.kind() == FillKind.FILL);
        }
    }

    /** The supply price falls to 0 around the cancel, so the reversal of the sold energy loses all of its price. */
    @Test
    void unfundedPremiumShowsWhatNewSupplyAddsAboveTheStatedMaximum() {
        int cappedCount = 0;
        for (int tickCount = 1; tickCount <= ROUND_TICK_COUNT; tickCount++) {
            TestGrid grid = createCongestedTree();
            offerRelief(grid, MarketShard.TICK_MILLIS);
            grid.runTicks(tickCount);
            grid.setPrice("gsp", 1, 0);
            long maxCharge = grid.cancel("buyer").maxLaterCharge();
            grid.runTicks(TICKS_PER_MINUTE);

            if (maxCharge > 0 && grid.sumEnergyWh("c") < 0) {
                Money money = sumSettlement(grid);
                long unfundedAmount = money.unfundedPremium().longValueExact();
                assertThat(sumPremiums(grid, "buyer")).isEqualTo(maxCharge);
                assertThat(money.rent().longValueExact()).isEqualTo(-unfundedAmount);
                assertThat(unfundedAmount).isIn(0L, 5000L * ENERGY_PRICE);
                assertThat(money.paidToSupply().longValueExact()).isEqualTo(unfundedAmount);
                cappedCount += Long.signum(unfundedAmount);
            }
        }
        assertThat(cappedCount).as("timings with a capped charge").isPositive();
    }

    @Test
    void rentAccountPaysIfADeratingPreventsThePurchase() {
        assertThat(countRentPayments(grid -> grid.setLimits("left", 10_000, 20_000)))
                .isPositive();
    }

    @Test
    void rentAccountPaysIfTheSlotEndsBeforeThePurchase() {
        assertThat(countRentPayments(grid -> {
                    grid.getNetwork().isolateMarket("left");
                    grid.runPriceRounds();
                    grid.advanceTo(toSlotMillis(2));
                    grid.getNetwork().clearFaults();
                }))
                .isPositive();
    }

    /** The derating stops the purchase at the buyer's feeder, at the round's market, or above it. A partition delays one side. */
    @ParameterizedTest
    @CsvSource({"left, gsp", "substation, gsp", "gsp, left", "substation, right"})
    void unboughtEnergyIsReversedOnTheSupplyCurve(String deratedId, String isolatedId) {
        assertSupplyIsSolvent(grid -> {
            grid.getNetwork().isolateMarket(isolatedId);
            grid.setLimits(deratedId, deratedId.equals("left") ? 10_000 : 4000, 20_000);
            grid.runTicks(TICKS_PER_MINUTE / 4);
            grid.getNetwork().clearFaults();
        });
    }

    /** The cut-off seller keeps the lower export limit pending for longer than a step's timeout. */
    @Test
    void saleThatIsAnsweredLateDuringADeratingIsSettled() {
        assertSupplyIsSolvent(grid -> {
            grid.getNetwork().isolateMarket("right");
            grid.setLimits("substation", 10_000, 7000);
            grid.setLimits("left", 10_000, 20_000);
            grid.runTicks(TICKS_PER_MINUTE / 4);
            grid.getNetwork().clearFaults();
        });
    }

    @Test
    void energyBeforeALatePurchaseIsReversedOnTheSupplyCurve() {
        assertSupplyIsSolvent(InterruptedReliefTest::isolateBuyerForHalfOfTheSlot);
    }

    /** No feeder learns that the sale is unbought while it can still trade in the slot. */
    @Test
    void supplySpreadPaysTheLossOnEnergyIfTheSlotEndsBeforeThePurchase() {
        int lossCount = 0;
        for (int tickCount = 1; tickCount <= ROUND_TICK_COUNT; tickCount++) {
            TestGrid grid = createCongestedTreeWithCheapTranche();
            long boughtAmount = sumSettlement(grid).paidToSupply().longValueExact();
            offerRelief(grid, MarketShard.TICK_MILLIS);
            grid.runTicks(tickCount);
            grid.getNetwork().isolateMarket("left");
            grid.runPriceRounds();
            grid.advanceTo(toSlotMillis(2));
            grid.getNetwork().clearFaults();
            grid.runTicks(TICKS_PER_MINUTE);

            long soldWh = -grid.sumEnergyWh("c");
            if (soldWh > 0 && grid.sumEnergyWh("b") == 0) {
                lossCount++;
                long cost = computeMeritOrderCost(grid);
                Money money = sumSettlement(grid);
                assertThat(List.of(money.paidToSupply(), money.supplySpread(), money.unfundedPremium()))
                        .as("tickCount %d", tickCount)
                        .map(BigInteger::longValueExact)
                        .containsExactly(cost, boughtAmount - soldWh * ENERGY_PRICE - cost, soldWh * PREMIUM_PRICE);
            }
        }
        assertThat(lossCount).as("timings with an unbought sale").isPositive();
    }

    private static long computeMeritOrderCost(TestGrid grid) {
        long importWh = Stream.of("a", "b", "c").mapToLong(grid::sumEnergyWh).sum();
        long cheapWh = Math.min(importWh, CHEAP_WH);
        return cheapWh * CHEAP_PRICE + (importWh - cheapWh) * ENERGY_PRICE;
    }

    private static long computeSupplySurplus(TestGrid grid) {
        Money money = sumSettlement(grid);
        return money.paidToSupply().add(money.supplySpread()).longValueExact() - computeMeritOrderCost(grid);
    }

    /** The round must not use up what "a" has paid above the merit-order cost. */
    private static void assertSupplyIsSolvent(Consumer<TestGrid> disturbRound) {
        int unfundedCount = 0;
        for (int tickCount = 1; tickCount <= ROUND_TICK_COUNT; tickCount++) {
            TestGrid grid = createCongestedTreeWithCheapTranche();
            long oldSurplus = computeSupplySurplus(grid);
            offerRelief(grid, MarketShard.TICK_MILLIS);
            grid.runTicks(tickCount);
            disturbRound.accept(grid);
            grid.runTicks(TICKS_PER_MINUTE);

            // Each market rounds its part of the tranche edge.
            assertThat(computeSupplySurplus(grid))
                    .as("tickCount %d", tickCount)
                    .isGreaterThanOrEqualTo(oldSurplus - 4L * ENERGY_PRICE);
            unfundedCount += sumSettlement(grid).unfundedPremium().signum();
            grid.finishAudit();
        }
        assertThat(unfundedCount).as("timings with an unfunded premium").isPositive();
    }

    @ParameterizedTest
    @CsvSource({"MAX_RELIEF_RENT, 0", "PRICE_CAP, 20000", "GATE_SECONDS, 1800", "HOLDBACK_PERMILLE, 300"})
    void changedParameterLeavesThePremiumFunded(Parameter parameter, long value) {
        assertPremiumIsFunded(InterruptedReliefTest::createCongestedTree, grid -> setParameter(grid, parameter, value));
    }

    private static void setParameter(TestGrid grid, Parameter parameter, long value) {
        MarketParameters parameters = grid.getQueries("left").getParameters();
        grid.apply(new Operation.Configure(parameters.withValues(Map.of(parameter.getKey(), value))));
    }

    @ParameterizedTest
    @CsvSource({"10000, 0", "20000, 400000"})
    void republishedSupplyLeavesThePremiumFunded(int price, int watts) {
        assertPremiumIsFunded(
                InterruptedReliefTest::createCongestedTree,
                grid -> grid.publishSupply("gsp", toSlotMillis(1), toSlotMillis(2), new Tranche(price, watts)));
    }

    @Test
    void removalIsImmediateAndStopsFills() {
        String deviceId = "buyer";
        assertPremiumIsFunded(InterruptedReliefTest::createCongestedTree, grid -> {
            grid.apply(new Operation.RemoveDevices(
                    grid.getDevice(deviceId).device().feederId(), List.of(deviceId)));
            assertThat(grid.getDevice(deviceId).removed()).isTrue();
            int eventCount = grid.listEvents(deviceId).size();
            grid.runTicks(ROUND_TICK_COUNT);
            assertThat(grid.listEvents(deviceId).stream().skip(eventCount))
                    .noneMatch(event -> event.type() == EventType.FILLED);
        });
    }

    /** "buyer" holds 4 kW that the sale of "b" on its feeder offsets, and queues for another 6 kW. */
    private static TestGrid createCongestedTreeWithOffset() {
        TestGrid grid = GridBuilder.describeTree(400_000, 10_000, 20_000)
                .set(Parameter.MAX_RELIEF_RENT, PREMIUM_PRICE)
                .assignShards(4)
                .build();
        grid.enrolDevice(new Device("buyer", "home-buyer", "left", DeviceKind.BATTERY, 10_000, 10_000));
        grid.place("b", sell(2000));
        grid.runPriceRounds();
        for (String deviceId : List.of("d", "buyer")) {
            grid.place(deviceId, buy(5000));
            grid.runPriceRounds();
        }
        return grid;
    }

    @Test
    void offsetOnTheBuyersFeederLeavesThePremiumFunded() {
        assertPremiumIsFunded(InterruptedReliefTest::createCongestedTreeWithOffset, grid -> {});
    }

    /** The purchase keeps the allowance that its sale has freed, and the fills that rely on "b" are then curtailed and refunded. */
    @Test
    void removalOfAThirdDeviceLeavesThePremiumFunded() {
        for (int tickCount = 1; tickCount <= ROUND_TICK_COUNT; tickCount++) {
            TestGrid grid = createCongestedTreeWithOffset();
            offerRelief(grid, MarketShard.TICK_MILLIS);
            grid.runTicks(tickCount);
            grid.apply(new Operation.RemoveDevices("left", List.of("b")));
            grid.runTicks(TICKS_PER_MINUTE);

            Money money = sumSettlement(grid);
            assertThat(sumPremiums(grid, "c")).isNegative();
            assertThat(money.unfundedPremium()).as("tickCount %d", tickCount).isZero();
            assertThat(money.releaseMargin().longValueExact())
                    .isEqualTo(sumPremiums(grid, "buyer") + sumPremiums(grid, "c"))
                    .isBetween(-2000L * PREMIUM_PRICE, 0L);
            grid.finishAudit();
        }
    }

    /** Without "b", the buyer's feeder can carry no import. Neither the buyer nor "b" pays for that. */
    @Test
    void rentAccountPaysIfARemovalLeavesNoCapacityForThePurchase() {
        int paymentCount = 0;
        for (int tickCount = 1; tickCount <= ROUND_TICK_COUNT; tickCount++) {
            TestGrid grid = GridBuilder.describeTree(400_000, 10_000, 20_000)
                    .set(Parameter.MAX_RELIEF_RENT, PREMIUM_PRICE)
                    .assignShards(4)
                    .build();
            grid.setLimits("left", 0, 20_000);
            grid.enrolDevice(new Device("e", "home-e", "right", DeviceKind.BATTERY, 20_000, 20_000));
            grid.place("b", sell(2000));
            grid.runPriceRounds();
            grid.place("e", buy(7000).withPower(14_000));
            grid.runPriceRounds();
            grid.place("a", buy(2000));
            grid.runPriceRounds();
            offerRelief(grid, MarketShard.TICK_MILLIS);
            grid.runTicks(tickCount);
            grid.apply(new Operation.RemoveDevices("left", List.of("b")));
            grid.runTicks(TICKS_PER_MINUTE);

            Money money = sumSettlement(grid);
            assertThat(grid.sumEnergyWh("a")).isZero();
            assertThat(List.of(sumPremiums(grid, "a"), sumPremiums(grid, "b"))).containsOnly(0L);
            assertThat(money.unfundedPremium().subtract(money.releaseMargin()).longValueExact())
                    .as("tickCount %d", tickCount)
                    .isEqualTo(-sumPremiums(grid, "c") - sumPremiums(grid, "e"));
            paymentCount += money.unfundedPremium().signum();
            grid.finishAudit();
        }
        assertThat(paymentCount).isPositive();
    }

    /** The derating prevents some purchases. A funded premium returns to the release margin, which refunds a curtailed buyer. */
    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true"})
    void removedSellerRepaysOnlyAnUnfundedPremiumToTheRentAccount(boolean isDerated, boolean isEnrolledAgain) {
        int unfundedCount = 0;
        for (int tickCount = 1; tickCount <= ROUND_TICK_COUNT; tickCount++) {
            TestGrid grid = createCongestedTree();
            offerRelief(grid, MarketShard.TICK_MILLIS);
            grid.runTicks(tickCount);
            if (isDerated) {
                grid.setLimits("left", 10_000, 20_000);
            }
            grid.runTicks(TICKS_PER_MINUTE);
            unfundedCount += sumSettlement(grid).unfundedPremium().signum();

            grid.getShard("right").restart();
            if (isEnrolledAgain) {
                // This buy relies on the sale, which is therefore released only after the enrolment.
                grid.place("d", buy(5000));
                grid.runTicks(TICKS_PER_MINUTE);
            }
            grid.apply(new Operation.RemoveDevices("right", List.of("c")));
            if (isEnrolledAgain) {
                grid.enrolDevice(TestGrid.createDevice("c", "right"));
                Stream.of("d", "buyer").forEach(grid::cancel);
            }
            grid.runTicks(TICKS_PER_MINUTE);

            assertThat(grid.sumEnergyWh("c")).isZero();
            Money money = sumSettlement(grid);
            assertThat(List.of(money.unfundedPremium(), money.computeNetworkRent()))
                    .as("tickCount %d", tickCount)
                    .containsOnly(BigInteger.ZERO);
            grid.finishAudit();
        }
        assertThat(unfundedCount > 0).isEqualTo(isDerated);
    }

    @Test
    void cancelIsDecidedWhileAPartitionInterruptsTheRound() {
        for (int tickCount = 1; tickCount <= ROUND_TICK_COUNT; tickCount++) {
            TestGrid grid = createInterruptedRound(tickCount);
            assertThat(List.of("buyer", "c"))
                    .as("tickCount %d", tickCount)
                    .map(deviceId -> grid.cancel(deviceId).type())
                    .containsOnly(EventType.CANCELLED);
        }
    }

    /** Returns the amounts of the device's releases of no power, except rebates. */
    private static List<Long> listCharges(TestGrid grid, String deviceId) {
        return grid.listEvents(deviceId).stream()
                .flatMap(event -> event.changes().stream())
                .filter(change -> change.kind() == FillKind.RELEASE && change.watts() == 0 && !change.isRebate())
                .map(RecordedEvent.Change::amount)
                .toList();
    }

    /** The order moves to a free slot, or to the last second of the running one, or is cancelled. */
    @ParameterizedTest
    @ValueSource(strings = {"move", "expire", "cancel"})
    void withdrawnBidPaysOnlyThePremiumAndOnlyAfterASale(String change) {
        int chargedCount = 0;
        for (int tickCount = 1; tickCount <= ROUND_TICK_COUNT; tickCount++) {
            TestGrid grid = createInterruptedRound(tickCount);
            if (grid.sumEnergyWh("buyer") > 0) {
                continue;
            }
            switch (change) {
                case "move" -> grid.amend("buyer", buy(5000).withSlots(2, 2));
                case "expire" ->
                    grid.amend("buyer", buy(1).withLimitPrice(0).withWindow(0, grid.getMarketMillis() + 1000));
                default -> grid.cancel("buyer");
            }
            grid.advanceTo(grid.getMarketMillis() + 5000);
            grid.getNetwork().clearFaults();
            grid.runTicks(TICKS_PER_MINUTE);

            boolean hasSale = grid.sumEnergyWh("c") < 0;
            assertThat(listCharges(grid, "buyer"))
                    .as("tickCount %d", tickCount)
                    .isEqualTo(hasSale ? List.of(5000L * PREMIUM_PRICE) : List.of());
            assertThat(grid.getFlowWatts("left", 1)).isEqualTo(10_000);
            assertThat(grid.getDevice("buyer").orders()).hasSize(change.equals("move") ? 1 : 0);
            chargedCount += hasSale ? 1 : 0;
            grid.finishAudit();
        }
        assertThat(chargedCount).as("timings with a charge").isPositive();
    }

    /** Export is congested, so the queued seller "b" bids for the relief of "c". No fault delays the round. */
    @Test
    void cancelledSellOrderIsListedUntilItPaysAPremiumWithinItsLimitPrice() {
        int premiumPrice = 2000;
        int chargedCount = 0;
        for (int tickCount = 1; tickCount <= ROUND_TICK_COUNT; tickCount++) {
            TestGrid grid = GridBuilder.describeTree(400_000, 10_000, 20_000)
                    .set(Parameter.MAX_RELIEF_RENT, PREMIUM_PRICE)
                    .assignShards(4)
                    .build();
            for (String deviceId : List.of("a", "b")) {
                grid.place(deviceId, sell(5000).withLimitPrice(ENERGY_PRICE - premiumPrice));
                grid.runPriceRounds();
            }
            grid.getNetwork().setPolicy(message -> List.of(MarketShard.TICK_MILLIS));
            grid.place("c", buy(5000).withLimitPrice(ENERGY_PRICE - premiumPrice));
            grid.runTicks(tickCount);
            grid.cancel("b");
            boolean isListed = !grid.getDevice("b").orders().isEmpty();
            grid.runTicks(TICKS_PER_MINUTE);

            if (!listCharges(grid, "b").isEmpty()) {
                chargedCount++;
                assertThat(grid.listEvents("b"))
                        .map(RecordedEvent::type)
                        .containsExactly(EventType.ACCEPTED, EventType.CANCELLED, EventType.RELEASED);
                assertThat(grid.listEvents("b")).allMatch(event -> event.pendingReleaseWh() == 0);
                assertThat(listCharges(grid, "b")).containsExactly(-sumPremiums(grid, "c"));
                assertThat(sumPremiums(grid, "b")).isEqualTo(grid.sumEnergyWh("c") * premiumPrice);
                assertThat(isListed).as("tickCount %d", tickCount).isTrue();
                assertThat(grid.getDevice("b").orders()).isEmpty();
            }
            grid.finishAudit();
        }
        assertThat(chargedCount).as("timings with a charge").isPositive();
    }

    /** "b" queues. A sale lowers the import into the cheap tranche, so its energy is worth less than the seller got. */
    private static TestGrid createCongestedTreeWithCheapTranche() {
        TestGrid grid = GridBuilder.describeTree(400_000, 10_000, 20_000)
                .set(Parameter.MAX_RELIEF_RENT, PREMIUM_PRICE)
                .assignShards(4)
                .build();
        grid.publishSupply(
                "gsp",
                toSlotMillis(1),
                toSlotMillis(2),
                new Tranche(CHEAP_PRICE, 2 * CHEAP_WH),
                new Tranche(ENERGY_PRICE, 400_000));
        for (String deviceId : List.of("a", "b")) {
            grid.runPriceRounds();
            grid.place(deviceId, buy(5000));
        }
        grid.runPriceRounds();
        return grid;
    }

    @Test
    void withdrawnBidAlsoPaysTheLossOnTheSoldEnergy() {
        int chargedCount = 0;
        for (int tickCount = 1; tickCount <= ROUND_TICK_COUNT; tickCount++) {
            TestGrid grid = createCongestedTreeWithCheapTranche();
            createInterruptedRound(grid, tickCount);
            grid.cancel("b");
            grid.getNetwork().clearFaults();
            grid.runTicks(TICKS_PER_MINUTE);

            if (!listCharges(grid, "b").isEmpty()) {
                chargedCount++;
                assertThat(listCharges(grid, "b").get(0))
                        .as("tickCount %d", tickCount)
                        .isGreaterThan(-grid.sumEnergyWh("c") * PREMIUM_PRICE);
                assertThat(sumSettlement(grid).computeNetworkRent()).isZero();
            }
        }
        assertThat(chargedCount).as("timings with a charge").isPositive();
    }

    @Test
    void amendmentsThatStillFitTradeAndPayNothingMore() {
        for (int tickCount = 1; tickCount <= ROUND_TICK_COUNT; tickCount++) {
            TestGrid grid = createInterruptedRound(tickCount);
            grid.amend("buyer", buy(5000).withLevel(ServiceLevel.GOLD));
            grid.amend("c", sell(6000).withLimitPrice(ENERGY_PRICE + PREMIUM_PRICE));
            grid.getNetwork().clearFaults();
            grid.runTicks(TICKS_PER_MINUTE);

            assertThat(List.of(sumPremiums(grid, "buyer"), -sumPremiums(grid, "c")))
                    .as("tickCount %d", tickCount)
                    .containsOnly(5000L * PREMIUM_PRICE);
            assertThat(grid.sumEnergyWh("buyer")).isEqualTo(5000);
        }
    }

    @Test
    void withdrawnBidPaysNothingIfAnotherOrderBuysTheRelief() {
        for (int tickCount = 1; tickCount <= ROUND_TICK_COUNT; tickCount++) {
            TestGrid grid = createInterruptedRound(createCongestedTree(0), tickCount);
            if (grid.sumEnergyWh("buyer") == 0) {
                grid.place("b", buy(5000));
                grid.cancel("buyer");
                grid.getNetwork().clearFaults();
                grid.runTicks(TICKS_PER_MINUTE);

                assertThat(listCharges(grid, "buyer"))
                        .as("tickCount %d", tickCount)
                        .isEmpty();
                assertThat(sumPremiums(grid, "b")).isEqualTo(5000L * PREMIUM_PRICE);
            }
        }
    }

    /** The buyer takes no less than 10 kW, of which "c" offers 7 kW and "e" 3 kW, on the same feeder or another. */
    @ParameterizedTest
    @CsvSource({"right, false", "far, true"})
    void withdrawnOfferPaysForTheSalesThatItLeavesBelowAMinimumPower(String feederId, boolean expectsCharge) {
        int chargedCount = 0;
        for (int tickCount = 1; tickCount <= 3 * ROUND_TICK_COUNT; tickCount++) {
            TestGrid grid = GridBuilder.describeTree(10_000, 100_000, 100_000)
                    .addNode("other", "gsp", 100_000)
                    .addNode("far", "other", 100_000)
                    .addDevices(feederId, "e")
                    .set(Parameter.MAX_RELIEF_RENT, PREMIUM_PRICE)
                    .assignShards(6)
                    .build();
            grid.enrolDevice(new Device("buyer", "home-buyer", "left", DeviceKind.BATTERY, 10_000, 10_000, 10_000));
            for (String deviceId : List.of("a", "buyer")) {
                grid.place(deviceId, buy(5000));
                grid.runPriceRounds();
            }
            grid.getNetwork().setPolicy(message -> List.of(MarketShard.TICK_MILLIS));
            TestOrder offer = sell(3500).withLimitPrice(ENERGY_PRICE + PREMIUM_PRICE);
            grid.place("c", offer);
            grid.place("e", offer.withEnergy(1500));
            grid.runTicks(tickCount);
            grid.cancel("e");
            grid.runTicks(TICKS_PER_MINUTE);

            boolean isStranded = grid.sumEnergyWh("c") < 0 && grid.sumEnergyWh("buyer") == 0;
            assertThat(listCharges(grid, "e"))
                    .as("tickCount %d", tickCount)
                    .isEqualTo(isStranded ? List.of(3500L * PREMIUM_PRICE) : List.of());
            assertThat(listCharges(grid, "buyer")).isEmpty();
            chargedCount += isStranded ? 1 : 0;
            grid.finishAudit();
        }
        assertThat(chargedCount > 0).isEqualTo(expectsCharge);
    }

    private static TestGrid createInterruptedRound(int tickCount) {
        return createInterruptedRound(createCongestedTree(), tickCount);
    }

    private static TestGrid createInterruptedRound(TestGrid grid, int tickCount) {
        offerRelief(grid, MarketShard.TICK_MILLIS);
        grid.runTicks(tickCount);
        grid.getNetwork().isolateMarket("substation");
        grid.runTicks(TICKS_PER_MINUTE);
        return grid;
    }

    @Test
    void cancelledBidStaysLiveOnlyUntilItsSlotEnds() {
        int liveCount = 0;
        for (int tickCount = 1; tickCount <= ROUND_TICK_COUNT; tickCount++) {
            TestGrid grid = createInterruptedRound(tickCount);
            grid.amend("buyer", buy(5000).withSlots(1, 3).withLimitPrice(0));
            boolean hasFills = grid.cancel("buyer").filledWh() > 0;
            liveCount += hasFills ? 0 : grid.getDevice("buyer").orders().size();
            assertThat(grid.submit("c", Action.PLACE, "later", sell(1000).withSlots(2, 2), Command.NO_QUOTE)
                            .filledWh())
                    .isEqualTo(1000);
            grid.advanceThroughGates(2);

            assertThat(grid.getDevice("buyer").orders()).isEmpty();
        }
        assertThat(liveCount).as("timings with a committed bid").isPositive();
    }

    /** Market time advances by a second in each tick, so the purchase always starts after the sale. */
    @ParameterizedTest
    @CsvSource({"30000, true", "20000, false"})
    void buyerInTheRunningSlotFundsTheSecondsBeforeItsFill(int maxPremiumPrice, boolean expectsSale) {
        TestGrid grid = createCongestedTree(0);
        grid.amend("buyer", buy(5000).withLimitPrice(ENERGY_PRICE + maxPremiumPrice));
        grid.advanceThroughGates(1);
        grid.getNetwork().setPolicy(message -> List.of(MarketShard.TICK_MILLIS));
        grid.place("c", sell(5000).withPower(7200).withLimitPrice(ENERGY_PRICE + 20_000));

        for (int tick = 0; tick < TICKS_PER_MINUTE; tick++) {
            grid.advanceClocks(1000, 0);
            grid.runTicks(1);
        }

        assertThat(sumPremiums(grid, "c") < 0).isEqualTo(expectsSale);
        // The buyer's price is rounded up to a whole unit.
        assertThat(sumPremiums(grid, "buyer") + sumPremiums(grid, "c")).isBetween(0L, grid.sumEnergyWh("buyer"));
        grid.finishAudit();
    }

    @Test
    void latePurchaseFundsThePremiumUpToTheCap() {
        assertPremiumIsFunded(
                () -> {
                    TestGrid grid = createCongestedTree();
                    setParameter(grid, Parameter.MAX_RELIEF_RENT, 2L * PREMIUM_PRICE);
                    return grid;
                },
                InterruptedReliefTest::isolateBuyerForHalfOfTheSlot);
    }

    /** The derating makes the substation drop a purchase that arrives after the supply point has closed the round. */
    @Test
    void reservationEndsAtOnceIfALatePurchaseIsDropped() {
        for (int tickCount = 1; tickCount <= 2 * ROUND_TICK_COUNT; tickCount++) {
            TestGrid grid = GridBuilder.describeTree(10_000, 100_000, 100_000)
                    .addNode("far", "gsp", 100_000)
                    .addDevices("far", "e")
                    .set(Parameter.MAX_RELIEF_RENT, PREMIUM_PRICE)
                    .assignShards(5)
                    .build();
            for (String deviceId : List.of("a", "b")) {
                grid.place(deviceId, buy(5000));
                grid.runPriceRounds();
            }
            grid.getNetwork().setPolicy(message -> List.of(MarketShard.TICK_MILLIS));
            grid.place("e", sell(5000).withLimitPrice(ENERGY_PRICE + PREMIUM_PRICE));
            grid.runTicks(tickCount);
            grid.getNetwork().isolateMarket("substation");
            grid.setLimits("substation", 5000, 100_000);
            grid.runPriceRounds();

            grid.getNetwork().clearFaults();
            grid.runPriceRounds();

            grid.cancel("b");
            assertThat(grid.getDevice("b").orders())
                    .as("tickCount %d", tickCount)
                    .isEmpty();
        }
    }

    @Test
    void rentAccountPaysForTheSecondsThatAPartitionTakesFromThePurchase() {
        assertThat(countRentPayments(InterruptedReliefTest::isolateBuyerForHalfOfTheSlot))
                .isPositive();
    }

    private static void isolateBuyerForHalfOfTheSlot(TestGrid grid) {
        grid.getNetwork().isolateMarket("left");
        grid.runPriceRounds();
        grid.advanceTo(toSlotMillis(1) + 15 * TestGrid.MINUTE_MILLIS);
        grid.getNetwork().clearFaults();
    }
}
