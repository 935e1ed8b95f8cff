package org.gridmarket.core.supply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.Tranche;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random commands, one at a time on an idle tree with ample headroom, must cost the same on one shard, on several, and in a reference
 * that sorts single Wh by their price.
 */
class LoneTradePropertiesTest {
    private static final int SLOT_COUNT = 3;
    private static final int COMMAND_COUNT = 8;
    private static final int SETTLING_TICK_COUNT = 10_000 / MarketShard.TICK_MILLIS;
    private static final int MAX_LIMIT_PRICE = 40_000;
    private static final long BASE_WATTS = 20_000;
    private static final long POWER_WATTS = 14_000;

    private final List<SupplyModel> supplies = new ArrayList<>();
    private final long[] importsWh = new long[SLOT_COUNT];
    private final Map<String, ReferenceOrder> ordersByDeviceId = new HashMap<>();

    /** One Wh of a fill. Its cost is its price for a buy, and the negated price for a sell. */
    private record Unit(int slot, long cost) {}

    private final class ReferenceOrder {
        final List<Unit> units = new ArrayList<>();
        final TestOrder terms;
        final int sign;

        ReferenceOrder(TestOrder terms) {
            this.terms = terms;
            sign = terms.side().getDirection().getSign();
        }

        /** Fills the cheapest Wh or releases the dearest, and returns what the device pays. */
        long setEnergy(long energyWh) {
            long amount = 0;
            long[] heldWh = new long[SLOT_COUNT];
            units.forEach(unit -> heldWh[unit.slot]++);
            long maxCost =
                    terms.limitPrice() == OrderTerms.NO_LIMIT_PRICE ? Long.MAX_VALUE : (long) sign * terms.limitPrice();
            while (units.size() < energyWh) {
                Unit unit = IntStream.range(0, SLOT_COUNT)
                        .filter(slot -> toSlotMillis(slot + 1) >= terms.startMillis()
                                && toSlotMillis(slot + 1) < terms.endMillis())
                        .filter(slot -> heldWh[slot] < POWER_WATTS / 2)
                        .mapToObj(slot -> new Unit(slot, computeCost(slot, sign)))
                        .min(Comparator.comparingLong(Unit::cost))
                        .orElse(null);
                if (unit == null || unit.cost > maxCost) {
                    break;
                }
                units.add(unit);
                heldWh[unit.slot]++;
                importsWh[unit.slot] += sign;
                amount += unit.cost;
            }
            units.sort(Comparator.comparingLong(Unit::cost));
            long[] values = new long[SLOT_COUNT];
            long[] paidAmounts = new long[SLOT_COUNT];
            while (units.size() > energyWh) {
                Unit unit = units.remove(units.size() - 1);
                values[unit.slot] += computeCost(unit.slot, -sign);
                paidAmounts[unit.slot] += unit.cost;
                importsWh[unit.slot] -= sign;
            }
            return amount
                    + IntStream.range(0, SLOT_COUNT)
                            .mapToLong(slot -> Math.max(values[slot], -paidAmounts[slot]))
                            .sum();
        }
    }

    private long computeCost(int slot, int sign) {
        return supplies.get(slot).computeCost(importsWh[slot], importsWh[slot] + sign);
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("supplySeedCount", 30));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void commandCostsTheSameOnAnyNumberOfShards(long seed) {
        assertEqualCosts(seed, SupplyModel::createRandom);
    }

    static LongStream listNarrowSeeds() {
        return listSeeds().filter(seed -> seed % 5 == 4);
    }

    @ParameterizedTest
    @MethodSource("listNarrowSeeds")
    void commandCostsTheSameAcrossNarrowTranches(long seed) {
        assertEqualCosts(seed, SupplyModel::createNarrow);
    }

