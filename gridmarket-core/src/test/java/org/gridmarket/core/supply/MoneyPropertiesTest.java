package org.gridmarket.core.supply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.supply.SlotTrades.MAX_RELIEF_RENT;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.fixture.TestShard;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The amounts of the supplier and of each home under the default policy, with relief, minimum powers, republications, added
 * feeders and several shards. {@code -DmoneyFirstSeed} and {@code -DmoneySeedCount} choose the seeds.
 */
class MoneyPropertiesTest {
    private static final int BASE_WATTS = 30_000;
    private static final int SLOT_COUNT = 3;

    private static final List<String> PARENT_IDS = List.of("gsp", "north", "south");

    private final List<Command> placements = new ArrayList<>();
    private final Map<String, Integer> wattsByFeederId = new HashMap<>();
    /** By slot, the merit-order cost of the trades so far. */
    private final long[] costs = new long[SLOT_COUNT];

    private Random random;
    private TestGrid grid;
    private SupplyModel supply;
    private int feederCount;
    private int minFeederWatts;
    private long reliefFillCount;

    private record Total(long energyWh, long amount, int changeCount) {
        Total plus(Total other) {
            return new Total(energyWh + other.energyWh, amount + other.amount, changeCount + other.changeCount);
        }
    }

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("moneyFirstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("moneySeedCount", 40));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void supplierGetsTheCostAndNoHomesGainUnderCongestion(long seed) {
        buildGrid(seed, 8000);
        for (int epoch = 0; epoch < 4; epoch++) {
            List<Total> oldTotals = sumSlots();
            List<Money> oldAccounts =
                    IntStream.range(0, SLOT_COUNT).mapToObj(this::sumSettlement).toList();
            int firstEventIndex = grid.getEvents().size();
            changeGrid();
            for (int step = 0; step < 25; step++) {
                runStep();
            }
            grid.getNetwork().clearFaults();
            runUntilTradingEnds();

            for (int slot = 0; slot < SLOT_COUNT; slot++) {
                Total before = oldTotals.get(slot);
                Total after = sumChanges(slot, event -> true);
                long cost = supply.computeCost(before.energyWh, after.energyWh);
                Money accounts = sumSettlement(slot).plus(oldAccounts.get(slot).negate());
                costs[slot] += cost;
                // Each side of a relief trade rounds its own energy.
                long reliefRounding = (long) MAX_RELIEF_RENT * (after.changeCount - before.changeCount);
                assertThat(after.amount
                                - before.amount
                                - accounts.releaseMargin().longValueExact())
                        .as("homes, without release margins, in epoch %d, slot %d", epoch, slot)
                        .isGreaterThanOrEqualTo(cost - computeRounding() - reliefRounding);
                assertThat(accounts.computeNetworkRent().longValueExact())
                        .as("network rent in epoch %d, slot %d", epoch, slot)
                        .isCloseTo(0, within(reliefRounding));
                checkRoundTrips(slot);
                reliefFillCount +=
                        createSlotTrades(slot, firstEventIndex, before.energyWh).countReliefFills();
            }
        }
        checkLastTickOfCurve();
        checkLastTickOfSlot();
    }

