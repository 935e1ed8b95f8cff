/**
 * A durable log that is replicated by Raft and applied to a state machine.
 *
 * <p>{@link org.gridmarket.replication.ReplicationHost} runs a node's replicas. {@link
 * org.gridmarket.replication.ReplicaDirectories} and {@link org.gridmarket.replication.CommittedLog} work on the
 * directories of stopped replicas. Of the subpackages, only {@code transport} is public API.
 */
package org.gridmarket.replication;
