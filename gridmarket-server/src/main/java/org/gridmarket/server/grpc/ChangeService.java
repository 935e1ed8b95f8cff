package org.gridmarket.server.grpc;

import com.google.common.base.Stopwatch;
import io.grpc.stub.StreamObserver;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.change.ChangeLog;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.market.SettingQueries;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.protocol.LimitViewCodec;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.change.ChangeRecords;
import org.gridmarket.protocol.v1.ChangeServiceGrpc;
import org.gridmarket.protocol.v1.GetVersionsRequest;
import org.gridmarket.protocol.v1.GetVersionsResponse;
import org.gridmarket.protocol.v1.ListChangesRequest;
import org.gridmarket.protocol.v1.ListChangesResponse;
import org.gridmarket.protocol.v1.ListLimitsRequest;
import org.gridmarket.protocol.v1.ListLimitsResponse;
import org.gridmarket.protocol.v1.PreviewPublicationsRequest;
import org.gridmarket.protocol.v1.PreviewPublicationsResponse;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.ShardState;
import org.gridmarket.shard.rpc.CallPeriod;
import org.gridmarket.shard.rpc.Statuses;

/** Reads the versions, the recorded changes and the limits of a shard's markets. Every call is linearizable. */
final class ChangeService extends ChangeServiceGrpc.ChangeServiceImplBase {
    private final QueryRunner runner;
    private final ShardHost host;

    ChangeService(ShardHost host, QueryRunner runner) {
        this.host = host;
        this.runner = runner;
    }

    @Override
    public void getVersions(GetVersionsRequest request, StreamObserver<GetVersionsResponse> observer) {
        Stopwatch handling = Stopwatch.createStarted();
        runner.runLinearizable(
                request.getShardId(),
                observer,
                (caller, leader) -> leader.getState().query(view -> {
                    // An aggregator needs the versions for its own enrolments.
                    if (caller.token().getDeviceQuota() == 0) {
                        caller.requireAllDevices();
                    }
                    CallPeriod period = CallPeriod.ofAge(
                            request.getAgeMillis() + handling.elapsed().toMillis(), host.getClock());
                    GetVersionsResponse.Builder response = GetVersionsResponse.newBuilder()
                            .setUploadMillis(Operation.Publication.toUploadMillis(
                                    view.queries().getMarketMillis()));
                    for (String marketId : request.getMarketIdsList()) {
                        if (view.handoff().hasDeparted(marketId)) {
                            response.setMarketMoved(true);
                        } else if (view.queries().hasMarket(marketId)) {
                            SettingQueries settings = view.queries().getSettings(marketId);
                            long version = period.findVersionAtStart(settings.getChangeLog(), settings.getVersion());
                            response.putVersionsByMarketId(marketId, version);
                            if (version < settings.getVersion()) {
                                response.addChangedMarketIds(marketId);
                            }
                        }
                    }
                    return response.setHandlingMillis(handling.elapsed().toMillis())
                            .build();
                }));
    }

    @Override
    public void listChanges(ListChangesRequest request, StreamObserver<ListChangesResponse> observer) {
        runQuery(request.getShardId(), observer, state -> {
            List<List<ChangeLog.Entry>> logs = request.hasMarketId()
                    ? List.<List<ChangeLog.Entry>>of(state.<List<ChangeLog.Entry>>query(
                            view -> copyEntries(view.queries(), request.getMarketId())))
                    : MovingMarkets.queryEachMarket(state, ChangeService::copyEntries);
            return ChangeRecords.selectRecords(
                    logs.stream()
                            .flatMap(List::stream)
                            .sorted(Comparator.comparingLong(ChangeLog.Entry::getTimeMillis))
                            .toList(),
                    request);
        });
    }

    private static List<ChangeLog.Entry> copyEntries(ShardQueries queries, String marketId) {
        return List.copyOf(requireSettings(queries, marketId).getChangeLog().listEntries());
    }

    @Override
    public void listLimits(ListLimitsRequest request, StreamObserver<ListLimitsResponse> observer) {
        runQuery(request.getShardId(), observer, state -> {
            ListLimitsResponse.Builder response = ListLimitsResponse.newBuilder();
            MovingMarkets.queryEachMarket(
                            state,
                            (queries, marketId) -> Map.entry(
                                    marketId,
                                    queries.getSettings(marketId)
                                            .listLimits(
                                                    limit -> limit.limitId().startsWith(request.getLimitIdPrefix()))))
                    .stream()
                    .filter(market -> !market.getValue().isEmpty())
                    .forEach(market -> response.addMarketsBuilder()
                            .setMarketId(market.getKey())
                            .addAllLimits(market.getValue().stream()
                                    .map(LimitViewCodec::encode)
                                    .toList()));
            return response.build();
        });
    }

    @Override
    public void previewPublications(
            PreviewPublicationsRequest request, StreamObserver<PreviewPublicationsResponse> observer) {
        runQuery(request.getShardId(), observer, state -> {
            PreviewPublicationsResponse.Builder response = PreviewPublicationsResponse.newBuilder();
            for (int index = 0; index < request.getOperationsCount(); index++) {
                if (!(OperationCodec.decode(request.getOperations(index))
                        instanceof Operation.Publication publication)) {
                    throw new InvalidInputException("operation " + index + " is neither base load nor supply");
                }
                List<Long> startsMillis = state.query(view ->
                        requireSettings(view.queries(), publication.marketId()).listOutdatedStarts(publication));
                if (!startsMillis.isEmpty()) {
                    response.addOutdatedBuilder().setOperationIndex(index).addAllStartsMillis(startsMillis);
                }
            }
            return response.build();
        });
    }

    private static SettingQueries requireSettings(ShardQueries queries, String marketId) {
        return Statuses.requireFound(
                queries.hasMarket(marketId) ? queries.getSettings(marketId) : null, "market '" + marketId + "'");
    }

    private <T> void runQuery(int shardId, StreamObserver<T> observer, Function<ShardState, T> query) {
        runner.runLinearizable(shardId, observer, (caller, leader) -> {
            caller.requireAllDevices();
            return query.apply(leader.getState());
        });
    }
}
