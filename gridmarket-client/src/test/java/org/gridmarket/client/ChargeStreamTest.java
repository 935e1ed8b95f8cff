package org.gridmarket.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.gridmarket.protocol.v1.ListInvoiceOwnersResponse;
import org.gridmarket.protocol.v1.OrderProto;
import org.gridmarket.protocol.v1.PlanChargesRequest;
import org.gridmarket.protocol.v1.ReadChargesRequest;
import org.gridmarket.protocol.v1.ReadChargesResponse;
import org.junit.jupiter.api.Test;

class ChargeStreamTest {
    private static final long SLOT_MILLIS = TimeUnit.MINUTES.toMillis(30);

    @Test
    void countsAnEventOnceThatPagesAndShardsRepeatInAnyOrder() {
        Map<Integer, List<List<Integer>>> sequencePagesByShardId =
                Map.of(1, List.of(List.of(65, 3), List.of(), List.of(1, 3, 65)), 2, List.of(List.of(129, 1)));
        ChargeStream stream = new ChargeStream(
                request -> CompletableFuture.completedFuture(createPage(
                        sequencePagesByShardId.get(request.getPeriod().getShardId()),
                        request.getPosition().getBlockIndex())),
                new InvoiceOwners(ListInvoiceOwnersResponse.getDefaultInstance()),
                List.of(createPlan(1), createPlan(2)));

        List<Charge> charges = new ArrayList<>();
        while (stream.hasNextPage()) {
            charges.addAll(stream.readPage(Runnable::run).join());
        }

        assertThat(charges)
                .map(charge -> charge.deviceId() + charge.eventSequence())
                .containsExactlyInAnyOrder("a1", "a3", "a65", "a129", "b1", "b3", "b65", "b129");
        assertThat(charges).map(Charge::slotStartMillis).containsOnly(SLOT_MILLIS);
        assertThat(charges.stream()
                        .map(charge -> charge.accountIndex() + " " + charge.deviceId() + " " + charge.invoiceId())
                        .distinct())
                .containsExactly("0 a second", "1 b second", "2 a first", "3 b first");
    }

    private static ReadChargesRequest createPlan(int shardId) {
        return ReadChargesRequest.newBuilder()
                .setSlotMillis(SLOT_MILLIS)
                .setPeriod(PlanChargesRequest.newBuilder()
                        .setShardId(shardId)
                        .setFromMillis(SLOT_MILLIS)
                        .setToMillis(2 * SLOT_MILLIS))
                .build();
    }

    /** Each event fills the first three slots, of which only the second is in the period. */
    private static ReadChargesResponse createPage(List<List<Integer>> sequencePages, int pageIndex) {
        ReadChargesResponse.Builder page = ReadChargesResponse.newBuilder();
        for (int sequence : sequencePages.get(pageIndex)) {
            for (String deviceId : List.of("a", "b")) {
                page.addEvents(OrderProto.DeviceEvent.newBuilder()
                        .setDeviceId(deviceId)
                        .setSequence(sequence)
                        .setAggregatorId(sequence < 65 ? "first" : "second")
                        .setType(OrderProto.EventType.EVENT_TYPE_FILLED)
                        .setStatus(OrderProto.OrderStatus.ORDER_STATUS_FILLED)
                        .addAllChanges(List.of(24L, 4L, 7000L, 8000L, 0L, 0L, 0L, 0L))
                        .build()
                        .toByteString());
            }
        }
        if (pageIndex + 1 < sequencePages.size()) {
            page.getNextBuilder().setBlockIndex(pageIndex + 1);
        }
        return page.build();
    }
}