    private void assertEqualCosts(long seed, BiFunction<Random, Long, SupplyModel> createSupply) {
        Random random = new Random(seed);
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            supplies.add(createSupply.apply(random, BASE_WATTS));
        }
        int[] feederWatts =
                random.ints(random.nextInt(2, 8), 200_000, 2_000_000).toArray();
        // With small allowances an order fills in steps. They would also decide between slots, so its window is then
        // one slot.
        boolean hasSmallAllowances = seed % 3 == 0;
        int rootWatts = hasSmallAllowances ? 135_000 : 20_000_000;
        List<TestGrid> grids =
                List.of(buildGrid(rootWatts, feederWatts, 1), buildGrid(rootWatts, feederWatts, random.nextInt(2, 6)));
        // Each shard rounds its share of the level and of an edge, and a limit order can leave the last Wh of each
        // slot.
        long tolerance = 2L
                * feederWatts.length
                * supplies.stream()
                        .mapToLong(SupplyModel::computePriceRange)
                        .max()
                        .orElseThrow();
        tolerance += 3 * MAX_LIMIT_PRICE;
        for (int index = 0; index < COMMAND_COUNT; index++) {
            boolean isLast = index == COMMAND_COUNT - 1;
            String deviceId = !isLast && random.nextBoolean() && !ordersByDeviceId.isEmpty()
                    ? ordersByDeviceId.keySet().stream().sorted().toList().get(random.nextInt(ordersByDeviceId.size()))
                    : "device-" + index;
            long energyWh = random.nextInt(100, 13_000);
            ReferenceOrder order = ordersByDeviceId.get(deviceId);
            if (order == null) {
                int firstSlot = random.nextInt(1, SLOT_COUNT + 1);
                TestOrder terms = TestOrder.of(random.nextInt(3) == 0 ? Side.SELL : Side.BUY, energyWh)
                        .withPower(POWER_WATTS)
                        .withSlots(
                                firstSlot, hasSmallAllowances ? firstSlot : random.nextInt(firstSlot, SLOT_COUNT + 1));
                // A limit order that stays queued would trade with later commands, so only the last has one.
                order = new ReferenceOrder(isLast ? terms.withLimitPrice(random.nextInt(MAX_LIMIT_PRICE)) : terms);
                ordersByDeviceId.put(deviceId, order);
                String feederId = "feeder-" + random.nextInt(feederWatts.length);
                for (TestGrid grid : grids) {
                    grid.enrolDevice(TestGrid.createDevice(deviceId, feederId));
                }
            } else if (random.nextBoolean()) {
                energyWh = 0;
                ordersByDeviceId.remove(deviceId);
            }
            long expectedAmount = order.setEnergy(energyWh);
            for (TestGrid grid : grids) {
                assertThat(runCommand(grid, deviceId, order.terms, energyWh))
                        .as(
                                "command %d on %d shards: %s",
                                index,
                                grid.getShards().size(),
                                grid.listEvents(deviceId).stream()
                                        .map(RecordedEvent::changes)
                                        .toList())
                        .isCloseTo(expectedAmount, within(grid.getShards().size() == 1 ? 0 : tolerance));
            }
        }
        grids.forEach(grid -> grid.advanceTo(toSlotMillis(SLOT_COUNT + 1)));
        grids.forEach(TestGrid::finishAudit);
    }

    /** The second command follows within 2 s, so it can precede the first one's rebate. Its order has one slot, whose dearest Wh go. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void orderThatIsLoweredAtOnceCostsTheSameOnAnyNumberOfShards(long seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            supplies.add(SupplyModel.createRandom(random, BASE_WATTS));
        }
        int[] feederWatts =
                random.ints(random.nextInt(2, 8), 200_000, 2_000_000).toArray();
        TestGrid grid = buildGrid(20_000_000, feederWatts, random.nextInt(2, 6));
        grid.enrolDevice(TestGrid.createDevice("device", "feeder-0"));
        TestOrder terms = TestOrder.of(random.nextBoolean() ? Side.SELL : Side.BUY, random.nextInt(1000, 7000))
                .withPower(POWER_WATTS);
        long keptWh = random.nextBoolean() ? 0 : random.nextLong(terms.energyWh());
        ReferenceOrder order = new ReferenceOrder(terms);
        long expectedAmount = order.setEnergy(terms.energyWh()) + order.setEnergy(keptWh);

        grid.place("device", terms);
        int tickCount = random.nextInt(9);
        grid.runTicks(tickCount);
        runCommand(grid, "device", terms, keptWh);

        // RebateTest has the expected failure for an order that takes the tree itself across an edge.
        SupplyModel supply = supplies.get(0);
        boolean crossesEdge = supply.findPrice(0) != supply.findPrice(order.sign * terms.energyWh());
        long tolerance = 2L * feederWatts.length * supply.computePriceRange();
        assertThat(GridAccounts.sumAmounts(grid, "device"))
                .as("after %d ticks", tickCount)
                .isBetween(expectedAmount - tolerance, crossesEdge ? Long.MAX_VALUE : expectedAmount + tolerance);
        grid.finishAudit();
    }

    /** Returns the amounts of all events in the next 10 s. A limit order gets two minutes, which a narrow tranche can take. */
    private static long runCommand(TestGrid grid, String deviceId, TestOrder terms, long energyWh) {
        int firstEventIndex = grid.getEvents().size();
        if (energyWh == 0) {
            grid.cancel(deviceId);
        } else if (grid.listEvents(deviceId).isEmpty()) {
            grid.place(deviceId, terms);
        } else {
            grid.amend(deviceId, terms.withEnergy(energyWh));
        }
        grid.runTicks(SETTLING_TICK_COUNT * (terms.limitPrice() == OrderTerms.NO_LIMIT_PRICE ? 1 : 12));
        return grid.getEvents().stream()
                .skip(firstEventIndex)
                .mapToLong(RecordedEvent::sumAmounts)
                .sum();
    }

    private TestGrid buildGrid(int rootWatts, int[] feederWatts, int shardCount) {
        GridBuilder builder = new GridBuilder()
                .set(Parameter.HORIZON_HOURS, 2)
                .addNode("gsp", null, rootWatts)
                .addNode("substation-0", "gsp", 20_000_000)
                .addNode("substation-1", "gsp", 20_000_000);
        for (int index = 0; index < feederWatts.length; index++) {
            builder.addNode("feeder-" + index, "substation-" + index % 2, feederWatts[index]);
        }
        TestGrid grid = builder.assignShards(shardCount).build();
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            grid.publishSupply(
                    "gsp",
                    toSlotMillis(slot + 1),
                    toSlotMillis(slot + 2),
                    supplies.get(slot).tranches().toArray(Tranche[]::new));
            grid.apply(new Operation.SetBaseLoad("gsp", List.of(new BaseLoad(toSlotMillis(slot + 1), BASE_WATTS))));
        }
        grid.runTicks(SETTLING_TICK_COUNT);
        return grid;
    }
}
