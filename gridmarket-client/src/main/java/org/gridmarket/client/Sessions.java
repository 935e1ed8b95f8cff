package org.gridmarket.client;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.gridmarket.core.order.Command;
import org.jspecify.annotations.Nullable;

/** Creates a session for each token in use, drives their timers, and retires the idle ones. */
final class Sessions {
    private static final long MAINTENANCE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private final Routing routing;
    private final DeviceLocator locator;
    private final Map<String, Session> sessionsByToken = new ConcurrentHashMap<>();
    private final LongAdder overloadRefusals = new LongAdder();

    Sessions(Routing routing, DeviceLocator locator) {
        this.routing = routing;
        this.locator = locator;
    }

    void submit(
            String token,
            Command command,
            boolean numbered,
            @Nullable String feederId,
            Consumer<CommandResult> callback) {
        while (!getSession(token).trySubmit(command, numbered, feederId, callback)) {
            awaitRetirement();
        }
    }

    void subscribe(String token, Subscription subscription) {
        while (!getSession(token).trySubscribe(subscription)) {
            awaitRetirement();
        }
    }

    Session getSession(String token) {
        Session session = sessionsByToken.get(token);
        return session != null ? session : sessionsByToken.computeIfAbsent(token, this::createSession);
    }

    long getOverloadRefusalCount() {
        return overloadRefusals.sum();
    }

    void close() {
        sessionsByToken.values().forEach(Session::close);
    }

    private Session createSession(String token) {
        Session session = new Session(routing, locator, token, overloadRefusals);
        scheduleMaintenance(token, session);
        return session;
    }

    private void scheduleMaintenance(String token, Session session) {
        routing.getConnections().schedule(() -> maintain(token, session), MAINTENANCE_INTERVAL_NANOS);
    }

    private void maintain(String token, Session session) {
        if (session.tryRetire(System.nanoTime())) {
            sessionsByToken.remove(token, session);
        } else if (!routing.getConnections().isClosed()) {
            scheduleMaintenance(token, session);
            session.maintain(System.nanoTime());
        }
    }

    /** Lets the timer thread remove the session that it has just retired. */
    private static void awaitRetirement() {
        LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(100));
    }
}
