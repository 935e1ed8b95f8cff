package org.gridmarket.client;

import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Sends one token's commands, and its main event subscription, directly or through a gateway. It is thread-safe.
 *
 * <p>During a change of path, new commands wait here until the old path has answered its own. That keeps each device's
 * commands in order, and usually sends none twice.
 */
final class CommandRouter {

    /** After this long, the unanswered commands are sent again on the new path. */
    private static final long MAX_DRAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Routing routing;
    private final String token;
    private final LongAdder overloadRefusals;
    private final StreamGroup direct;
    private final PathPolicy policy;
    private final Deque<PendingCommand> waiting = new ArrayDeque<>();
    private CommandPath current;
    private @Nullable GatewayStream gateway;
    private @Nullable EventSubscription subscription;
    private @Nullable Long drainEndNanos;

    CommandRouter(Routing routing, String token, LongAdder overloadRefusals) {
        this.routing = routing;
        this.token = token;
        this.overloadRefusals = overloadRefusals;
        direct = new StreamGroup(routing, token, overloadRefusals);
        policy = new PathPolicy(routing.getConnections().getOptions().path, System.nanoTime());
        current = direct;
    }

    String getToken() {
        return token;
    }

    StreamGroup getDirectPath() {
        return direct;
    }

    synchronized boolean usesGateway() {
        return current != direct;
    }

    synchronized void route(PendingCommand command) {
        policy.countCommand();
        if (drainEndNanos == null) {
            current.route(command);
        } else {
            waiting.add(command);
        }
    }

    /** Starts to carry {@code events} and returns true, unless they need streams of their own. */
    synchronized boolean trySubscribe(EventSubscription events) {
        boolean fitsPath = drainEndNanos == null && (!usesGateway() || events.coversAll(routing.getTable()));
        if (subscription != null || !fitsPath || !current.trySubscribe(events)) {
            return false;
        }
        subscription = events;
        return true;
    }

    void maintain(long nowNanos) {
        direct.maintain(nowNanos);
        maintainPath(nowNanos);
    }

    synchronized void close() {
        usePath(direct);
        direct.close();
    }

    private synchronized void maintainPath(long nowNanos) {
        if (subscription != null && subscription.getCompletion().isDone()) {
            subscription = null;
            current.detachSubscription();
        }
        if (gateway != null) {
            gateway.maintain(nowNanos);
            if (gateway.hasFailed()) {
                policy.recordGatewayFailure(nowNanos);
            }
        }
        RoutingTable table = routing.getTable();
        boolean prefersGateway = policy.prefersGateway(table, usesGateway(), nowNanos)
                && (subscription == null || subscription.coversAll(table));
        if (prefersGateway && gateway == null) {
            gateway = new GatewayStream(routing, token, overloadRefusals);
        }
        if (usesGateway() && (!prefersGateway || drainEndNanos != null)) {
            changePath(direct, nowNanos);
        } else if (!usesGateway() && gateway != null) {
            if (drainEndNanos != null || (prefersGateway && gateway.isReady())) {
                changePath(gateway, nowNanos);
            } else if (!prefersGateway) {
                closeGateway();
            }
        }
    }

    /** Runs one step of the change, which once begun is always completed. */
    private void changePath(CommandPath next, long nowNanos) {
        if (drainEndNanos == null) {
            drainEndNanos = nowNanos + MAX_DRAIN_NANOS;
        }
        boolean hasFailed = current instanceof GatewayStream stream && stream.hasFailed();
        if (hasFailed || nowNanos - drainEndNanos >= 0 || !current.hasCommands()) {
            takeCommands(current);
            if (!current.isDelivering()) {
                // A delivery can have routed a command again.
                takeCommands(current);
                usePath(next);
            }
        }
    }

    private void takeCommands(CommandPath path) {
        Lists.reverse(path.removeAll()).forEach(waiting::addFirst);
    }

    private void closeGateway() {
        if (gateway != null) {
            takeCommands(gateway);
            gateway = null;
        }
    }

    private void usePath(CommandPath path) {
        if (path == direct) {
            closeGateway();
        }
        current = path;
        drainEndNanos = null;
        if (subscription != null) {
            path.trySubscribe(subscription);
        }
        waiting.forEach(path::route);
        waiting.clear();
    }
}
