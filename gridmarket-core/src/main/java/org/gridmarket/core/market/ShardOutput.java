package org.gridmarket.core.market;

import org.gridmarket.core.book.BookOutput;

/** Receives everything that leaves a shard: its feeders' output, and its messages to other shards. */
public interface ShardOutput extends BookOutput {
    /** Receives a message for a market on another shard. It may be lost, repeated, delayed or reordered. */
    void onMessage(MarketMessage message);

    /** Receives a slot that a market closes while a child is cut off or a balancing round is open. */
    default void onUnbalancedSlot(String marketId, long slotStartMillis) {}
}
