package org.gridmarket.client;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.gridmarket.core.order.Command;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The streams, sequences and pending commands of one token. */
final class Session {
    private static final Logger LOGGER = LoggerFactory.getLogger(Session.class);
    private static final long MAX_IDLE_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Routing routing;
    private final LongAdder overloadRefusals;
    private final StreamGroup commandStreams;
    private final DeviceSequencer sequencer;
    private final int maxPendingCount;
    private final long timeoutNanos;
    private final Set<Subscription> subscriptions = ConcurrentHashMap.newKeySet();
    private final Set<StreamGroup> subscriptionStreams = ConcurrentHashMap.newKeySet();

    /** The commands that await results, or a negative number once the session is retired. */
    private final AtomicInteger pendingCount = new AtomicInteger();

    /** A session whose token has never had a decision is retired as soon as it is idle. */
    private volatile boolean hasDecided;

    private volatile long idleSinceNanos = System.nanoTime();

    Session(Routing routing, DeviceLocator locator, String token, LongAdder overloadRefusals) {
        this.routing = routing;
        this.overloadRefusals = overloadRefusals;
        commandStreams = new StreamGroup(
                routing,
                token,
                overloadRefusals,
                routing.getConnections().getOptions().path != ClientOptions.Path.DIRECT);
        sequencer = new DeviceSequencer(routing.getConnections(), locator, commandStreams);
        maxPendingCount = routing.getConnections().getOptions().maxPendingCommands;
        timeoutNanos = routing.getConnections().getOptions().timeout.toNanos();
    }

    /** Takes a command and returns true, unless the session is retired. See {@link DeviceSequencer.Submission}. */
    boolean trySubmit(Command command, boolean numbered, @Nullable String feederId, Consumer<CommandResult> callback) {
        int count = pendingCount.incrementAndGet();
        if (count < 0) {
            return false;
        }
        Consumer<CommandResult> completion = result -> complete(callback, result);
        long deadlineNanos = System.nanoTime() + timeoutNanos;
        if (count > maxPendingCount) {
            completion.accept(new CommandResult.Failed(new ClientException(
                    ClientException.Kind.OVERLOADED,
                    "the client already has " + maxPendingCount + " pending commands")));
        } else if (numbered && feederId != null) {
            commandStreams.route(new PendingCommand(command, feederId, deadlineNanos, completion));
        } else {
            sequencer.submit(new DeviceSequencer.Submission(command, numbered, feederId, deadlineNanos, completion));
        }
        return true;
    }

    /** Starts {@code subscription} and returns true, unless the session is retired. */
    @SuppressWarnings("FutureReturnValueIgnored") // The subscription receives the failure.
    synchronized boolean trySubscribe(Subscription subscription) {
        if (pendingCount.get() < 0) {
            return false;
        }
        subscriptions.add(subscription);
        routing.resolve(commandStreams.getToken(), subscription.getMarketIds())
                .thenAccept(table -> attach(subscription, table))
                .thenCompose(attached -> resolveInitialShards(subscription))
                .whenComplete((done, failure) -> {
                    if (failure != null) {
                        subscription.fail(failure);
                    }
                });
        return true;
    }

    long getShardSilenceNanos() {
        return commandStreams.getMaxSilenceNanos();
    }

    List<Integer> listUnreachableShardIds() {
        return commandStreams.listUnreachableShardIds();
    }

    boolean usesGateway() {
        return commandStreams.usesGateway();
    }

    void awaitCapacity() throws InterruptedException {
        awaitPendingCount(maxPendingCount / 2);
    }

    void awaitIdle() throws InterruptedException {
        awaitPendingCount(0);
    }

    void maintain(long nowNanos) {
        subscriptions.removeIf(subscription -> subscription.getCompletion().isDone());
        commandStreams.maintain(nowNanos);
        subscriptionStreams.forEach(streams -> streams.maintain(nowNanos));
        subscriptionStreams.removeIf(streams -> streams.getSubscription() == null);
    }

    /** Closes the session and returns true, if it has been idle long enough. */
    synchronized boolean tryRetire(long nowNanos) {
        boolean expired = !hasDecided || nowNanos - idleSinceNanos > MAX_IDLE_NANOS;
        if (expired && subscriptions.isEmpty() && pendingCount.compareAndSet(0, Integer.MIN_VALUE)) {
            close();
            return true;
        }
        return false;
    }

    void close() {
        subscriptions.forEach(subscription -> subscription.fail(ClientException.createClosed()));
        commandStreams.close();
        subscriptionStreams.forEach(StreamGroup::close);
    }

    /** The cached table may lack a shard whose earlier events a subscription from the present must not deliver. */
    private CompletableFuture<Void> resolveInitialShards(Subscription subscription) {
        return subscription instanceof EventSubscription events && events.needsInitialShards()
                ? routing.refresh(commandStreams.getToken()).thenAccept(events::setInitialShards)
                : CompletableFuture.allOf();
    }

    private void attach(Subscription subscription, RoutingTable table) {
        subscription.getMarketIds().forEach(table::getShardId);
        if (routing.getConnections().isClosed()) {
            throw ClientException.createClosed();
        }
        if (subscription instanceof EventSubscription feed && feed.getScope() != null) {
            commandStreams.addSharedFeed(feed, feed.getScope());
            return;
        }
        boolean sharesStreams = subscription instanceof EventSubscription events
                && events.sharesCommandStreams()
                && commandStreams.trySubscribe(events);
        if (!sharesStreams) {
            StreamGroup streams =
                    new StreamGroup(routing, commandStreams.getToken(), overloadRefusals, /* usesRelays= */ false);
            streams.trySubscribe(subscription);
            subscriptionStreams.add(streams);
        }
    }

    private void complete(Consumer<CommandResult> callback, CommandResult result) {
        if (!hasDecided && result instanceof CommandResult.Decided) {
            hasDecided = true;
        }
        try {
            callback.accept(result);
        } catch (RuntimeException | Error exception) {
            LOGGER.error("command callback failed", exception);
        }
        int count = pendingCount.decrementAndGet();
        if (count == 0 || count == maxPendingCount / 2) {
            idleSinceNanos = System.nanoTime();
            synchronized (this) {
                notifyAll();
            }
        }
    }

    private void awaitPendingCount(int maxCount) throws InterruptedException {
        if (pendingCount.get() > maxCount) {
            synchronized (this) {
                while (pendingCount.get() > maxCount) {
                    wait();
                }
            }
        }
    }
}
