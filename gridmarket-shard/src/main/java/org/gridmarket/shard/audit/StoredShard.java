package org.gridmarket.shard.audit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.replication.CommittedLog;
import org.gridmarket.replication.ReplicaDirectories;
import org.gridmarket.replication.SnapshotSource;
import org.gridmarket.replication.storage.RecoveryEpochs;
import org.gridmarket.shard.EntryApplier;
import org.gridmarket.shard.EntryOutcome;
import org.gridmarket.shard.ShardDirectory;
import org.gridmarket.shard.ShardObserver;
import org.gridmarket.shard.ShardView;
import org.gridmarket.shard.SkippedInputs;

/** The replicas of one shard of a stopped cluster. */
record StoredShard(int shardId, List<ShardDirectory> replicas) {
    private static final int MAX_SEARCH_DEPTH = 5;

    /** Follows a replay. */
    interface Visitor extends ShardObserver {
        /** Receives the state at which the retained log starts, after entry {@code index}, which may be 0. */
        default void onStart(long index, ShardView view, HistoryPrefix prefix) throws IOException {}

        /** Receives {@link CommittedLog#countUnreplicatedEntries}. */
        default void onUnreplicatedEntries(long entryCount) {}

        /** Receives an entry before it is applied. */
        default void onStamp(long term, LogEntry entry) {}

        default void onEntry(long index, LogEntry entry, EntryOutcome outcome, ShardView view) throws IOException {}
    }

    /** Finds the shards of all nodes below {@code dataDirectory}, by ascending id. */
    static List<StoredShard> findAll(Path dataDirectory) {
        Map<Integer, List<ShardDirectory>> replicasByShardId = new TreeMap<>();
        try (Stream<Path> paths = Files.walk(dataDirectory, MAX_SEARCH_DEPTH, FileVisitOption.FOLLOW_LINKS)) {
            paths.filter(StoredShard::isReplicaDirectory)
                    .sorted()
                    .forEach(path -> replicasByShardId
                            .computeIfAbsent(Integer.parseInt(path.getFileName().toString()), id -> new ArrayList<>())
                            .add(new ShardDirectory(path)));
        } catch (IOException | UncheckedIOException exception) {
            throw new InvalidInputException(
                    "cannot read data directory " + dataDirectory + ": " + exception, exception);
        }
        if (replicasByShardId.isEmpty()) {
            throw new InvalidInputException("data directory " + dataDirectory + " holds no shard");
        }
        return replicasByShardId.entrySet().stream()
                .map(entry -> new StoredShard(entry.getKey(), entry.getValue()))
                .toList();
    }

    private static boolean isReplicaDirectory(Path path) {
        Path parent = path.getParent();
        return parent != null
                && parent.endsWith(ShardDirectory.PARENT_NAME)
                && path.getFileName().toString().matches("\\d{1,9}");
    }

    boolean isBackup() throws IOException {
        return replicas.size() == 1
                && ReplicaDirectories.isBackup(replicas.get(0).getLogDirectory());
    }

    List<Path> listLogDirectories() {
        return replicas.stream().map(ShardDirectory::getLogDirectory).toList();
    }

    /** Omits the replicas that a forced recovery has left behind, whose histories can hold events that it lost. */
    List<ShardDirectory> listCurrentReplicas() throws IOException {
        Map<ShardDirectory, Integer> recoveryEpochs = new HashMap<>();
        for (ShardDirectory replica : replicas) {
            ReplicaDirectories.findLogEpoch(replica.getLogDirectory())
                    .ifPresent(count -> recoveryEpochs.put(replica, count));
        }
        int maxCount = recoveryEpochs.values().stream().reduce(0, Math::max);
        return replicas.stream()
                .filter(replica -> recoveryEpochs.getOrDefault(replica, maxCount) == maxCount)
                .toList();
    }

    SkippedInputs loadSkippedInputs() throws IOException {
        return SkippedInputs.load(
                replicas.stream().map(ShardDirectory::getSkippedInputsFile).toList());
    }

    /** Returns the market time of the last restore or forced recovery in the retained log, or 0. */
    long findLastRecoveryMillis() throws IOException {
        try (CommittedLog log = CommittedLog.open(listLogDirectories())) {
            Map<Integer, Long> firstMillisByRecoveryEpoch = new HashMap<>();
            if (log.getRecoveryEpoch() > 0) {
                log.forEachEntry((index, term, data) -> {
                    LogEntry entry = LogEntry.parseFrom(data);
                    if (!entry.getRecoveryPlan().getIsPartial()) {
                        firstMillisByRecoveryEpoch.putIfAbsent(RecoveryEpochs.getEpoch(term), entry.getMarketMillis());
                    }
                });
            }
            return firstMillisByRecoveryEpoch.getOrDefault(log.getRecoveryEpoch(), 0L);
        }
    }

    /** Applies the retained entries of this release's rules version, and returns the final state. */
    ShardView replay(Visitor visitor) throws IOException {
        try (CommittedLog log = CommittedLog.open(listLogDirectories())) {
            visitor.onUnreplicatedEntries(log.countUnreplicatedEntries());
            log.skipToRulesVersion(MarketShard.RULES_VERSION);
            SnapshotSource baseSnapshot = log.getBaseSnapshot();
            EntryApplier applier = EntryApplier.load(baseSnapshot, loadSkippedInputs(), visitor);
            try (HistoryPrefix prefix =
                    new HistoryPrefix(this, log, applier.getView().historyPosition())) {
                visitor.onStart(baseSnapshot == null ? 0 : baseSnapshot.getIndex(), applier.getView(), prefix);
            }
            log.forEachEntry((index, term, data) -> {
                LogEntry entry = EntryApplier.parseEntry(index, data, MarketShard.RULES_VERSION);
                visitor.onStamp(term, entry);
                EntryOutcome outcome = applier.apply(index, term, entry);
                visitor.onEntry(index, entry, outcome, applier.getView());
            });
            return applier.getView();
        }
    }
}
