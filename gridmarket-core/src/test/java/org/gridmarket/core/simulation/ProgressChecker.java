package org.gridmarket.core.simulation;

import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gridmarket.core.Units;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.Invariant;
import org.gridmarket.core.fixture.NodeModel;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.view.ChangeStatus;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.core.view.Quote;

/**
 * The liveness invariants. They need a healthy network and equal market clocks.
 *
 * <p>Every curtailment must finish. A parent nets in one direction of a slot only, so in the other one its children's opposite
 * flows free no headroom.
 */
final class ProgressChecker {
    private static final int TIMEOUT_SECONDS = 60;

    private static final int MAX_EVENT_COUNT = 100_000;

    /** How long all invariants must hold. A cycle of curtailments and refills can satisfy them for a moment. */
    private static final int STABLE_SECONDS = 3;

    /** The least power that yields a whole Wh in {@link #MIN_WINDOW_MILLIS}. */
    private static final long MIN_USABLE_WATTS = 100;

    private static final long MIN_WINDOW_MILLIS = 38_000;

    private static final long MIN_DEADBAND_WATTS = 200;

    private static final long HOLDBACK_RAMP_MILLIS = 4 * 3_600_000L;

    /** A feeder moves its holdback only at a review. */
    private static final long REVIEW_LAG_MILLIS = 300_000;

    private final TestGrid grid;
    private final List<Violation> violations = new ArrayList<>();

    /** The end of an overload takes a few ticks to reach the feeders. */
    private Map<String, MarketDetail> marketsOneSecondAgo = Map.of();

    private record Violation(Invariant invariant, Supplier<String> message) {}

    ProgressChecker(TestGrid grid) {
        this.grid = grid;
    }

    /** Ticks until all liveness invariants have held for {@link #STABLE_SECONDS}, or throws when the timeout has passed. */
    void awaitProgress() {

        long lastUnstableSecond = 0;
        for (long seconds = 1; seconds <= lastUnstableSecond + STABLE_SECONDS; seconds++) {
            marketsOneSecondAgo = grid.getMarkets();
            List<RecordedEvent> events = runSecond();
            violations.clear();
            checkChanges();
            checkCoveredOverloads();
            checkPledges();
            checkOrders();
            events.forEach(event ->
                    expectProgress(Invariant.CURTAILMENTS_END, event.type() != EventType.CURTAILED, event::toString));

            if (seconds >= TIMEOUT_SECONDS) {
                violations.forEach(violation -> violation.invariant().check(false, violation.message()));
            } else if (!violations.isEmpty()) {
                lastUnstableSecond = seconds;
            }
        }
        checkCapacities();
    }

    /** Ticks for one second, and returns the events emitted. */
    private List<RecordedEvent> runSecond() {
        int previousEventCount = grid.getEvents().size();
        grid.runTicks(1000 / MarketShard.TICK_MILLIS);
        return List.copyOf(
                grid.getEvents().subList(previousEventCount, grid.getEvents().size()));
    }

    /** The other checks take the markets' own capacities, so a market that understated its capacity would pass them. */
    private void checkCapacities() {
        if (grid.listMarketIds().stream()
                .anyMatch(id -> grid.getChangeStatus(id).isPending())) {
            return;
        }
        grid.getMarkets().forEach((marketId, market) -> {
            for (MarketDetail.Slot slot :
                    market.slots().subList(1, market.slots().size())) {
                for (Direction direction : Direction.BOTH) {
                    long expectedWatts = grid.getNode(marketId)
                            .computeLowestCapacityWatts(
                                    grid.getMarketMillis(),
                                    slot.startMillis(),
                                    slot.startMillis() + grid.getSlotMillis(),
                                    direction);
                    Invariant.CHANGES_BECOME_EFFECTIVE.check(
                            slot.getFlow(direction).capacityWatts() == expectedWatts,
                            () -> "expected a " + direction + " capacity of " + expectedWatts + " W at '" + marketId
                                    + "' in " + slot);
                }
            }
        });
    }

