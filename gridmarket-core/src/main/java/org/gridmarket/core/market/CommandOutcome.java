package org.gridmarket.core.market;

/** What a shard did with a command. Only {@link Decided} changes an order or a sequence. */
public sealed interface CommandOutcome {
    CommandOutcome DECIDED = new Decided();
    CommandOutcome UNKNOWN_DEVICE = new UnknownDevice();
    CommandOutcome FORBIDDEN = new Forbidden();

    /** The market decided the command. Its decision was the only event that the call emitted. */
    record Decided() implements CommandOutcome {}

    /** No market of this shard has the device. */
    record UnknownDevice() implements CommandOutcome {}

    /** The device does not have the command's required owner. */
    record Forbidden() implements CommandOutcome {}

    /** The sequence was decided before. The decision is in the device's history, at or before {@code lastPosition}. */
    record Repeated(long lastPosition) implements CommandOutcome {}

    /** The sequence skips a number. */
    record Gap(long expectedSequence) implements CommandOutcome {}
}
