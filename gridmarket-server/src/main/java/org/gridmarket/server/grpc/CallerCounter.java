package org.gridmarket.server.grpc;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.gridmarket.protocol.access.Caller;

/** Counts each caller's use of one of the node's resources against a limit. It is thread-safe. */
final class CallerCounter {
    private final long limit;
    private final Map<String, Long> countsByName = new ConcurrentHashMap<>();

    CallerCounter(long limit) {
        this.limit = limit;
    }

    boolean isExhausted(Caller caller) {
        return countsByName.getOrDefault(caller.name(), 0L) >= limit;
    }

    void add(Caller caller, long amount) {
        if (amount != 0) {
            countsByName.merge(caller.name(), amount, (count, change) -> count + change == 0 ? null : count + change);
        }
    }
}
