package org.gridmarket.server.grpc;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.DeviceScope;
import org.gridmarket.protocol.v1.ListOrdersResponse;
import org.gridmarket.protocol.v1.OrderScanState;
import org.gridmarket.protocol.v1.OrderScanState.Mark;
import org.gridmarket.protocol.v1.ScanOrdersRequest;
import org.gridmarket.protocol.v1.ScanOrdersResponse;
import org.gridmarket.protocol.v1.ViewProto;
import org.gridmarket.protocol.v1.log.HandoffProgress;
import org.gridmarket.shard.ShardView;

/**
 * One response of a scan that converges on a consistent copy of a scope's devices while the shard trades. Every change of a
 * device's orders is an event, so the position of its last event shows whether it has changed since a pass. The leader
 * keeps no state between responses. See journal/order-snapshot.md.
 *
 * <p>Work is counted in units of about 50 ns of the shard's lock, each of which adds at most about 12 bytes to the response.
 */
final class OrderScan {
    private static final int CHANGED_DEVICE_COST = 2;
    private static final int SELECTED_DEVICE_COST = 16;
    private static final int ORDER_COST = 16;
    private static final int FILL_COST = 2;

    /** A first pass may have to index a feeder's devices. */
    private static final int FIRST_PASS_MARKET_COST = 200;

    /** A busy shard applies an entry between two slices, so shorter ones would make the scan wait most of the time. */
    private static final int MAX_SLICE_COST = 30_000;

    /** For the first slice of a later pass, which completes the scan if it can hold the devices that one log entry has changed. */
    private static final int MAX_FINAL_SLICE_COST = 150_000;

    private static final int MAX_RESPONSE_COST = 100_000;

    /** For one response to each of the waiting calls, so that the last does not time out however many there are. */
    private static final int MAX_QUEUE_COST = 1_000_000;

    /** The same bound in time, because each slice waits for an entry, which can take a second. A gateway's call has 10 s. */
    private static final long MAX_QUEUE_NANOS = TimeUnit.SECONDS.toNanos(4);

    private final Caller caller;
    private final DeviceScope scope;
    private final List<String> idPrefixes;
    private final OrderScanState.Builder state;
    private final ScanOrdersResponse.Builder response = ScanOrdersResponse.newBuilder();
    private final int maxResponseCost;
    private final LongSupplier nanoClock;
    private final long deadlineNanos;
    private long responseCost;

    /** @param scanCount the calls in progress on this node, with this one */
    OrderScan(Caller caller, ScanOrdersRequest request, int scanCount, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        deadlineNanos = nanoClock.getAsLong() + MAX_QUEUE_NANOS / scanCount;
        maxResponseCost = Math.min(MAX_RESPONSE_COST, MAX_QUEUE_COST / scanCount);
        InputBounds.checkRange(
                "device_index", Integer.toUnsignedLong(request.getState().getDeviceIndex()), 0, Integer.MAX_VALUE);
        this.caller = caller;
        this.scope = caller.getScope();
        this.idPrefixes = scope.hasAggregatorId() ? List.of("") : scope.prefixes();
        this.state = request.getState().toBuilder();
        response.setIsStart(!request.hasState());
    }

    /** Reads the next devices under the shard's lock, and returns whether the response is finished. */
    boolean readSlice(ShardView view) {
        if (view.handoff().hasMovingMarkets()) {
            throw MovingMarkets.createFailure();
        }
        if (state.getEpochsHash() != view.epochs().hashCode()) {
            // A recovery may have reverted devices that the scan has read, which no position would show.
            state.clear().setEpochsHash(view.epochs().hashCode());
            response.clear().setIsStart(true);
        }
        List<String> marketIds = view.queries().listSortedMarketIds();
        boolean startsPass = !state.hasPassStart();
        if (startsPass) {
            state.setPassStart(createMark(view, marketIds)).clearMarketId().clearDeviceIndex();
        }
        boolean mayBeFinal = startsPass && state.hasPreviousPassStart();
        if (readDevices(view, marketIds, mayBeFinal ? MAX_FINAL_SLICE_COST : MAX_SLICE_COST)) {
            state.setPreviousPassStart(state.getPassStart()).clearPassStart();
            if (startsPass) {
                HandoffProgress progress = view.handoff().getProgress();
                response.getCompletionBuilder()
                        .setHistoryPosition(view.epochs().toPosition(view.historyPosition()))
                        .addAllMarketIds(marketIds)
                        .setMoveStamp(progress.getMoveId() + " " + progress.getPhaseValue());
            }
        }
        return response.hasCompletion()
                || responseCost >= maxResponseCost
                || nanoClock.getAsLong() - deadlineNanos >= 0;
    }

