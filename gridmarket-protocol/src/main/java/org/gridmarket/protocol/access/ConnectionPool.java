package org.gridmarket.protocol.access;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;

/** Open connections, grouped by owner and ordered from the least recently used. */
final class ConnectionPool<C> {
    private final int capacity;
    private final SetMultimap<Object, C> connectionsByOwner = LinkedHashMultimap.create();

    ConnectionPool(int capacity) {
        this.capacity = capacity;
    }

    boolean isFull() {
        return connectionsByOwner.size() >= capacity;
    }

    int countConnections(Object owner) {
        return connectionsByOwner.get(owner).size();
    }

    /** Returns the connections of the owner that has the most. */
    Collection<C> getLargestGroup() {
        return Collections.max(connectionsByOwner.asMap().values(), Comparator.comparingInt(Collection::size));
    }

    void add(Object owner, C connection) {
        connectionsByOwner.put(owner, connection);
    }

    void remove(Object owner, C connection) {
        connectionsByOwner.remove(owner, connection);
    }
}
