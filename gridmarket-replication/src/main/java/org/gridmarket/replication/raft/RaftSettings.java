package org.gridmarket.replication.raft;

import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import java.time.Duration;

/** The library's options, sized for a few groups on one core. */
public final class RaftSettings {
    /** How many entries a replica may lag and still be added to the membership or be given leadership. */
    public static final int MAX_CAUGHT_UP_LAG = 64;

    // Limits on the entries that a leader has proposed but not yet applied.
    public static final int MAX_PENDING_ENTRIES = 1024;
    public static final long MAX_PENDING_BYTES = 64 << 20;

    private static final int HEARTBEATS_PER_ELECTION_TIMEOUT = 4;
    private static final int ELECTION_JITTER_DIVISOR = 2;
    // These two bound the bytes that a heartbeat queues behind while a follower catches up.
    private static final int MAX_APPEND_REQUEST_BYTES = 256 << 10;
    static final int MAX_APPEND_REQUESTS_IN_FLIGHT = 16;
    private static final int MAX_BYTES_PER_FSYNC = 4 << 20;
    private static final Duration SNAPSHOT_INSTALL_TIMEOUT = Duration.ofHours(1);

    private RaftSettings() {}

    public static NodeOptions createNodeOptions(
            ReplicaContext context, RaftEndpoint endpoint, StateMachineAdapter driver) {
        int electionTimeoutMillis = Math.toIntExact(context.electionTimeout().toMillis());
        NodeOptions options = new EndpointOptions(endpoint);
        options.setFsm(driver);
        options.setServiceFactory(new StorageFactory(context));
        options.setElectionTimeoutMs(electionTimeoutMillis);
        options.setCatchupMargin(MAX_CAUGHT_UP_LAG);
        // Any URI enables snapshots. SnapshotTrigger replaces the library's interval.
        options.setSnapshotUri(context.groupId());
        options.setSnapshotIntervalSecs(0);
        options.setRpcInstallSnapshotTimeout((int) SNAPSHOT_INSTALL_TIMEOUT.toMillis());
        options.setRaftOptions(createRaftOptions(electionTimeoutMillis));
        return options;
    }

    private static RaftOptions createRaftOptions(int electionTimeoutMillis) {
        RaftOptions options = new RaftOptions();
        options.setElectionHeartbeatFactor(HEARTBEATS_PER_ELECTION_TIMEOUT);
        options.setMaxElectionDelayMs(Math.max(1, electionTimeoutMillis / ELECTION_JITTER_DIVISOR));
        options.setReadOnlyOptions(ReadOnlyOption.ReadOnlySafe);
        options.setMaxBodySize(MAX_APPEND_REQUEST_BYTES);
        options.setMaxReplicatorInflightMsgs(MAX_APPEND_REQUESTS_IN_FLIGHT);
        options.setMaxAppendBufferSize(MAX_BYTES_PER_FSYNC);
        // Both exceed what can be uncommitted, or a follower could refuse the entry that commits the others.
        options.setDisruptorBufferSize(2 * MAX_PENDING_ENTRIES);
        options.setMaxLogsInMemoryBytes(2 * MAX_PENDING_BYTES);
        // Frames and records already carry a hardware CRC32C. The library's bytewise CRC64 would also cover an entry's
        // time in memory: turn it on for machines without ECC. Its cost is in journal/raft-library.md.
        options.setEnableLogEntryChecksum(false);
        return options;
    }
}
