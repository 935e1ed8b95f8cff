package org.gridmarket.core.mixed;

import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.ServiceLevel;

/**
 * The checks of a healthy network on which the events have ended. These cases may wait beside headroom:
 *
 * <ul>
 *   <li>Trades on several feeders that fit only together, and netting between feeders while the other direction is congested.
 *   <li>Before the gate: holdback, the deadband, the advance share, part slots, and room for another order's minimum power.
 *   <li>Energy that a later slot can still deliver when its holdback ends.
 *   <li>An order with a limit price whose home has traded on the other side, and an amended order that waits for a release.
 * </ul>
 */
final class IdleChecker {
    /** The least power that counts as unused, which yields a whole Wh in {@link #MIN_WINDOW_SECONDS}. */
    private static final long MIN_USABLE_WATTS = 100;

    private static final long MIN_WINDOW_SECONDS = 60;
    private static final long HOLDBACK_RAMP_MILLIS = 4 * 3_600_000;

    /** Holdback follows the clock only at a review. */
    private static final long REVIEW_LAG_MILLIS = 600_000;

    private static final long MIN_DEADBAND_WATTS = 200;

    /** A shard has only its share of a tranche, so a limit price must accept this multiple of the energy that the order needs. */
    private static final int SHARED_DEPTH_FACTOR = 30;

    record Result(Check check, boolean holds, Supplier<String> description) {}

    private final GridLedger ledger;
    private final Set<Feature> features;
    private final int shardCount;
    private final long nowMillis;
    private final List<Result> results = new ArrayList<>();

    IdleChecker(GridLedger ledger, Set<Feature> features, int shardCount, long nowMillis) {
        this.ledger = ledger;
        this.features = features;
        this.shardCount = shardCount;
        this.nowMillis = nowMillis;
    }

    List<Result> listResults() {
        ledger.nodes.forEach(node ->
                results.add(new Result(Check.DERATING, !node.isPending(), () -> node + " has a pending change")));
        ledger.nodes.forEach(this::checkReductions);
        for (int slot = Slots.toSlot(nowMillis); slot < Slots.COUNT; slot++) {
            for (OrderLedger order : ledger.ordersById.values()) {
                if (order.hasFilled[slot]) {
                    checkFill(order, slot);
                }
            }
            for (Direction direction : Direction.BOTH) {
                checkOverloads(slot, direction);
                if (ledger.nodes.stream().noneMatch(NodeLedger::isPending)) {
                    checkRequests(slot, direction);
                }
            }
        }
        return results;
    }

    private void checkReductions(NodeLedger node) {
        if (node.measuredLoad != null && node.measuredLoad.slot() == Slots.toSlot(nowMillis) && !node.isRetired) {
            results.add(new Result(
                    Check.REDUCTION,
                    Direction.BOTH.stream().allMatch(node::hasPlausibleReduction),
                    () -> "%s has %s for %s and a forecast of %d W"
                            .formatted(
                                    node,
                                    node.measurement,
                                    node.measuredLoad,
                                    node.sumBaseWatts(node.measuredLoad.slot()))));
        }
    }

    private void checkFill(OrderLedger order, int slot) {
        long watts = order.summarizePower(slot, nowMillis).getMax();
        long lastMillis = toSlotMillis(slot + 1) - 1;
        long deviceWatts = ledger.ordersById.values().stream()
                .filter(other -> other.device.equals(order.device) && other.getDirection() == order.getDirection())
                .mapToLong(other -> other.power.getWatts(lastMillis))
                .sum();
        results.add(new Result(
                Check.RATING,
                Math.max(watts, lastMillis < nowMillis ? 0 : deviceWatts) <= order.getRatingWatts(),
                () -> order + " exceeds the rating of " + order.device));
        if (ledger.removedDeviceIds.contains(order.device.id())) {
            results.add(new Result(Check.REMOVAL, watts == 0, () -> "a removed device keeps " + order));
        } else if (watts > 0 && order.getMinWatts() > 0 && order.pendingReleaseWh == 0) {
            results.add(new Result(Check.MINIMUM_POWER, watts >= order.getMinWatts(), order::toString));
        }
    }

