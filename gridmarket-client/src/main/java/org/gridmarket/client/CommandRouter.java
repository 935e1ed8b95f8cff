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
 * commands in order, and sends none twice.
 */
final class CommandRouter {

    /** After this long, a change to the direct path takes the unanswered commands along, and one to a gateway is given up. */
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
        closeGateway();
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
        if (usesGateway()) {
            if (!prefersGateway || drainEndNanos != null) {
                moveToDirectPath(nowNanos);
            }
        } else if (prefersGateway) {
            moveToGateway(nowNanos);
        } else if (gateway != null) {
            closeGateway();
            usePath(direct);
        }
    }

    private void moveToDirectPath(long nowNanos) {
        if (isDrainOver(nowNanos) || !current.hasCommands() || (gateway != null && gateway.hasFailed())) {
            closeGateway();
            if (!current.isDelivering()) {
                usePath(direct);
            }
        }
    }

    private void moveToGateway(long nowNanos) {
        if (gateway == null) {
            gateway = new GatewayStream(routing, token, overloadRefusals);
        }
        if (drainEndNanos == null && !gateway.isReady()) {
            return;
        }
        boolean isOver = isDrainOver(nowNanos);
        if (!direct.hasCommands()) {
            direct.detachSubscription();
            // A delivery can route a command again, so the commands are checked once more after it.
            if (!direct.isDelivering() && !direct.hasCommands()) {
                usePath(gateway);
                return;
            }
        }
        if (isOver) {
            policy.recordGatewayFailure(nowNanos);
        }
    }

    /** Starts the drain if need be, and returns whether its time is up. */
    private boolean isDrainOver(long nowNanos) {
        if (drainEndNanos == null) {
            drainEndNanos = nowNanos + MAX_DRAIN_NANOS;
        }
        return nowNanos - drainEndNanos >= 0;
    }

    private void closeGateway() {
        if (gateway != null) {
            Lists.reverse(gateway.close()).forEach(waiting::addFirst);
            gateway = null;
        }
    }

    private void usePath(CommandPath path) {
        current = path;
        drainEndNanos = null;
        if (subscription != null) {
            path.trySubscribe(subscription);
        }
        waiting.forEach(path::route);
        waiting.clear();
    }
}