    private void expectProgress(Invariant invariant, boolean condition, Supplier<String> message) {
        if (!condition) {
            violations.add(new Violation(invariant, message));
        }
    }

    private void checkChanges() {
        for (String marketId : grid.listMarketIds()) {
            ChangeStatus status = grid.getChangeStatus(marketId);
            Supplier<String> message = () -> "'" + marketId + "' has " + status;
            expectProgress(
                    Invariant.CHANGES_BECOME_EFFECTIVE,
                    status.unreachableChildIds().isEmpty(),
                    message);
            expectProgress(
                    Invariant.CHANGES_BECOME_EFFECTIVE, !status.isPending() && status.excessWatts() == 0, message);
        }
    }

    private void checkPledges() {
        grid.getMarkets().forEach((marketId, market) -> {
            for (int slot = 0; slot < market.slots().size(); slot++) {
                MarketDetail.Slot detail = market.slots().get(slot);
                expectProgress(
                        Invariant.ESCROW,
                        !hasPledge(marketId, slot, Direction.IMPORT) || !hasPledge(marketId, slot, Direction.EXPORT),
                        () -> "'" + marketId + "' holds pledges in both directions of " + detail);
            }
        });
    }

    private boolean hasPledge(String marketId, int slot, Direction direction) {
        return grid.getMarket(marketId).childIds().stream()
                .anyMatch(id -> getSlot(id, slot).getFlow(direction).allowanceWatts() < 0);
    }

    /** A market stops all fills in a direction until its children's allowances, and not only their flow, fit a negative capacity. */
    private void checkCoveredOverloads() {
        grid.getMarkets().forEach((marketId, market) -> {
            for (int slot = toSlot(grid.getMarketMillis() + 999);
                    slot < market.slots().size();
                    slot++) {
                MarketDetail.Slot detail = market.slots().get(slot);
                for (Direction direction : Direction.BOTH) {
                    MarketDetail.Flow flow = detail.getFlow(direction);
                    expectProgress(
                            Invariant.NO_IDLE_HEADROOM,
                            flow.capacityWatts() >= Math.min(0, flow.exposureWatts())
                                    || sumPositionWatts(marketId, slot, direction) > flow.capacityWatts()
                                    || hasExcessInSubtree(RandomWorkload.ROOT_ID, slot),
                            () -> "relief covers the " + direction + " overload that '" + marketId + "' signals in "
                                    + detail);
                }
            }
        });
    }

    private long getSoldWatts(String marketId, int slot, Direction direction) {
        long endMillis = getSlot(marketId, slot).startMillis() + grid.getSlotMillis();
        return grid.getNode(marketId).getSoldWatts(endMillis - 1, direction);
    }

    private boolean hasExcessInSubtree(String marketId, int slot) {
        return Direction.BOTH.stream().anyMatch(direction -> hasExcess(marketId, slot, direction))
                || grid.getMarket(marketId).childIds().stream().anyMatch(id -> hasExcessInSubtree(id, slot));
    }

    private boolean hasExcess(String marketId, int slot, Direction direction) {
        long positionWatts = sumPositionWatts(marketId, slot, direction);
        return positionWatts > getSlot(marketId, slot).getFlow(direction).capacityWatts()
                && (positionWatts > 0 || getSoldWatts(marketId, slot, direction) > 0);
    }

    private void checkOrders() {
        for (String deviceId : grid.listDeviceIds()) {
            DeviceDetail device = grid.getDevice(deviceId);
            for (DeviceDetail.Order order : device.orders()) {
                checkMinimumPower(device.device(), order);
                if (order.status() == OrderStatus.CANCELLED) {
                    checkPendingRelease(device.device(), order);
                } else if (order.status() != OrderStatus.FILLED && !device.removed()) {
                    IntStream.rangeClosed(0, findLastGatedSlot())
                            .forEach(slot -> checkQueuedOrder(device, order, slot));
                }
            }
        }
    }

