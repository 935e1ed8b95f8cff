package org.gridmarket.client;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;

/** A command that awaits its result. */
record PendingCommand(Command command, String feederId, long deadlineNanos, Consumer<CommandResult> callback) {

    /** All commands of a client have the same timeout, so their deadlines are in the order of submission. */
    static Comparator<PendingCommand> compareBySubmission(long nowNanos) {
        return Comparator.<PendingCommand>comparingLong(pending -> pending.deadlineNanos - nowNanos)
                .thenComparingLong(pending -> pending.command.sequence());
    }

    /**
     * Returns a filter that accepts each cancel that follows no other kind of command of its device. It has state, and must see
     * the commands in order. A shard with a nearly full disk admits only batches of cancels, so these are retried first.
     */
    static Predicate<PendingCommand> createLeadingCancelFilter() {
        Set<String> blockedDeviceIds = new HashSet<>();
        return pending -> {
            if (pending.command.action() != Action.CANCEL) {
                blockedDeviceIds.add(pending.command.deviceId());
            }
            return !blockedDeviceIds.contains(pending.command.deviceId());
        };
    }

    static void failAll(Connections connections, List<PendingCommand> commands, ClientException exception) {
        if (!commands.isEmpty()) {
            CommandResult failure = new CommandResult.Failed(exception);
            connections.runCallback(
                    () -> commands.forEach(command -> command.callback().accept(failure)));
        }
    }
}
