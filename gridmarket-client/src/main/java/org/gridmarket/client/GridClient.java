package org.gridmarket.client;

import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.view.Quote;
import org.gridmarket.protocol.access.DeviceScope;
import org.gridmarket.protocol.control.ControlGrpc;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe connection to a cluster, under one bearer token. It routes and batches commands, follows changes of
 * leader, and retries with the same sequence until a command has a result or its timeout passes.
 *
 * <p>Only the {@code await} methods block. A command's future never fails: every outcome is a {@link CommandResult}.
 * Callbacks run on the thread that reads the shard's stream, so they must not wait for another command. Commands of one
 * device execute in the order of submission if they all go through the same method.
 */
public final class GridClient implements AutoCloseable {
    private final Routing routing;
    private final DeviceLocator locator;
    private final Sessions sessions;
    private final String token;
    private final Supplier<ChangeOrigin> origins;
    private final @Nullable DeviceScope feedScope;
    private final boolean ownsConnections;

    private GridClient(
            Routing routing,
            DeviceLocator locator,
            Sessions sessions,
            String token,
            Supplier<ChangeOrigin> origins,
            @Nullable DeviceScope feedScope,
            boolean ownsConnections) {
        this.feedScope = feedScope;
        this.routing = routing;
        this.locator = locator;
        this.sessions = sessions;
        this.token = token;
        this.origins = origins;
        this.ownsConnections = ownsConnections;
    }

    /** Creates a client. It connects on first use, so the cluster need not be running yet. */
    public static GridClient create(ClientOptions options) {
        Routing routing = new Routing(new Connections(options));
        DeviceLocator locator = new DeviceLocator(routing);
        return new GridClient(
                routing, locator, new Sessions(routing, locator), options.token, ChangeOrigin::startNow, null, true);
    }

    /** Creates a client with the operator's token and the default options. */
    public static GridClient create(ClusterFile cluster) {
        return create(ClientOptions.of(cluster));
    }

    /** Returns a view under another token. It shares this client's connections and caches, and needs no closing. */
    public GridClient withToken(String otherToken) {
        return new GridClient(routing, locator, sessions, otherToken, origins, feedScope, false);
    }

    /** Returns a view for a gateway, whose {@link #subscribeEventBatches} cover only {@code scope} and share the command streams. */
    public GridClient withFeedScope(DeviceScope scope) {
        return new GridClient(routing, locator, sessions, token, origins, scope, false);
    }

    /** Returns a view for a proxy, whose operator changes are ordered as of {@code origin}. */
    public GridClient withOrigin(ChangeOrigin origin) {
        return new GridClient(routing, locator, sessions, token, () -> origin, feedScope, false);
    }

    /** Submits {@code request} with the device's next sequence, which the client looks up for each command. */
    public CompletableFuture<CommandResult> submitNext(CommandRequest request) {
        return submitNext(request, null);
    }

    /** As {@link #submitNext(CommandRequest)}. A {@code feederId} spares the client from asking every shard. */
    public CompletableFuture<CommandResult> submitNext(CommandRequest request, @Nullable String feederId) {
        CompletableFuture<CommandResult> result = new CompletableFuture<>();
        sessions.submit(token, request.toCommand(1), false, feederId, result::complete);
        return result;
    }

    /** Submits a command that the caller has numbered. */
    public CompletableFuture<CommandResult> submit(Command command) {
        CompletableFuture<CommandResult> result = new CompletableFuture<>();
        sessions.submit(token, command, true, null, result::complete);
        return result;
    }

    /**
     * The low-overhead path: it keeps no per-device state, and a device may have many commands in flight. {@code
     * callback} runs exactly once.
     */
    public void send(Command command, String feederId, Consumer<CommandResult> callback) {
        sessions.submit(token, command, true, feederId, callback);
    }

    /**
     * Applies back-pressure: blocks while this token has over half of {@link ClientOptions#withMaxPendingCommands}
     * pending. A command beyond the whole limit fails at once as {@code OVERLOADED}.
     */
    public void awaitCapacity() throws InterruptedException {
        sessions.getSession(token).awaitCapacity();
    }

