package org.gridmarket.client;

import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.gridmarket.core.order.Command;

/** A command that awaits its result. */
record PendingCommand(Command command, String feederId, long deadlineNanos, Consumer<CommandResult> callback) {

    /** All commands of a client have the same timeout, so their deadlines are in the order of submission. */
    static Comparator<PendingCommand> compareBySubmission(long nowNanos) {
        return Comparator.<PendingCommand>comparingLong(pending -> pending.deadlineNanos - nowNanos)
                .thenComparingLong(pending -> pending.command.sequence());
    }

    static void failAll(Connections connections, List<PendingCommand> commands, ClientException exception) {
        if (!commands.isEmpty()) {
            CommandResult failure = new CommandResult.Failed(exception);
            connections.runCallback(
                    () -> commands.forEach(command -> command.callback().accept(failure)));
        }
    }
}