    /** An amendment may leave a lower fill as a pending release. A curtailment may not. */
    private void checkMinimumPower(Device device, DeviceDetail.Order order) {
        for (DeviceDetail.Fill fill : order.schedule()) {
            expectProgress(
                    Invariant.CURTAILMENTS_END,
                    !isRemainder(device, order, fill),
                    () -> "'" + device.id() + "' keeps " + fill + ", below the minimum power of " + order);
        }
    }

    private boolean isRemainder(Device device, DeviceDetail.Order order, DeviceDetail.Fill fill) {
        return Math.abs(fill.powerWatts()) < getMinWatts(device, order.terms())
                && fill.endMillis() > grid.getMarketMillis() + 1000
                && !isLeftByAmendment(device, order, fill);
    }

    /** Returns whether an amendment has left a pending release, and no curtailment has cut {@code fill} since. */
    private boolean isLeftByAmendment(Device device, DeviceDetail.Order order, DeviceDetail.Fill fill) {
        boolean pending = false;
        for (RecordedEvent event : grid.listEvents(device.id())) {
            if (event.orderId().equals(order.orderId()) && event.type() != EventType.REFUSED) {
                pending |= event.type() == EventType.AMENDED;
                pending &= event.pendingReleaseWh() > 0
                        && event.changes().stream()
                                .noneMatch(change -> change.kind() == FillKind.CURTAILMENT
                                        && change.endMillis() == fill.endMillis());
            }
        }
        return pending;
    }

    private void checkPendingRelease(Device device, DeviceDetail.Order order) {
        for (DeviceDetail.Fill fill : order.schedule()) {
            int slot = toSlot(fill.startMillis());
            Direction direction = order.terms().side().getDirection().getOpposite();
            long headroomWatts = computePathHeadroomWatts(device.feederId(), slot, direction);
            expectProgress(
                    Invariant.UNUSED_OBLIGATIONS_LIFTED,
                    fill.endMillis() <= grid.getMarketMillis() + 1000
                            || hasReachedHoldback(
                                    device.feederId(),
                                    slot,
                                    direction,
                                    countFilledLevels(device.feederId(), slot, direction))
                            || headroomWatts
                                    < MIN_USABLE_WATTS
                                            + getMinWatts(device, order.terms())
                                            + sumDeadbandWatts(slot, direction),
                    () -> "'" + device.id() + "' keeps " + fill + " with " + headroomWatts + " W of headroom");
        }
    }

    private void checkQueuedOrder(DeviceDetail device, DeviceDetail.Order order, int slot) {
        long headroomWatts = computePathHeadroomWatts(
                device.device().feederId(), slot, order.terms().side().getDirection());
        expectProgress(
                Invariant.NO_IDLE_HEADROOM,
                headroomWatts < MIN_USABLE_WATTS + getMinWatts(device.device(), order.terms())
                        || mayWait(device, order, slot),
                () -> headroomWatts + " W idle in slot " + slot + " while '"
                        + device.device().id() + "' waits with " + order);
    }

    /** Returns whether {@code order} may stay queued beside headroom in {@code slot}. */
    boolean mayWait(DeviceDetail device, DeviceDetail.Order order, int slot) {
        return !canUsePower(device, order, slot)
                || !acceptsEnergyPrice(device.device(), order.terms(), slot)
                || awaitsCheaperHoldback(device, order, slot);
    }

    /** Returns the number, from 1 for gold, of the lowest level that has fills on the feeder in {@code direction}, or 0. */
    private int countFilledLevels(String feederId, int slot, Direction direction) {
        return grid.listDeviceIds().stream()
                .map(grid::getDevice)
                .filter(device -> device.device().feederId().equals(feederId))
                .flatMap(device -> device.orders().stream())
                .filter(order -> order.terms().side().getDirection() == direction
                        && sumBookedWatts(List.of(order), order.terms().side(), slot) > 0)
                .mapToInt(order -> order.terms().serviceLevel().ordinal() + 1)
                .reduce(0, Math::max);
    }