    private void checkOverloads(int slot, Direction direction) {
        long lastMillis = toSlotMillis(slot + 1) - 1;
        for (NodeLedger node : ledger.nodes) {
            long flowWatts = direction.getSign() * node.netImport.getWatts(lastMillis);
            if (node.isFeeder() && !node.isPending() && node.getReductionWatts(lastMillis, direction) > 0) {
                results.add(new Result(
                        Check.MEASUREMENT,
                        flowWatts <= Math.max(0, node.computeCapacityWatts(lastMillis, direction)),
                        () -> "%s has an %s of %d W in slot %d after %s"
                                .formatted(node, direction, flowWatts, slot, node.measurement)));
            }
            if (!node.isPending() && flowWatts > node.computeCapacityWatts(lastMillis, direction)) {
                for (NodeLedger child : node.children) {
                    results.add(new Result(
                            Check.OVERLOAD,
                            direction.getSign() * child.netImport.getWatts(lastMillis) <= 0,
                            () -> "%s has %s in slot %d while %s is overloaded"
                                    .formatted(child, direction, slot, node)));
                }
            }
        }
    }

    private void checkRequests(int slot, Direction direction) {
        SlotFlows flows = new SlotFlows(ledger, slot, direction, nowMillis);
        boolean expectsNetting = new SlotFlows(ledger, slot, direction.getOpposite(), nowMillis).fitsWithoutNetting()
                && ledger.ordersById.values().stream()
                        .noneMatch(order -> mayRequest(order, slot, direction.getOpposite()));
        for (OrderLedger order : ledger.ordersById.values()) {
            Supplier<String> description = () -> order + " waits for " + flows.describePath(order.feeder);
            if (order.getDirection() != direction) {
                long watts =
                        order.cancelled ? order.summarizePower(slot, nowMillis).getMax() : 0;
                if (watts > 0) {
                    boolean fits = flows.fitsPath(
                            order.feeder,
                            watts,
                            expectsNetting,
                            node -> computeDeadbandWatts(slot)
                                    + computeHoldbackWatts(node, order.feeder, slot, direction));
                    results.add(new Result(Check.PENDING_RELEASE, !fits, description));
                }
                continue;
            }
            long watts = computeRequestWatts(order, slot);
            boolean acceptsAllPrices = acceptsAllPrices(order, slot);
            if (watts > 0
                    && !mayYieldToMinimum(order, slot)
                    && (acceptsAllPrices || acceptsMeritOrder(order, slot, watts))) {
                Map<NodeLedger, Long> wattsByNode = order.feeder.path.stream()
                        .collect(Collectors.toMap(
                                node -> node,
                                node -> computeReservedWatts(node, order, slot)
                                        + computeRoomWatts(node, order, slot, flows)));
                ToLongFunction<NodeLedger> reservedWatts = wattsByNode::get;
                results.add(new Result(
                        acceptsAllPrices ? Check.PROGRESS : Check.PROGRESS_AT_LIMIT_PRICE,
                        !flows.fitsPath(order.feeder, watts, false, reservedWatts),
                        description));
                if (expectsNetting && acceptsAllPrices && !flows.fitsPath(order.feeder, watts, false, reservedWatts)) {
                    results.add(new Result(
                            Check.PROGRESS_BY_NETTING,
                            !flows.fitsPath(order.feeder, watts, true, reservedWatts),
                            description));
                }
            }
        }
    }

    /** Returns the holdback of the node's capacity for the lowest level that has fills in {@code direction} on {@code feeder}. */
    private long computeHoldbackWatts(NodeLedger node, NodeLedger feeder, int slot, Direction direction) {
        if (!isBeforeGate(slot) || !features.contains(Feature.HOLDBACK)) {
            return 0;
        }
        int levelCount = ledger.ordersById.values().stream()
                .filter(order -> order.feeder.equals(feeder)
                        && order.getDirection() == direction
                        && order.summarizePower(slot, nowMillis).getMax() > 0)
                .mapToInt(order -> ServiceLevel.ALL.indexOf(order.terms.serviceLevel()) + 1)
                .reduce(0, Math::max);
        long leadMillis = toSlotMillis(slot) - Slots.GATE_MILLIS - nowMillis + REVIEW_LAG_MILLIS;
        return Math.max(0, node.computeLowestCapacityWatts(slot, direction))
                * MixedWorkload.HOLDBACK_PERCENT
                * levelCount
                * Math.min(leadMillis, HOLDBACK_RAMP_MILLIS)
                / HOLDBACK_RAMP_MILLIS
                / 100;
    }

