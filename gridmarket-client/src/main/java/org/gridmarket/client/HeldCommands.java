package org.gridmarket.client;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The commands that a shard returned because their feeder is moving, with the later commands of the same feeders. They
 * wait for the next routing table. It is not thread-safe.
 */
final class HeldCommands {
    /** A move that is undone need not change the table again, so held commands are also retried at this interval. */
    private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final List<PendingCommand> commands = new ArrayList<>();
    private final Set<String> feederIds = new HashSet<>();
    private long retryNanos;

    void add(PendingCommand command) {
        if (commands.isEmpty()) {
            retryNanos = System.nanoTime() + RETRY_INTERVAL_NANOS;
        }
        commands.add(command);
        feederIds.add(command.feederId());
    }

    boolean isEmpty() {
        return commands.isEmpty();
    }

    boolean containsFeeder(String feederId) {
        return !isEmpty() && feederIds.contains(feederId);
    }

    boolean isRetryDue(long nowNanos) {
        return !isEmpty() && nowNanos - retryNanos > 0;
    }

    List<PendingCommand> removeAll() {
        List<PendingCommand> removed = List.copyOf(commands);
        commands.clear();
        feederIds.clear();
        return removed;
    }
}