    /** Returns whether the feeder has sold all that its holdback now leaves open for the level with the number {@code levelCount}. */
    private boolean hasReachedHoldback(String feederId, int slot, Direction direction, int levelCount) {
        MarketDetail.Slot detail = getSlot(feederId, slot);
        long gateMillis = detail.startMillis() - getParameter(Parameter.GATE_SECONDS) * 1000L;
        long leadMillis = Math.min(HOLDBACK_RAMP_MILLIS, gateMillis - grid.getMarketMillis() + REVIEW_LAG_MILLIS);
        long heldPermille = (long) levelCount * getParameter(Parameter.HOLDBACK_PERMILLE);
        MarketDetail.Flow flow = detail.getFlow(direction);
        long heldWatts = flow.capacityWatts() * heldPermille * leadMillis / (1000 * HOLDBACK_RAMP_MILLIS);
        return heldPermille > 0
                && slot > findLastGatedSlot()
                && flow.positionWatts() >= flow.capacityWatts() - heldWatts;
    }

    /** Returns whether a slot that is cheaper than {@code slot} has held-back headroom that the order can use. */
    private boolean awaitsCheaperHoldback(DeviceDetail device, DeviceDetail.Order order, int slot) {
        String feederId = device.device().feederId();
        Direction direction = order.terms().side().getDirection();
        List<MarketDetail.Slot> slots = grid.getMarket(feederId).slots();
        return IntStream.range(slot + 1, slots.size())
                .anyMatch(other -> slots.get(other).price() != null
                        && direction.getSign()
                                        * (slots.get(other).price().price()
                                                - slots.get(slot).price().price())
                                < 0
                        && hasReachedHoldback(
                                feederId,
                                other,
                                direction,
                                order.terms().serviceLevel().ordinal() + 1)
                        && computePathHeadroomWatts(feederId, other, direction) >= MIN_USABLE_WATTS
                        && canUsePower(device, order, other));
    }

    /** Returns the headroom that the markets' deadbands may leave unassigned. From the gate on there is none. */
    private long sumDeadbandWatts(int slot, Direction direction) {
        return slot <= findLastGatedSlot()
                ? 0
                : grid.listMarketIds().stream()
                        .filter(id -> !id.equals(RandomWorkload.ROOT_ID))
                        .mapToLong(id ->
                                Math.abs(getSlot(id, slot).getFlow(direction).targetWatts()))
                        .map(watts ->
                                Math.max(MIN_DEADBAND_WATTS, watts * getParameter(Parameter.DEADBAND_PERMILLE) / 1000))
                        .sum();
    }

    private static long getMinWatts(Device device, OrderTerms terms) {
        long ratingWatts = terms.side() == Side.BUY ? device.maxImportWatts() : device.maxExportWatts();
        return Math.min(device.minPowerWatts(), Math.min(terms.maxPowerWatts(), ratingWatts));
    }

    private int findLastGatedSlot() {
        return toSlot(grid.getMarketMillis() + getParameter(Parameter.GATE_SECONDS) * 1000L);
    }

    private int getParameter(Parameter parameter) {
        return grid.getQueries(RandomWorkload.ROOT_ID).getParameters().get(parameter);
    }

