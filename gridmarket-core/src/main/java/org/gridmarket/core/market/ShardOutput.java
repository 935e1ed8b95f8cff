package org.gridmarket.core.market;

import org.gridmarket.core.book.BookOutput;

/** Receives everything that leaves a shard: its feeders' output, and its messages to other shards. */
public interface ShardOutput extends BookOutput {
    /** Receives a message for a market on another shard. It may be lost, repeated, delayed or reordered. */
    void onMessage(MarketMessage message);

    /** Receives the energy price in a root's last quote of a slot, when the slot closes. */
    default void onFinalPrice(String marketId, long slotStartMillis, int price) {}
}
