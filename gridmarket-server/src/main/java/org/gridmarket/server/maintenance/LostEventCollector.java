package org.gridmarket.server.maintenance;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
import org.gridmarket.protocol.v1.log.LostRecords;
import org.gridmarket.protocol.v1.log.MoveRecord;
import org.gridmarket.protocol.v1.log.RecoveredRecords;
import org.gridmarket.protocol.v1.log.RecoveryPlan;
import org.gridmarket.shard.ShardState;
import org.gridmarket.shard.ShardView;

/** Completes a recovery plan with the records of the stays whose departures the shard has lost, from the shards that have those markets. */
final class LostEventCollector {
    /**
     * @param moveId the move that began or ended the stay
     * @param continuesCopy whether the events follow those of the shard's outdated copy
     */
    private record Step(long moveId, LostRecords records, boolean continuesCopy) {}

    private LostEventCollector() {}

    /** Returns {@code plan} with the lost records that the shard lacks, or a partial plan with the first ones if they exceed one entry. */
    static RecoveryPlan addLostRecords(
            RecoveryPlan plan, ShardState state, MarketInventory inventory, LeaderSender sender)
            throws InterruptedException, ExecutionException {
        List<Step> steps = state.query(view -> listSteps(plan, view));
        Map<EventRange, EventRange> rangesByRequest = fetchRanges(steps, inventory, sender);

        List<LostRecords> records = new ArrayList<>();
        long byteCount = 0;
        // Later events of these markets would follow a gap.
        Set<String> incompleteMarketIds = new HashSet<>();
        for (Step step : steps) {
            EventRange request = step.records().getEvents();
            if (step.records().hasArrival()) {
                records.add(step.records());
                continue;
            }
            if (incompleteMarketIds.contains(request.getMarketId())) {
                continue;
            }
            EventRange range = rangesByRequest.get(request);
            if (range != null && range.getEventsCount() == 0 && byteCount == 0) {
                // The holder's response was full of the events of incomplete markets.
                range = fetchRanges(List.of(step), inventory, sender).get(request);
            }
            if (range == null || (step.continuesCopy() && !continuesSequences(range, state))) {
                incompleteMarketIds.add(request.getMarketId());
            } else {
                EventRange.Builder part = request.toBuilder();
                while (byteCount < EventRangeReader.MAX_EVENT_BYTES && part.getEventsCount() < range.getEventsCount()) {
                    ByteString event = range.getEvents(part.getEventsCount());
                    part.addEvents(event);
                    byteCount += event.size();
                }
                part.setToCount(part.getFromCount() + part.getEventsCount());
                if (part.getEventsCount() > 0) {
                    records.add(LostRecords.newBuilder().setEvents(part).build());
                }
                if (part.getToCount() < request.getToCount()) {
                    return RecoveryPlan.newBuilder()
                            .setIsPartial(true)
                            .addAllLostRecords(records)
                            .build();
                }
            }
        }
        return plan.toBuilder().addAllLostRecords(records).build();
    }

    /** Omits the events that the shard has recovered, and a stay that began in the lost entries without a known arrival, because nothing would order its events. */
    private static List<Step> listSteps(RecoveryPlan plan, ShardView view) {
        Map<String, Long> arrivalIdsByMarketId = view.handoff().listCopies().stream()
                .filter(copy -> !copy.getRetained())
                .collect(Collectors.toMap(MarketCopy::getMarketId, MarketCopy::getMoveId));
        RecoveredRecords recovered = view.handoff().getRecoveredRecords();
        List<Step> steps = new ArrayList<>();
        for (LostStay stay : plan.getLostStaysList()) {
            String marketId = stay.getMarketId();
            boolean continuesCopy = arrivalIdsByMarketId.getOrDefault(marketId, -1L) == stay.getArrivalMoveId();
            if (!continuesCopy && !stay.hasArrivalRecord()) {
                continue;
            }
            MoveRecord arrival = parseRecord(stay.getArrivalRecord());
            if (!continuesCopy
                    && (stay.getArrivalMoveId() == 0
                            || arrival.getMove().getSourceShardId()
                                    != arrival.getMove().getDestinationShardId())) {
                steps.add(new Step(
                        stay.getArrivalMoveId(),
                        LostRecords.newBuilder().setArrival(arrival).build(),
                        false));
            }
            long knownCount = continuesCopy ? view.queries().countEvents(marketId) : stay.getArrivalEventCount();
            EventRange.Builder range = EventRange.newBuilder()
                    .setMarketId(marketId)
                    .setFromCount(Math.max(knownCount, recovered.getEventCountsOrDefault(marketId, 0)))
                    .setToCount(stay.getDepartureEventCount());
            if (range.getFromCount() < range.getToCount()) {
                steps.add(new Step(
                        stay.getDepartureMoveId(),
                        LostRecords.newBuilder().setEvents(range).build(),
                        continuesCopy && range.getFromCount() == knownCount));
            }
        }
        steps.sort(Comparator.comparingLong(Step::moveId));
        return steps;
    }

    private static MoveRecord parseRecord(ByteString encoding) {
        try {
            return MoveRecord.parseFrom(encoding);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("the arrival record of a lost stay is malformed", exception);
        }
    }

    private static Map<EventRange, EventRange> fetchRanges(
            List<Step> steps, MarketInventory inventory, LeaderSender sender)
            throws InterruptedException, ExecutionException {
        Map<Integer, List<EventRange>> requestsByShardId = steps.stream()
                .filter(step -> step.records().hasEvents())
                .map(step -> step.records().getEvents())
                .collect(Collectors.groupingBy(range -> inventory.getNewestShardId(range.getMarketId())));
        return Futures.gather(
                        requestsByShardId.keySet(),
                        shardId -> sender.askLeader(
                                inventory.getView().getReplicaNodeIds(shardId),
                                NodeRequest.newBuilder()
                                        .setListMarketsShardId(shardId)
                                        .setStaySelection(StaySelection.newBuilder()
                                                .addAllEventRanges(requestsByShardId.getOrDefault(shardId, List.of())))
                                        .build()))
                .get()
                .values()
                .stream()
                .flatMap(response -> response.getEventRangesList().stream())
                .collect(Collectors.toMap(
                        range -> range.toBuilder().clearEvents().build(), range -> range));
    }

    /** Returns false if the survivor has executed entries that its peers never committed, and so has other events. */
    private static boolean continuesSequences(EventRange range, ShardState state) {
        Map<String, Long> lastSequencesByDeviceId = new HashMap<>();
        for (ByteString encoding : range.getEventsList()) {
            DecodedEvent event = DecodedEvent.decode(encoding.toByteArray(), 0, encoding.size());
            long lastSequence = lastSequencesByDeviceId.computeIfAbsent(event.getDeviceId(), deviceId -> {
                DeviceDetail device = state.query(view -> view.queries().findDeviceWithoutOrders(deviceId));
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
