/**
 * The replicated state machine around a set of markets.
 *
 * <p>On the leader, the {@link org.gridmarket.shard.Sequencer} queues inputs and proposes them as stamped log
 * entries. On every replica, and offline, the {@link org.gridmarket.shard.EntryApplier} applies committed
 * entries. All output comes from applying an entry, so nothing leaves a market before it is committed.
 */
package org.gridmarket.shard;
