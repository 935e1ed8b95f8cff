package org.gridmarket.control;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.ControlUpdate;
import org.gridmarket.replication.ReplicatedLog;
import org.gridmarket.replication.ReplicationException;
import org.gridmarket.replication.ReplicationHost;
import org.gridmarket.replication.SnapshotSource;
import org.gridmarket.replication.SnapshotTask;
import org.gridmarket.replication.StateMachine;
import org.gridmarket.replication.storage.RecoveryEpochs;
import org.jspecify.annotations.Nullable;

/**
 * A replica of the control shard. An entry is a format version byte and one {@link ControlChange}. The state machine
 * only compares versions and merges; the rules in {@link ControlChanges} run at the proposer, so a release can change
 * them without changing the meaning of old entries.
 */
final class ControlReplica {
    private static final int ENTRY_FORMAT_VERSION = 1;

    private final ReplicatedLog<CompletableFuture<Void>> log;
    private final Machine machine;

    ControlReplica(ReplicationHost replication, Path directory, ControlState initialState, ControlCache cache) {
        machine = new Machine(initialState, cache);
        log = replication.openLog(
                "control", directory, () -> cache.getView().getReplicaNodeIds(CellLayout.CONTROL_SHARD_ID), machine);
    }

    ReplicatedLog<?> getLog() {
        return log;
    }

    /** Completes when the cache reflects the log up to {@code change}, whether or not its base version matched. */
    CompletableFuture<Void> proposeChange(ControlChange change) {
        CompletableFuture<Void> applied = new CompletableFuture<>();
        log.append(encodeEntry(change), machine.leaderTerm, applied);
        return applied;
    }

    static ByteBuffer encodeEntry(ControlChange change) {
        return ByteBuffer.allocate(1 + change.getSerializedSize())
                .put((byte) ENTRY_FORMAT_VERSION)
                .put(change.toByteArray())
                .flip();
    }

    /** Returns the first version of {@code epoch}, which exceeds every version of the earlier epochs. */
    static long computeFirstVersion(ControlState initialState, int epoch) {
        return initialState.getVersion() + ((long) epoch << Integer.SIZE);
    }

    /** Returns {@code state} with {@code version}. It records from which version on the changes of nodes may be lost. */
    static ControlState skipVersions(ControlState state, long version) {

        return state.toBuilder()
                .setVersion(version)
                .setRecoveredMembershipVersion(MembershipChanges.getMembershipVersion(state))
                .build();
    }

    private static final class Machine implements StateMachine<CompletableFuture<Void>> {
        private final ControlState initialState;
        private final ControlCache cache;
        private ControlView view;
        private volatile long leaderTerm;

        Machine(ControlState initialState, ControlCache cache) {
            this.initialState = initialState;
            this.cache = cache;
            this.view = new ControlView(initialState);
        }

        @Override
        public void restore(@Nullable SnapshotSource snapshot) throws IOException {
            view = new ControlView(
                    snapshot == null
                            ? initialState
                            : ControlStateFile.readState(snapshot.getDirectory().resolve(ControlStateFile.FILE_NAME)));
            publishUpdate(ControlUpdate.newBuilder().setState(view.getState()));
        }

        @Override
        public void apply(long index, long term, ByteBuffer data, @Nullable CompletableFuture<Void> applied)
                throws IOException {
            ByteBuffer entry = data.duplicate();
            int formatVersion = entry.get();
            if (formatVersion != ENTRY_FORMAT_VERSION) {
                throw new IOException("control entry " + index + " has the unknown format version " + formatVersion);
            }
            ControlChange change = ControlChange.parseFrom(entry);
            if (change.hasRecovery()) {
                view = new ControlView(TokenRecovery.beginRecovery(view.getState(), change.getRecovery()));
            }
            skipLostVersions(term);
            view = view.applyChange(change);
            publishUpdate(ControlUpdate.newBuilder().addChanges(change));
            if (applied != null) {
                applied.complete(null);
            }
        }

        /** After a forced recovery, other nodes may have cached versions that this log has lost. */
        private void skipLostVersions(long term) {
            long firstVersion = computeFirstVersion(initialState, RecoveryEpochs.getEpoch(term));
            if (view.getVersion() < firstVersion) {
                view = new ControlView(skipVersions(view.getState(), firstVersion));
                publishUpdate(ControlUpdate.newBuilder().setState(view.getState()));
            }
        }

        private void publishUpdate(ControlUpdate.Builder update) {
            if (view.getVersion() > cache.getView().getVersion()) {
                cache.applyUpdate(update.build());
            }
        }

        @Override
        public SnapshotTask captureSnapshot() {
            ControlState state = view.getState();
            return sink -> {
                try (OutputStream output = sink.createFile(ControlStateFile.FILE_NAME)) {
                    output.write(ControlStateFile.encodeState(state));
                }
            };
        }

        @Override
        public void onLeaderStart(long term) {
            leaderTerm = term;
        }

        @Override
        public void onLeaderStop() {
            leaderTerm = 0;
        }

        @Override
        public void onAppendFailed(CompletableFuture<Void> applied, ReplicationException cause) {
            applied.completeExceptionally(cause);
        }
    }
}
