package org.gridmarket.server.maintenance;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.gridmarket.client.Futures;
import org.gridmarket.control.ControlProposer;
import org.gridmarket.control.ControlView;
import org.gridmarket.control.MarketDefinitions;
import org.gridmarket.control.MembershipChanges;
import org.gridmarket.control.rebalancing.RebalancingService;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.SwitchPlacement;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.control.MarketAssignment;
import org.gridmarket.protocol.control.MarketCopy;
import org.gridmarket.protocol.control.MarketDefinition;
import org.gridmarket.protocol.control.MarketIds;
import org.gridmarket.protocol.control.NodeRequest;
import org.gridmarket.protocol.control.NodeResponse;
import org.gridmarket.protocol.control.StartMoveRequest;
import org.gridmarket.protocol.control.StaySelection;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.protocol.v1.log.HandoffProgress;
import org.gridmarket.protocol.v1.log.HandoffStep;
import org.gridmarket.protocol.v1.log.LostStays;
import org.gridmarket.protocol.v1.log.OperationBatch;
import org.gridmarket.protocol.v1.log.RecoveryPlan;
import org.gridmarket.protocol.v1.log.RetainedCopyChange;
import org.gridmarket.replication.storage.RecoveryEpochs;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.ShardLeader;
import org.gridmarket.shard.ShardReplica;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells recovered parents which children they have. The lost entries may have added a feeder, both to its parent and to the
 * control state, so only that feeder's own shard is sure to know of it. A parent grants nothing until every shard has answered.
 * It also repairs the placement, the moves and the switches that a forced recovery has lost.
 */
public final class RecoveryReconciler implements AutoCloseable {

