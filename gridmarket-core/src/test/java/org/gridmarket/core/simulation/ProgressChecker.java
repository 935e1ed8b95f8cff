package org.gridmarket.core.simulation;

import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.gridmarket.core.Units;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.Invariant;
import org.gridmarket.core.fixture.NodeModel;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.view.ChangeStatus;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.core.view.Quote;

/** The liveness invariants. They need a healthy network and equal market clocks. */
final class ProgressChecker {
    private static final int TIMEOUT_SECONDS = 60;
    private static final int MAX_EVENT_COUNT = 100_000;

    /** The least power that yields a whole Wh in {@link #MIN_WINDOW_MILLIS}. */
    private static final long MIN_USABLE_WATTS = 100;

    private static final long MIN_WINDOW_MILLIS = 38_000;

    private final TestGrid grid;

    ProgressChecker(TestGrid grid) {
        this.grid = grid;
    }

    /** Ticks until all liveness invariants hold at once, and throws the last violation after the timeout. */
    void awaitProgress() {
        for (int seconds = 1; ; seconds++) {
            grid.runTicks(1000 / MarketShard.TICK_MILLIS);
            try {
                checkProgress();
                return;
            } catch (AssertionError violation) {
                if (seconds == TIMEOUT_SECONDS) {
                    throw violation;
                }
            }
        }
    }

    private void checkProgress() {
        for (String marketId : grid.listMarketIds()) {
            ChangeStatus status = grid.getChangeStatus(marketId);
            Invariant.CHANGES_BECOME_EFFECTIVE.check(
                    !status.isPending()
                            && status.excessWatts() == 0
                            && status.unreachableChildIds().isEmpty(),
                    () -> "'" + marketId + "' has " + status);
        }
        for (String deviceId : grid.listDeviceIds()) {
            DeviceDetail device = grid.getDevice(deviceId);
            for (DeviceDetail.Order order : device.orders()) {
                if (order.status() == OrderStatus.CANCELLED) {
                    checkPendingRelease(device.device(), order);
                } else if (order.status() != OrderStatus.FILLED && !device.removed()) {
                    long gateMillis = grid.getQueries(RandomWorkload.ROOT_ID)
                                    .getParameters()
                                    .get(Parameter.GATE_SECONDS)
                            * 1000L;
                    IntStream.rangeClosed(0, toSlot(grid.getMarketMillis() + gateMillis))
                            .forEach(slot -> checkQueuedOrder(device, order, slot));
                }
            }
        }
    }

    private void checkPendingRelease(Device device, DeviceDetail.Order order) {
        for (DeviceDetail.Fill fill : order.schedule()) {
            long headroomWatts = computePathHeadroomWatts(
                    device.feederId(),
                    toSlot(fill.startMillis()),
                    order.terms().side().getDirection().getOpposite());
            Invariant.UNUSED_OBLIGATIONS_LIFTED.check(
                    fill.endMillis() <= grid.getMarketMillis() + 1000 || headroomWatts < MIN_USABLE_WATTS,
                    () -> "'" + device.id() + "' keeps " + fill + " with " + headroomWatts + " W of headroom");
        }
    }

    private void checkQueuedOrder(DeviceDetail device, DeviceDetail.Order order, int slot) {
        long headroomWatts = computePathHeadroomWatts(
                device.device().feederId(), slot, order.terms().side().getDirection());
        Invariant.NO_IDLE_HEADROOM.check(
                headroomWatts < MIN_USABLE_WATTS
                        || !canUsePower(device, order, slot)
                        || !acceptsEnergyPrice(device.device(), order.terms(), slot),
                () -> headroomWatts + " W idle in slot " + slot + " while '"
                        + device.device().id() + "' waits with " + order);
    }

    private boolean canUsePower(DeviceDetail device, DeviceDetail.Order order, int slot) {
        OrderTerms terms = order.terms();
        long slotStartMillis = getSlot(RandomWorkload.ROOT_ID, slot).startMillis();
        long startMillis = Math.max(Math.max(slotStartMillis, grid.getMarketMillis()), terms.earliestStartMillis());
        long endMillis = Math.min(slotStartMillis + grid.getSlotMillis(), terms.deadlineMillis());
        long ratingWatts = terms.side() == Side.BUY
                ? device.device().maxImportWatts()
                : device.device().maxExportWatts();
        return endMillis - startMillis >= MIN_WINDOW_MILLIS
                && sumBookedWatts(List.of(order), terms.side(), slot) + MIN_USABLE_WATTS <= terms.maxPowerWatts()
                && sumBookedWatts(device.orders(), terms.side(), slot) + MIN_USABLE_WATTS <= ratingWatts;
    }

    /** A fill against the home's opposite fills is priced as their release, so the energy price does not apply to it. */
    private boolean acceptsEnergyPrice(Device device, OrderTerms terms, int slot) {
        Quote.SlotPrice price = getSlot(RandomWorkload.ROOT_ID, slot).price();
        if (price == null || !terms.hasLimitPrice()) {
            return price != null;
        }
        Side oppositeSide = terms.side() == Side.BUY ? Side.SELL : Side.BUY;
        return terms.side().getDirection().getSign() * (terms.limitPrice() - price.energyPrice()) >= 0
                && grid.getQueries(device.feederId()).listHomeDevices(device.homeId()).stream()
                        .allMatch(other -> sumBookedWatts(other.orders(), oppositeSide, slot) == 0);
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
            long capacityWatts =
                    node.getId().equals(RandomWorkload.ROOT_ID) ? flow.targetWatts() : flow.capacityWatts();
            headroomWatts = Math.min(headroomWatts, capacityWatts - flow.positionWatts());
        }
        return headroomWatts;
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
            if (market.childIds().isEmpty() && expectedWh > 0) {
                grid.enrolDevice(TestGrid.createDevice(marketId + "-probe", marketId));
                RecordedEvent decision = grid.place(
                        marketId + "-probe", buy(50_000).withPower(100_000).withWindow(0, endMillis));
                Invariant.CUT_OFF_FEEDER_TRADES.check(
                        decision.filledWh() == expectedWh, () -> "expected " + expectedWh + " Wh, got " + decision);
            }
        });
    }

    /** Headroom that a trade frees goes to the queue first, so a new order sees it only after the queue has settled. */
    private void awaitSecondWithoutEvents() {
        int eventCount;
        do {
            eventCount = grid.getEvents().size();
            grid.runTicks(1000 / MarketShard.TICK_MILLIS);
        } while (grid.getEvents().size() > eventCount && eventCount < MAX_EVENT_COUNT);
    }

    private MarketDetail.Slot getSlot(String marketId, int slot) {
        return grid.getMarket(marketId).slots().get(slot);
    }

    private int toSlot(long millis) {
        return (int) (millis / grid.getSlotMillis() - grid.getMarketMillis() / grid.getSlotMillis());
    }
}
