package org.gridmarket.simulation.bench;

import org.gridmarket.client.CommandResult;
import org.gridmarket.core.order.Command;

/**
 * A command's result with its times.
 *
 * @param dueNanos the intended send time from the start of the warm-up, or {@link #UNTIMED} while the book is filled
 * @param sendLagNanos how late the load generator sent the command, apart from any wait for the client's capacity
 * @param receivedNanos when the result arrived, from the start of the warm-up
 */
record Answer(Command command, CommandResult result, long dueNanos, long sendLagNanos, long receivedNanos) {
    static final long UNTIMED = -1;
}
