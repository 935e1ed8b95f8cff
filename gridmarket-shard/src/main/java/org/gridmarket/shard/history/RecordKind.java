package org.gridmarket.shard.history;

/** What a history record holds. The ordinal is stored, so new constants go last. */
public enum RecordKind {
    /** An encoded device event. It links to the device's previous event. */
    EVENT,
    /** The settlement rows of one closed slot. It links to the previous settlement record. */
    SETTLEMENT,
    /** An encoded operation, from which an audit learns the network once the log no longer has it. It has no link. */
    OPERATION,
    /** An event that another shard emitted before its feeder moved here. It links like an event, and is not streamed. */
    COPIED_EVENT,
    /** An encoded {@code MoveRecord}: markets left or arrived at this position. It has no link. */
    MOVE,
    /** An encoded {@code StatementBlock} that a move copied. It links to the feeder's previous block of that move. */
    COPIED_STATEMENTS,
    /** An encoded {@code FinalPrice}: a supply point has closed a slot. It has no link. */
    FINAL_PRICE;

    /** Returns whether the payload is a device event. */
    public boolean isEvent() {
        return this == EVENT || this == COPIED_EVENT;
    }
}
