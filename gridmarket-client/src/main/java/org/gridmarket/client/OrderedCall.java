package org.gridmarket.client;

import io.grpc.MethodDescriptor;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.MaintenanceGrpc;
import org.gridmarket.protocol.v1.BeginChangeRequest;
import org.gridmarket.protocol.v1.ChangeTicket;

/** An operator's change. It gets a ticket first, and sends that with every attempt. See change.proto. */
final class OrderedCall {

    /** The calls of the control shard that a delayed attempt could undo a later change with. */
    static final Set<MethodDescriptor<?, ?>> CONTROL_METHODS = Set.of(
            ControlGrpc.getAddFeederMethod(),
            ControlGrpc.getSetParametersMethod(),
            ControlGrpc.getCreateTokenMethod(),
            ControlGrpc.getRevokeTokenMethod(),
            MaintenanceGrpc.getSetReplacementDelayMethod());

    /** A ticket that took longer may have been requested with an age that was out of date on arrival. */
    private static final long MAX_TICKET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int MAX_TICKET_REQUEST_COUNT = 2;

    private final long clientId;
    private final ChangeOrigin origin;
    private final Function<BeginChangeRequest.Builder, CompletableFuture<ChangeTicket>> issuer;

    OrderedCall(
            long clientId,
            ChangeOrigin origin,
            Function<BeginChangeRequest.Builder, CompletableFuture<ChangeTicket>> issuer) {
        this.clientId = clientId;
        this.origin = origin;
        this.issuer = issuer;
    }

    <R> CompletableFuture<R> start(Function<ChangeTicket, CompletableFuture<R>> sender) {
        return requestTicket(1, Long.MAX_VALUE).thenCompose(ticket -> {
            if (origin.isAbandoned().getAsBoolean()) {
                throw new ClientException(ClientException.Kind.UNAVAILABLE, "the caller abandoned the change");
            }
            return sender.apply(ticket);
        });
    }

    private CompletableFuture<ChangeTicket> requestTicket(int requestCount, long maxStartMillis) {
        long requestNanos = System.nanoTime();
        long ageMillis = TimeUnit.NANOSECONDS.toMillis(requestNanos - origin.startNanos());
        return issuer.apply(BeginChangeRequest.newBuilder().setAgeMillis(ageMillis))
                .thenCompose(ticket -> {
                    long startMillis = Math.min(maxStartMillis, ticket.getStartMillis());
                    if (System.nanoTime() - requestNanos > MAX_TICKET_DELAY_NANOS
                            && requestCount < MAX_TICKET_REQUEST_COUNT) {
                        return requestTicket(requestCount + 1, startMillis);
                    }
                    return CompletableFuture.completedFuture(ticket.toBuilder()
                            .setStartMillis(startMillis)
                            .setClientId(clientId)
                            .setClientStartNanos(origin.startNanos())
                            .build());
                });
    }
}
