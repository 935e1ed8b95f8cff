package org.gridmarket.shard;

import org.gridmarket.core.market.CommandOutcome;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.settlement.Posting;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.protocol.v1.log.MoveRecord;

/** Receives the details of an entry while it is being applied, for replay and audit. */
public interface ShardObserver {
    ShardObserver NONE = new ShardObserver() {};

    /** Receives an operation that the markets have accepted. */
    default void onOperation(Operation operation) {}

    /** Receives a command that reached the markets, after the event that decides it. */
    default void onCommand(Command command, CommandOutcome outcome) {}

    default void onEvent(DeviceEvent event) {}

    /** Receives an event that the shard emitted in an entry which it has lost. Its postings go to {@link #onRecoveredPostings}. */
    default void onRecoveredEvent(DeviceEvent event) {
        onEvent(event);
    }

    /** Receives an encoded event of a feeder that is about to move to this shard. */
    default void onCopiedEvent(byte[] bytes, int offset, int length) {}

    /** Receives a move, after the markets' last event on the source or before their first on the destination. */
    default void onMove(MoveRecord record) {}

    /** The shard lost committed entries before this one, and has skipped {@code versionCount} quote versions. */
    default void onRecovery(long versionCount) {}

    default void onSettled(SettlementRow row) {}

    /** Receives the sum of postings that the shard settles although it has lost their entries. */
    default void onRecoveredPostings(SettlementRow row) {}

    default boolean acceptsPostings() {
        return false;
    }

    default void onPosting(Posting posting) {}
}
