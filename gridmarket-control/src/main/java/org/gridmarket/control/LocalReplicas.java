package org.gridmarket.control;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.files.DurableFiles;
import org.gridmarket.protocol.control.ReplicaReport;
import org.gridmarket.protocol.control.ShardAssignment;
import org.gridmarket.replication.ReplicaDirectories;
import org.gridmarket.replication.ReplicatedLog;
import org.gridmarket.replication.storage.RecoveryEpochs;
import org.gridmarket.replication.storage.ReplicaStorage;
import org.gridmarket.shard.ShardDirectory;
import org.gridmarket.shard.ShardHost;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the replicas that the control state assigns to this node, and deletes those that it no longer does. */
final class LocalReplicas {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalReplicas.class);

    private final String nodeId;
    private final ControlDirectory controlDirectory;
    private final ShardHost shardHost;
    private final Supplier<ControlReplica> controlReplicaFactory;
    private volatile @Nullable ControlReplica controlReplica;

    LocalReplicas(
            String nodeId,
            ControlDirectory controlDirectory,
            ShardHost shardHost,
            Supplier<ControlReplica> controlReplicaFactory) {
        this.nodeId = nodeId;
        this.controlDirectory = controlDirectory;
        this.shardHost = shardHost;
        this.controlReplicaFactory = controlReplicaFactory;
    }

    @Nullable
    ControlReplica findControlReplica() {
        return controlReplica;
    }

    /** Returns the running replicas by shard id. */
    Map<Integer, ReplicatedLog<?>> getLogs() {
        Map<Integer, ReplicatedLog<?>> logs = new TreeMap<>();
        ControlReplica replica = controlReplica;
        if (replica != null) {
            logs.put(CellLayout.CONTROL_SHARD_ID, replica.getLog());
        }
        shardHost.listReplicas().forEach(shard -> logs.put(shard.getShardId(), shard.getLog()));
        return logs;
    }

    void startAssignedReplicas(ControlView view) throws IOException {
        for (ShardAssignment shard : view.listShardsOfNode(nodeId)) {
            if (shard.getId() != CellLayout.CONTROL_SHARD_ID) {
                formatIfForming(shard);
                shardHost.startReplica(shard.getId());
            } else if (controlReplica == null) {
                controlReplica = controlReplicaFactory.get();
            }
        }
    }

    /** Deletes a replica only once its group's leader confirms a full membership without it, as the view may be old. */
    void deleteRetiredReplicas(ControlView view, ControlPeers peers) throws IOException {
        for (int shardId : listStoredShardIds()) {
            List<String> replicaIds = view.getReplicaNodeIds(shardId);
            Optional<ReplicaReport> leader = replicaIds.contains(nodeId)
                    ? Optional.empty()
                    : replicaIds.stream()
                            .flatMap(id -> StatusReports.findReplica(peers.fetchStatus(id), shardId).stream())
                            .filter(report -> report.getLeader()
                                    && Set.copyOf(report.getMemberNodeIdsList()).equals(Set.copyOf(replicaIds)))
                            .findAny();
            if (leader.isPresent()) {
                removeReplica(shardId, RecoveryEpochs.getEpoch(leader.get().getTerm()));
            }
        }
    }

    /** If the group has formed meanwhile, the result is a replica with an old disk, which catches up. */
    private void formatIfForming(ShardAssignment shard) throws IOException {
        Path logDirectory = getShardDirectory(shard.getId()).getLogDirectory();
        if (shard.getForming()
                && shardHost.findReplica(shard.getId()) == null
                && !ReplicaDirectories.hasReplica(logDirectory)) {
            ReplicaDirectories.format(logDirectory, nodeId, Set.copyOf(shard.getReplicaNodeIdsList()));
        }
    }

    private List<Integer> listStoredShardIds() throws IOException {
        List<Integer> shardIds = new ArrayList<>();
        if (Files.exists(controlDirectory.getLogDirectory())) {
            shardIds.add(CellLayout.CONTROL_SHARD_ID);
        }
        shardIds.addAll(ShardDirectory.listShardIds(shardHost.getShardsDirectory()));
        return shardIds;
    }

    /** A log of another epoch than {@code groupEpoch}, or a quarantined one, may have entries that the group lacks, so it is kept. */
    private void removeReplica(int shardId, int groupEpoch) throws IOException {
        Path directory = getShardDirectory(shardId).path();
        Path logDirectory = getShardDirectory(shardId).getLogDirectory();
        shardHost.stopReplica(shardId);
        if (shardId == CellLayout.CONTROL_SHARD_ID) {
            directory = controlDirectory.getLogDirectory();
            logDirectory = directory;
            ControlReplica replica = controlReplica;
            controlReplica = null;
            if (replica != null) {
                replica.getLog().close();
            }
        }
        if (ReplicaDirectories.mayHaveOwnEntries(logDirectory, groupEpoch)) {
            Path quarantine =
                    ReplicaStorage.moveToQuarantine(directory, DurableFiles.getParent(controlDirectory.path()));
            LOGGER.warn(
                    "The retired replica of shard {} may have entries that its group lacks, and is kept in {}",
                    shardId,
                    quarantine);
            return;
        }
        LOGGER.info("Deleting the replica of shard {}, which another node has taken over", shardId);
        // The rename keeps a crash from leaving part of a replica.
        Path trashDirectory = controlDirectory.path().resolveSibling("deleted");
        DurableFiles.deleteRecursively(trashDirectory);
        DurableFiles.moveAtomically(directory, trashDirectory);
        DurableFiles.deleteRecursively(trashDirectory);
    }

    private ShardDirectory getShardDirectory(int shardId) {
        return ShardDirectory.of(shardHost.getShardsDirectory(), shardId);
    }
}
