package org.gridmarket.control.rebalancing;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.Queries;
import org.gridmarket.client.ShardState;
import org.gridmarket.control.ControlCache;
import org.gridmarket.control.ControlPlane;
import org.gridmarket.control.ControlView;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.Permission;
import org.gridmarket.protocol.access.TokenInterceptor;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.protocol.control.CpuTimes;
import org.gridmarket.protocol.control.GetCpuTimesRequest;
import org.gridmarket.protocol.control.GetMoveRequest;
import org.gridmarket.protocol.control.ListMarketLoadsRequest;
import org.gridmarket.protocol.control.ListMarketLoadsResponse;
import org.gridmarket.protocol.control.ListRunningMovesRequest;
import org.gridmarket.protocol.control.ListRunningMovesResponse;
import org.gridmarket.protocol.control.MarketAssignment;
import org.gridmarket.protocol.control.MoveStatus;
import org.gridmarket.protocol.control.RebalancingGrpc;
import org.gridmarket.protocol.control.StartMoveRequest;
import org.gridmarket.protocol.v1.MarketMove;
import org.gridmarket.replication.CpuCores;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.rpc.CallExecutors;
import org.gridmarket.shard.rpc.Statuses;

/** The {@code Rebalancing} gRPC service. Its calls block, so they run off the event loop. */
public final class RebalancingService extends RebalancingGrpc.RebalancingImplBase implements AutoCloseable {

    private static final long NOT_PLANNED = -1;

    private final ControlCache cache;
    private final ControlPlane control;
    private final ChangeBatcher starts;
    private final ShardHost shards;
    private final GridClient client;
    private final ExecutorService executor = CallExecutors.createExecutor("rebalancing-call", 2);

    public RebalancingService(ControlCache cache, ControlPlane control, ShardHost shards, GridClient client) {
        this.client = client;
        this.cache = cache;
        this.control = control;
        starts = new ChangeBatcher(control.createProposer()::updateStateWithoutPropagationWait);
        this.shards = shards;
    }

    @Override
    public void startMove(StartMoveRequest request, StreamObserver<MoveStatus> observer) {
        Statuses.respond(observer, () -> {
            Caller.getCurrent().require(Permission.ADMINISTRATION);
            Function<ControlView, ControlChange> planner = createStartPlanner(request);
            return listCreatedMarketIds(request)
                    .thenCompose(createdIds -> starts.submitChange(view -> {
                        MoveChanges.checkMarketsExist(view, request, createdIds);
                        ControlChange change = planner.apply(view);
                        if (change.getMarketsCount() > 0 && control.getPause().isPaused()) {
                            throw Status.UNAVAILABLE
                                    .withDescription("no move starts while the cluster is paused")
                                    .asRuntimeException();
                        }
                        return change;
                    }))
                    .thenApply(view -> findLatestMove(view, request));
        });
    }

    @Override
    public void listRunningMoves(ListRunningMovesRequest request, StreamObserver<ListRunningMovesResponse> observer) {
        runRead(
                observer,
                () -> ListRunningMovesResponse.newBuilder()
                        .addAllMoveIds(MoveChanges.listRunningMoves(cache.getView()).stream()
                                .map(MarketMove::getId)
                                .toList())
                        .build());
    }

    @Override
    public void getMove(GetMoveRequest request, StreamObserver<MoveStatus> observer) {
        runRead(
                observer,
                () -> MoveChanges.requireMarket(cache.getView(), request.getMarketId())
                        .getMove());
    }

    @Override
    public void listMarketLoads(ListMarketLoadsRequest request, StreamObserver<ListMarketLoadsResponse> observer) {
        runRead(
                observer,
                () -> shards.requireLeader(request.getShardId())
                        .getState()
                        .query(view -> readCounters(view.queries())));
    }

    @Override
    public void getCpuTimes(GetCpuTimesRequest request, StreamObserver<CpuTimes> observer) {
        runRead(observer, () -> {
            CpuCores.Times times = CpuCores.readTimes();
            return CpuTimes.newBuilder()
                    .addAllCoreIds(times.coreIds())
                    .setBusyTicks(times.busyTicks())
                    .setTotalTicks(times.totalTicks())
                    .build();
        });
    }

    @Override
    public void close() {
        executor.shutdownNow();
        starts.close();
    }

    /** Returns the markets on each shard that is assigned a requested market without an earlier move. */
    private CompletableFuture<Map<Integer, List<String>>> listCreatedMarketIds(StartMoveRequest request) {
        Queries queries = client.withToken(TokenInterceptor.SECRET_KEY.get()).getQueries();
        Set<Integer> shardIds = request.getMarketIdsList().stream()
                .map(cache.getView()::findMarket)
                .filter(market -> market != null && !market.hasMove())
                .map(MarketAssignment::getShardId)
                .collect(Collectors.toSet());
        return Futures.gather(shardIds, shardId -> queries.getShard(shardId).thenApply(ShardState::marketIds))
                .exceptionally(failure -> {
                    throw Status.UNAVAILABLE
                            .withDescription(Futures.unwrap(failure).getMessage())
                            .asRuntimeException();
                });
    }

    /** Returns a planner for one start of {@code request}. */
    public static Function<ControlView, ControlChange> createStartPlanner(StartMoveRequest request) {
        AtomicLong previousMoveId = new AtomicLong(NOT_PLANNED);
        return view -> planStart(view, request, previousMoveId);
    }

    /** A move that has already failed when the proposer plans again must not start a second time. */
    private static ControlChange planStart(ControlView view, StartMoveRequest request, AtomicLong previousMoveId) {
        MoveStatus latest = findLatestMove(view, request);
        previousMoveId.compareAndSet(NOT_PLANNED, latest.getId());
        boolean hasFailed =
                latest.getId() > previousMoveId.get() && !latest.getError().isEmpty();
        return hasFailed ? ControlChange.getDefaultInstance() : MoveChanges.startMove(view, request);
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
            response.addMarketsBuilder()
                    .setMarketId(marketId)
                    .setDeviceCount(queries.countDeviceRows(marketId))
                    .setEventCount(queries.countEvents(marketId));
        }
        return response.build();
    }

    private <T> void runRead(StreamObserver<T> observer, Supplier<T> call) {
        Statuses.respond(observer, () -> {
            Caller.getCurrent().requireAllDevices();
            return CompletableFuture.supplyAsync(call, executor);
        });
    }
}
