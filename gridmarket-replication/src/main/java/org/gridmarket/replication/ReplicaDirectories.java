package org.gridmarket.replication;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;

/** Offline operations on the directory of a stopped replica. */
@SuppressWarnings("DoNotCallSuggester")
public final class ReplicaDirectories {
    private ReplicaDirectories() {}

    /** Creates the replica of a new group in a missing or empty directory. Call it once for each of {@code members}. */
    public static void format(Path directory, String nodeId, Set<String> members) throws IOException {
        throw new UnsupportedOperationException("not implemented yet");
    }

    /**
     * Recovers from a lost majority: makes this replica the only member of its group, with the log that it has. Start
     * it, then add empty replicas with {@link ReplicatedLog#changeMembers}. Entries that it lacks are lost.
     */
    public static void forceRecovery(Path directory) throws IOException {
        throw new UnsupportedOperationException("not implemented yet");
    }
}