    private boolean canUsePower(DeviceDetail device, DeviceDetail.Order order, int slot) {
        OrderTerms terms = order.terms();
        long slotStartMillis = getSlot(RandomWorkload.ROOT_ID, slot).startMillis();
        long startMillis = Math.max(Math.max(slotStartMillis, grid.getMarketMillis()), terms.earliestStartMillis());
        long endMillis = Math.min(slotStartMillis + grid.getSlotMillis(), terms.deadlineMillis());
        long ratingWatts = terms.side() == Side.BUY
                ? device.device().maxImportWatts()
                : device.device().maxExportWatts();
        long bookedWatts = sumBookedWatts(List.of(order), terms.side(), slot);
        long minWatts = getMinWatts(device.device(), terms);
        // A fill beyond the window or the limit price waits for its release, so one on top needs the whole minimum.
        boolean awaitsRelease = order.schedule().stream()
                .anyMatch(fill -> toSlot(fill.startMillis()) == slot
                        && (fill.startMillis() < terms.earliestStartMillis()
                                || fill.endMillis() > terms.deadlineMillis()
                                || exceedsLimitPrice(terms, fill)));
        long addedWatts = Math.max(MIN_USABLE_WATTS, awaitsRelease ? minWatts : minWatts - bookedWatts);
        // A new fill lasts at least one second, and a booked one rises to the minimum power for all its seconds.
        long seconds = (endMillis - startMillis) / 1000;
        long minAddedWh = bookedWatts == 0 || awaitsRelease
                ? Units.computeEnergyWh(minWatts, 1)
                : Units.computeEnergyWh(minWatts, seconds) - Units.computeEnergyWh(bookedWatts, seconds);
        return minAddedWh <= terms.energyWh() - order.filledWh()
                && endMillis - startMillis >= MIN_WINDOW_MILLIS
                && bookedWatts + addedWatts <= terms.maxPowerWatts()
                && sumBookedWatts(device.orders(), terms.side(), slot) + addedWatts <= ratingWatts;
    }

    private static boolean exceedsLimitPrice(OrderTerms terms, DeviceDetail.Fill fill) {
        long energyWh =
                Units.computeEnergyWh(Math.abs(fill.powerWatts()), (fill.endMillis() - fill.startMillis()) / 1000);
        return terms.hasLimitPrice()
                && fill.amount() > terms.side().getDirection().getSign() * energyWh * terms.limitPrice();
    }

    /** A fill against the home's opposite fills is priced as their release, so the energy price does not apply to it. */
    private boolean acceptsEnergyPrice(Device device, OrderTerms terms, int slot) {
        Quote.SlotPrice price = getSlot(RandomWorkload.ROOT_ID, slot).price();
        if (price == null || !terms.hasLimitPrice()) {
            return price != null;
        }
        Side oppositeSide = terms.side() == Side.BUY ? Side.SELL : Side.BUY;
        int energyPrice = computeMeritPrice(slot, terms.side().getDirection());
        return terms.side().getDirection().getSign() * (terms.limitPrice() - energyPrice) >= 0
                && grid.getQueries(device.feederId()).listHomeDevices(device.feederId(), device.homeId()).stream()
                        .allMatch(other -> sumBookedWatts(other.orders(), oppositeSide, slot) == 0
                                && (slot > 0 || acceptsDeliveredPrices(other.device(), terms)));
    }

    /** Returns whether the limit price of {@code terms} allows the best price of each opposite fill that began in the running slot. */
    private boolean acceptsDeliveredPrices(Device device, OrderTerms terms) {
        int sign = terms.side().getDirection().getSign();
        long slotStartMillis = getSlot(RandomWorkload.ROOT_ID, 0).startMillis();
        // A rebate lowers a part of a fill to a price that no event shows.
        boolean hasRebate = grid.listEvents(device.id()).stream()
                .flatMap(event -> event.changes().stream())
                .anyMatch(change -> change.isRebate() && toSlot(change.startMillis()) == 0);
        return listStartedFills(device).stream()
                .filter(fill -> sign * fill.energyWh() < 0)
                .allMatch(fill -> !hasRebate
                        && fill.amount() >= terms.limitPrice() * fill.energyWh()
                        && grid.getFillPrices()
                                .findLowestCost(device.feederId(), slotStartMillis, fill.energyWh(), fill.amount())
                                .map(cost -> sign * terms.limitPrice() >= -cost)
                                .orElse(true));
    }

