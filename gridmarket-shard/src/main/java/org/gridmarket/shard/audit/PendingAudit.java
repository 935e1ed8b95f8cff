package org.gridmarket.shard.audit;

import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.gridmarket.core.audit.Check;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.MeasuredReduction;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.view.ChangeStatus;
import org.gridmarket.core.view.MarketOverview;

/**
 * Bounds the time for which a change of capacity is pending, because the check of the limits applies the looser value
 * meanwhile. Time is counted in ticks, so neither the clock's speed nor a stopped shard adds to it. A change may wait
 * for any market of its tree, so the count starts again while one is unreachable or recovers.
 */
final class PendingAudit {
    static final int TICKS_PER_SAMPLE = 16;
    private static final int MAX_PENDING_SECONDS = 60;
    static final int MAX_SAMPLE_COUNT = MAX_PENDING_SECONDS * 1000 / MarketShard.TICK_MILLIS / TICKS_PER_SAMPLE;

    /** The state of one shard's open markets. */
    record Sample(
            long marketMillis,
            boolean isConnected,
            Map<String, ChangeStatus> pendingByMarketId,
            List<MeasuredReduction> pendingReductions) {
        static Sample take(ShardQueries queries) {
            Set<String> openIds =
                    queries.listOpenNodes().stream().map(NetworkNode::id).collect(Collectors.toSet());
            List<MarketOverview> markets = queries.listMarkets().stream()
                    .filter(market -> openIds.contains(market.node().id()))
                    .toList();
            return new Sample(
                    queries.getMarketMillis(),
                    queries.countRecoveringMarkets() == 0
                            && markets.stream()
                                    .noneMatch(market -> market.cutOff()
                                            || !market.changeStatus()
                                                    .unreachableChildIds()
                                                    .isEmpty()),
                    markets.stream()
                            .filter(market -> market.changeStatus().isPending())
                            .collect(Collectors.toMap(market -> market.node().id(), MarketOverview::changeStatus)),
                    queries.listReductions().stream()
                            .filter(reduction -> !reduction.isEffective())
                            .toList());
        }
    }

    /** A market that has had the same effective version, and a later request, in consecutive samples. */
    private record Wait(long effectiveVersion, long startMillis, int sampleCount) {}

    private final Violations violations;
    private final Map<Integer, Map<String, Wait>> waitsByShardId = new HashMap<>();

    /** For how many consecutive samples each reduction has been pending without a change. */
    private final Map<Integer, Map<MeasuredReduction, Integer>> reductionSampleCountsByShardId = new HashMap<>();

    PendingAudit(Violations violations) {
        this.violations = violations;
    }

    /** Receives the samples of all shards in order of market time. */
    void acceptSample(int shardId, Sample sample) {
        if (!sample.isConnected()) {
            waitsByShardId.clear();
            reductionSampleCountsByShardId.clear();
            return;
        }
        checkReductions(shardId, sample);
        Map<String, Wait> previousWaits = waitsByShardId.getOrDefault(shardId, Map.of());
        Map<String, Wait> waits = new HashMap<>();
        sample.pendingByMarketId().forEach((marketId, status) -> {
            Wait previous = previousWaits.get(marketId);
            Wait wait = previous != null && previous.effectiveVersion() == status.effectiveVersion()
                    ? new Wait(previous.effectiveVersion(), previous.startMillis(), previous.sampleCount() + 1)
                    : new Wait(status.effectiveVersion(), sample.marketMillis(), 0);
            waits.put(marketId, wait);
            if (wait.sampleCount() == MAX_SAMPLE_COUNT) {
                violations.add(
                        Check.PENDING_CHANGES,
                        "node '" + marketId + "' has had a pending change for " + MAX_PENDING_SECONDS
                                + " s of real time, since " + Instant.ofEpochMilli(wait.startMillis())
                                + "; its excess is " + status.excessWatts() + " W");
            }
        });
        waitsByShardId.put(shardId, waits);
    }

    private void checkReductions(int shardId, Sample sample) {
        Map<MeasuredReduction, Integer> previousCounts = reductionSampleCountsByShardId.getOrDefault(shardId, Map.of());
        Map<MeasuredReduction, Integer> sampleCounts = new HashMap<>();
        for (MeasuredReduction reduction : sample.pendingReductions()) {
            int sampleCount = previousCounts.getOrDefault(reduction, -1) + 1;
            sampleCounts.put(reduction, sampleCount);
            if (sampleCount == MAX_SAMPLE_COUNT) {
                violations.add(
                        Check.PENDING_CHANGES,
                        "at " + Instant.ofEpochMilli(sample.marketMillis()) + ", node '" + reduction.marketId()
                                + "' has exceeded its capacity for " + MAX_PENDING_SECONDS
                                + " s of real time, after measured reductions of " + reduction.importWatts()
                                + " W of import and " + reduction.exportWatts() + " W of export");
            }
        }
        reductionSampleCountsByShardId.put(shardId, sampleCounts);
    }
}
