package org.gridmarket.server.grpc;

import io.grpc.ForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.function.Function;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.protocol.Trailers;
import org.gridmarket.protocol.v1.log.HandoffProgress;
import org.gridmarket.server.shard.ShardHost;
import org.gridmarket.server.shard.ShardLeader;
import org.gridmarket.server.shard.ShardReplica;

/** Keeps a read from reporting that something does not exist, when its market may only be between two shards. */
final class MovingMarkets {
    private MovingMarkets() {}

    /** Turns {@code NOT_FOUND} into a retryable status if the shard may have been frozen during the read. */
    static StatusRuntimeException maskNotFound(
            StatusRuntimeException failure, HandoffProgress before, HandoffProgress after) {
        boolean mayBeMoving = before.getPhase() == HandoffProgress.Phase.FROZEN || !before.equals(after);
        return mayBeMoving && failure.getStatus().getCode() == Status.Code.NOT_FOUND ? createFailure() : failure;
    }

    /** Runs a query whose result would silently lack a frozen market. */
    static <T> T queryAllMarkets(ShardLeader leader, Function<ShardQueries, T> query) {
        return leader.getState().query(view -> {
            if (view.handoff().isFrozen()) {
                throw createFailure();
            }
            return query.apply(view.queries());
        });
    }

    /** Returns an interceptor that adds {@link Trailers#MIN_ROUTING_VERSION} to each call. */
    static ServerInterceptor createInterceptor(ShardHost host) {
        return new ServerInterceptor() {
            @Override
            public <Q, R> ServerCall.Listener<Q> interceptCall(
                    ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
                return next.startCall(new VersionedCall<>(call, host), headers);
            }
        };
    }

    private static StatusRuntimeException createFailure() {
        return Status.UNAVAILABLE
                .withDescription("markets are moving from this shard")
                .asRuntimeException();
    }

    private static final class VersionedCall<Q, R> extends ForwardingServerCall.SimpleForwardingServerCall<Q, R> {
        private final ShardHost host;

        VersionedCall(ServerCall<Q, R> call, ShardHost host) {
            super(call);
            this.host = host;
        }

        @Override
        public void close(Status status, Metadata trailers) {
            host.listReplicas().stream()
                    .mapToLong(ShardReplica::getMinRoutingVersion)
                    .filter(version -> version > 0)
                    .max()
                    .ifPresent(version -> trailers.put(Trailers.MIN_ROUTING_VERSION, Long.toString(version)));
            super.close(status, trailers);
        }
    }
}