    /** Returns the fills that began in the running slot, without those of an order that lost all of them before their start. */
    private List<RecordedEvent.Change> listStartedFills(Device device) {
        Map<String, List<RecordedEvent.Change>> changesByOrderId = new HashMap<>();
        for (RecordedEvent event : grid.listEvents(device.id())) {
            List<RecordedEvent.Change> changes =
                    changesByOrderId.computeIfAbsent(event.orderId(), id -> new ArrayList<>());
            for (RecordedEvent.Change change : event.changes()) {
                if (toSlot(change.startMillis()) == 0) {
                    changes.add(change);
                }
                if (changes.stream()
                                .mapToLong(part -> part.watts() * (part.endMillis() - part.startMillis()))
                                .sum()
                        == 0) {
                    changes.clear();
                }
            }
        }
        return changesByOrderId.values().stream()
                .flatMap(List::stream)
                .filter(change -> change.kind() == FillKind.FILL && change.startMillis() <= grid.getMarketMillis())
                .toList();
    }

    /** Returns the merit-order price a few Wh from the root's load in {@code direction}, because a shard's share of fewer rounds to 0 Wh. */
    private int computeMeritPrice(int slot, Direction direction) {
        MarketDetail.Slot rootSlot = getSlot(RandomWorkload.ROOT_ID, slot);
        long importWh = grid.getEvents().stream()
                .flatMap(event -> event.changes().stream())
                .filter(change ->
                        change.startMillis() - change.startMillis() % grid.getSlotMillis() == rootSlot.startMillis())
                .mapToLong(RecordedEvent.Change::energyWh)
                .sum();
        boolean isExact = direction == Direction.IMPORT && grid.getShards().size() == 1;
        long roundingWh =
                isExact ? 0 : direction.getSign() * 2L * grid.listMarketIds().size();
        long remainingWatts = rootSlot.baseLoadWatts() + (importWh + roundingWh) * 3_600_000 / grid.getSlotMillis();
        List<Tranche> tranches = grid.listTranches(RandomWorkload.ROOT_ID, rootSlot.startMillis());
        int index = 0;
        while (index < tranches.size() - 1
                && remainingWatts >= tranches.get(index).quantityWatts()) {
            remainingWatts -= tranches.get(index++).quantityWatts();
        }
        return tranches.get(index).price();
    }

    private long sumBookedWatts(List<DeviceDetail.Order> orders, Side side, int slot) {
        return orders.stream()
                .filter(order -> order.terms().side() == side)
                .flatMap(order -> order.schedule().stream())
                .filter(fill -> toSlot(fill.startMillis()) == slot)
                .mapToLong(fill -> Math.abs(fill.powerWatts()))
                .sum();
    }

    /** Returns the least unsold capacity or supply from the feeder to the root, wherever the allowances are. */
    private long computePathHeadroomWatts(String feederId, int slot, Direction direction) {
        long headroomWatts = Long.MAX_VALUE;
        for (NodeModel node : grid.getNode(feederId).listPath()) {
            MarketDetail.Flow flow = getSlot(node.getId(), slot).getFlow(direction);
            long capacityWatts = node.getId().equals(RandomWorkload.ROOT_ID)
                    ? Math.min(flow.targetWatts(), flow.capacityWatts())
                    : flow.capacityWatts();
            headroomWatts =
                    Math.min(headroomWatts, capacityWatts - sumFloorWatts(node.getId(), feederId, slot, direction));
        }
        return headroomWatts;
    }

    /**
     * Returns the headroom that the subtree takes from a trade at {@code feederId}. Below a parent that holds a pledge in the opposite
     * direction, only the child with that feeder may count opposite flow.
     */
    private long sumFloorWatts(String marketId, String feederId, int slot, Direction direction) {
        List<String> childIds = grid.getMarket(marketId).childIds();
        if (childIds.isEmpty()) {
            return getSlot(marketId, slot).getFlow(direction).positionWatts();
        }
        boolean gross = hasPledge(marketId, slot, direction.getOpposite());
        long watts = 0;
        for (String childId : childIds) {
            long childWatts = sumFloorWatts(childId, feederId, slot, direction);
            boolean hasFeeder = grid.getNode(feederId).listPath().contains(grid.getNode(childId));
            watts += gross && !hasFeeder ? Math.max(0, childWatts) : childWatts;
        }
        return watts;
    }

