package org.gridmarket.core.book;

import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.settlement.Posting;
import org.gridmarket.core.settlement.SettlementRow;

/** Receives what a feeder emits, in order, on the caller's thread. It must not call back into the shard. */
public interface BookOutput {
    /**
     * Receives a device event.
     *
     * @return the event's position in the receiver's history. The shard stores it as replicated state and passes it on
     *     with the device's next event, so each device's events form a chain.
     */
    long onEvent(DeviceEvent event);

    /** Receives each row of a feeder's ledger once, when its slot closes. A root's correction of that slot follows when the slot is final there. */
    default void onSettled(SettlementRow row) {}

    /** Returns whether the shard should build a {@link Posting} for each schedule change, which costs time. */
    default boolean acceptsPostings() {
        return false;
    }

    /** Receives the double entry of a schedule change, before the event that lists the change. */
    default void onPosting(Posting posting) {}
}
