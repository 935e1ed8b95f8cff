package org.gridmarket.control;

import com.google.common.base.Stopwatch;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.UpgradeReport;
import org.gridmarket.shard.DiskSpace;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.ShardLeader;
import org.gridmarket.shard.ShardView;

/** Describes this node for status reports. It is thread-safe. */
final class NodeStatusReporter {
    private final ControlCache cache;
    private final ShardHost shardHost;
    private final LocalReplicas replicas;
    private final NodePause pause;
    private final Stopwatch uptime = Stopwatch.createStarted();
    private final MemoryAdmission memoryAdmission;
    private volatile Map<Integer, String> recoveryProblemsByShardId = Map.of();
    private volatile Map<Integer, Integer> unconfirmedCountsByShardId = Map.of();
    private volatile Map<Integer, Integer> droppedCountsByShardId = Map.of();
    private volatile Map<Integer, UpgradeReport> upgradeReportsByShardId = Map.of();
    private volatile boolean serving;

    NodeStatusReporter(
            ControlCache cache,
            ShardHost shardHost,
            LocalReplicas replicas,
            NodePause pause,
            MemoryAdmission memoryAdmission) {
        this.cache = cache;
        this.shardHost = shardHost;
        this.replicas = replicas;
        this.pause = pause;
        this.memoryAdmission = memoryAdmission;
    }

    void setServing(boolean serving) {
        this.serving = serving;
    }

    /** Reads the values that wait for a shard's state, so that {@link #describeNode} does not. */
    void sampleLeaders() {
        unconfirmedCountsByShardId = mapLeaders(leader -> leader.getState()
                .query(shard -> shard.queries().getUnconfirmedEpochs().size()));
        droppedCountsByShardId = mapLeaders(leader -> leader.getState().query(ShardView::droppedInputCount));
        recoveryProblemsByShardId = mapLeaders(leader -> StatusReports.describeRecovery(leader, cache.getView()));
        upgradeReportsByShardId = cache.getView().isUpgradePending()
                ? mapLeaders(leader -> leader.getState().query(shard -> UpgradeMemory.describeShard(shard.queries())))
                : Map.of();
    }

    NodeStatus describeNode() {
        DiskSpace disk = shardHost.getDiskSpace();
        return StatusReports.describeNode(serving, cache, replicas.getLogs()).toBuilder()
                .setPaused(pause.isPaused())
                .setUptimeMillis(uptime.elapsed().toMillis())
                .setPausedMillis(pause.getPausedMillis())
                .setRulesVersion(MarketShard.RULES_VERSION)
                .setControlRulesVersion(cache.getView().getState().getRulesVersion())
                .setDiskFreeBytes(disk.freeBytes())
                .setDiskTotalBytes(disk.totalBytes())
                .setDiskState(disk.getState())
                .setMemoryUsedBytes(shardHost.getMarketMemory().usedBytes())
                .setMemoryLimitBytes(shardHost.getMarketMemory().limitBytes())
                .setCellMemoryLimitBytes(shardHost.getCellMemory().limitBytes())
                .setMemoryState(shardHost.getMarketMemory().getState())
                .putAllReservedMoveBytes(memoryAdmission.getReservations())
                .putAllParameterHashes(mapLeaders(
                        leader -> StatusReports.hashParameters(leader.getState().getParameters())))
                .putAllUpgradeReports(upgradeReportsByShardId)
                .putAllRecoveryProblems(recoveryProblemsByShardId)
                .putAllUnconfirmedMarketCounts(unconfirmedCountsByShardId)
                .putAllDroppedInputCounts(droppedCountsByShardId)
                .build();
    }

    private <T> Map<Integer, T> mapLeaders(Function<ShardLeader, T> mapper) {
        return shardHost.listLeaders().stream()
                .collect(Collectors.toMap(leader -> leader.getReplica().getShardId(), mapper));
    }
}
