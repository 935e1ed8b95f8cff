package org.gridmarket.gateway.api;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.gateway.http.Json;

/**
 * Loads the JSON and gRPC client classes, which would otherwise delay a node's first request. It also starts the client's threads,
 * which inherit its priority, so that must stay normal.
 */
public final class GatewayWarmUp {
    private GatewayWarmUp() {}

    public static void startThread(GridClient client) {
        new DefaultThreadFactory("gateway-warm-up", true)
                .newThread(() -> loadClasses(client))
                .start();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The client has no token, so the node itself refuses the call.
    private static void loadClasses(GridClient client) {
        BigDecimal zero = BigDecimal.ZERO;
        EventJson.Change change = new EventJson.Change(FillKind.FILL, Instant.EPOCH, Instant.EPOCH, zero, zero, zero);
        EventJson event = new EventJson(
                0,
                EventType.ACCEPTED,
                Instant.EPOCH,
                "",
                "",
                "",
                0L,
                null,
                OrderStatus.QUEUED,
                null,
                null,
                null,
                zero,
                zero,
                zero,
                null,
                0,
                0,
                List.of(change));
        Json.parse(Json.encode(event).getBytes(StandardCharsets.UTF_8));
        client.getQueries().getRoutingTable();
    }
}
