package org.gridmarket.client;

import io.grpc.MethodDescriptor;
import io.grpc.ServerInterceptor;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.view.Quote;
import org.gridmarket.protocol.access.DeviceScope;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.MaintenanceGrpc;
import org.gridmarket.protocol.v1.OperationProto;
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
    /** The calls of the control shard that take a change header. */
    private static final Set<MethodDescriptor<?, ?>> CONTROL_CHANGE_METHODS = Set.of(
            ControlGrpc.getAddFeederMethod(),
            ControlGrpc.getSetParametersMethod(),
            ControlGrpc.getCreateTokenMethod(),
            ControlGrpc.getRevokeTokenMethod(),
            MaintenanceGrpc.getSetReplacementDelayMethod(),
            MaintenanceGrpc.getConfirmRecoveryMethod());

    private final Routing routing;
    private final DeviceLocator locator;
    private final Sessions sessions;
    private final String token;
    private final ChangeOptions changeOptions;
    private final @Nullable DeviceScope feedScope;
    private final BooleanSupplier isAbandoned;
    private final boolean ownsConnections;

    private GridClient(
            Routing routing,
            DeviceLocator locator,
            Sessions sessions,
            String token,
            ChangeOptions changeOptions,
            @Nullable DeviceScope feedScope,
            BooleanSupplier isAbandoned,
            boolean ownsConnections) {
        this.isAbandoned = isAbandoned;
        this.feedScope = feedScope;
        this.routing = routing;
        this.locator = locator;
        this.sessions = sessions;
        this.token = token;
        this.changeOptions = changeOptions;
        this.ownsConnections = ownsConnections;
    }

    /** Creates a client. It connects on first use, so the cluster need not be running yet. */
    public static GridClient create(ClientOptions options) {
        Routing routing = new Routing(new Connections(options));
        DeviceLocator locator = new DeviceLocator(routing);
        return new GridClient(
                routing,
                locator,
                new Sessions(routing, locator),
                options.token,
                ChangeOptions.DEFAULTS,
                null,
                () -> false,
                true);
    }

    /** Creates a client with the operator's token and the default options. */
    public static GridClient create(ClusterFile cluster) {
        return create(ClientOptions.of(cluster));
    }

    /** Returns a view under another token. It shares this client's connections and caches, and needs no closing. */
    public GridClient withToken(String otherToken) {
        return new GridClient(routing, locator, sessions, otherToken, changeOptions, feedScope, isAbandoned, false);
    }

    /** Returns a view for a gateway, whose {@link #subscribeEventBatches} cover only {@code scope} and share the command streams. */
    public GridClient withFeedScope(DeviceScope scope) {
        return new GridClient(routing, locator, sessions, token, changeOptions, scope, isAbandoned, false);
    }

    /** Returns a view whose operator changes have the reason and the conditions of {@code options}. */
    public GridClient withChangeOptions(ChangeOptions options) {
        return new GridClient(routing, locator, sessions, token, options, feedScope, isAbandoned, false);
    }

    /** Returns a view for a gateway, whose {@link Queries} fail before their next call to a shard once {@code isCallerGone} is true. */
    public GridClient withCancellation(BooleanSupplier isCallerGone) {
        return new GridClient(routing, locator, sessions, token, changeOptions, feedScope, isCallerGone, false);
    }

    public ChangeOptions getChangeOptions() {
        return changeOptions;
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
        return new Queries(routing, locator, token, isAbandoned);
    }

    public ChangeQueries getChangeQueries() {
        return new ChangeQueries(getQueries(), routing, token);
    }

    public Operations getOperations() {
        return new Operations(routing, token, changeOptions);
    }

    /** Calls a unary method that any node serves, such as those of the control service, on a node that responds. */
    public <Q, R> CompletableFuture<R> callAnyNode(MethodDescriptor<Q, R> method, Q request) {
        if (method.equals(ControlGrpc.getGetClusterStatusMethod())) {
            // A node that reaches no other still reports its status, but serves no routing table.
            return routing.readFromConnectedNode(new UnaryRequest<>(token, method, request));
        }
        ChangeOrigin origin = changeOptions.origin().startCall();
        return routing.refresh(token)
                .thenCompose(table -> CONTROL_CHANGE_METHODS.contains(method)
                        ? createControlHeader(origin)
                                .thenCompose(header ->
                                        routing.callAnyNode(new UnaryRequest<>(token, method, request, header)))
                        : routing.callAnyNode(new UnaryRequest<>(token, method, request)));
    }

    private CompletableFuture<OperationProto.ChangeHeader> createControlHeader(ChangeOrigin origin) {
        OperationProto.ChangeHeader header = changeOptions.createHeader();
        CompletableFuture<Long> version = header.hasSeenVersion()
                ? CompletableFuture.completedFuture(header.getSeenVersion())
                : getChangeQueries().readControlVersion(origin);
        return version.thenApply(seenVersion -> {
            origin.checkNotAbandoned();
            return header.toBuilder().setSeenVersion(seenVersion).build();
        });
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

    /** For a node: returns the interceptor that forwards calls, each under {@code callerToken}, over this client's connections. */
    public ServerInterceptor createForwarder(Supplier<String> callerToken) {
        return new CallForwarder(routing, callerToken);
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
