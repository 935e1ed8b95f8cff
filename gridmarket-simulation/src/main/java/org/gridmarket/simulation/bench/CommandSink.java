package org.gridmarket.simulation.bench;

import java.util.function.Consumer;
import org.gridmarket.client.CommandResult;
import org.gridmarket.core.order.Command;

/** Where the load goes; {@link org.gridmarket.client.GridClient#send} in a real run. */
@FunctionalInterface
interface CommandSink {
    void send(Command command, String feederId, Consumer<CommandResult> callback);
}
