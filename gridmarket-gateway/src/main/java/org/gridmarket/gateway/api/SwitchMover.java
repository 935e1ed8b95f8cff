package org.gridmarket.gateway.api;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpStatus;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.FeederSwitch;
import org.gridmarket.core.network.SwitchPlacement;
import org.gridmarket.gateway.http.HttpException;
import org.gridmarket.protocol.control.GetMoveRequest;
import org.gridmarket.protocol.control.RebalancingGrpc;
import org.gridmarket.protocol.control.StartMoveRequest;

/** Moves the markets of a switch to one shard, and applies one step there. It plans again when another switch or move overtakes it. */
final class SwitchMover {
    private static final Executor POLL_EXECUTOR = CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS);
    private static final int MAX_FAILURE_COUNT = 5;

    private final GridClient client;
    private final Operation.SwitchStep step;
    private final List<String> involvedIds;

    // The stages of one call run in turn.
    private int remainingAttemptCount;

    SwitchMover(GridClient client, Operation.SwitchStep step, List<String> involvedIds) {
        this.client = client;
        this.step = step;
        this.involvedIds = involvedIds;
        remainingAttemptCount = involvedIds.size() + MAX_FAILURE_COUNT;
    }

    CompletableFuture<Void> applyStep() {
        return client.getQueries().getRoutingTable().thenCompose(table -> {
            Set<Integer> shardIds = Stream.concat(Stream.of(step.marketId()), involvedIds.stream())
                    .map(table::getShardId)
                    .collect(Collectors.toSet());
            return shardIds.size() == 1
                    ? sendStep()
                    : readPlacement(table, shardIds).thenCompose(this::runNextMove);
        });
    }

    private CompletableFuture<Void> sendStep() {
        return client.getOperations().apply(step).exceptionallyCompose(failure -> {
            String message = String.valueOf(Futures.unwrap(failure).getMessage());
            return message.endsWith(FeederSwitch.NOT_ON_ONE_SHARD)
                    ? repeatStep(message)
                    : CompletableFuture.failedFuture(failure);
        });
    }

    private CompletableFuture<SwitchPlacement> readPlacement(RoutingTable table, Set<Integer> shardIds) {
        return Futures.gather(shardIds, client.getQueries()::listMarkets).thenApply(marketsByShardId -> {
            Map<String, List<String>> involvedIdsByFeederId = new TreeMap<>();
            marketsByShardId.values().stream().flatMap(List::stream).forEach(market -> {
                FeederSwitch open = market.openSwitch();
                if (open != null) {
                    involvedIdsByFeederId.put(market.node().id(), open.listInvolvedIds());
                }
            });
            return new SwitchPlacement(involvedIdsByFeederId, table::getShardId);
        });
    }

    private CompletableFuture<Void> runNextMove(SwitchPlacement placement) {
        SwitchPlacement.Move move =
                placement.planNextMove(step.marketId(), involvedIds).orElseThrow();
        StartMoveRequest request = StartMoveRequest.newBuilder()
                .addAllMarketIds(move.marketIds())
                .setDestinationShardId(move.destinationShardId())
                .build();
        return client.callAnyNode(RebalancingGrpc.getStartMoveMethod(), request)
                .thenCompose(started -> awaitMove(move.marketIds().get(0), started.getId()))
                .exceptionallyCompose(failure -> Futures.unwrap(failure) instanceof InvalidInputException refusal
                        ? CompletableFuture.completedFuture(String.valueOf(refusal.getMessage()))
                        : CompletableFuture.failedFuture(failure))
                .thenCompose(error -> repeatStep(error.isEmpty() ? "other moves keep separating them" : error));
    }

    /** Completes with the error of the move, which is empty if it has succeeded. */
    private CompletableFuture<String> awaitMove(String marketId, long moveId) {
        GetMoveRequest query = GetMoveRequest.newBuilder().setMarketId(marketId).build();
        return client.callAnyNode(RebalancingGrpc.getGetMoveMethod(), query)
                .thenComposeAsync(
                        move -> move.getId() < moveId || move.getRunning()
                                ? awaitMove(marketId, moveId)
                                : CompletableFuture.completedFuture(move.getError()),
                        POLL_EXECUTOR);
    }

    private CompletableFuture<Void> repeatStep(String reason) {
        if (remainingAttemptCount-- == 0) {
            throw new HttpException(
                    HttpStatus.SERVICE_UNAVAILABLE_503,
                    "unavailable",
                    "feeder '" + step.marketId() + "' and " + involvedIds + " did not move to one shard: " + reason);
        }
        return CompletableFuture.allOf().thenComposeAsync(delayed -> applyStep(), POLL_EXECUTOR);
    }
}
