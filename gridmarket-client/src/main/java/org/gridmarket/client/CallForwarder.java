package org.gridmarket.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.v1.BillingServiceGrpc;
import org.gridmarket.protocol.v1.OrderScanServiceGrpc;
import org.gridmarket.protocol.v1.QueryServiceGrpc;
import org.gridmarket.protocol.v1.TradingServiceGrpc;
import org.jspecify.annotations.Nullable;

/**
 * Runs on a node, and passes a call on to the node that its header names, for a client that is cut off from that node. The call keeps
 * its caller's token and deadline, and goes only to a member of the cluster, and only one step.
 */
final class CallForwarder implements ServerInterceptor {
    /** The gRPC address of the call's destination, as in the routing table. */
    static final Metadata.Key<String> DESTINATION_KEY =
            Metadata.Key.of("gridmarket-destination", Metadata.ASCII_STRING_MARSHALLER);

    /** An operator's change is never forwarded, because its leader must know for how long it can have waited in a node. */
    private static final Set<String> SERVICE_NAMES = Set.of(
            TradingServiceGrpc.SERVICE_NAME,
            QueryServiceGrpc.SERVICE_NAME,
            OrderScanServiceGrpc.SERVICE_NAME,
            BillingServiceGrpc.SERVICE_NAME);

    private static final Duration MAX_TABLE_AGE = Duration.ofMillis(100);

    private final Routing routing;
    private final Supplier<String> callerToken;

    CallForwarder(Routing routing, Supplier<String> callerToken) {
        this.callerToken = callerToken;
        this.routing = routing;
    }

    static boolean isForwardable(MethodDescriptor<?, ?> method) {
        return SERVICE_NAMES.contains(method.getServiceName());
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        String address = headers.get(DESTINATION_KEY);
        if (address == null || !isForwardable(call.getMethodDescriptor())) {
            return next.startCall(call, headers);
        }
        String token = callerToken.get();
        if (routing.getTable().nodes().values().stream()
                .noneMatch(node -> node.grpcAddress().equals(address))) {
            routing.refreshIfOlderThan(MAX_TABLE_AGE, token);
            call.close(Status.UNAVAILABLE.withDescription("the destination is no known node"), new Metadata());
            return new ServerCall.Listener<>() {};
        }
        return new ForwardedCall<>(call).start(address, Tokens.createHeaders(token));
    }

    /** Reads the next message from one side only when the other side has room for it, so a slow reader holds no memory here. */
    private record Demand(BooleanSupplier isReceiverReady, Runnable messageRequest, AtomicBoolean isPending) {
        Demand(BooleanSupplier isReceiverReady, Runnable messageRequest) {
            this(isReceiverReady, messageRequest, new AtomicBoolean());
        }

        void requestNext() {
            isPending.set(true);
            requestIfReady();
        }

        void requestIfReady() {
            if (isReceiverReady.getAsBoolean() && isPending.getAndSet(false)) {
                messageRequest.run();
            }
        }
    }

    private final class ForwardedCall<Q, R> {
        private final ServerCall<Q, R> incoming;
        private volatile @Nullable ClientCall<Q, R> outgoing;
        private final Demand requests;
        private final Demand responses;

        ForwardedCall(ServerCall<Q, R> incoming) {
            this.incoming = incoming;
            requests = new Demand(() -> outgoing != null && getOutgoing().isReady(), () -> incoming.request(1));
            responses = new Demand(incoming::isReady, () -> getOutgoing().request(1));
        }

        ServerCall.Listener<Q> start(String address, Metadata headers) {
            CallOptions options =
                    CallOptions.DEFAULT.withDeadline(Context.current().getDeadline());
            outgoing = routing.getConnections()
                    .startCall(address, headers, incoming.getMethodDescriptor(), options, new ResponseListener());
            incoming.request(1);
            getOutgoing().request(1);
            return new RequestListener();
        }

        private ClientCall<Q, R> getOutgoing() {
            return Objects.requireNonNull(outgoing);
        }

        private final class RequestListener extends ServerCall.Listener<Q> {
            @Override
            public void onMessage(Q request) {
                getOutgoing().sendMessage(request);
                requests.requestNext();
            }

            @Override
            public void onHalfClose() {
                getOutgoing().halfClose();
            }

            @Override
            public void onCancel() {
                getOutgoing().cancel("the caller has left", null);
            }

            @Override
            public void onReady() {
                responses.requestIfReady();
            }
        }

        private final class ResponseListener extends ClientCall.Listener<R> {
            @Override
            public void onHeaders(Metadata headers) {
                incoming.sendHeaders(new Metadata());
            }

            @Override
            public void onMessage(R response) {
                incoming.sendMessage(response);
                responses.requestNext();
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
                incoming.close(status, trailers);
            }

            @Override
            public void onReady() {
                requests.requestIfReady();
            }
        }
    }
}
