package org.gridmarket.server.rebalancing;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Comparator;
import java.util.LongSummaryStatistics;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.protocol.control.GetMoveRequest;
import org.gridmarket.protocol.control.ListMarketLoadsRequest;
import org.gridmarket.protocol.control.ListMarketLoadsResponse;
import org.gridmarket.protocol.control.MoveStatus;
import org.gridmarket.protocol.control.RebalancingGrpc;
import org.gridmarket.protocol.control.StartMoveRequest;
import org.gridmarket.server.control.ControlCache;
import org.gridmarket.server.control.ControlProposer;
import org.gridmarket.server.control.ControlView;
import org.gridmarket.server.grpc.Caller;
import org.gridmarket.server.grpc.Statuses;
import org.gridmarket.server.shard.ShardHost;

/** The {@code Rebalancing} gRPC service. Its blocking calls run one at a time, off the event loop. */
public final class RebalancingService extends RebalancingGrpc.RebalancingImplBase implements AutoCloseable {
    private static final int MAX_QUEUED_CALLS = 256;

    private final ControlCache cache;
    private final ControlProposer proposer;
    private final ShardHost shards;
    private final ThreadPoolExecutor executor = new ThreadPoolExecutor(
            0,
            1,
            30,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_CALLS),
            new DefaultThreadFactory("rebalancing-call", true),
            (task, pool) -> {
                throw Status.RESOURCE_EXHAUSTED
                        .withDescription("the node has " + MAX_QUEUED_CALLS + " rebalancing calls queued")
                        .asRuntimeException();
            });

    public RebalancingService(ControlCache cache, ControlProposer proposer, ShardHost shards) {
        this.cache = cache;
        this.proposer = proposer;
        this.shards = shards;
    }

    @Override
    public void startMove(StartMoveRequest request, StreamObserver<MoveStatus> observer) {
        runOperatorCall(observer, () -> recordMove(request));
    }

    @Override
    public void getMove(GetMoveRequest request, StreamObserver<MoveStatus> observer) {
        runOperatorCall(
                observer,
                () -> MoveChanges.requireMarket(cache.getView(), request.getMarketId())
                        .getMove());
    }

    @Override
    public void listMarketLoads(ListMarketLoadsRequest request, StreamObserver<ListMarketLoadsResponse> observer) {
        runOperatorCall(
                observer,
                () -> shards.requireLeader(request.getShardId())
                        .getState()
                        .query(view -> readCounters(view.queries())));
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private MoveStatus recordMove(StartMoveRequest request) {
        try {
            long initialVersion = proposer.readLatestView().getVersion();
            // A move that has already failed when the planner runs again must not start a second time.
            return findLatestMove(
                    proposer.updateState(view -> findLatestMove(view, request).getId() > initialVersion
                                    && !findLatestMove(view, request).getError().isEmpty()
                            ? ControlChange.getDefaultInstance()
                            : MoveChanges.startMove(view, request)),
                    request);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw Status.UNAVAILABLE
                    .withDescription("the node is shutting down")
                    .asRuntimeException();
        }
    }

    private static MoveStatus findLatestMove(ControlView view, StartMoveRequest request) {
        return request.getMarketIdsList().stream()
                .map(id -> MoveChanges.requireMarket(view, id).getMove())
                .filter(move -> move.getDestinationShardId() == request.getDestinationShardId())
                .max(Comparator.comparingLong(MoveStatus::getId))
                .orElse(MoveStatus.getDefaultInstance());
    }

    private static ListMarketLoadsResponse readCounters(ShardQueries queries) {
        ListMarketLoadsResponse.Builder response = ListMarketLoadsResponse.newBuilder();
        for (String marketId : queries.listMarketIds()) {
            LongSummaryStatistics eventCounts = queries.summarizeEventCounts(marketId);
            response.addMarketsBuilder()
                    .setMarketId(marketId)
                    .setDeviceCount(eventCounts.getCount())
                    .setEventCount(eventCounts.getSum());
        }
        return response.build();
    }

    private <T> void runOperatorCall(StreamObserver<T> observer, Supplier<T> call) {
        Statuses.respond(observer, () -> {
            Caller.getCurrent().requireOperator();
            return CompletableFuture.supplyAsync(call, executor);
        });
    }
}
