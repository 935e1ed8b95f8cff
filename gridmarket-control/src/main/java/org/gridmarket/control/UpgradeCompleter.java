package org.gridmarket.control;

import org.gridmarket.core.market.MarketShard;
import org.gridmarket.protocol.control.ClusterStatus;
import org.gridmarket.replication.ReplicatedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits the change that completes an upgrade, once {@link UpgradeGate} allows it. */
final class UpgradeCompleter {
    private static final Logger LOGGER = LoggerFactory.getLogger(UpgradeCompleter.class);

    private final String nodeId;
    private final ControlCache cache;
    private final ControlPeers peers;

    UpgradeCompleter(String nodeId, ControlCache cache, ControlPeers peers) {
        this.nodeId = nodeId;
        this.cache = cache;
        this.peers = peers;
    }

    void completeUpgradeIfReady(@Nullable ReplicatedLog<?> controlLog) throws InterruptedException {
        if (cache.getView().isUpgradePending() && canCompleteUpgrade(controlLog)) {
            LOGGER.info("Every shard can run rules version {}, so the upgrade completes", MarketShard.RULES_VERSION);
            new ControlProposer(cache, peers).updateStateWithoutPropagationWait(UpgradeGate::completeUpgrade);
        }
    }

    /** Only the control shard's leader asks every node. Each other node asks one random node of that shard. */
    private boolean canCompleteUpgrade(@Nullable ReplicatedLog<?> controlLog) {
        if (controlLog != null && controlLog.isElected()) {
            ClusterStatus status =
                    StatusCollector.collectClusterStatus(peers, cache.getView()).join();
            return UpgradeGate.isClusterReady(cache.getView(), status)
                    || status.getNodesList().stream().anyMatch(UpgradeGate::hasCompletedUpgrade);
        }
        return cache.getView().listPeerIds(nodeId).stream()
                .limit(1)
                .map(peers::fetchStatus)
                .anyMatch(UpgradeGate::hasCompletedUpgrade);
    }
}
