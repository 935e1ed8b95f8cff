/** A market, and a shard of markets as one state machine. Start at {@code MarketShard}. */
package org.gridmarket.core.market;
