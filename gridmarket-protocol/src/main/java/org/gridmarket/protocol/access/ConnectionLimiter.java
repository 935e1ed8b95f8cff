package org.gridmarket.protocol.access;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds a listener's connections so that no client can lock out another. It is thread-safe.
 *
 * <p>A connection starts in the unauthenticated pool, owned by its remote address. Its first valid token moves it to the
 * pool of that token's role. A full pool evicts the least recently used connection of its largest owner, so a new
 * connection, and a token that has few, are always admitted.
 */
public final class ConnectionLimiter<C> {
    public static final int DEFAULT_MAX_CONNECTIONS_PER_TOKEN = 2048;

    private final int maxConnectionsPerToken;
    private final Consumer<C> closeAction;
    private final ConnectionPool<C> unauthenticatedPool;
    private final ConnectionPool<C> aggregatorPool;
    private final ConnectionPool<C> readOnlyPool;
    private final ConnectionPool<C> operatorPool;
    private final Map<C, Assignment<C>> assignments = new HashMap<>();

    private record Assignment<C>(ConnectionPool<C> pool, Object owner) {}

    /** Creates a limiter that calls {@code closeAction}, outside its lock, for each connection that it evicts. */
    public ConnectionLimiter(int maxConnectionsPerToken, Consumer<C> closeAction) {
        this.maxConnectionsPerToken = maxConnectionsPerToken;
        this.closeAction = closeAction;
        unauthenticatedPool = new ConnectionPool<>(maxConnectionsPerToken);
        aggregatorPool = new ConnectionPool<>(maxConnectionsPerToken * 3 / 2);
        readOnlyPool = new ConnectionPool<>(maxConnectionsPerToken);
        operatorPool = new ConnectionPool<>(maxConnectionsPerToken);
    }

    public void addConnection(C connection, InetAddress remoteAddress) {
        closeIfPresent(assign(connection, new Assignment<>(unauthenticatedPool, remoteAddress)));
    }

    public synchronized void removeConnection(C connection) {
        Assignment<C> assignment = assignments.remove(connection);
        if (assignment != null) {
            assignment.pool().remove(assignment.owner(), connection);
        }
    }

    /**
     * Records a request of {@code caller}, and returns false if the token may not have another connection. An operator
     * is never refused. A connection that several tokens share belongs to the first, or to the first operator.
     */
    public boolean tryAuthenticate(C connection, Caller caller) {
        C evicted;
        synchronized (this) {
            Assignment<C> assignment = assignments.get(connection);
            if (assignment == null) {
                return false;
            }
            if (caller.role() == Role.OPERATOR && assignment.pool() != operatorPool) {
                assignment = new Assignment<>(operatorPool, caller.name());
            } else if (assignment.pool() == unauthenticatedPool) {
                ConnectionPool<C> pool = caller.role() == Role.AGGREGATOR ? aggregatorPool : readOnlyPool;
                if (!canGrow(pool, caller.name())) {
                    return false;
                }
                assignment = new Assignment<>(pool, caller.name());
            }
            evicted = assign(connection, assignment);
        }
        closeIfPresent(evicted);
        return true;
    }

    private boolean canGrow(ConnectionPool<C> pool, String tokenName) {
        int newCount = pool.countConnections(tokenName) + 1;
        return newCount <= maxConnectionsPerToken
                && (!pool.isFull() || newCount < pool.getLargestGroup().size());
    }

    /** Makes {@code connection} its owner's most recently used, and returns the connection that it evicts. */
    private synchronized @Nullable C assign(C connection, Assignment<C> assignment) {
        removeConnection(connection);
        C evicted = null;
        if (assignment.pool().isFull()) {
            evicted = assignment.pool().getLargestGroup().iterator().next();
            removeConnection(evicted);
        }
        assignment.pool().add(assignment.owner(), connection);
        assignments.put(connection, assignment);
        return evicted;
    }

    private void closeIfPresent(@Nullable C connection) {
        if (connection != null) {
            closeAction.accept(connection);
        }
    }
}
