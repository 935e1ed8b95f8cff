package org.gridmarket.simulation.fleet;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.gridmarket.client.Futures;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.Operation;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.ScheduledOperations;
import org.gridmarket.scenario.TimedOperation;

/** Sends a partition's supply and limit events when they are due, in order for each market, without blocking. */
final class OperationSender {
    private final FleetConnection connection;
    private final Consumer<String> skippedRows;
    private final long slotMillis;
    private final Scenario scenario;
    private final Map<String, CompletableFuture<Void>> lastCallsByMarketId = new HashMap<>();
    private List<TimedOperation> operations = List.of();
    private int sentCount;
    private WindDrop windDrop = WindDrop.NONE;

    OperationSender(FleetConnection connection, Scenario scenario, Consumer<String> skippedRows) {
        this.connection = connection;
        this.skippedRows = skippedRows;
        slotMillis = scenario.getParameters().getSlotMillis();
        this.scenario = scenario;
    }

    /** Must precede the other methods. */
    void registerFiles() {
        boolean isSupplyReplaced = Futures.await(connection
                .getClient()
                .getOperations()
                .registerSupplyFile(ScheduledOperations.hashSupplyRows(scenario)));
        operations = ScheduledOperations.listRows(scenario, isSupplyReplaced).stream()
                .filter(entry -> connection.ownsMarket(entry.operation().marketId()))
                .toList();
    }

    long getLastOperationMillis() {
        return operations.isEmpty() ? 0 : operations.get(operations.size() - 1).timeMillis();
    }

    /** Applies {@code drop} to the supply in force and to later publications. The rows keep their times, so an operator's changes stay. */
    void startWindDrop(WindDrop drop, long nowMillis) {
        windDrop = drop;
        List<TimedOperation> publications = operations.subList(0, sentCount).stream()
                .filter(entry -> entry.operation() instanceof Operation.PublishSupply)
                .toList();
        sendRows(publications, nowMillis);
    }

    void sendDueOperations(long nowMillis) {
        int firstIndex = sentCount;
        while (sentCount < operations.size() && operations.get(sentCount).timeMillis() <= nowMillis) {
            sentCount++;
        }
        sendRows(operations.subList(firstIndex, sentCount), nowMillis);
    }

    /** Each market receives its rows in one call, so that no tick sees a row without the one that shortens it. */
    private void sendRows(List<TimedOperation> rows, long nowMillis) {
        ScheduledOperations.coalesceRows(rows, nowMillis - nowMillis % slotMillis).stream()
                .map(windDrop::applyTo)
                .collect(Collectors.groupingBy(Operation.OnMarket::marketId))
                .forEach((marketId, marketRows) -> {
                    CompletableFuture<Void> call = lastCallsByMarketId
                            .getOrDefault(marketId, CompletableFuture.completedFuture(null))
                            .thenCompose(previous -> sendOperations(marketRows));
                    connection.watchForFailure(call);
                    lastCallsByMarketId.put(marketId, call);
                });
    }

    /** A refusal ends a call, so after one it sends the halves of {@code rows} in turn. The market ignores a row that it has. */
    private CompletableFuture<Void> sendOperations(List<Operation.OnMarket> rows) {
        return connection
                .getClient()
                .getOperations()
                .publish(rows)
                .thenAccept(outdated -> outdated.stream()
                        .map(ScheduledOperations::describeOutdated)
                        .forEach(skippedRows))
                .exceptionallyCompose(failure -> {
                    if (!(Futures.unwrap(failure) instanceof InvalidInputException refusal)) {
                        return CompletableFuture.failedFuture(Futures.unwrap(failure));
                    }
                    if (rows.size() > 1) {
                        return sendOperations(rows.subList(0, rows.size() / 2))
                                .thenCompose(sent -> sendOperations(rows.subList(rows.size() / 2, rows.size())));
                    }
                    skippedRows.accept("market '" + rows.get(0).marketId() + "': " + refusal.getMessage());
                    return CompletableFuture.allOf();
                });
    }

    void awaitCommits() {
        lastCallsByMarketId.values().forEach(Futures::await);
    }
}
