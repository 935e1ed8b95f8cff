package org.gridmarket.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A call whose destination comes from the routing table, and that follows a market to another shard. */
final class RoutedCall<T> {
    static final Duration RETRY_DELAY = Duration.ofMillis(20);

    private final Routing routing;
    private final Connections connections;
    private final String token;
    private final Function<RoutingTable, CompletableFuture<T>> call;
    private final long deadlineNanos;

    RoutedCall(Routing routing, String token, Function<RoutingTable, CompletableFuture<T>> call) {
        this.routing = routing;
        this.connections = routing.getConnections();
        this.token = token;
        this.call = call;
        this.deadlineNanos =
                System.nanoTime() + connections.getOptions().timeout.toNanos();
    }

    CompletableFuture<T> startAttempt() {
        RoutingTable table = routing.getTable();
        return CompletableFuture.completedFuture(table)
                .thenCompose(call)
                .exceptionallyCompose(failure -> handleFailure(table, Futures.unwrap(failure)));
    }

    private CompletableFuture<T> handleFailure(RoutingTable usedTable, Throwable failure) {
        if (failure instanceof MarketMovedException) {
            return retryAfterDelay(String.valueOf(failure.getMessage()));
        }
        if (!(failure instanceof ClientException exception) || exception.getKind() != ClientException.Kind.NOT_FOUND) {
            return CompletableFuture.failedFuture(failure);
        }
        return routing.refresh(token).thenCompose(table -> {
            if (table.version() > usedTable.version()) {
                return startAttempt();
            }
            return table.version() < connections.getMinRoutingVersion()
                    ? retryAfterDelay("no reachable node has a routing table newer than version " + table.version())
                    : CompletableFuture.failedFuture(failure);
        });
    }

    private CompletableFuture<T> retryAfterDelay(String reason) {
        if (connections.isClosed() || deadlineNanos - System.nanoTime() <= 0) {
            return CompletableFuture.failedFuture(new ClientException(ClientException.Kind.UNAVAILABLE, reason));
        }
        CompletableFuture<Void> delay = new CompletableFuture<>();
        connections.schedule(() -> connections.runCallback(() -> delay.complete(null)), RETRY_DELAY.toNanos());
        return delay.thenCompose(elapsed -> routing.refresh(token)).thenCompose(table -> startAttempt());
    }
}
