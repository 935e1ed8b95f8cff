package org.gridmarket.server.maintenance;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.gridmarket.client.Futures;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.control.EventRange;
import org.gridmarket.protocol.control.LostStay;
import org.gridmarket.protocol.control.MarketCopy;
import org.gridmarket.protocol.control.NodeRequest;
import org.gridmarket.protocol.control.StaySelection;
import org.gridmarket.protocol.v1.log.RecoveryPlan;
import org.gridmarket.shard.ShardState;
import org.gridmarket.shard.ShardView;

/** Fetches the events that a recovered shard's outdated copies of departed markets lack, from the shards that have those markets. */
final class LostEventCollector {
    private LostEventCollector() {}

    /** Returns {@code plan} with the lost events that fit in it. */
    static RecoveryPlan addLostEvents(
            RecoveryPlan plan, ShardState state, MarketInventory inventory, LeaderSender sender)
            throws InterruptedException, ExecutionException {
        List<EventRange> requests = state.query(view -> listMissingRanges(plan, view));
        ListMultimap<Integer, EventRange> requestsByShardId =
                Multimaps.index(requests, range -> inventory.getNewestShardId(range.getMarketId()));
        Map<String, EventRange> rangesByMarketId = Futures.gather(
                        requestsByShardId.keySet(),
                        shardId -> sender.askLeader(
                                inventory.getView().getReplicaNodeIds(shardId),
                                NodeRequest.newBuilder()
                                        .setListMarketsShardId(shardId)
                                        .setStaySelection(StaySelection.newBuilder()
                                                .addAllEventRanges(requestsByShardId.get(shardId)))
                                        .build()))
                .get()
                .values()
                .stream()
                .flatMap(response -> response.getEventRangesList().stream())
                .collect(Collectors.toMap(EventRange::getMarketId, range -> range));

        RecoveryPlan.Builder result = plan.toBuilder();
        long planBytes = plan.getSerializedSize();
        for (EventRange request : requests) {
            EventRange range = rangesByMarketId.get(request.getMarketId());
            if (range != null
                    && planBytes + range.getSerializedSize() <= EventRangeReader.MAX_PLAN_BYTES
                    && state.query(view -> continuesSequences(range, view))) {
                planBytes += range.getSerializedSize();
                result.addLostEvents(range);
            }
        }
        return result.build();
    }

    /** Omits a stay whose arrival is lost too, because nothing would order its events after those on the market's earlier shard. */
    private static List<EventRange> listMissingRanges(RecoveryPlan plan, ShardView view) {
        Map<String, Long> arrivalIdsByMarketId = view.handoff().listCopies().stream()
                .filter(copy -> !copy.getRetained())
                .collect(Collectors.toMap(MarketCopy::getMarketId, MarketCopy::getMoveId));
        return plan.getLostStaysList().stream()
                .filter(stay -> arrivalIdsByMarketId.getOrDefault(stay.getMarketId(), -1L) == stay.getArrivalMoveId())
                .sorted(Comparator.comparingLong(LostStay::getDepartureMoveId))
                .map(stay -> EventRange.newBuilder()
                        .setMarketId(stay.getMarketId())
                        .setFromCount(view.queries()
                                .summarizeEventCounts(stay.getMarketId())
                                .getSum())
                        .setToCount(stay.getDepartureEventCount())
                        .build())
                .filter(range -> range.getFromCount() < range.getToCount())
                .toList();
    }

    /** Returns false if the survivor has executed entries that its peers never committed, and so has other events. */
    private static boolean continuesSequences(EventRange range, ShardView view) {
        Map<String, Long> lastSequencesByDeviceId = new HashMap<>();
        for (ByteString encoding : range.getEventsList()) {
            DecodedEvent event = DecodedEvent.decode(encoding.toByteArray(), 0, encoding.size());
            long lastSequence = lastSequencesByDeviceId.computeIfAbsent(event.getDeviceId(), deviceId -> {
                DeviceDetail device = view.queries().findDeviceWithoutOrders(deviceId);
                return device == null ? 0 : device.lastEventSequence();
            });
            if (event.getSequence() != lastSequence + 1) {
                return false;
            }
            lastSequencesByDeviceId.put(event.getDeviceId(), event.getSequence());
        }
        return true;
    }
}
