package org.gridmarket.simulation.fleet;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.gridmarket.client.Futures;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.Operation;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.TimedOperation;
import org.gridmarket.scenario.Timetable;

/** Sends a partition's supply and limit events when they are due, in order for each market, without blocking. */
final class OperationSender {
    private final FleetConnection connection;
    private final Consumer<String> skippedRows;
    private final long slotMillis;
    private final List<TimedOperation> operations;
    private final Map<String, CompletableFuture<Void>> lastCallsByMarketId = new HashMap<>();
    private int sentCount;
    private WindDrop windDrop = WindDrop.NONE;

    OperationSender(FleetConnection connection, Scenario scenario, Consumer<String> skippedRows) {
        this.connection = connection;
        this.skippedRows = skippedRows;
        slotMillis = scenario.getParameters().getSlotMillis();
        operations = scenario.getTimedOperations().stream()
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
        sendOperations(new Timetable(publications), nowMillis);
    }

    void sendDueOperations(long nowMillis) {
        int firstIndex = sentCount;
        while (sentCount < operations.size() && operations.get(sentCount).timeMillis() <= nowMillis) {
            sentCount++;
        }
        sendOperations(new Timetable(operations.subList(firstIndex, sentCount)), nowMillis);
    }

    private void sendOperations(Timetable timetable, long nowMillis) {
        for (Operation.OnMarket operation : timetable.listOperations(nowMillis - nowMillis % slotMillis)) {
            sendOperation(windDrop.applyTo(operation), timetable);
        }
    }

    private void sendOperation(Operation.OnMarket operation, Timetable timetable) {
        WindDrop drop = windDrop;
        CompletableFuture<Void> call = lastCallsByMarketId
                .getOrDefault(operation.marketId(), CompletableFuture.completedFuture(null))
                .thenCompose(previous -> connection
                        .getClient()
                        .getOperations()
                        .applyFromTimetable(
                                operation, part -> drop.computeTimeMillis(part, timetable.findTimeMillis(part))))
                .thenAccept(omitted ->
                        omitted.stream().map(Timetable::describeOmission).forEach(skippedRows))
                .exceptionally(failure -> {
                    if (!(Futures.unwrap(failure) instanceof InvalidInputException refusal)) {
                        throw new CompletionException(Futures.unwrap(failure));
                    }
                    skippedRows.accept("market '" + operation.marketId() + "': " + refusal.getMessage());
                    return null;
                });
        connection.watchForFailure(call);
        lastCallsByMarketId.put(operation.marketId(), call);
    }

    void awaitCommits() {
        lastCallsByMarketId.values().forEach(Futures::await);
    }
}