    private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryReconciler.class);
    private static final int EPOCH_ID_BITS = 52;
    private static final long INTERVAL_MILLIS = 1000;
    private static final long REQUEST_TIMEOUT_SECONDS = 3;

    private final ControlProposer proposer;
    private final LeaderSender sender;

    /** Has a long timeout, for requests that scan a history. */
    private final LeaderSender scanSender;

    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("recovery-reconciler", true));

    @SuppressWarnings("FutureReturnValueIgnored") // The task logs its own failures.
    public RecoveryReconciler(ControlProposer proposer, ShardHost shards, NodeRequests nodes) {
        this.proposer = proposer;
        scanSender = nodes::sendRequest;
        sender = request -> nodes.sendRequest(request).orTimeout(REQUEST_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        executor.scheduleWithFixedDelay(
                () -> shards.listReplicas().forEach(this::checkShard),
                INTERVAL_MILLIS,
                INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    static NodeResponse describeMarkets(ShardLeader leader, StaySelection selection) {
        NodeResponse.Builder response = NodeResponse.newBuilder()
                .addAllEventRanges(EventRangeReader.readRanges(leader.getState(), selection.getEventRangesList()))
                .setRecoveryPending(leader.isRecoveryPending())
                .setEpoch(RecoveryEpochs.getEpoch(leader.getTerm()));
        return leader.getState().query(view -> {
            for (NetworkNode node : view.queries().listOpenNodes()) {
                response.addMarketsBuilder()
                        .setMarket(MarketDefinitions.fromNode(node, 0))
                        .setShardId(leader.getReplica().getShardId());
            }
            view.queries()
                    .listAncestorPaths()
                    .forEach(path -> response.addAncestorPathsBuilder().addAllIds(path));
            view.queries()
                    .listOpenSwitches()
                    .forEach((feederId, ancestorIds) -> response.putOpenSwitches(
                            feederId,
                            MarketIds.newBuilder().addAllIds(ancestorIds).build()));
            return response.putAllUnconfirmedEpochs(view.queries().getUnconfirmedEpochs())
                    .addAllLostStays(view.handoff().selectStays(selection))
                    .addAllMarketCopies(view.handoff().listCopies())
                    .build();
        });
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void checkShard(ShardReplica replica) {
        ShardLeader leader = replica.findLeader();
        try {
            if (leader != null && leader.isRecoveryPending()) {
                if (proposer.readLatestView().countMissingCells() == 0) {
                    leader.setRecoveryPlan(planRecovery(leader));
                }
            } else if (leader != null) {
                RetainedCopyChange change = compareWithReplicas(leader);
                leader.setHasUnconfirmedDeparture(change.getReinstatedCount() > 0);
                if (!replica.isPaused()) {
                    resolveRetainedCopies(leader, change);
                    repairSwitches(leader);
                    repairPlacement(leader);
                    repairSettlement(leader);
                }
            }
        } catch (ExecutionException | TimeoutException | RuntimeException exception) {
            LOGGER.warn(
                    "The recovery of shard {} waits for every shard's list of markets: {}",
                    replica.getShardId(),
                    exception.getMessage());
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    /** Needs no other shard if an intact control state has no later move than the shard, whose market may have passed through it. */
    private RecoveryPlan planRecovery(ShardLeader leader) throws InterruptedException, ExecutionException {
        ControlView view = proposer.readLatestView();
        Map<String, Long> moveIdsByMarketId = leader
                .getState()
                .query(shard -> shard.handoff().listCopies())
                .stream()
                .collect(Collectors.toMap(MarketCopy::getMarketId, MarketCopy::getMoveId));
        long lastKnownMoveId = leader.getState().query(shard -> shard.handoff().getLastKnownMoveId());
        boolean isCurrent = !view.hasRecovered()
                && view.getState().getMarketsList().stream().allMatch(market -> {
                    long moveId = market.getMove().getId();
                    return !market.getMove().getRunning()
                            && moveId <= lastKnownMoveId
                            && moveIdsByMarketId.getOrDefault(market.getMarket().getId(), moveId) == moveId;
                });
        RecoveryPlan plan = isCurrent ? RecoveryPlan.getDefaultInstance() : planMoveRepairs(leader);
        return plan.toBuilder()
                .setEpochId(computeEpochId(view, RecoveryEpochs.getEpoch(leader.getTerm())))
                .build();
    }

    private RecoveryPlan planMoveRepairs(ShardLeader leader) throws InterruptedException, ExecutionException {
        int shardId = leader.getReplica().getShardId();
        MarketInventory inventory = collectInventory(
                leader.getState().query(shard -> shard.handoff().selectLostDepartures(shardId)));
        return LostEventCollector.addLostRecords(
                inventory.planRecovery(shardId), leader.getState(), inventory, scanSender);
    }

    /** Returns a positive number that a JSON client reads exactly. */
    private static long computeEpochId(ControlView view, int epoch) {
        return (Hashing.combine(Hashing.hashText(view.getState().getClusterId()), epoch)
                        >>> (Long.SIZE - EPOCH_ID_BITS))
                + 1;
    }

    /**
     * Returns the packages that no replica of the other shard can need again. As reinstated, it lists the packages of
     * the markets that none of those replicas reports.
     */
    private RetainedCopyChange compareWithReplicas(ShardLeader leader) {
        List<MarketCopy> copies =
                leader.getState().query(shard -> shard.handoff().listCopies());
        HandoffProgress progress = leader.getState().getHandoffProgress();
        ControlView view = proposer.getCachedView();
        Map<Integer, Collection<NodeResponse>> reportsByShardId = new HashMap<>();
        IntFunction<Collection<NodeResponse>> reports =
                shardId -> reportsByShardId.computeIfAbsent(shardId, id -> askReplicas(view, id));

        RetainedCopyChange.Builder change = RetainedCopyChange.newBuilder();
        for (MarketCopy copy : copies) {
            MarketAssignment market = Objects.requireNonNullElse(
                    view.findMarket(copy.getMarketId()), MarketAssignment.getDefaultInstance());
            boolean isRunning = market.getMove().getRunning();
            boolean isReleased = progress.getMoveId() == market.getMove().getId()
                    && progress.getPhase() == HandoffProgress.Phase.RELEASED;
            if (!copy.getRetained() || (isRunning && !isReleased)) {
                continue;
            }

            Collection<NodeResponse> destinationReports = reports.apply(market.getShardId());
            if (destinationReports.stream().noneMatch(report -> hasArrived(copy, report))) {
                change.addReinstated(copy);
            } else if (!isRunning && destinationReports.stream().allMatch(report -> hasArrived(copy, report))) {
                change.addDiscarded(copy);
            }
        }

        return change.build();
    }

    private static boolean hasArrived(MarketCopy retained, NodeResponse report) {
        return report.getMarketCopiesList().stream()
                .anyMatch(copy -> !copy.getRetained()
                        && copy.getMarketId().equals(retained.getMarketId())
                        && copy.getMoveId() >= retained.getMoveId());
    }

    /** Commits the discards of {@code change}, and reinstates those of its markets that no shard has. */
    private void resolveRetainedCopies(ShardLeader leader, RetainedCopyChange change)
            throws InterruptedException, ExecutionException, TimeoutException {
        commitChange(leader, change.toBuilder().clearReinstated().build());
        if (change.getReinstatedCount() > 0) {
            MarketInventory inventory = collectMarkets();
            List<MarketCopy> lost = change.getReinstatedList().stream()
                    .filter(inventory::needsReinstatement)
                    .toList();
            if (!lost.isEmpty()) {
                commitChange(
                        leader,
                        RetainedCopyChange.newBuilder()
                                .addAllReinstated(lost)
                                .setEpoch(inventory.getLatestEpoch())
                                .setEpochId(computeEpochId(inventory.getView(), inventory.getLatestEpoch()))
                                .build());
            }
        }
    }

    /** Returns the copies on each replica of the shard. A replica that does not respond has an empty response. */
    private Collection<NodeResponse> askReplicas(ControlView view, int shardId) {
        return Futures.gather(
                        view.getReplicaNodeIds(shardId),
                        nodeId -> sender.sendRequest(NodeRequest.newBuilder()
                                        .setNodeId(nodeId)
                                        .setListCopiesShardId(shardId)
                                        .build())
                                .exceptionally(failure -> NodeResponse.getDefaultInstance()))
                .join()
                .values();
    }

    private void repairPlacement(ShardLeader leader) throws InterruptedException, ExecutionException, TimeoutException {
        List<String> parentIds = leader.getState().query(view -> view.queries().listUnconfirmedParentIds());
        if (!parentIds.isEmpty()) {
            MarketInventory inventory = collectMarkets();
            if (!inventory.hasLostMarket()) {
                Set<String> waitingIds = inventory.listAncestorsOfLostParents();
                confirmChildren(
                        leader,
                        parentIds.stream()
                                .filter(id -> !waitingIds.contains(id))
                                .toList(),
                        inventory.listMarkets());
            }
        } else if (holdsUnassignedMarket(leader, proposer.getCachedView())
                || holdsSwitchedFeeder(leader, proposer.getCachedView())) {
            collectMarkets();
        }
    }

    /** Ends the reservations that no switch needs, and reunites the markets of a switch that a recovery or an earlier release separated. */
    private void repairSwitches(ShardLeader leader) throws InterruptedException, ExecutionException, TimeoutException {
        List<Operation.EndReservation> ends =
                leader.getState().query(view -> view.queries().listUnmatchedReservations());
        Optional<String> separatedFeederId = leader.getState()
                .query(view -> view.queries().listOpenSwitches().entrySet().stream()
                        .filter(entry -> !entry.getValue().stream().allMatch(view.queries()::hasMarket))
                        .map(Map.Entry::getKey)
                        .findFirst());
        if (ends.isEmpty() && separatedFeederId.isEmpty()) {
            return;
        }
        MarketInventory inventory = collectMarkets();
        if (!inventory.hasLostMarket()) {
            commitOperations(leader, ends.stream().filter(inventory::isUnneeded).toList());
            Optional<SwitchPlacement.Move> move = separatedFeederId.flatMap(inventory::planSwitchMove);
            if (move.isPresent()) {
                proposer.updateState(RebalancingService.createStartPlanner(StartMoveRequest.newBuilder()
                        .addAllMarketIds(move.get().marketIds())
                        .setDestinationShardId(move.get().destinationShardId())
                        .build()));
            }
        }
    }

    /** Commits the next of the lost postings that did not fit the recovery plan. */
    private void repairSettlement(ShardLeader leader)
            throws InterruptedException, ExecutionException, TimeoutException {
        Optional<StaySelection> selection = leader.getState()
                .query(view -> view.handoff().getSettlementGaps().selectMissingStays());
        if (selection.isPresent()) {
            LostStays.Builder stays = LostStays.newBuilder()
                    .addAllStays(collectInventory(selection.get()).listLostStays());
            commitBatch(
                    leader,
                    OperationBatch.newBuilder()
                            .setHandoffStep(HandoffStep.newBuilder().setLostStays(stays)));
        }
    }

    private static boolean holdsUnassignedMarket(ShardLeader leader, ControlView view) {
        return leader.getState().query(shard -> shard.queries().listMarketIds()).stream()
                .map(view::findMarket)
                .anyMatch(market -> market == null
                        ? view.hasRecovered()
                        : (market.getShardId() != leader.getReplica().getShardId()
                                && !market.getMove().getRunning()));
    }

    private static boolean holdsSwitchedFeeder(ShardLeader leader, ControlView view) {
        return leader.getState().query(shard -> shard.queries().listOpenNodes()).stream()
                .anyMatch(node -> {
                    MarketAssignment market = view.findMarket(node.id());
                    return market != null
                            && !market.getMove().getRunning()
                            && !market.getMarket()
                                    .getParentId()
                                    .equals(Objects.requireNonNullElse(node.parentId(), ""));
                });
    }

    /** Returns the markets of all shards, after correcting any that the control state lacks or misplaces. */
    private MarketInventory collectMarkets() throws InterruptedException, ExecutionException {
        MarketInventory inventory = collectInventory(StaySelection.getDefaultInstance());
        if (inventory.hasPendingRecovery()) {
            throw new IllegalStateException("another shard has not begun its recovery");
        }

        List<MarketAssignment> markets = inventory.listMarkets();
        proposer.updateState(latest -> MembershipChanges.restoreMarkets(latest, markets));
        proposer.updateState(latest -> MembershipChanges.reassignMarkets(latest, inventory.getView(), markets));
        List<MarketDefinition> lostParents = inventory.listLostParents();
        proposer.updateState(latest -> MembershipChanges.placeLostParents(latest, lostParents));
        return inventory;
    }

    private MarketInventory collectInventory(StaySelection selection) throws InterruptedException, ExecutionException {
        ControlView view = proposer.readLatestView();
        Map<Integer, NodeResponse> responses = Futures.gather(
                        view.listStartedShardIds(),
                        shardId -> sender.askLeader(
                                view.getReplicaNodeIds(shardId),
                                NodeRequest.newBuilder()
                                        .setListMarketsShardId(shardId)
                                        .setStaySelection(selection)
                                        .build()))
                .get();
        if (!proposer.readLatestView()
                .getState()
                .getMarketsList()
                .equals(view.getState().getMarketsList())) {
            throw new IllegalStateException("the placement of markets has changed meanwhile");
        }
        return new MarketInventory(view, responses);
    }

    private static void confirmChildren(ShardLeader leader, List<String> parentIds, List<MarketAssignment> markets)
            throws InterruptedException, ExecutionException, TimeoutException {
        Map<String, Set<String>> childIdsByParentId = leader.getState()
                .query(view -> parentIds.stream()
                        .collect(Collectors.toMap(
                                id -> id, id -> Set.copyOf(view.queries().listChildIds(id)))));
        ListMultimap<String, String> newChildIds = ArrayListMultimap.create();
        for (MarketAssignment assignment : markets) {
            MarketDefinition market = assignment.getMarket();
            Set<String> childIds = childIdsByParentId.get(market.getParentId());
            if (childIds != null && !childIds.contains(market.getId())) {
                newChildIds.put(market.getParentId(), market.getId());
            }
        }
        commitOperations(
                leader,
                parentIds.stream()
                        .map(parentId -> new Operation.ConfirmChildren(parentId, newChildIds.get(parentId)))
                        .toList());
    }

    private static void commitOperations(ShardLeader leader, List<? extends Operation> operations)
            throws InterruptedException, ExecutionException, TimeoutException {
        OperationBatch.Builder batch = OperationBatch.newBuilder();
        operations.forEach(operation ->
                batch.addOperations(OperationCodec.encode(operation).toByteString()));
        if (!operations.isEmpty()) {
            commitBatch(leader, batch);
        }
    }

    private static void commitChange(ShardLeader leader, RetainedCopyChange change)
            throws InterruptedException, ExecutionException, TimeoutException {
        if (!change.equals(RetainedCopyChange.getDefaultInstance())) {
            commitBatch(
                    leader,
                    OperationBatch.newBuilder()
                            .setHandoffStep(HandoffStep.newBuilder().setRetainedCopies(change)));
        }
    }

    static void commitBatch(ShardLeader leader, OperationBatch.Builder batch)
            throws InterruptedException, ExecutionException, TimeoutException {
        CompletableFuture<ApplyOperationsResponse> result = new CompletableFuture<>();
        if (leader.offerOperations(batch.build(), result)
                && !result.get(REQUEST_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                        .getError()
                        .isEmpty()) {
            throw new IllegalStateException(result.get().getError());
        }
    }
}