    /** Returns whether {@code order} may wait for headroom in {@code direction}, for a fill or a release. */
    private boolean mayRequest(OrderLedger order, int slot, Direction direction) {
        return order.getDirection() == direction
                ? ledger.isLive(order)
                        && order.filledWh - order.pendingReleaseWh < order.terms.energyWh()
                        && order.countWindowSeconds(slot, nowMillis) > 0
                : order.pendingReleaseWh > 0 && order.hasFilled[slot];
    }

    /** Returns the least further power that {@code order} is due in {@code slot} if it fits, or 0 if it may wait. */
    long computeRequestWatts(OrderLedger order, int slot) {
        long seconds = order.countWindowSeconds(slot, nowMillis);
        boolean isPartSlot = order.terms.earliestStartMillis() > toSlotMillis(slot)
                || order.terms.deadlineMillis() < toSlotMillis(slot + 1);
        if (!ledger.isLive(order)
                || order.pendingReleaseWh > 0
                || seconds < MIN_WINDOW_SECONDS
                || (isBeforeGate(slot) && (isPartSlot || features.contains(Feature.ADVANCE_SHARE)))) {
            return 0;
        }
        long bookedWatts = order.summarizePower(slot, nowMillis).getMax();
        long watts = Math.max(MIN_USABLE_WATTS, order.getMinWatts() - bookedWatts);
        long deviceWatts = ledger.ordersById.values().stream()
                .filter(other -> other.device.equals(order.device) && other.getDirection() == order.getDirection())
                .mapToLong(other -> other.summarizePower(slot, nowMillis).getMax())
                .sum();
        // A new fill may be shortened, and a booked one rises for all its seconds.
        long neededWh = watts * (bookedWatts == 0 ? MIN_WINDOW_SECONDS : seconds) / 3600 + 1;
        boolean isUsable = bookedWatts + watts <= order.terms.maxPowerWatts()
                && deviceWatts + watts <= order.getRatingWatts()
                && neededWh <= order.terms.energyWh() - order.filledWh - sumDeferrableWh(order, slot);
        return isUsable ? watts : 0;
    }

    /** Returns the most that {@code order} may expect from the other slots whose holdback has not ended. */
    private long sumDeferrableWh(OrderLedger order, int slot) {
        long energyWh = 0;
        for (int other = 0; features.contains(Feature.HOLDBACK) && other < Slots.COUNT; other++) {
            if (other != slot && isBeforeGate(other)) {
                long watts = order.terms.maxPowerWatts()
                        - order.summarizePower(other, nowMillis).getMin();
                energyWh += watts * order.countWindowSeconds(other, nowMillis) / 3600;
            }
        }
        return energyWh;
    }

    /** Before the gate, headroom may be kept for another order whose minimum power fits once holdback has ended. */
    private boolean mayYieldToMinimum(OrderLedger order, int slot) {
        return isBeforeGate(slot)
                && features.contains(Feature.HOLDBACK)
                && ledger.ordersById.values().stream()
                        .anyMatch(other -> !other.id.equals(order.id)
                                && other.getDirection() == order.getDirection()
                                && other.getMinWatts()
                                        > other.summarizePower(slot, nowMillis).getMax()
                                && mayRequest(other, slot, order.getDirection()));
    }

