package org.gridmarket.client;

import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.gridmarket.protocol.v1.GetRoutingTableRequest;
import org.gridmarket.protocol.v1.GetRoutingTableResponse;
import org.gridmarket.protocol.v1.RoutingServiceGrpc;

/** The routing table and the leaders that all views of a client share, and the unary calls that use them. */
final class Routing {
    private static final Duration ANY_NODE_ATTEMPT_TIMEOUT = Duration.ofSeconds(1);

    private final Connections connections;
    private final AnyNode anyNode;
    private final Map<Integer, ShardLeader> leadersByShardId = new ConcurrentHashMap<>();

    /** Refreshes in progress. Tokens do not share one, because a bad token must fail only its own caller. */
    private final Map<String, CompletableFuture<RoutingTable>> refreshesByToken = new ConcurrentHashMap<>();

    /** Each token's last read of the control shard's own table, while it is in progress. */
    private final Map<String, LatestRead> latestReadsByToken = new ConcurrentHashMap<>();

    private record LatestRead(long startNanos, CompletableFuture<RoutingTable> table) {}

    private volatile RoutingTable table = RoutingTable.EMPTY;
    private volatile long lastRefreshNanos = System.nanoTime();

    Routing(Connections connections) {
        this.connections = connections;
        this.anyNode = new AnyNode(connections.getOptions().seedAddresses);
    }

    Connections getConnections() {
        return connections;
    }

    /** Returns the cached table, which is empty before the first refresh. */
    RoutingTable getTable() {
        return table;
    }

    ShardLeader getLeader(int shardId) {
        return leadersByShardId.computeIfAbsent(shardId, id -> new ShardLeader(this, id));
    }