    /** Closes all slots. The supplier then has the exact cost, and the spread is the homes' excess, of which one shard has none. */
    private void checkFinalAccounts() {
        grid.advanceTo(toSlotMillis(SLOT_COUNT + 1));
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            assertThat(sumSettlement(slot).paidToSupply())
                    .as("supplier in slot %d", slot)
                    .isEqualTo(costs[slot]);
            if (!isSharded()) {
                assertThat(sumSettlement(slot).supplySpread().longValueExact())
                        .as("spread in slot %d", slot)
                        .isCloseTo(0, within(computeRounding()));
            }
        }
        grid.finishAudit();
        assertThat(grid.listSupplyViolations()).isEmpty();
    }

    private boolean isSharded() {
        return grid.getShards().size() > 1;
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void auditAcceptsCurtailments(long seed) {
        buildGrid(seed, 8000);
        // The audit allows either curve for a trade near the publication.
        IntStream.range(0, 10).forEach(index -> grid.advanceTo(grid.getMarketMillis() + 5000));
        IntStream.range(0, 20).forEach(index -> placeOrder());
        grid.runTicks(random.nextInt(40));
        grid.setLimits(chooseElement(grid.listMarketIds()), random.nextInt(1000, 8000), random.nextInt(1000, 8000));
        grid.runTicks(random.nextInt(5));
        if (random.nextBoolean()) {
            addFeeder();
        }
        runUntilTradingEnds();
        grid.advanceTo(toSlotMillis(SLOT_COUNT));

        grid.finishAudit();
        assertThat(grid.listSupplyViolations()).isEmpty();
    }

    @Test
    void auditAcceptsCurtailmentsJustAfterANewFeeder() {
        auditAcceptsCurtailments(1482);
    }

    /** Several homes trade in a slot of their own, whose curve is replaced before the next tick. */
    private void checkLastTickOfCurve() {
        int slot = SLOT_COUNT;
        grid.publishSupply(
                "gsp",
                toSlotMillis(slot),
                toSlotMillis(slot + 1),
                new Tranche(1000, BASE_WATTS + 2000),
                new Tranche(5000, 50_000_000));
        runUntilTradingEnds();
        List<RecordedEvent> decisions = placeHerd(slot, 500);
        decisions.stream()
                .filter(decision -> decision.queuedWh() > 0)
                .forEach(decision ->
                        grid.submit(decision.deviceId(), Action.CANCEL, decision.orderId(), null, Command.NO_QUOTE));
        long importWh = sumChanges(slot, event -> true).energyWh;
        SupplyModel oldSupply = new SupplyModel(grid.listTranches("gsp", toSlotMillis(slot)), BASE_WATTS);
        grid.publishSupply(
                "gsp",
                toSlotMillis(slot),
                toSlotMillis(slot + 1),
                new Tranche(0, 1_000_000),
                new Tranche(1, 50_000_000));
        runUntilTradingEnds();

        // A release that was pending may have executed on either curve.
        long uncertainWh = Math.abs(sumChanges(slot, event -> true).energyWh - importWh) + 2L * feederCount;
        assertThat(sumSettlement(slot).paidToSupply().longValueExact())
                .as("supplier on a replaced curve")
                .isCloseTo(oldSupply.computeCost(0, importWh), within(uncertainWh * oldSupply.findPrice(1000)));
    }

    private List<RecordedEvent> placeHerd(int slot, int energyWh) {
        TestOrder order = TestOrder.of(chooseSide(slot), energyWh).withSlots(slot, slot);
        return IntStream.range(0, 6)
                .mapToObj(index -> grid.submit(
                        chooseElement(grid.listDeviceIds()),
                        Action.PLACE,
                        "herd-" + slot + "-" + index,
                        order,
                        Command.NO_QUOTE))
                .toList();
    }

    /** Several homes trade in the running slot, which closes before the next tick. */
    private void checkLastTickOfSlot() {
        long oldImportWh = sumChanges(0, event -> true).energyWh;
        placeHerd(0, 300);
        costs[0] += supply.computeCost(oldImportWh, sumChanges(0, event -> true).energyWh);
        checkFinalAccounts();
    }

    private SlotTrades createSlotTrades(int slot, int firstEventIndex, long oldImportWh) {
        return new SlotTrades(grid.getEvents(), firstEventIndex, slot, supply, oldImportWh, wattsByFeederId);
    }

    /** One command at a time sets off rationing, relief and the releases of other homes. Each home trades on one side. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyHomeTradesAtAMeritOrderOrAReliefPriceUnderCongestion(long seed) {
        buildGrid(seed, 4000);
        for (int step = 0; step < 16; step++) {
            if (step % 4 == 0) {
                long idleImportWh = sumChanges(1, event -> true).energyWh;
                changeGrid();
                runUntilTradingEnds();
                costs[1] += supply.computeCost(idleImportWh, sumChanges(1, event -> true).energyWh);
            }
            int firstEventIndex = grid.getEvents().size();
            long oldImportWh = sumChanges(1, event -> true).energyWh;
            placeOrCancelOrder();
            runUntilTradingEnds();

            costs[1] += supply.computeCost(oldImportWh, sumChanges(1, event -> true).energyWh);
            SlotTrades trades = createSlotTrades(1, firstEventIndex, oldImportWh);
            reliefFillCount += trades.countReliefFills();
            checkEachHome(trades.sumAmountsByDeviceId(isSharded()), step);
        }
        checkFinalAccounts();
    }

    /** Until the next round, an opposite trade on the same shard can gain the spread that another has paid. */
    private void checkEachHome(Map<String, SlotTrades.Amounts> amountsByDeviceId, int step) {
        Map<TestShard, Long> spreadsByShard = new HashMap<>();
        amountsByDeviceId.forEach(
                (deviceId, amounts) -> spreadsByShard.merge(getShard(deviceId), amounts.spread(), Long::sum));
        amountsByDeviceId.forEach((deviceId, amounts) -> {
            long maxGain = spreadsByShard.get(getShard(deviceId)) - amounts.spread();
            assertThat(amounts.actual())
                    .as("'%s' in step %d", deviceId, step)
                    .isBetween(
                            amounts.lowest() - computeRounding() - maxGain,
                            amounts.highest() + computeRounding() + amounts.spread());
        });
    }

    private TestShard getShard(String deviceId) {
        return grid.getShard(grid.getLastEvent(deviceId).feederId());
    }

    private void placeOrCancelOrder() {
        String deviceId = chooseElement(grid.listDeviceIds());
        if (grid.getDevice(deviceId).orders().isEmpty()) {
            TestOrder order = createOrder(deviceId.endsWith("0") ? Side.SELL : Side.BUY, 1)
                    .withSlots(1, 1);
            grid.submit(deviceId, Action.PLACE, "order-" + grid.getEvents().size(), order, Command.NO_QUOTE);
        } else {
            grid.submit(deviceId, Action.CANCEL, grid.getLastEvent(deviceId).orderId(), null, Command.NO_QUOTE);
        }
    }

    @Test
    void congestedWorkloadsTradeRelief() {
        assertThat(List.<ObjLongConsumer<MoneyPropertiesTest>>of(
                        MoneyPropertiesTest::supplierGetsTheCostAndNoHomesGainUnderCongestion,
                        MoneyPropertiesTest::everyHomeTradesAtAMeritOrderOrAReliefPriceUnderCongestion))
                .allMatch(property -> LongStream.range(0, 20).anyMatch(seed -> {
                    MoneyPropertiesTest test = new MoneyPropertiesTest();
                    property.accept(test, seed);
                    return test.reliefFillCount > 0;
                }));
    }

    private void checkRoundTrips(int slot) {
        for (String deviceId : grid.listDeviceIds()) {
            Total total = sumChanges(slot, event -> event.deviceId().equals(deviceId));
            if (total.energyWh == 0) {
                assertThat(total.amount).as("'%s' in slot %d", deviceId, slot).isNotNegative();
            }
        }
    }

    /** On several shards, it pays at most the price that its own feeder's share of the curve reaches. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void homeThatTradesAlonePaysAndIsRefundedTheMeritOrderCost(long seed) {
        buildGrid(seed, 500_000);
        Map<String, Long> paidAmountsByDeviceId = new HashMap<>();
        for (int step = 0; step < 12; step++) {
            long oldImportWh = sumChanges(1, event -> true).energyWh;
            changeGrid();
            String deviceId = chooseElement(grid.listDeviceIds());
            Predicate<RecordedEvent> isOwnEvent = event -> event.deviceId().equals(deviceId);
            Total before = sumChanges(1, isOwnEvent);
            Long paidAmount = paidAmountsByDeviceId.remove(deviceId);
            boolean cancelling = paidAmount != null;
            if (cancelling) {
                grid.submit(deviceId, Action.CANCEL, grid.getLastEvent(deviceId).orderId(), null, Command.NO_QUOTE);
            } else {
                TestOrder order = TestOrder.of(chooseSide(1), random.nextInt(100, 3500));
                grid.submit(deviceId, Action.PLACE, "order-" + step, order, Command.NO_QUOTE);
            }
            runUntilTradingEnds();

            Total after = sumChanges(1, isOwnEvent);
            long cost = supply.computeCost(oldImportWh, oldImportWh + after.energyWh - before.energyWh);
            long expectedAmount = cancelling ? Math.max(cost, -paidAmount) : cost;
            if (!cancelling) {
                paidAmountsByDeviceId.put(deviceId, after.amount - before.amount);
            }
            assertThat(after.energyWh == 0).as("step %d", step).isEqualTo(cancelling);
            costs[1] += cost;
            long energyWh = after.energyWh - before.energyWh;
            long worstPrice = SlotTrades.findWorstShardPrice(
                    supply,
                    oldImportWh,
                    energyWh,
                    wattsByFeederId,
                    grid.getLastEvent(deviceId).feederId());
            long maxExcess = isSharded() ? Math.max(0, energyWh * worstPrice - expectedAmount) + computeRounding() : 0;
            assertThat(after.amount - before.amount - expectedAmount)
                    .as("step %d, cancelling %s", step, cancelling)
                    .isBetween(isSharded() ? -computeRounding() : 0, maxExcess);
        }
        checkFinalAccounts();
    }

    @Test
    void releaseOfManyTimesItsShareStaysInsideTheBounds() {
        homeThatTradesAlonePaysAndIsRefundedTheMeritOrderCost(20_737);
    }

    private void buildGrid(long seed, int newMinFeederWatts) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        minFeederWatts = newMinFeederWatts;
        GridBuilder builder = new GridBuilder()
                .useDefaultPolicy()
                .set(Parameter.HORIZON_HOURS, 2)
                .addNode("gsp", null, 50_000_000)
                .addNode("north", "gsp", random.nextInt(2 * minFeederWatts, 5 * minFeederWatts))
                .addNode("south", "north", random.nextInt(minFeederWatts, 3 * minFeederWatts))
                .addSetup(new Operation.SetBaseLoad(
                        "gsp",
                        IntStream.range(0, SLOT_COUNT)
                                .mapToObj(slot -> new BaseLoad(toSlotMillis(slot), BASE_WATTS))
                                .toList()));
        for (; feederCount < 4; feederCount++) {
            String feederId = "feeder-" + feederCount;
            builder.addNode(feederId, PARENT_IDS.get(2 - feederCount % 3), chooseFeederWatts(feederId))
                    .addSetup(createEnrolment(feederId));
        }
        grid = builder.assignShards(random.nextInt(1, 6)).build();
        publishSupply();
        grid.advanceTo(toSlotMillis(1) - 100_000);
    }

    private int chooseFeederWatts(String feederId) {
        return wattsByFeederId.computeIfAbsent(feederId, id -> random.nextInt(minFeederWatts, 5 * minFeederWatts));
    }

    private Operation createEnrolment(String feederId) {
        List<Device> devices = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            String id = feederId + "-" + index;
            int minWatts = chooseElement(List.of(0, 0, 1380, 4000));
            devices.add(new Device(id, id, feederId, DeviceKind.BATTERY, 11_000, 11_000, minWatts));
        }
        return new Operation.EnrolDevices(feederId, devices);
    }

    /** Republishes the supply, adds a feeder or does neither. It does not wait for a round. */
    private void changeGrid() {
        switch (random.nextInt(3)) {
            case 0 -> {
                publishSupply();
                // The curve descends one level in each tick.
                grid.runTicks(PARENT_IDS.size());
            }
            case 1 -> addFeeder();
            default -> {}
        }
    }

    private void publishSupply() {
        supply = SupplyModel.createRandom(random, BASE_WATTS);
        grid.publishSupply(
                "gsp",
                toSlotMillis(0),
                toSlotMillis(SLOT_COUNT),
                supply.tranches().toArray(Tranche[]::new));
    }

    private void addFeeder() {
        String feederId = "feeder-" + feederCount++;
        List<String> ancestorIds = PARENT_IDS.subList(0, random.nextInt(PARENT_IDS.size()) + 1);
        String parentId = ancestorIds.get(ancestorIds.size() - 1);
        int watts = chooseFeederWatts(feederId);
        NetworkNode node = new NetworkNode(feederId, parentId, NodeKind.FEEDER, watts, watts);
        grid.addMarket(
                new Operation.AddMarket(node, ancestorIds, List.of()),
                random.nextInt(grid.getShards().size()));
        grid.apply(createEnrolment(feederId));
        grid.apply(new Operation.AddChild(parentId, feederId));
        grid.apply(new Operation.OpenMarket(feederId));
    }

    private void runStep() {
        switch (random.nextInt(12)) {
            case 0 -> {
                int maxDelayMillis = random.nextInt(1, 200);
                grid.getNetwork().setPolicy(message -> List.of(random.nextInt(maxDelayMillis)));
            }
            case 1 -> chooseElement(grid.getShards()).restart();
            case 2, 3, 4, 5 -> IntStream.range(0, random.nextInt(1, 4)).forEach(index -> placeOrder());
            case 6, 7 -> changeOrder();
            default -> grid.runTicks(random.nextInt(1, 5));
        }
    }

    private void placeOrder() {
        int slot = random.nextInt(SLOT_COUNT);
        TestOrder order = createOrder(chooseSide(slot), slot);
        String orderId = "order-" + placements.size();
        placements.add(grid.submit(chooseElement(grid.listDeviceIds()), Action.PLACE, orderId, order, Command.NO_QUOTE)
                .command());
    }

    /** Buys are more frequent, so that import limits bind. */
    private Side chooseSide(int slot) {
        return sumChanges(slot, event -> true).energyWh > random.nextInt(-10_000, 25_000) ? Side.SELL : Side.BUY;
    }

    private TestOrder createOrder(Side side, int slot) {
        TestOrder order = TestOrder.of(side, random.nextInt(1, 8000))
                .withSlots(slot, random.nextInt(slot, SLOT_COUNT))
                .withLevel(chooseElement(List.of(ServiceLevel.values())));
        int price = chooseElement(supply.tranches()).price();
        return switch (random.nextInt(3)) {
            case 0 -> order.withLimitPrice(price);
            case 1 -> order.withLimitPrice(price + random.nextInt(MAX_RELIEF_RENT));
            default -> order;
        };
    }

    private void changeOrder() {
        if (!placements.isEmpty()) {
            Command placement = chooseElement(placements);
            grid.submit(
                    placement.deviceId(),
                    random.nextBoolean() ? Action.CANCEL : Action.AMEND,
                    placement.orderId(),
                    createOrder(placement.terms().side(), random.nextInt(SLOT_COUNT)),
                    Command.NO_QUOTE);
        }
    }

    private void runUntilTradingEnds() {
        int eventCount = -1;
        for (int passCount = 0; eventCount < grid.getEvents().size(); passCount++) {
            assertThat(passCount)
                    .as(() -> "passes with trades, such as "
                            + grid.getEvents().get(grid.getEvents().size() - 1))
                    .isLessThan(1000);
            eventCount = grid.getEvents().size();
            grid.runTicks(64);
        }
    }

    /** Each shard rounds its part of every tranche edge, and each side of a crossing its energy. */
    private long computeRounding() {
        return 2L * feederCount * supply.computePriceRange();
    }

    private List<Total> sumSlots() {
        return IntStream.range(0, SLOT_COUNT)
                .mapToObj(slot -> sumChanges(slot, event -> true))
                .toList();
    }

    private Total sumChanges(int slot, Predicate<RecordedEvent> isIncluded) {
        return grid.getEvents().stream()
                .filter(isIncluded)
                .flatMap(event -> event.changes().stream())
                .filter(change ->
                        change.startMillis() >= toSlotMillis(slot) && change.startMillis() < toSlotMillis(slot + 1))
                .map(change -> new Total(change.energyWh(), change.amount(), 1))
                .reduce(new Total(0, 0, 0), Total::plus);
    }

    private Money sumSettlement(int slot) {
        return grid.listSettlement().stream()
                .filter(row -> row.slotStartMillis() == toSlotMillis(slot))
                .map(SettlementRow::money)
                .reduce(Money.ZERO, Money::plus);
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
