package org.gridmarket.client;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The commands that a shard returned because their feeder is moving, with the later commands of the same feeders. They
 * wait for the next routing table. A relief lock holds the commands of one device in the same way. It is not thread-safe.
 */
final class HeldCommands {
    /** A move that is undone need not change the table again, so held commands are also retried at this interval. */
    private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final List<PendingCommand> commands = new ArrayList<>();
    private final Set<String> feederIds = new HashSet<>();
    private final Set<String> deviceIds = new HashSet<>();
    private long retryNanos;

    void holdFeeder(PendingCommand command) {
        feederIds.add(command.feederId());
        add(command);
    }

    void holdDevice(PendingCommand command) {
        deviceIds.add(command.command().deviceId());
        add(command);
    }

    /** Adds a command for which {@link #blocksCommand} is true. */
    void add(PendingCommand command) {
        if (commands.isEmpty()) {
            retryNanos = System.nanoTime() + RETRY_INTERVAL_NANOS;
        }
        commands.add(command);
    }

    boolean isEmpty() {
        return commands.isEmpty();
    }

    boolean blocksCommand(PendingCommand command) {
        return !isEmpty() && (feederIds.contains(command.feederId()) || isLocked(command));
    }

    private boolean isLocked(PendingCommand command) {
        return deviceIds.contains(command.command().deviceId());
    }

    /** Removes the commands of locked devices whose deadlines have passed. */
    List<PendingCommand> expireLocked(long nowNanos) {
        List<PendingCommand> expired = new ArrayList<>();
        if (!deviceIds.isEmpty()) {
            commands.removeIf(
                    command -> command.deadlineNanos() - nowNanos <= 0 && isLocked(command) && expired.add(command));
        }
        return expired;
    }

    boolean isRetryDue(long nowNanos) {
        return !isEmpty() && nowNanos - retryNanos > 0;
    }

    List<PendingCommand> removeAll() {
        List<PendingCommand> removed = List.copyOf(commands);
        commands.clear();
        feederIds.clear();
        deviceIds.clear();
        return removed;
    }
}
