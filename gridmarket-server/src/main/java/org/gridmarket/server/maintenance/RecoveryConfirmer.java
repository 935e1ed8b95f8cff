package org.gridmarket.server.maintenance;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import io.grpc.Status;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.gridmarket.client.Futures;
import org.gridmarket.control.ControlProposer;
import org.gridmarket.control.ControlView;
import org.gridmarket.control.OperatorChanges;
import org.gridmarket.control.TokenRecovery;
import org.gridmarket.protocol.change.ChangeHeaders;
import org.gridmarket.protocol.control.NodeRequest;
import org.gridmarket.protocol.control.NodeResponse;
import org.gridmarket.protocol.control.RecoveryReport;
import org.gridmarket.protocol.control.UnconfirmedItems;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.protocol.v1.OperationProto.ChangeHeader;
import org.gridmarket.protocol.v1.log.HandoffStep;
import org.gridmarket.protocol.v1.log.OperationBatch;
import org.gridmarket.protocol.v1.log.RecoveryConfirmation;
import org.gridmarket.shard.ShardLeader;

/** Lists and confirms the markets and tokens that restores and forced recoveries have affected. The instance methods block. */
final class RecoveryConfirmer {
    private static final long REQUEST_TIMEOUT_SECONDS = 3;

    private final ControlProposer proposer;
    private final LeaderSender sender;

    RecoveryConfirmer(ControlProposer proposer, NodeRequests nodes) {
        this.proposer = proposer;
        sender = request -> nodes.sendRequest(request).orTimeout(REQUEST_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    /** Completes once the shard of {@code leader} has committed the confirmation. */
    static CompletableFuture<NodeResponse> confirmMarkets(ShardLeader leader, NodeRequest request) {
        OperationBatch batch = OperationBatch.newBuilder()
                .setHandoffStep(HandoffStep.newBuilder()
                        .setConfirmation(RecoveryConfirmation.newBuilder()
                                .putAllEpochsByMarketId(request.getConfirmedEpochsMap())
                                .setCaller(request.getCaller())
                                .setReason(request.getReason())))
                .build();
        CompletableFuture<ApplyOperationsResponse> result = new CompletableFuture<>();
        if (!leader.offerOperations(batch, result)) {
            throw new IllegalStateException("the operation queue is full");
        }
        return result.thenApply(response -> NodeResponse.getDefaultInstance());
    }

    RecoveryReport createReport() throws InterruptedException {
        ControlView view = proposer.readLatestView();
        RecoveryReport.Builder report = RecoveryReport.newBuilder();
        report.getItemsBuilder().putAllEpochsByTokenName(TokenRecovery.getUnconfirmedEpochs(view));
        TokenRecovery.listUnconfirmedTokens(view).forEach(token -> report.addTokens(token.getScope()));
        Map<Integer, NodeResponse> responses = listMarkets(view);
        responses.forEach((shardId, response) -> {
            report.getItemsBuilder().putAllEpochsByMarketId(response.getUnconfirmedEpochsMap());
            if (response.getRecoveryPending()) {
                report.addProblems("shard " + shardId + " has no leader, or has not begun its recovery");
            }
        });
        if (report.getProblemsCount() == 0) {
            MarketInventory inventory = new MarketInventory(view, responses);
            if (inventory.hasLostMarket()) {
                report.addProblems("a market whose move was lost has not returned to its source");
            } else if (inventory.hasRunningMove()) {
                report.addProblems("a market is moving");
            } else {
                report.addAllLostParentIds(inventory.listAbsentParentIds());
            }
        }
        return report.build();
    }

    /** Confirms the markets first, so that a token that returns finds them trading. */
    ControlView confirmItems(UnconfirmedItems items, OperatorChanges changes) throws InterruptedException {
        ChangeHeader header = ChangeHeaders.getCurrent();
        ControlView view = proposer.confirmCaller();
        Map<Integer, Map<String, Integer>> epochsByShardId = new TreeMap<>();
        Map<String, Integer> missingEpochs = new TreeMap<>(items.getEpochsByMarketIdMap());
        listMarkets(view).forEach((shardId, response) -> {
            response.getMarketCopiesList().stream()
                    .filter(copy -> !copy.getRetained())
                    .forEach(copy -> missingEpochs.remove(copy.getMarketId()));
            Map<String, Integer> epochs =
                    Maps.filterKeys(items.getEpochsByMarketIdMap(), response::containsUnconfirmedEpochs);
            if (!epochs.isEmpty()) {
                epochsByShardId.put(shardId, epochs);
            }
        });
        if (!missingEpochs.isEmpty()) {
            throw Status.UNAVAILABLE
                    .withDescription("no reachable shard has market '"
                            + missingEpochs.keySet().iterator().next() + "'")
                    .asRuntimeException();
        }
        Futures.gather(
                        epochsByShardId.keySet(),
                        shardId -> sender.askLeader(
                                view.getReplicaNodeIds(shardId),
                                NodeRequest.newBuilder()
                                        .setConfirmRecoveryShardId(shardId)
                                        .setCaller(header.getCaller())
                                        .setReason(header.getReason())
                                        .putAllConfirmedEpochs(Objects.requireNonNull(epochsByShardId.get(shardId)))
                                        .build()))
                .exceptionally(failure -> {
                    throw Status.UNAVAILABLE
                            .withDescription(
                                    "a shard has not committed the confirmation: " + Throwables.getRootCause(failure))
                            .asRuntimeException();
                })
                .join();
        return TokenRecovery.confirmTokens(view, items.getEpochsByTokenNameMap(), changes);
    }

    /** A shard without a reachable leader has an empty response whose recovery is pending. */
    private Map<Integer, NodeResponse> listMarkets(ControlView view) {
        return Futures.gather(
                        view.listStartedShardIds(),
                        shardId -> sender.askLeader(
                                        view.getReplicaNodeIds(shardId),
                                        NodeRequest.newBuilder()
                                                .setListMarketsShardId(shardId)
                                                .build())
                                .exceptionally(failure -> NodeResponse.newBuilder()
                                        .setRecoveryPending(true)
                                        .build()))
                .join();
    }
}
