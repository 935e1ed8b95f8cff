package org.gridmarket.server.shard;

import org.gridmarket.core.market.CommandOutcome;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.settlement.Posting;
import org.gridmarket.core.settlement.SettlementRow;

/** Receives the details of an entry while it is being applied, for replay and audit. */
public interface ShardObserver {
    ShardObserver NONE = new ShardObserver() {};

    /** Receives an operation that the markets have accepted. */
    default void onOperation(Operation operation) {}

    /** Receives a command that reached the markets, after the event that decides it. */
    default void onCommand(Command command, CommandOutcome outcome) {}

    default void onEvent(DeviceEvent event) {}

    default void onSettled(SettlementRow row) {}

    default boolean acceptsPostings() {
        return false;
    }

    default void onPosting(Posting posting) {}
}