    /** Blocks until every command of this token has had its result delivered. */
    public void awaitIdle() throws InterruptedException {
        sessions.getSession(token).awaitIdle();
    }

    public EventSubscription subscribeEvents(EventSelection selection, EventListener listener) {
        return openSubscription(selection, listener, (shardId, events, watermark) -> {}, null);
    }

    /** As {@link #subscribeEvents}, with whole batches. {@code listener} must not throw. */
    public EventSubscription subscribeEventBatches(EventSelection selection, EventBatchListener listener) {
        return openSubscription(selection, null, listener, feedScope);
    }

    private EventSubscription openSubscription(
            EventSelection selection,
            @Nullable EventListener listener,
            EventBatchListener batchListener,
            @Nullable DeviceScope scope) {
        EventSubscription subscription = new EventSubscription(
                selection,
                listener,
                batchListener,
                scope,
                () -> findPresentPositions().getSelection());
        sessions.subscribe(token, subscription);
        return subscription;
    }

    /** Starts to replace {@link EventSelection#FROM_NOW} with a position for every shard. */
    public PositionSearch findPresentPositions() {
        return new PositionSearch(routing, token);
    }

    public QuoteSubscription subscribeQuotes(Collection<String> marketIds, Consumer<Quote> listener) {
        QuoteSubscription subscription = new QuoteSubscription(marketIds, listener);
        if (!marketIds.isEmpty()) {
            sessions.subscribe(token, subscription);
        }
        return subscription;
    }

    public Queries getQueries() {
        return new Queries(routing, locator, token);
    }

    public Operations getOperations() {
        return new Operations(routing, token, origins);
    }

    /** Calls a unary method that any node serves, such as those of the control service, on a node that responds. */
    public <Q, R> CompletableFuture<R> callAnyNode(MethodDescriptor<Q, R> method, Q request) {
        if (method.equals(ControlGrpc.getGetClusterStatusMethod())) {
            // A node that reaches no other still reports its status, but serves no routing table.
            return routing.callAnyNode(new UnaryRequest<>(token, method, request));
        }
        OrderedCall change = new OrderedCall(
                routing.getConnections().getClientId(),
                origins.get(),
                begin -> routing.callAnyNode(
                        new UnaryRequest<>(token, ControlGrpc.getBeginChangeMethod(), begin.build())));
        return routing.refresh(token)
                .thenCompose(table -> OrderedCall.CONTROL_METHODS.contains(method)
                        ? change.start(
                                ticket -> routing.callAnyNode(new UnaryRequest<>(token, method, request, ticket)))
                        : routing.callAnyNode(new UnaryRequest<>(token, method, request)));
    }

    /** Calls a unary method on the node {@code nodeId}, and on no other. */
    public <Q, R> CompletableFuture<R> callNode(String nodeId, MethodDescriptor<Q, R> method, Q request) {
        return routing.callNode(nodeId, new UnaryRequest<>(token, method, request));
    }

    /** Calls a unary method that the leader of {@code shardId} serves. */
    public <Q, R> CompletableFuture<R> callLeader(int shardId, MethodDescriptor<Q, R> method, Q request) {
        return routing.resolve(token, List.of())
                .thenCompose(table -> routing.callLeader(shardId, new UnaryRequest<>(token, method, request)));
    }

    /** Returns whether this token's commands now go through a gateway. */
    public boolean usesGateway() {
        return sessions.getSession(token).usesGateway();
    }

    /** Returns the longest time for which this token's direct streams have been waiting to hear from a shard. */
    public Duration getShardSilence() {
        return Duration.ofNanos(sessions.getSession(token).getShardSilenceNanos());
    }

    /** Returns the shards that are silent on this token's direct streams, and for which the search finds no leader. */
    public List<Integer> listUnreachableShardIds() {
        return sessions.getSession(token).listUnreachableShardIds();
    }

    /** Returns how often a node has refused a command for overload, over all tokens and counting each attempt. */
    public long getOverloadRefusalCount() {
        return sessions.getOverloadRefusalCount();
    }

    /** Fails all pending commands, calls and subscriptions, those of the views included. On a view it does nothing. */
    @Override
    public void close() {
        if (ownsConnections) {
            routing.getConnections().close();
            sessions.close();
        }
    }
}
