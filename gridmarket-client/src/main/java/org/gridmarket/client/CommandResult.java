package org.gridmarket.client;

import org.gridmarket.protocol.DecodedEvent;

/** The outcome of a command. Only {@link Decided} has certainly consumed the command's sequence. */
public sealed interface CommandResult {
    /**
     * The market's durable decision, which may be a refusal.
     *
     * @param repeated whether an earlier attempt had already executed the command
     */
    record Decided(DecodedEvent event, boolean repeated) implements CommandResult {}

    /** The sequence was consumed by a command with another payload. */
    record PayloadConflict() implements CommandResult {}

    /** The sequence skips a number. */
    record Gap(long expectedSequence) implements CommandResult {}

    /** The device, or the feeder that the caller named, is unknown. */
    record UnknownDevice() implements CommandResult {}

    record Malformed(String message) implements CommandResult {}

    /**
     * Access was denied, the cluster is overloaded, or the timeout passed. An earlier attempt may have executed; to find
     * out, send the command again with the same sequence.
     */
    record Failed(ClientException exception) implements CommandResult {}
}
