package org.gridmarket.replication.transport;

/** The streams that share a connection. The ordinal is the wire code, so new constants go last. */
public enum ChannelType {
    RAFT,
    REJOIN,
    SNAPSHOT,
    /** For the application: messages between the state machines of different groups. */
    SHARD,
    /** For the application: cluster management. */
    CONTROL,
    /** For the application: the transfer of state from one group to another. */
    HANDOFF,
    /** For the application: an operator's requests to one node. */
    MAINTENANCE,
    /** For the application: clients' calls, between the node that a client talks to and a leader. */
    RELAY,
    /** For the application: a leader's results, for a follower that does not execute. */
    CHECKPOINT
}
