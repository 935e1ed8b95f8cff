package org.gridmarket.server.maintenance;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gridmarket.client.Futures;
import org.gridmarket.control.ControlProposer;
import org.gridmarket.control.ControlView;
import org.gridmarket.control.MarketDefinitions;
import org.gridmarket.control.MembershipChanges;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.control.MarketAssignment;
import org.gridmarket.protocol.control.MarketDefinition;
import org.gridmarket.protocol.control.NodeRequest;
import org.gridmarket.protocol.control.NodeResponse;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.protocol.v1.log.OperationBatch;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.ShardLeader;
import org.gridmarket.shard.ShardReplica;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells recovered parents which children they have. The lost entries may have added a feeder, both to its parent and to the
 * control state, so only that feeder's own shard is sure to know of it. A parent grants nothing until every shard has answered.
 * It also repairs the placement that a recovery of the control shard has lost.
 */
public final class RecoveryCensus implements AutoCloseable {

    private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryCensus.class);
    private static final long INTERVAL_MILLIS = 1000;
    private static final long REQUEST_TIMEOUT_SECONDS = 3;

    private final ControlProposer proposer;
    private final LeaderSender sender;
    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("census", true));

    @SuppressWarnings("FutureReturnValueIgnored") // The task logs its own failures.
    public RecoveryCensus(ControlProposer proposer, ShardHost shards, NodeRequests nodes) {
        this.proposer = proposer;
        sender = request -> nodes.sendRequest(request).orTimeout(REQUEST_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        executor.scheduleWithFixedDelay(
                () -> shards.listReplicas().forEach(this::checkShard),
                INTERVAL_MILLIS,
                INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    static NodeResponse describeMarkets(ShardLeader leader) {
        NodeResponse.Builder response = NodeResponse.newBuilder();
        for (NetworkNode node : leader.getState().query(view -> view.queries().listOpenNodes())) {
            response.addMarketsBuilder()
                    .setMarket(MarketDefinitions.fromNode(node, 0))
                    .setShardId(leader.getReplica().getShardId());
        }
        return response.build();
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void checkShard(ShardReplica replica) {
        ShardLeader leader = replica.findLeader();
        try {
            List<String> parentIds = leader == null
                    ? List.of()
                    : leader.getState().query(view -> view.queries().listUnconfirmedParentIds());
            if (leader != null && !parentIds.isEmpty()) {
                confirmChildren(leader, parentIds, collectMarkets());
            } else if (leader != null && holdsUnassignedMarket(leader, proposer.getCachedView())) {
                collectMarkets();
            }
        } catch (ExecutionException | RuntimeException exception) {
            LOGGER.warn(
                    "The recovery of shard {} waits for every shard's list of markets: {}",
                    replica.getShardId(),
                    exception.getMessage());
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private static boolean holdsUnassignedMarket(ShardLeader leader, ControlView view) {
        return view.hasRecovered()
                && leader.getState().query(shard -> shard.queries().listMarketIds()).stream()
                        .map(view::findMarket)
                        .anyMatch(market -> market == null
                                || (market.getShardId() != leader.getReplica().getShardId()
                                        && !market.getMove().getRunning()));
    }

    /** Returns the open markets of all shards, after correcting any that the control state lacks or misplaces. */
    private List<MarketAssignment> collectMarkets() throws InterruptedException, ExecutionException {
        ControlView view = proposer.readLatestView();
        Map<Integer, NodeResponse> responses = Futures.gather(
                        view.getMarketShardIds(),
                        shardId -> sender.askLeader(
                                view.getReplicaNodeIds(shardId),
                                NodeRequest.newBuilder()
                                        .setListMarketsShardId(shardId)
                                        .build()))
                .get();
        // A moving market may be on neither of its shards.
        List<MarketAssignment> markets = Stream.concat(
                        responses.values().stream().flatMap(response -> response.getMarketsList().stream()),
                        view.getState().getMarketsList().stream()
                                .filter(market -> market.getMove().getRunning()))
                .toList();
        if (!proposer.readLatestView()
                .getState()
                .getMarketsList()
                .equals(view.getState().getMarketsList())) {
            throw new IllegalStateException("the placement of markets has changed meanwhile");
        }
        proposer.updateState(latest -> MembershipChanges.restoreMarkets(latest, markets));
        proposer.updateState(latest -> MembershipChanges.reassignMarkets(latest, view, markets));
        return markets;
    }

    private static void confirmChildren(ShardLeader leader, List<String> parentIds, List<MarketAssignment> markets)
            throws InterruptedException, ExecutionException {
        Map<String, Set<String>> childIdsByParentId = leader.getState()
                .query(view -> parentIds.stream()
                        .collect(Collectors.toMap(
                                id -> id, id -> Set.copyOf(view.queries().listChildIds(id)))));
        List<Operation> operations = new ArrayList<>();
        for (MarketAssignment assignment : markets) {
            MarketDefinition market = assignment.getMarket();
            Set<String> childIds = childIdsByParentId.get(market.getParentId());
            if (childIds != null && !childIds.contains(market.getId())) {
                operations.add(new Operation.AddChild(market.getParentId(), market.getId()));
            }
        }
        parentIds.forEach(parentId -> operations.add(new Operation.OpenMarket(parentId)));
        OperationBatch.Builder batch = OperationBatch.newBuilder();
        operations.forEach(operation ->
                batch.addOperations(OperationCodec.encode(operation).toByteString()));
        CompletableFuture<ApplyOperationsResponse> result = new CompletableFuture<>();
        if (leader.offerOperations(batch.build(), result)
                && !result.get().getError().isEmpty()) {
            throw new IllegalStateException(result.get().getError());
        }
    }
}
