package org.gridmarket.replication;

import java.nio.file.Path;
import java.util.Collection;
import java.util.function.Supplier;
import org.gridmarket.replication.transport.NodeTransport;

/** Runs the replicas of one node over its transport. */
@SuppressWarnings("DoNotCallSuggester")
public final class ReplicationHost implements AutoCloseable {
    public ReplicationHost(NodeTransport transport, ReplicationOptions options) {}

    /**
     * Starts a replica in the background and returns at once, so callbacks can arrive before this method returns. A
     * missing or empty directory is safe: the replica recovers from its peers, and never creates a new group.
     *
     * @param groupId a letter followed by letters, digits, hyphens and underscores
     * @param directory used by the log alone
     * @param memberHint the group's members as far as the caller knows; polled while the replica probes its peers
     */
    public <C> ReplicatedLog<C> openLog(
            String groupId,
            Path directory,
            Supplier<? extends Collection<String>> memberHint,
            StateMachine<C> stateMachine) {
        throw new UnsupportedOperationException("not implemented yet");
    }

    /** Closes every open log, but not the transport. */
    @Override
    public void close() {}
}
