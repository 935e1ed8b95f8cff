package org.gridmarket.server.grpc;

import io.grpc.ForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.protocol.Trailers;
import org.gridmarket.protocol.v1.log.HandoffProgress;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.ShardReplica;
import org.gridmarket.shard.ShardState;
import org.gridmarket.shard.ShardView;

/** Keeps a read from reporting that something does not exist, when its market may only be between two shards. */
public final class MovingMarkets {
    private static final long MAX_LOCK_NANOS = 500_000;

    private MovingMarkets() {}

    /** Turns {@code NOT_FOUND} into a retryable status if the shard may have been frozen during the read. */
    static StatusRuntimeException maskNotFound(
            StatusRuntimeException failure, HandoffProgress before, HandoffProgress after) {
        boolean mayBeMoving = before.getPhase() == HandoffProgress.Phase.FROZEN || !before.equals(after);
        return mayBeMoving ? maskNotFound(failure) : failure;
    }

    static StatusRuntimeException maskNotFound(StatusRuntimeException failure) {
        return failure.getStatus().getCode() == Status.Code.NOT_FOUND ? createFailure() : failure;
    }

    /**
     * Runs {@code query} on each market. It releases the shard's lock every {@link #MAX_LOCK_NANOS}, so log entries are
     * applied during the scan. It fails if the result would lack a market that is moving away.
     */
    public static <T> List<T> queryEachMarket(ShardState state, BiFunction<ShardQueries, String, T> query) {
        List<String> marketIds = state.query(view -> {
            if (view.handoff().hasMovingMarkets()) {
                throw createFailure();
            }
            return view.queries().listMarketIds();
        });
        List<T> results = new ArrayList<>(marketIds.size());
        while (results.size() < marketIds.size()) {
            List<String> remainingIds = marketIds.subList(results.size(), marketIds.size());
            results.addAll(state.query(view -> queryUntilTimeout(view, remainingIds, query)));
        }
        return results;
    }

    private static <T> List<T> queryUntilTimeout(
            ShardView view, List<String> marketIds, BiFunction<ShardQueries, String, T> query) {
        long startNanos = System.nanoTime();
        List<T> results = new ArrayList<>();
        do {
            String marketId = marketIds.get(results.size());
            if (view.handoff().hasDeparted(marketId)) {
                throw createFailure();
            }
            results.add(query.apply(view.queries(), marketId));
        } while (results.size() < marketIds.size() && System.nanoTime() - startNanos < MAX_LOCK_NANOS);
        return results;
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

    static StatusRuntimeException createFailure() {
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
