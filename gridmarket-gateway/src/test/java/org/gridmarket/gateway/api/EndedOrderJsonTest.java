package org.gridmarket.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.v1.OrderProto;
import org.junit.jupiter.api.Test;

class EndedOrderJsonTest {
    @Test
    void orderHasNoAmountOnceItsPlacementHasExpired() {
        assertThat(describeOrder(OrderProto.EventType.EVENT_TYPE_ACCEPTED).amountGbp())
                .isNotNull();
        assertThat(describeOrder(OrderProto.EventType.EVENT_TYPE_RELEASED).amountGbp())
                .isNull();
    }

    private static EndedOrderJson.Order describeOrder(OrderProto.EventType firstType) {
        OrderHistory history = new OrderHistory(event -> true, 1);
        history.addEvent(DecodedEvent.decode(OrderProto.DeviceEvent.newBuilder()
                .setDeviceId("device")
                .setOrderId("order")
                .setSequence(2)
                .setType(firstType)
                .setStatus(OrderProto.OrderStatus.ORDER_STATUS_CANCELLED)
                .build()
                .toByteString()));
        return EndedOrderJson.of(history.listEndedOrders(Set.of()).get(0), new CausingChanges(List.of()))
                .order();
    }
}
