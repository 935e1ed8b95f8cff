package org.gridmarket.client;

import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTerms;
import org.jspecify.annotations.Nullable;

/** A {@link Command} for which the client chooses the sequence. */
public record CommandRequest(
        String deviceId,
        Action action,
        String orderId,
        @Nullable OrderTerms terms,
        long quoteVersion) {
    public CommandRequest(String deviceId, Action action, String orderId, @Nullable OrderTerms terms) {
        this(deviceId, action, orderId, terms, Command.NO_QUOTE);
    }

    public static CommandRequest place(String deviceId, String orderId, OrderTerms terms) {
        return new CommandRequest(deviceId, Action.PLACE, orderId, terms);
    }

    public static CommandRequest amend(String deviceId, String orderId, OrderTerms terms) {
        return new CommandRequest(deviceId, Action.AMEND, orderId, terms);
    }

    public static CommandRequest cancel(String deviceId, String orderId) {
        return new CommandRequest(deviceId, Action.CANCEL, orderId, null);
    }

    public Command toCommand(long sequence) {
        return new Command(deviceId, sequence, action, orderId, terms, quoteVersion);
    }
}
