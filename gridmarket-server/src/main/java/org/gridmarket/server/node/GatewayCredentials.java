package org.gridmarket.server.node;

import io.grpc.CallCredentials;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.gridmarket.control.ControlCache;
import org.gridmarket.control.MemberAddresses;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.control.Member;
import org.gridmarket.protocol.control.NodeRequest;
import org.gridmarket.server.maintenance.NodeRequests;

/** Gives each of a gateway's calls the token that its target has issued. Calls are long-lived streams, so nothing is cached. */
final class GatewayCredentials extends CallCredentials implements ClientInterceptor {

    private static final long TIMEOUT_SECONDS = 2;

    private final String nodeId;
    private final ControlCache cache;
    private final NodeRequests nodes;

    GatewayCredentials(String nodeId, ControlCache cache, NodeRequests nodes) {
        this.nodeId = nodeId;
        this.cache = cache;
        this.nodes = nodes;
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes reach the applier.
    public void applyRequestMetadata(RequestInfo request, Executor executor, MetadataApplier applier) {
        Optional<Member> target = cache.getView().getState().getMembersList().stream()
                .filter(member -> MemberAddresses.formatGrpcAddress(member).equals(request.getAuthority()))
                .findFirst();
        if (target.isEmpty()) {
            applier.fail(Status.UNAVAILABLE.withDescription(request.getAuthority() + " is not a member"));
            return;
        }
        nodes.sendRequest(NodeRequest.newBuilder()
                        .setNodeId(target.get().getId())
                        .setGatewayNodeId(nodeId)
                        .build())
                .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .whenComplete((response, failure) -> {
                    if (failure == null) {
                        applier.apply(Tokens.createHeaders(response.getGatewayToken()));
                    } else {
                        applier.fail(Status.UNAVAILABLE.withCause(failure));
                    }
                });
    }

    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        return new SimpleForwardingClientCall<>(next.newCall(method, options.withCallCredentials(this))) {
            @Override
            public void start(Listener<R> listener, Metadata headers) {
                headers.discardAll(Tokens.AUTHORIZATION_HEADER);
                super.start(
                        new SimpleForwardingClientCallListener<>(listener) {
                            @Override
                            public void onClose(Status status, Metadata trailers) {
                                // The target has restarted since it issued the token, and the next call gets a new one.
                                super.onClose(
                                        status.getCode() == Status.Code.UNAUTHENTICATED ? Status.UNAVAILABLE : status,
                                        trailers);
                            }
                        },
                        headers);
            }
        };
    }
}
