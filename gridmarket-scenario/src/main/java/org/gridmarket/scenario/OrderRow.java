package org.gridmarket.scenario;

import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTerms;
import org.jspecify.annotations.Nullable;

/**
 * A row of orders.csv: a command that has no sequence number yet.
 *
 * @param terms null exactly when {@code action} is a cancel
 */
public record OrderRow(
        long timeMillis,
        Action action,
        String deviceId,
        String orderId,
        @Nullable OrderTerms terms) implements TimelineEntry {
    public Command toCommand(long sequence) {
        return new Command(deviceId, sequence, action, orderId, terms, Command.NO_QUOTE);
    }
}
