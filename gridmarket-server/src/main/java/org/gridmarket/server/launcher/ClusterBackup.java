package org.gridmarket.server.launcher;

import com.google.common.base.Throwables;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.Futures;
import org.gridmarket.control.ControlStateFile;
import org.gridmarket.control.ControlView;
import org.gridmarket.control.TokenRecovery;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.files.DurableFiles;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.ExportRead;
import org.gridmarket.protocol.control.Load;
import org.gridmarket.protocol.control.MarketAssignment;
import org.gridmarket.protocol.control.NodeRequest;
import org.gridmarket.protocol.control.NodeResponse;
import org.gridmarket.protocol.control.RecoveryStart;
import org.gridmarket.protocol.control.ShardAssignment;
import org.gridmarket.protocol.control.ShardStatus;
import org.gridmarket.replication.ReplicaDirectories;
import org.gridmarket.replication.SnapshotSupplier;
import org.gridmarket.shard.ShardDirectory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A backup directory: one snapshot of each shard, with its event history and log archive, and the control state. That is
 * written last, so an interrupted backup cannot be restored.
 */
public record ClusterBackup(Path directory) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterBackup.class);
    private static final Duration LEADER_POLL_INTERVAL = Duration.ofMillis(500);
    static final String STATE_FILE_NAME = "control-state.bin";
    private static final int COPY_THREAD_COUNT = 16;
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration SNAPSHOT_TIMEOUT = Duration.ofMinutes(10);
    private static final Executor POLL_EXECUTOR = CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS);

    private static final class ExportLostException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        ExportLostException(String message) {
            super(message);
        }
    }

    private record RemoteSnapshot(
            ClusterMaintenance cluster, String nodeId, NodeResponse export, Consumer<String> archiveFailureListener)
            implements SnapshotSupplier {
        @Override
        public ByteString getManifest() {
            return export.getData();
        }

        @Override
        public ByteString readChunk(int fileIndex, long offsetBytes) {
            ExportRead.Builder read = ExportRead.newBuilder()
                    .setExportId(export.getExportId())
                    .setFileIndex(fileIndex)
                    .setOffsetBytes(offsetBytes);
            NodeResponse response = Futures.await(
                    cluster.callNode(nodeId, NodeRequest.newBuilder().setReadExport(read)));
            if (response.getArchiveFailed()) {
                archiveFailureListener.accept(response.getExportFailure());
            }
            if (!response.getExportFailure().isEmpty()) {
                throw new ExportLostException(nodeId + ": " + response.getExportFailure());
            }
            return response.getData();
        }

        /** Never fails, because a node that cannot be reached releases the export by itself. */
        CompletableFuture<?> closeExport() {
            return cluster.callNode(nodeId, NodeRequest.newBuilder().setCloseExportId(export.getExportId()))
                    .exceptionally(failure -> NodeResponse.getDefaultInstance());
        }
    }

    /** Copies a running cluster, and returns the shard count. The copy has everything acknowledged before the call. */
    public int writeBackup(ClusterMaintenance cluster) throws IOException {
        if (Files.exists(directory)) {
            throw new InvalidInputException("output directory " + directory + " already exists");
        }
        if (cluster.readState().getLoad().getPhase() != Load.Phase.LOADED) {
            throw new InvalidInputException("the cluster's load has not finished");
        }
        BackupSources sources = new BackupSources();
        long deadlineNanos = 0;
        for (int attempt = 1; ; attempt++) {
            try {
                return copyOrDelete(cluster, sources);
            } catch (ExportLostException | ClientException exception) {
                if (exception instanceof ClientException failure
                        && failure.getKind() != ClientException.Kind.UNAVAILABLE) {
                    throw exception;
                }
                if (attempt == 1) {
                    deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
                    LOGGER.warn(
                            "The backup is retried for {} s: {}", RETRY_TIMEOUT.toSeconds(), exception.getMessage());
                } else if (System.nanoTime() - deadlineNanos > 0) {
                    throw new ClusterException(
                            "the backup failed " + attempt + " times; " + exception.getMessage(), exception);
                }
                Uninterruptibles.sleepUninterruptibly(LEADER_POLL_INTERVAL);
            }
        }
    }

    /** Copies into a sibling directory first, because an audit of a partial backup could pass. */
    private int copyOrDelete(ClusterMaintenance cluster, BackupSources sources) throws IOException {
        Path partialDirectory = directory.resolveSibling(directory.getFileName() + ".partial-" + UUID.randomUUID());
        Map<Integer, RemoteSnapshot> snapshots = new ConcurrentSkipListMap<>();
        try {
            new ClusterBackup(partialDirectory).copyCluster(cluster, sources, snapshots);
            DurableFiles.moveAtomically(partialDirectory, directory);
            return snapshots.size();
        } catch (IOException | RuntimeException exception) {
            DurableFiles.deleteRecursively(partialDirectory);
            throw exception;
        } finally {
            snapshots.values().stream()
                    .map(RemoteSnapshot::closeExport)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    /** Adds each export that it opens to {@code snapshots}. */
    private void copyCluster(ClusterMaintenance cluster, BackupSources sources, Map<Integer, RemoteSnapshot> snapshots)
            throws IOException {
        ControlState state = exportCluster(cluster, sources, snapshots);
        DurableFiles.createPrivateDirectories(directory);
        importSnapshots(snapshots);
        ControlStateFile.writeState(directory.resolve(STATE_FILE_NAME), state);
    }

    /** Returns or throws only after all copying has ended, so that the caller may delete the files. */
    private void importSnapshots(Map<Integer, RemoteSnapshot> snapshots) throws IOException {
        ExecutorService executor = Executors.newFixedThreadPool(COPY_THREAD_COUNT);
        AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
        snapshots.forEach((shardId, snapshot) -> executor.execute(() -> {
            try {
                if (firstFailure.get() == null) {
                    ReplicaDirectories.importSnapshot(
                            getLogDirectory(shardId), ReplicaDirectories.BACKUP_OWNER_ID, snapshot);
                }
            } catch (IOException | RuntimeException | Error failure) {
                firstFailure.compareAndSet(null, failure);
            }
        }));
        executor.shutdown();
        Uninterruptibles.awaitTerminationUninterruptibly(executor);
        Throwable failure = firstFailure.get();
        if (failure != null) {
            Throwables.throwIfUnchecked(failure);
            throw (IOException) failure;
        }
    }

    Path getShardsDirectory() {
        return directory.resolve(ShardDirectory.PARENT_NAME);
    }

    /** Throws {@link InvalidInputException} if a shard's directory holds the snapshot of another shard. */
    void checkSnapshots() throws IOException {
        BackupSnapshots.checkDirectories(getShardsDirectory(), new ControlView(readState()));
    }

    /** Returns an epoch above every epoch in the backup. */
    int computeRestoreEpoch() throws IOException {
        ControlView view = new ControlView(readState());
        int epoch = view.getState().getRecoveryEpoch();
        for (int shardId : view.getMarketShardIds()) {
            epoch = Math.max(epoch, ReplicaDirectories.readEpoch(getLogDirectory(shardId)));
        }
        return epoch + 1;
    }

    /** Returns the stored state with the identity, the nodes and the operator token of {@code newCluster}. The stored tokens are unconfirmed. */
    ControlState mergeState(ControlState newCluster, int epoch) {
        ControlState stored = readState();
        int shardCount = stored.getShardsCount() - 1;
        if (newCluster.getMembersCount() < shardCount) {
            throw new InvalidInputException("the backup has " + shardCount + " shards, so it needs at least "
                    + shardCount + " hosts, not " + newCluster.getMembersCount());
        }
        List<String> nodeIds =
                CellLayout.arrangeBySite(newCluster.getMembersList(), newCluster.getMembersCount() - shardCount);
        RecoveryStart recovery = RecoveryStart.newBuilder()
                .setEpoch(epoch)
                .setOperatorToken(newCluster.getTokens(0))
                .build();
        return TokenRecovery.beginRecovery(stored, recovery).toBuilder()
                .setClusterId(newCluster.getClusterId())
                .setVersion(computeRestoredVersion(stored, newCluster))
                .clearRemovedMemberIds()
                .clearMembers()
                .addAllMembers(newCluster.getMembersList())
                .clearShards()
                .addAllShards(Streams.zip(
                                stored.getShardsList().stream()
                                        .map(ShardAssignment::getId)
                                        .sorted(),
                                CellLayout.assignShards(nodeIds, nodeIds.size() - shardCount).stream(),
                                (shardId, shard) ->
                                        shard.toBuilder().setId(shardId).build())
                        .toList())
                .build();
    }

    /** Outdates the versions that followed the backup, as a forced recovery does. The offset separates two restores of one backup. */
    private static long computeRestoredVersion(ControlState stored, ControlState newCluster) {
        return (((stored.getVersion() >> Integer.SIZE) + 1) << Integer.SIZE)
                + Math.floorMod(Hashing.hashText(newCluster.getClusterId()), 1 << 30);
    }

    private ControlState readState() {
        try {
            return ControlStateFile.readState(directory.resolve(STATE_FILE_NAME));
        } catch (IOException exception) {
            throw new InvalidInputException(
                    "directory " + directory + " holds no complete backup: " + exception, exception);
        }
    }

    private Path getLogDirectory(int shardId) {
        return ShardDirectory.of(getShardsDirectory(), shardId).getLogDirectory();
    }

    /** Returns the shards once each has a leader, or as they are after {@link #RETRY_TIMEOUT}. */
    private static List<ShardStatus> awaitLeaders(ClusterMaintenance cluster) {
        long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
        while (true) {
            List<ShardStatus> shards =
                    ClusterMaintenance.omitUnstartedCells(cluster.readStatus()).getShardsList();
            if (System.nanoTime() - deadlineNanos > 0
                    || shards.stream()
                            .noneMatch(shard -> shard.getLeaderNodeId().isEmpty())) {
                return shards;
            }
            Uninterruptibles.sleepUninterruptibly(LEADER_POLL_INTERVAL);
        }
    }

    /**
     * Exports every shard, and returns a control state that lists only markets that the snapshots are sure to hold. A restored
     * cluster's RecoveryReconciler adds any others. A shard is exported again if it has gained a market that the snapshot of its parent or its child may know.
     */
    private static ControlState exportCluster(
            ClusterMaintenance cluster, BackupSources sources, Map<Integer, RemoteSnapshot> snapshots) {
        cluster.connectNodes(cluster.readStatus());
        long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
        ControlView before = new ControlView(cluster.readState());
        Set<String> exportedIds = new HashSet<>();
        Set<Integer> pendingShardIds = Set.copyOf(before.getMarketShardIds());
        while (System.nanoTime() - deadlineNanos < 0) {
            List<ShardStatus> shards = awaitLeaders(cluster);
            Map<Integer, String> leaderIds = findLeaderIds(shards);
            exportedIds.addAll(listOpenMarketIds(cluster, leaderIds, pendingShardIds));
            exportSnapshots(cluster, sources, shards, pendingShardIds, snapshots);
            ControlView after = new ControlView(cluster.readState());
            checkPlacement(before, after);
            Map<String, Integer> shardIdsByMarketId = findUnexportedPeers(after, exportedIds, pendingShardIds);
            // A market is attached to its parent only after it has opened.
            shardIdsByMarketId
                    .keySet()
                    .retainAll(listOpenMarketIds(cluster, leaderIds, Set.copyOf(shardIdsByMarketId.values())));
            pendingShardIds = Set.copyOf(shardIdsByMarketId.values());
            if (pendingShardIds.isEmpty()) {
                return after.getState().toBuilder()
                        .clearShards()
                        .addAllShards(after.getState().getShardsList().stream()
                                .filter(shard -> !shard.getForming())
                                .toList())
                        .clearMarkets()
                        .addAllMarkets(after.getState().getMarketsList().stream()
                                .filter(market -> market.hasMove()
                                        || exportedIds.contains(
                                                market.getMarket().getId()))
                                .toList())
                        .build();
            }
        }
        throw new ClusterException(
                "markets were added continually for " + RETRY_TIMEOUT.toSeconds() + " s; repeat the backup afterwards");
    }

    /** Returns the shard of each market outside {@code exportedIds} whose parent or child is on another of {@code exportedShardIds}. */
    static Map<String, Integer> findUnexportedPeers(
            ControlView view, Set<String> exportedIds, Set<Integer> exportedShardIds) {
        Map<String, Integer> shardIdsByMarketId = new HashMap<>();
        for (MarketAssignment child : view.getState().getMarketsList()) {
            MarketAssignment parent = view.findMarket(child.getMarket().getParentId());
            if (parent == null || parent.getShardId() == child.getShardId()) {
                continue;
            }
            if (exportedShardIds.contains(parent.getShardId())) {
                shardIdsByMarketId.put(child.getMarket().getId(), child.getShardId());
            }
            if (exportedShardIds.contains(child.getShardId())) {
                shardIdsByMarketId.put(parent.getMarket().getId(), parent.getShardId());
            }
        }
        shardIdsByMarketId.keySet().removeAll(exportedIds);
        return shardIdsByMarketId;
    }

    /** A market that moved between two snapshots would be in both or in neither, so the copy must start again. */
    private static void checkPlacement(ControlView before, ControlView after) {
        for (MarketAssignment market : after.getState().getMarketsList()) {
            MarketAssignment earlier = before.findMarket(market.getMarket().getId());
            if (market.getMove().getRunning() || (earlier == null ? market.hasMove() : !earlier.equals(market))) {
                throw new ExportLostException(
                        "market '" + market.getMarket().getId() + "' is moving; repeat the backup afterwards");
            }
        }
        if (!before.getMarketShardIds().equals(after.getMarketShardIds())
                || after.getMarketShardIds().size() % CellLayout.CELL_SIZE != 0) {
            throw new ClusterException("a cell is forming; repeat the backup afterwards");
        }
    }

    private static Map<Integer, String> findLeaderIds(List<ShardStatus> shards) {
        Map<Integer, String> leaderIds = new HashMap<>();
        for (ShardStatus shard : shards) {
            int shardId = shard.getAssignment().getId();
            if (shard.getLeaderNodeId().isEmpty()) {
                throw new ClusterException("shard " + shardId + " has no leader");
            }
            leaderIds.put(shardId, shard.getLeaderNodeId());
        }
        return leaderIds;
    }

    /** Returns the markets that are open on {@code shardIds}. Every later export has them, unless they move. */
    private static Set<String> listOpenMarketIds(
            ClusterMaintenance cluster, Map<Integer, String> leaderIds, Set<Integer> shardIds) {
        return Futures.await(Futures.gather(
                        shardIds,
                        shardId -> cluster.callNode(
                                Objects.requireNonNull(leaderIds.get(shardId)),
                                NodeRequest.newBuilder().setListMarketsShardId(shardId))))
                .values()
                .stream()
                .flatMap(response -> response.getMarketsList().stream())
                .map(market -> market.getMarket().getId())
                .collect(Collectors.toSet());
    }

    /** Starts all snapshots at once, so that the shards' states are close in time. */
    private static void exportSnapshots(
            ClusterMaintenance cluster,
            BackupSources sources,
            List<ShardStatus> shards,
            Set<Integer> shardIds,
            Map<Integer, RemoteSnapshot> snapshots) {
        Map<Integer, String> nodeIds = shards.stream()
                .collect(Collectors.toMap(shard -> shard.getAssignment().getId(), sources::selectNodeId));
        List<CompletableFuture<?>> requests = new ArrayList<>();
        for (int shardId : shardIds) {
            RemoteSnapshot outdated = snapshots.remove(shardId);
            if (outdated != null) {
                requests.add(outdated.closeExport());
            }
            String nodeId = Objects.requireNonNull(nodeIds.get(shardId));
            Consumer<String> listener = failure -> sources.excludeReplica(shardId, nodeId, failure);
            NodeRequest.Builder request =
                    NodeRequest.newBuilder().setExportShardId(shardId).setMinExportIndex(0);
            requests.add(pollExport(cluster, nodeId, request, System.nanoTime() + SNAPSHOT_TIMEOUT.toNanos())
                    .thenAccept(
                            export -> snapshots.put(shardId, new RemoteSnapshot(cluster, nodeId, export, listener))));
        }
        Futures.await(CompletableFuture.allOf(requests.toArray(CompletableFuture[]::new)));
    }

    /** Repeats {@code request} until the node has written the snapshot. */
    private static CompletableFuture<NodeResponse> pollExport(
            ClusterMaintenance cluster, String nodeId, NodeRequest.Builder request, long deadlineNanos) {
        return cluster.callNode(nodeId, request).thenCompose(response -> {
            if (response.getPendingExportIndex() == 0) {
                return CompletableFuture.completedFuture(response);
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new ClusterException(nodeId + " has no snapshot of shard " + request.getExportShardId()
                        + " after " + SNAPSHOT_TIMEOUT.toSeconds() + " s: " + response.getExportFailure());
            }
            return CompletableFuture.completedFuture(request.setMinExportIndex(response.getPendingExportIndex()))
                    .thenComposeAsync(repeat -> pollExport(cluster, nodeId, repeat, deadlineNanos), POLL_EXECUTOR);
        });
    }
}
