package org.gridmarket.control.rebalancing;

import com.google.common.util.concurrent.MoreExecutors;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.gridmarket.control.ControlProposer;
import org.gridmarket.protocol.control.StartMoveRequest;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.ShardLeader;
import org.gridmarket.shard.ShardReplica;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves markets whose releases or curtailments wait for each other to their parent's shard, if this node leads that. Two shards cannot
 * commit atomically, and one can.
 */
public final class DeadlockMover implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DeadlockMover.class);
    private static final long POLL_INTERVAL_MILLIS = 1000;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

    private final ControlProposer proposer;
    private final ShardHost shards;
    private final Map<Integer, DeadlockMovePlanner> plannersByShardId = new HashMap<>();
    private final ExecutorService thread =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("deadlock-mover", true));

    public DeadlockMover(ControlProposer proposer, ShardHost shards) {
        this.proposer = proposer;
        this.shards = shards;
        thread.execute(this::pollShards);
    }

    @Override
    public void close() {
        thread.shutdownNow();
        MoreExecutors.shutdownAndAwaitTermination(thread, CLOSE_TIMEOUT);
    }

    private void pollShards() {
        try {
            while (!thread.isShutdown()) {
                Thread.sleep(POLL_INTERVAL_MILLIS);
                for (ShardReplica replica : shards.listReplicas()) {
                    ShardLeader leader = replica.findLeader();
                    if (leader == null || replica.isPaused()) {
                        plannersByShardId.remove(replica.getShardId());
                    } else {
                        startDueMove(replica.getShardId(), leader);
                    }
                }
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private void startDueMove(int shardId, ShardLeader leader) throws InterruptedException {
        DeadlockMovePlanner planner = plannersByShardId.computeIfAbsent(shardId, DeadlockMovePlanner::new);
        long nowMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
        try {
            List<String> deadlockedIds =
                    leader.getState().query(view -> view.queries().listDeadlockedRemoteIds());
            Optional<String> marketId = planner.selectMarketId(proposer.getCachedView(), deadlockedIds, nowMillis);
            if (marketId.isPresent()) {
                startMove(marketId.get(), shardId);
                planner.recordStart(marketId.get(), nowMillis);
            }
        } catch (RuntimeException exception) {
            // Another move, an election or a reload of the state. The next poll tries again.
            LOGGER.debug("Shard {} cannot take a deadlocked market now", shardId, exception);
        }
    }

    private void startMove(String marketId, int shardId) throws InterruptedException {
        StartMoveRequest request = StartMoveRequest.newBuilder()
                .addMarketIds(marketId)
                .setDestinationShardId(shardId)
                .build();
        proposer.updateStateWithoutPropagationWait(RebalancingService.createStartPlanner(request));
        LOGGER.info(
                "Moving market '{}' to shard {}, because its releases or curtailments wait for a sibling's",
                marketId,
                shardId);
    }
}
