package org.gridmarket.client;

import java.util.function.Consumer;
import org.gridmarket.core.order.Command;

/** A command that awaits its result. */
record PendingCommand(Command command, String feederId, long deadlineNanos, Consumer<CommandResult> callback) {}
