package org.gridmarket.core.supply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.Tranche;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Homes on several feeders and shards trade one slot in herds, while messages are lost, repeated and delayed, markets are cut
 * off or move, and shards restart. Their trades must pay at least the merit-order cost of their net flow, so none without one gain.
 */
class SupplyCostPropertiesTest {
    private static final int FEEDER_COUNT = 5;
    private static final int DEVICES_PER_FEEDER = 3;
    private static final int BASE_WATTS = 30_000;

    private final List<Tranche> tranches = new ArrayList<>();
    private final List<Command> placements = new ArrayList<>();
    private Random random;
    private TestGrid grid;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("supplySeedCount", 24));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void homesNeverPayLessAndTheSupplierEndsWithTheMeritOrderCost(long seed) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        buildGrid();
        // A feeder that moves takes its part of the load in whole Wh.
        long priceRange = (long) tranches.get(tranches.size() - 1).price()
                - tranches.get(0).price();

        for (int epoch = 0; epoch < 4; epoch++) {
            // What earlier trades overpaid must not fund a later gain.
            long minSurplus = computeSurplus();
            for (int step = 0; step < 40; step++) {
                runStep();
                assertThat(computeSurplus())
                        .as("epoch %d, step %d", epoch, step)
                        .isGreaterThanOrEqualTo(minSurplus - grid.getMoveCount() * priceRange);
            }
            grid.getNetwork().clearFaults();
            runUntilTradingEnds();
        }
        grid.advanceTo(toSlotMillis(2));

        assertThat(sumPaidToSupply()).isEqualTo(computeMeritOrderCost());
        grid.finishAudit();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void publicationsWithoutTradesDoNotChangeTheSupplierPayment(long seed) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        buildGrid();
        for (int feeder = random.nextInt(FEEDER_COUNT); feeder < FEEDER_COUNT; feeder++) {
            grid.place("feeder-" + feeder + "-0", TestOrder.of(Side.BUY, random.nextInt(1, 3000)));
        }
        runUntilTradingEnds();
        long expectedPayment = computeMeritOrderCost();

        for (int step = 0; step < 80; step++) {
            if (random.nextInt(8) == 0) {
                grid.publishSupply(
                        "gsp",
                        toSlotMillis(1),
                        toSlotMillis(2),
                        new Tranche(1000, random.nextLong(BASE_WATTS, BASE_WATTS + 12_000)),
                        new Tranche(random.nextInt(2000, 30_000), 50_000_000));
            }
            runFaultOrTick(random.nextInt(24));
        }
        grid.getNetwork().clearFaults();
        runUntilTradingEnds();
        grid.advanceTo(toSlotMillis(2));

        assertThat(sumPaidToSupply()).isEqualTo(expectedPayment);
    }

    private long sumPaidToSupply() {
        return grid.listSettlement().stream()
                .mapToLong(row -> row.money().paidToSupply().longValueExact())
                .sum();
    }

    /** A limit order gets at most its shard's share of a tranche in each round. */
    private void runUntilTradingEnds() {
        for (int eventCount = -1; eventCount < grid.getEvents().size(); grid.runTicks(40)) {
            eventCount = grid.getEvents().size();
        }
    }

    private void buildGrid() {
        GridBuilder builder = new GridBuilder()
                .set(Parameter.HORIZON_HOURS, 1)
                .addNode("gsp", null, 50_000_000)
                .addNode("north", "gsp", 25_000_000)
                .addNode("south", "north", 25_000_000)
                .addSetup(new Operation.SetBaseLoad("south", List.of(new BaseLoad(toSlotMillis(1), BASE_WATTS))));
        for (int feeder = 0; feeder < FEEDER_COUNT; feeder++) {
            String feederId = "feeder-" + feeder;
            builder.addNode(
                    feederId, List.of("south", "north", "gsp").get(feeder % 3), random.nextInt(500_000, 4_000_000));
            for (int device = 0; device < DEVICES_PER_FEEDER; device++) {
                builder.addDevices(feederId, feederId + "-" + device);
            }
        }
        grid = builder.assignShards(random.nextInt(1, 6)).build();
        int price = random.nextInt(-5000, 5000);
        for (int count = random.nextInt(1, 8); count > 0; count--) {
            tranches.add(new Tranche(price, 2L * random.nextInt(12_500)));
            price += random.nextInt(20_000);
        }
        tranches.add(new Tranche(price, 50_000_000));
        grid.publishSupply("gsp", toSlotMillis(1), toSlotMillis(2), tranches.toArray(Tranche[]::new));
        grid.runPriceRounds();
    }

    private void runStep() {
        int stepKind = random.nextInt(16);
        switch (stepKind) {
            case 3, 4 -> placeHerd();
            case 5, 6 -> cancelOrder();
            case 7 -> grid.moveMarket(chooseElement(grid.listMarketIds()), chooseElement(grid.getShards()));
            default -> runFaultOrTick(stepKind);
        }
    }

    private void runFaultOrTick(int stepKind) {
        switch (stepKind) {
            case 0 -> grid.getNetwork().isolateMarket(chooseElement(grid.listMarketIds()));
            case 1 ->
                grid.getNetwork()
                        .setPolicy(message ->
                                random.ints(random.nextInt(3), 0, 700).boxed().toList());
            case 2 -> chooseElement(grid.getShards()).restart();
            default -> grid.runTicks(1);
        }
    }

    private void placeHerd() {
        // Trading toward zero keeps the load among the tranche edges.
        Side side = sumEvents(RecordedEvent::sumEnergyWh) > random.nextInt(-15_000, 15_000) ? Side.SELL : Side.BUY;
        for (int count = random.nextInt(1, 7); count > 0; count--) {
            TestOrder order = TestOrder.of(side, random.nextInt(1, 10_000)).withPower(20_000);
            if (random.nextInt(3) == 0) {
                order = order.withLimitPrice(chooseElement(tranches).price());
            }
            String deviceId = chooseElement(grid.listDeviceIds());
            placements.add(grid.submit(deviceId, Action.PLACE, "order-" + placements.size(), order, Command.NO_QUOTE)
                    .command());
        }
    }

    private void cancelOrder() {
        if (!placements.isEmpty()) {
            Command placement = chooseElement(placements);
            grid.submit(placement.deviceId(), Action.CANCEL, placement.orderId(), null, Command.NO_QUOTE);
        }
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private long sumEvents(ToLongFunction<RecordedEvent> field) {
        return grid.getEvents().stream().mapToLong(field).sum();
    }

    /** Returns what all homes have paid above the merit-order cost of their net import. */
    private long computeSurplus() {
        return sumEvents(RecordedEvent::sumAmounts) - computeMeritOrderCost();
    }

    private long computeMeritOrderCost() {
        return computeCost(BASE_WATTS / 2 + sumEvents(RecordedEvent::sumEnergyWh)) - computeCost(BASE_WATTS / 2);
    }

    private long computeCost(long loadWh) {
        long remainingWatts = 2 * loadWh;
        long cost = 0;
        for (Tranche tranche : tranches) {
            long watts = Math.min(remainingWatts, tranche.quantityWatts());
            cost += watts * tranche.price();
            remainingWatts -= watts;
        }
        return cost / 2;
    }
}
