/**
 * Plans and runs moves of markets between shards. The control shard records a move, and the leader of its source shard
 * drives the two shards through the steps of the package {@code handoff}.
 */
package org.gridmarket.control.rebalancing;
