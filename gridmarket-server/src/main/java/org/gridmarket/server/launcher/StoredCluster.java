package org.gridmarket.server.launcher;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.gridmarket.control.ControlStateFile;
import org.gridmarket.control.ControlView;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.files.DurableFiles;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.shard.ShardDirectory;
import org.gridmarket.shard.audit.Replay;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node directories of a stopped cluster, or a backup. */
public record StoredCluster(Path dataDirectory) {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoredCluster.class);

    /** A node's control state and a backup's, relative to the parent of the directory of shards. */
    private static final List<String> STATE_FILE_PATHS = List.of("control/state.bin", ClusterBackup.STATE_FILE_NAME);

    /** Throws {@link InvalidInputException} unless the control states are of one cluster, and each shard of the newest has a directory. */
    public void requireAllShards() {
        Map<Integer, List<ShardDirectory>> replicasByShardId = Replay.findReplicas(dataDirectory);
        List<Path> directories = replicasByShardId.values().stream()
                .flatMap(List::stream)
                .map(replica -> DurableFiles.getParent(DurableFiles.getParent(replica.path())))
                .distinct()
                .toList();
        List<ControlState> states = directories.stream()
                .flatMap(directory -> STATE_FILE_PATHS.stream().map(directory::resolve))
                .filter(Files::exists)
                .flatMap(StoredCluster::readState)
                .toList();
        List<String> clusterIds = states.stream()
                .map(ControlState::getClusterId)
                .distinct()
                .sorted()
                .toList();
        if (clusterIds.size() > 1) {
            throw new InvalidInputException(
                    "data directory " + dataDirectory + " has nodes of several clusters: " + clusterIds);
        }
        ControlState state = states.stream()
                .max(Comparator.comparingLong(ControlState::getVersion))
                .orElseThrow(() -> new InvalidInputException("data directory " + dataDirectory + " lacks a readable "
                        + String.join(" or ", STATE_FILE_PATHS) + ", which lists the shards"));
        requireShards(new ControlView(state), replicasByShardId);
        // A backup is less deep than a cluster's nodes, so the search may have found it in place of them.
        if (!Files.exists(dataDirectory.resolve(ClusterBackup.STATE_FILE_NAME))
                && directories.stream()
                        .allMatch(directory -> Files.exists(directory.resolve(ClusterBackup.STATE_FILE_NAME)))) {
            throw new InvalidInputException("the search of data directory " + dataDirectory + " found only the backups "
                    + directories + "; name the directory of one backup or cluster");
        }
    }

    private void requireShards(ControlView view, Map<Integer, List<ShardDirectory>> replicasByShardId) {
        List<String> missingShards = view.getMarketShardIds().stream()
                .filter(shardId -> !replicasByShardId.containsKey(shardId))
                .map(shardId -> "shard " + shardId + " of nodes " + view.getReplicaNodeIds(shardId))
                .toList();
        if (!missingShards.isEmpty()) {
            throw new InvalidInputException(
                    "data directory " + dataDirectory + " lacks " + String.join(", ", missingShards));
        }
    }

    private static Stream<ControlState> readState(Path file) {
        try {
            return Stream.of(ControlStateFile.readState(file));
        } catch (IOException exception) {
            LOGGER.warn("Ignoring an unreadable control state: {}", exception.toString());
            return Stream.empty();
        }
    }
}