    /** Sums the feeders' own figures, because a parent knows only what they last reported. */
    private long sumPositionWatts(String marketId, int slot, Direction direction) {
        List<String> childIds = grid.getMarket(marketId).childIds();
        return childIds.isEmpty()
                ? getSlot(marketId, slot).getFlow(direction).positionWatts()
                : childIds.stream()
                        .mapToLong(id -> sumPositionWatts(id, slot, direction))
                        .sum();
    }

    /** Cuts all shards off from each other, and checks that a new device can still buy each feeder's unsold allowance. */
    void checkCutOffFeeders() {
        Map<String, MarketDetail> marketsBeforeCut = grid.getMarkets();
        grid.getNetwork().setPolicy(message -> List.of());
        grid.advanceClocks(0, 10_000);
        awaitSecondWithoutEvents();
        marketsBeforeCut.forEach((marketId, market) -> {
            // A parent on the same shard may still move the allowance. Otherwise it must outlast the timeout.
            MarketDetail current = grid.getMarket(marketId);
            MarketDetail.Flow flow = (current.overview().cutOff() ? market : current)
                    .slots()
                    .get(0)
                    .importFlow();
            long unsoldWatts = Math.min(flow.allowanceWatts(), Math.min(flow.targetWatts(), flow.capacityWatts()))
                    - getSlot(marketId, 0).importFlow().positionWatts();
            long endMillis = market.slots().get(1).startMillis();
            long expectedWh = Units.computeEnergyWh(unsoldWatts, (endMillis - grid.getMarketMillis()) / 1000);
            if (market.childIds().isEmpty()
                    && expectedWh > 0
                    && Stream.of(marketsOneSecondAgo, marketsBeforeCut, grid.getMarkets())
                            .noneMatch(markets -> isOverloaded(marketId, markets))) {
                grid.enrolDevice(TestGrid.createDevice(marketId + "-probe", marketId));
                RecordedEvent decision = grid.place(
                        marketId + "-probe", buy(50_000).withPower(100_000).withWindow(0, endMillis));
                // The capacity is the slot's lowest, and the feeder sells more outside a limit that covers only a part
                // of it. Each further fill rounds down to a whole Wh.
                boolean hasStep = grid.getNode(marketId).hasLimitStep(grid.getMarketMillis(), endMillis);
                Invariant.CUT_OFF_FEEDER_TRADES.check(
                        hasStep
                                ? decision.filledWh()
                                        > expectedWh
                                                - Math.max(1, decision.changes().size())
                                : decision.filledWh() == expectedWh,
                        () -> "expected " + expectedWh + " Wh, got " + decision);
            }
        });
    }

    /** Returns whether base load overloads the running slot's import on the feeder's path, so that no buy may fill. */
    private boolean isOverloaded(String feederId, Map<String, MarketDetail> marketsById) {
        return grid.getNode(feederId).listPath().stream()
                .map(node -> marketsById.get(node.getId()).slots().get(0).importFlow())
                .anyMatch(flow -> flow.capacityWatts() < Math.min(0, flow.exposureWatts()));
    }

    /** Headroom that a trade frees goes to the queue first, so a new order sees it only after the queue has settled. */
    private void awaitSecondWithoutEvents() {
        while (!runSecond().isEmpty()) {
            Invariant.CURTAILMENTS_END.check(
                    grid.getEvents().size() < MAX_EVENT_COUNT,
                    () -> "the cut-off shards still trade after " + MAX_EVENT_COUNT + " events");
        }
    }

    private MarketDetail.Slot getSlot(String marketId, int slot) {
        return grid.getMarket(marketId).slots().get(slot);
    }

    private int toSlot(long millis) {
        return (int) (millis / grid.getSlotMillis() - grid.getMarketMillis() / grid.getSlotMillis());
    }
}
