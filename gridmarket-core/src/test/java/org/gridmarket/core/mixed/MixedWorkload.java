package org.gridmarket.core.mixed;

import static org.gridmarket.core.fixture.TestGrid.START_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.simulation.RandomChoices;

/** Draws a tree of one to four levels with its placement and devices, and the values of orders, limits and supply for it. */
final class MixedWorkload {
    static final int HOLDBACK_PERCENT = 15;
    static final int DEADBAND_PERCENT = 3;
    static final int MAX_PREMIUM = 50_000;
    private static final int MAX_NODE_COUNT = 10;
    private static final int MAX_DEVICE_WATTS = 11_000;
    private static final int HORIZON_HOURS = 2;

    private final RandomChoices random;
    private final Set<Feature> features;
    private final GridLedger ledger;

    MixedWorkload(RandomChoices random, Set<Feature> features, GridLedger ledger) {
        this.random = random;
        this.features = features;
        this.ledger = ledger;
    }

    /** Fills the ledger with a random tree, and returns its grid, which has no supply yet. */
    TestGrid buildGrid() {
        addSubtree(null, random.chooseInt(0, 1, 1, 1, 2, 2, 2, 2, 2, 3, 3, 3));
        for (int index = ledger.nodes.size() - 1; index >= 0; index--) {
            drawSettings(ledger.nodes.get(index));
        }
        GridBuilder builder = new GridBuilder()
                .useDefaultPolicy()
                .setSuppliedHours(0)
                .set(Parameter.HORIZON_HOURS, HORIZON_HOURS)
                .set(Parameter.GATE_SECONDS, Slots.GATE_MILLIS / 1000)
                .set(Parameter.MAX_RELIEF_RENT, features.contains(Feature.RELIEF) ? MAX_PREMIUM : 0)
                .set(Parameter.HOLDBACK_PERMILLE, features.contains(Feature.HOLDBACK) ? 10 * HOLDBACK_PERCENT : 0)
                .set(Parameter.DEADBAND_PERMILLE, features.contains(Feature.DEADBAND) ? 10 * DEADBAND_PERCENT : 0);
        if (!features.contains(Feature.ADVANCE_SHARE)) {
            builder.set(Parameter.ADVANCE_SHARE_GAIN, 0).set(Parameter.EXPECTED_RENT, 0);
        }
        int maxShardCount = random.chooseInt(1, 1, 2, 2, 3, 3, 4, MAX_NODE_COUNT, MAX_NODE_COUNT);
        for (int index = 0; index < ledger.nodes.size(); index++) {
            NodeLedger node = ledger.nodes.get(index);
            builder.addNode(
                            node.id,
                            index == 0 ? null : node.path.get(1).id,
                            node.getRatingWatts(Direction.IMPORT),
                            node.getRatingWatts(Direction.EXPORT))
                    .assignShard(
                            node.id, maxShardCount == MAX_NODE_COUNT ? index : random.drawInt(0, maxShardCount - 1))
                    .addSetup(toForecast(node, node.getSettings().baseWatts()));
            if (node.isFeeder()) {
                builder.addSetup(new Operation.EnrolDevices(node.id, drawDevices(node)));
            }
        }
        return builder.build();
    }

    private void addSubtree(NodeLedger parent, int depth) {
        boolean isFeeder =
                depth == 0 || ledger.nodes.size() + 2 > MAX_NODE_COUNT || (parent != null && random.drawChance(20));
        NodeLedger node = new NodeLedger((isFeeder ? "f" : "n") + ledger.nodes.size(), parent);
        ledger.nodes.add(node);
        int childCount = isFeeder ? 0 : random.drawInt(parent == null ? 2 : 1, depth == 1 ? 3 : 2);
        for (int index = 0; index < childCount && ledger.nodes.size() < MAX_NODE_COUNT; index++) {
            addSubtree(node, depth - 1);
        }
    }