    ScanOrdersResponse createResponse() {
        return response.setState(state).build();
    }

    private static Mark createMark(ShardView view, List<String> marketIds) {
        return Mark.newBuilder()
                .setHistoryOffset(view.historyPosition())
                .setMarketMillis(view.queries().getMarketMillis())
                .setArrivalOffset(marketIds.stream()
                        .mapToLong(marketId -> getArrivalOffset(view, marketId))
                        .max()
                        .orElse(0))
                .build();
    }

    private static long getArrivalOffset(ShardView view, String marketId) {
        return view.handoff().getImportedMarkets().getArrival(marketId).getStartPosition();
    }

    /** Returns whether the pass has ended within {@code maxCost}. */
    private boolean readDevices(ShardView view, List<String> marketIds, int maxCost) {
        long endCost = responseCost + maxCost;
        ListOrdersResponse.Builder page = ListOrdersResponse.newBuilder();
        int nextIndex = ShardQueries.NO_DEVICE;
        int searchResult = Collections.binarySearch(marketIds, state.getMarketId());
        for (String marketId : marketIds.subList(searchResult < 0 ? ~searchResult : searchResult, marketIds.size())) {
            if (responseCost >= endCost) {
                nextIndex = 0;
                state.setMarketId(marketId).setDeviceIndex(nextIndex);
                break;
            }
            responseCost += state.hasPreviousPassStart() ? 0 : FIRST_PASS_MARKET_COST;
            int firstIndex = marketId.equals(state.getMarketId()) ? state.getDeviceIndex() : 0;
            nextIndex = view.queries()
                    .visitDevices(
                            marketId,
                            scope.findRequiredOwner(),
                            idPrefixes,
                            firstIndex,
                            getMinPosition(view, marketId),
                            device -> {
                                readDevice(view, device, page);
                                return responseCost < endCost;
                            });
            if (nextIndex != ShardQueries.NO_DEVICE) {
                state.setMarketId(marketId).setDeviceIndex(nextIndex);
                break;
            }
        }
        if (page.getDevicesCount() > 0) {
            response.addPages(page.build().toByteString());
        }
        return nextIndex == ShardQueries.NO_DEVICE;
    }

    private void readDevice(ShardView view, Device device, ListOrdersResponse.Builder page) {
        responseCost += CHANGED_DEVICE_COST;
        if (scope.contains(device.id(), device.aggregatorId())) {
            DeviceAccess.requireReservedFills(view.queries(), device.id());
            addDevice(Objects.requireNonNull(view.queries().findDevice(device.id())), page);
        } else if (state.hasPreviousPassStart() && hasLeftScope(view, device.id())) {
            response.putChangedDevices(device.id(), ByteString.EMPTY);
        }
    }

    /** The events of a market that has arrived since the previous pass were copied before it, so all its devices count as changed. */
    private long getMinPosition(ShardView view, String marketId) {
        Mark previous = state.getPreviousPassStart();
        return state.hasPreviousPassStart() && getArrivalOffset(view, marketId) <= previous.getArrivalOffset()
                ? previous.getHistoryOffset()
                : DeviceEvent.NO_POSITION;
    }

    /** Returns whether a transfer since the previous pass may have taken the device from the scope. */
    private boolean hasLeftScope(ShardView view, String deviceId) {
        return Objects.requireNonNull(view.queries().findDeviceWithoutOrders(deviceId)).transfers().stream()
                .anyMatch(transfer -> scope.contains(deviceId, transfer.fromAggregatorId())
                        && transfer.timeMillis() >= state.getPreviousPassStart().getMarketMillis());
    }

    private void addDevice(DeviceDetail detail, ListOrdersResponse.Builder page) {
        responseCost += SELECTED_DEVICE_COST;
        for (DeviceDetail.Order order : detail.orders()) {
            responseCost += ORDER_COST + (long) FILL_COST * order.schedule().size();
        }
        ViewProto.DeviceDetail message = DeviceAccess.encodeDetail(caller, detail);
        if (state.hasPreviousPassStart()) {
            response.putChangedDevices(detail.device().id(), message.toByteString());
        } else {
            page.addDevices(message);
        }
    }
}
