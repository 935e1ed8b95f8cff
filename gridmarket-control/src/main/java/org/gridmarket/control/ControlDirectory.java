package org.gridmarket.control;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.ControlUpdate;
import org.gridmarket.protocol.control.RecoveryStart;
import org.gridmarket.replication.ReplicaDirectories;

/** The directory with a node's cached control state and, if it has one, its replica of the control shard. */
public record ControlDirectory(Path path) {
    public Path getLogDirectory() {
        return path.resolve("log");
    }

    /** Stores the state of a new cluster, so that its nodes need not ask each other for it. */
    public void writeInitialState(ControlState initialState) throws IOException {
        ControlStateFile.writeState(prepareCacheFile(), initialState);
    }

    /**
     * Makes a stopped node the only member of the control shard. Its cache at once outranks the caches of the earlier epochs, so from its
     * start it neither accepts an earlier token nor adopts a peer's state.
     */
    public void forceRecovery(ControlState initialState, RecoveryStart recovery) throws IOException {
        ReplicaDirectories.forceRecovery(
                getLogDirectory(),
                recovery.getEpoch(),
                ControlReplica.encodeEntry(
                        ControlChange.newBuilder().setRecovery(recovery).build()));
        try (ControlCache cache = openCache(initialState)) {
            if (cache.isPopulated()) {
                ControlState state = TokenRecovery.beginRecovery(cache.getView().getState(), recovery);
                long version = ControlReplica.computeFirstVersion(initialState, recovery.getEpoch()) - 1;

                cache.applyUpdate(ControlUpdate.newBuilder()
                        .setState(ControlReplica.skipVersions(state, version))
                        .build());
            }
        }
    }

    public ControlCache openCache(ControlState initialState) throws IOException {
        return new ControlCache(prepareCacheFile(), initialState);
    }

    private Path prepareCacheFile() throws IOException {
        return Files.createDirectories(path).resolve(ControlStateFile.FILE_NAME);
    }
}