    /** Sets the ratings above the base load of the subtree, whose other nodes must have their settings. */
    private void drawSettings(NodeLedger node) {
        long ownWatts = random.drawChance(node.isFeeder() ? 70 : 20) ? drawBaseWatts() : 0;
        long baseWatts = ownWatts
                + node.children.stream()
                        .mapToLong(child -> child.sumBaseWatts(0))
                        .sum();
        NodeLedger.Limit rating = new NodeLedger.Limit(
                0,
                InputBounds.MAX_TIME_MILLIS,
                Math.max(1000, baseWatts + drawCapacityWatts(node)),
                Math.max(1000, drawCapacityWatts(node) - baseWatts));
        node.requestSettings(new NodeLedger.Settings(List.of(rating), 0, Collections.nCopies(Slots.COUNT, ownWatts)));
    }

    long drawBaseWatts() {
        return roundSometimes(random.drawInt(-4000, 6000));
    }

    private long drawCapacityWatts(NodeLedger node) {
        return roundSometimes(random.drawInt(0, random.chooseInt(6000, 15_000, node.isFeeder() ? 25_000 : 40_000)));
    }

    /** Round values often fit exactly and cancel each other, and others expose rounding. */
    private long roundSometimes(int value) {
        return random.drawChance(60) ? value / 1000 * 1000 : value;
    }

    /** Returns a forecast that also covers the slots that enter the horizon during a run. */
    static Operation toForecast(NodeLedger node, List<Long> baseWatts) {
        return new Operation.SetBaseLoad(
                node.id,
                IntStream.rangeClosed(0, Slots.COUNT + 2 * HORIZON_HOURS + 1)
                        .mapToObj(
                                slot -> new BaseLoad(toSlotMillis(slot), slot < Slots.COUNT ? baseWatts.get(slot) : 0))
                        .toList());
    }

    List<Device> drawDevices(NodeLedger feeder) {
        List<Device> devices = new ArrayList<>();
        for (int index = 0, count = random.drawInt(2, 4); index < count; index++) {
            Device device = new Device(
                    feeder.id + "d" + index,
                    feeder.id + "h" + random.drawInt(0, 2),
                    feeder.id,
                    DeviceKind.BATTERY,
                    random.chooseInt(7000, MAX_DEVICE_WATTS, 2 * MAX_DEVICE_WATTS),
                    random.chooseInt(5000, MAX_DEVICE_WATTS, 2 * MAX_DEVICE_WATTS),
                    features.contains(Feature.MINIMUM_POWERS) ? random.chooseInt(0, 0, 1380) : 0);
            devices.add(device);
            ledger.devicesById.put(device.id(), device);
        }
        return devices;
    }

    /** Returns tranches whose edges lie near the base load of {@code slot}, and whose last one is ample. */
    List<Tranche> drawTranches(int slot) {
        List<Tranche> tranches = new ArrayList<>();
        int price = random.drawInt(-3000, 10_000);
        long offsetWatts = Math.max(0, ledger.getRoot().sumBaseWatts(slot) - random.drawInt(0, 12_000));
        for (int count = features.contains(Feature.TRANCHES) ? random.drawInt(1, 5) : 0; count > 0; count--) {
            tranches.add(new Tranche(price, offsetWatts + random.drawInt(1, random.chooseInt(3000, 12_000))));
            offsetWatts = 0;
            price += random.drawInt(1, 8000);
        }
        tranches.add(new Tranche(price, 10_000_000));
        return tranches;
    }

    Side drawSide() {
        return features.contains(Feature.SELLS) && random.drawChance(42) ? Side.SELL : Side.BUY;
    }

    /** Returns a slot that has not ended at {@code nowMillis}, more often an early one. */
    int drawSlot(long nowMillis) {
        return random.drawInt(Slots.toSlot(nowMillis), random.drawInt(Slots.toSlot(nowMillis), Slots.COUNT - 1));
    }