    /** Asks a node for a newer table, or joins the token's refresh in progress. */
    CompletableFuture<RoutingTable> refresh(String token) {
        CompletableFuture<RoutingTable> refresh = refreshesByToken.compute(
                token, (key, current) -> current == null || current.isDone() ? fetchTable(token, false) : current);
        return refresh.whenComplete((newTable, failure) -> refreshesByToken.remove(token, refresh));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The cached table stays in use if the refresh fails.
    void refreshIfOlderThan(Duration maxAge, String token) {
        if (System.nanoTime() - lastRefreshNanos > maxAge.toNanos()) {
            lastRefreshNanos = System.nanoTime();
            refresh(token);
        }
    }

    /** Returns the cached table if it has all {@code marketIds}, and otherwise one that lacks only markets that do not exist. */
    CompletableFuture<RoutingTable> resolve(String token, Collection<String> marketIds) {
        RoutingTable cached = table;
        if (cached.version() > 0 && cached.markets().keySet().containsAll(marketIds)) {
            return CompletableFuture.completedFuture(cached);
        }
        long requestNanos = System.nanoTime();
        return refresh(token)
                .thenCompose(refreshed -> refreshed.markets().keySet().containsAll(marketIds)
                        ? CompletableFuture.completedFuture(refreshed)
                        : readLatestTable(token, requestNanos));
    }

    /** Joins a read that began after {@code requestNanos}, so that many unknown ids cannot take a shared connection's calls. */
    private CompletableFuture<RoutingTable> readLatestTable(String token, long requestNanos) {
        LatestRead read = latestReadsByToken.compute(
                token,
                (key, current) -> current != null && current.startNanos() - requestNanos > 0
                        ? current
                        : new LatestRead(System.nanoTime(), fetchTable(token, true)));
        return read.table().whenComplete((latest, failure) -> latestReadsByToken.remove(token, read));
    }

    /**
     * Runs {@code call} with the cached table. It runs it again after {@code NOT_FOUND} if there is a newer table, and
     * after a {@link MarketMovedException} until the client's timeout.
     */
    <T> CompletableFuture<T> callWithTable(String token, Function<RoutingTable, CompletableFuture<T>> call) {
        return new RoutedCall<>(this, token, call).startAttempt();
    }

    /** Runs {@code call} with the id of the shard that hosts {@code marketId}. */
    <T> CompletableFuture<T> callMarketShard(String token, String marketId, IntFunction<CompletableFuture<T>> call) {
        return resolve(token, List.of(marketId))
                .thenCompose(resolved -> callWithTable(token, current -> call.apply(current.getShardId(marketId))));
    }

    /** Makes a quick, read-only call, and moves on to another node if one is slow. */
    <Q, R> CompletableFuture<R> readFromAnyNode(UnaryRequest<Q, R> request) {
        return RetryingCall.start(connections, anyNode, request, ANY_NODE_ATTEMPT_TIMEOUT);
    }

    /** Directs later calls for any node to the next one. */
    void selectNextNode() {
        anyNode.reportFailure(anyNode.findAddress());
    }

    <Q, R> CompletableFuture<R> callAnyNode(UnaryRequest<Q, R> request) {
        return RetryingCall.start(connections, anyNode, request, connections.getOptions().timeout);
    }

    /** Makes a read-only call that may take long, and moves on to another node if one completes no connection. */
    <Q, R> CompletableFuture<R> readFromConnectedNode(UnaryRequest<Q, R> request) {
        Target connectedNode = new Target() {
            private long selectionNanos = System.nanoTime();

            @Override
            public String findAddress() {
                return anyNode.findAddress();
            }

            @Override
            public void reportFailure(String address) {
                anyNode.reportFailure(address);
            }

            @Override
            public void search(String token, Consumer<Status> onRejection) {
                if (System.nanoTime() - selectionNanos > ANY_NODE_ATTEMPT_TIMEOUT.toNanos()
                        && !connections.isConnected(findAddress())) {
                    selectionNanos = System.nanoTime();
                    selectNextNode();
                }
            }
        };
        return RetryingCall.start(connections, connectedNode, request, connections.getOptions().timeout);
    }

    <Q, R> CompletableFuture<R> callNode(String nodeId, UnaryRequest<Q, R> request) {
        return callWithTable(request.token(), current -> {
            RoutingTable.Node node = current.nodes().get(nodeId);
            if (node == null) {
                throw new ClientException(ClientException.Kind.NOT_FOUND, "node '" + nodeId + "' is unknown");
            }
            return RetryingCall.start(
                    connections, new AnyNode(List.of(node.grpcAddress())), request, connections.getOptions().timeout);
        });
    }

    <Q, R> CompletableFuture<R> callLeader(int shardId, UnaryRequest<Q, R> request) {
        return RetryingCall.start(connections, getLeader(shardId), request, connections.getOptions().timeout);
    }

    private CompletableFuture<RoutingTable> fetchTable(String token, boolean latest) {
        GetRoutingTableRequest request = GetRoutingTableRequest.newBuilder()
                .setKnownVersion(table.version())
                .setLatest(latest)
                .build();
        return readFromAnyNode(new UnaryRequest<>(token, RoutingServiceGrpc.getGetRoutingTableMethod(), request))
                .thenApply(this::adoptTable);
    }

    private synchronized RoutingTable adoptTable(GetRoutingTableResponse response) {
        if (response.getVersion() > table.version()) {
            table = RoutingTable.decode(response);
            anyNode.addAddresses(table.nodes().values().stream()
                    .map(RoutingTable.Node::grpcAddress)
                    .toList());
        }
        if (table.version() < connections.getMinRoutingVersion()) {
            // The node lags behind the control shard, so the next refresh asks another.
            anyNode.reportFailure(anyNode.findAddress());
        }
        return table;
    }

    /** Stays with one node until it fails, then moves it to the end of the list. */
    private static final class AnyNode implements Target {
        private final Set<String> addresses;

        AnyNode(List<String> seedAddresses) {
            // Nodes are often listed by site, and all nodes of a site fail together.
            List<String> shuffled = new ArrayList<>(seedAddresses);
            Collections.shuffle(shuffled.subList(1, shuffled.size()));
            addresses = new LinkedHashSet<>(shuffled);
        }

        synchronized void addAddresses(List<String> newAddresses) {
            addresses.addAll(newAddresses);
        }

        @Override
        public synchronized String findAddress() {
            return addresses.iterator().next();
        }

        @Override
        public synchronized void reportFailure(String address) {
            addresses.remove(address);
            addresses.add(address);
        }

        @Override
        public void search(String token, Consumer<Status> onRejection) {
            // Every node is the right one. The attempt's timeout moves the call away from a silent node.
        }
    }
}