    /** Before the gate, a higher level keeps its claim to the room that it leaves for a minimum power like its own, while that room fits. */
    private long computeRoomWatts(NodeLedger node, OrderLedger order, int slot, SlotFlows flows) {
        if (!isBeforeGate(slot) || !features.contains(Feature.HOLDBACK)) {
            return 0;
        }
        return ledger.ordersById.values().stream()
                .filter(other -> other.terms.serviceLevel().compareTo(order.terms.serviceLevel()) < 0
                        && other.feeder.path.contains(node)
                        && other.getDirection() == order.getDirection()
                        && mayRequest(other, slot, order.getDirection())
                        && other.summarizePower(slot, nowMillis).getMax() < other.terms.maxPowerWatts()
                        && flows.fitsPath(other.feeder, other.getMinWatts(), false, ancestor -> 0)
                        && !flows.fitsPath(other.feeder, other.getMinWatts() + MIN_USABLE_WATTS, false, ancestor -> 0))
                .mapToLong(OrderLedger::getMinWatts)
                .max()
                .orElse(0);
    }

    boolean acceptsAllPrices(OrderLedger order, int slot) {
        SlotAccounts accounts = ledger.slots.get(slot);
        return !order.terms.hasLimitPrice()
                || (!ledger.hasOppositeHomeFill(order, slot)
                        && accounts.getTranches().stream().allMatch(tranche -> acceptsPrice(order, tranche.price())));
    }

    private boolean acceptsMeritOrder(OrderLedger order, int slot, long watts) {
        SlotAccounts accounts = ledger.slots.get(slot);
        long depthWh = (watts / 2 + 2L * ledger.nodes.size()) * (shardCount == 1 ? 1 : SHARED_DEPTH_FACTOR);
        return !ledger.hasOppositeHomeFill(order, slot)
                && acceptsPrice(
                        order,
                        accounts.findPrice(
                                accounts.total.energyWh() + order.getDirection().getSign() * depthWh));
    }

    private static boolean acceptsPrice(OrderLedger order, long price) {
        return order.getDirection().getSign() * (order.terms.limitPrice() - price) >= 0;
    }

    /** Returns the headroom at {@code node} that holdback and deadbands may keep from {@code order}. */
    long computeReservedWatts(NodeLedger node, OrderLedger order, int slot) {
        long watts = computeDeadbandWatts(slot);
        if (isBeforeGate(slot) && features.contains(Feature.HOLDBACK)) {
            long leadMillis = toSlotMillis(slot) - Slots.GATE_MILLIS - nowMillis + REVIEW_LAG_MILLIS;
            int percent = MixedWorkload.HOLDBACK_PERCENT * (ServiceLevel.ALL.indexOf(order.terms.serviceLevel()) + 1);
            // Opposite fills add to the headroom of which a share is held back.
            long headroomWatts = Math.max(0, node.computeLowestCapacityWatts(slot, order.getDirection()))
                    + ledger.ordersById.values().stream()
                            .filter(other ->
                                    other.getDirection() != order.getDirection() && other.feeder.path.contains(node))
                            .mapToLong(other ->
                                    other.summarizePower(slot, nowMillis).getMin())
                            .sum();
            // A fill also leaves room for a later order like its own.
            watts += order.getMinWatts();
            watts += headroomWatts * percent * Math.min(leadMillis, HOLDBACK_RAMP_MILLIS) / HOLDBACK_RAMP_MILLIS / 100;
        }
        return watts;
    }

    /** Before the gate, each market's target may lag by its deadband. */
    private long computeDeadbandWatts(int slot) {
        if (!isBeforeGate(slot)) {
            return 0;
        }
        int percent = features.contains(Feature.DEADBAND) ? MixedWorkload.DEADBAND_PERCENT : 0;
        return ledger.nodes.stream()
                .skip(1)
                .mapToLong(
                        node -> Math.max(node.getRatingWatts(Direction.IMPORT), node.getRatingWatts(Direction.EXPORT)))
                .map(ratingWatts -> Math.max(MIN_DEADBAND_WATTS, ratingWatts * percent / 100))
                .sum();
    }

    /** {@code nowMillis} is rounded up to a second. */
    private boolean isBeforeGate(int slot) {
        return nowMillis <= toSlotMillis(slot) - Slots.GATE_MILLIS;
    }
}