    OrderTerms drawTerms(Side side, long nowMillis) {
        int firstSlot = drawSlot(nowMillis);
        int lastSlot = random.drawChance(55) ? firstSlot : random.drawInt(firstSlot, Slots.COUNT - 1);
        long startMillis = toSlotMillis(firstSlot) + drawSlotOffsetMillis();
        long endMillis = toSlotMillis(lastSlot + 1) - drawSlotOffsetMillis();
        long maxWatts = Math.max(500, roundSometimes(random.drawInt(500, MAX_DEVICE_WATTS)));
        int fullWh = (int) (maxWatts * (endMillis - startMillis) / 3_600_000);
        long minWatts = OrderTerms.DEVICE_MIN_POWER;
        if (features.contains(Feature.MINIMUM_POWERS) && random.drawChance(40)) {
            minWatts = Math.min(5000, random.drawChance(50) ? maxWatts : random.drawInt(0, (int) maxWatts));
        }
        return new OrderTerms(
                side,
                random.drawChance(50) ? fullWh : random.drawInt(1, fullWh),
                startMillis,
                endMillis,
                maxWatts,
                random.chooseElement(ServiceLevel.ALL),
                features.contains(Feature.LIMIT_PRICES) && random.drawChance(55)
                        ? drawLimitPrice(firstSlot)
                        : OrderTerms.NO_LIMIT_PRICE,
                minWatts);
    }

    /** Returns an offer of relief to the orders of {@code direction} that wait in {@code slot}, at a premium. */
    OrderTerms drawReliefOffer(Direction direction, int slot) {
        IntSummaryStatistics prices = ledger.slots.get(slot).publishedPrices;
        int premium = random.drawInt(1, random.chooseInt(2000, MAX_PREMIUM / 2));
        long watts = Math.max(500, roundSometimes(random.drawInt(500, 5000)));
        return new OrderTerms(
                direction == Direction.IMPORT ? Side.SELL : Side.BUY,
                watts / 2,
                toSlotMillis(slot),
                toSlotMillis(slot + 1),
                watts,
                random.chooseElement(ServiceLevel.ALL),
                direction == Direction.IMPORT ? prices.getMax() + premium : prices.getMin() - premium);
    }

    /** Returns whole seconds, under half a slot. */
    private long drawSlotOffsetMillis() {
        return features.contains(Feature.PART_SLOTS) && random.drawChance(25) ? 1000L * random.drawInt(1, 840) : 0;
    }

    /** Returns a tranche's price, or a price on either side of it that asks or bids for relief. */
    private int drawLimitPrice(int slot) {
        int price = random.chooseElement(ledger.slots.get(slot).getTranches()).price();
        return price + random.chooseInt(0, 1, 1, 1, -1, -1) * random.drawInt(0, random.chooseInt(5000, MAX_PREMIUM));
    }

    /** Returns a limit from a time in {@code slot} to one in {@code lastSlot}: an outage, or a derating of one or both directions. */
    NodeLedger.Limit drawLimit(NodeLedger node, int slot, int lastSlot) {
        long startMillis = toSlotMillis(slot) + drawSlotOffsetMillis();
        long endMillis = toSlotMillis(lastSlot + 1) - drawSlotOffsetMillis();
        if (features.contains(Feature.OUTAGES) && (!features.contains(Feature.DERATINGS) || random.drawChance(25))) {
            return new NodeLedger.Limit(startMillis, endMillis, 0, 0);
        }
        long importWatts = drawLimitWatts(node, slot, Direction.IMPORT);
        long exportWatts = drawLimitWatts(node, slot, Direction.EXPORT);
        return new NodeLedger.Limit(
                startMillis, endMillis, importWatts, importWatts == 0 ? Math.max(1, exportWatts) : exportWatts);
    }

    private long drawLimitWatts(NodeLedger node, int slot, Direction direction) {
        long ratingWatts = node.getRatingWatts(direction);
        int flowWatts = (int) Math.max(0, direction.getSign() * node.netImport.getWatts(toSlotMillis(slot + 1) - 1));
        long capacityWatts = switch (random.drawInt(0, 9)) {
            case 0, 1, 2 -> InputBounds.MAX_NODE_WATTS;
            case 3, 4, 5 -> roundSometimes(random.drawInt(0, flowWatts));
            case 6 -> 0;
            case 7, 8 -> features.contains(Feature.OVERLOADS) ? -random.drawInt(1, 5000) : drawCapacityWatts(node);
            default -> drawCapacityWatts(node);
        };
        return Math.min(ratingWatts, Math.max(0, capacityWatts + direction.getSign() * node.sumBaseWatts(slot)));
    }

    /** Returns a time in the first slot: soon after its start, or just before or after the gate of the second. */
    long drawStartMillis() {
        return START_MILLIS + 1000L * random.chooseInt(0, 400, 1200, 1600, 1690);
    }
}
