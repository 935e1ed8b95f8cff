package org.gridmarket.server.grpc;

import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.CallerCounter;
import org.gridmarket.protocol.v1.log.HandoffProgress;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.ShardLeader;
import org.gridmarket.shard.rpc.Statuses;

/** Runs unary reads on a shard's leader, with a bound on those that each caller has in progress. It skips one whose call has ended meanwhile. */
final class QueryRunner {
    private static final int MAX_QUERIES_PER_CALLER = 1024;

    private final ShardHost host;
    private final Executor executor;
    private final CallerCounter queryCounts = new CallerCounter(MAX_QUERIES_PER_CALLER);

    /** A read, which may block on the disk. */
    @FunctionalInterface
    interface Query<T> {
        T run(Caller caller, ShardLeader leader) throws IOException;
    }

    QueryRunner(ShardHost host, Executor executor) {
        this.host = host;
        this.executor = executor;
    }

    int countQueries() {
        return (int) queryCounts.getTotalCount();
    }

    /** Runs {@code query} on a state that includes every entry that was committed before the call. */
    <T> void runLinearizable(int shardId, StreamObserver<T> observer, Query<T> query) {
        runAfter(leader -> leader.getReplica().getLog().requestReadBarrier(), shardId, observer, query);
    }

    <T> void runAfter(
            Function<ShardLeader, CompletableFuture<?>> barrier,
            int shardId,
            StreamObserver<T> observer,
            Query<T> query) {
        Statuses.respond(observer, () -> {
            Caller caller = Caller.getCurrent();
            ShardLeader leader = host.requireLeader(shardId);
            if (queryCounts.isExhausted(caller)) {
                throw Statuses.createOverload("the token has " + MAX_QUERIES_PER_CALLER + " queries in progress");
            }
            CompletableFuture<?> readiness = barrier.apply(leader);
            queryCounts.add(caller, 1);
            Context context = Context.current();
            return readiness
                    .thenApplyAsync(ignored -> runQuery(query, context, caller, leader), executor)
                    .whenComplete((response, failure) -> queryCounts.add(caller, -1));
        });
    }

    private static <T> T runQuery(Query<T> query, Context context, Caller caller, ShardLeader leader) {
        if (context.isCancelled()) {
            throw Status.CANCELLED.withDescription("the caller has gone").asRuntimeException();
        }
        if (leader.isRecoveryPending()) {
            throw Status.UNAVAILABLE
                    .withDescription("the recovered shard does not know yet which of its markets have left")
                    .asRuntimeException();
        }
        leader.detectMissingMarkets();
        HandoffProgress progressBefore = leader.getState().getHandoffProgress();
        boolean hadMovingMarkets = leader.getState().hasMovingMarkets();
        try {
            return query.run(caller, leader);
        } catch (StatusRuntimeException exception) {
            throw hadMovingMarkets
                    ? MovingMarkets.maskNotFound(exception)
                    : MovingMarkets.maskNotFound(
                            exception, progressBefore, leader.getState().getHandoffProgress());
        } catch (IOException exception) {
            throw Statuses.handleHistoryFailure(leader, exception);
        }
    }
}
