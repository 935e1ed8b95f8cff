package org.gridmarket.control.rebalancing;

import com.google.common.util.concurrent.MoreExecutors;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import org.gridmarket.control.ControlCache;
import org.gridmarket.control.ControlPlane;
import org.gridmarket.control.ControlView;
import org.gridmarket.protocol.v1.MarketMove;
import org.gridmarket.protocol.v1.log.HandoffProgress;
import org.gridmarket.replication.ReplicationException;
import org.gridmarket.replication.transport.NodeTransport;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.ShardLeader;
import org.gridmarket.shard.ShardReplica;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link MoveDriver} for each running move whose source this node leads, and again if the driver fails. */
public final class MoveSupervisor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(MoveSupervisor.class);
    private static final long POLL_INTERVAL_MILLIS = 100;
    private static final long RETRY_DELAY_MILLIS = 500;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

    /** About 3,000 events, which delay the destination's commands by a few milliseconds. */
    private static final int DELIVERY_BYTES = 256 << 10;

    private final ControlCache cache;
    private final ShardHost shards;
    private final HandoffPeers peers;
    private final Set<Long> drivenMoveIds = ConcurrentHashMap.newKeySet();

    /** The moves that have ended, but that the cache may still show as running. */
    private final Set<Long> endedMoveIds = ConcurrentHashMap.newKeySet();

    /** One thread polls, and each shard that the node leads has at most one move. */
    private final ExecutorService threads = Executors.newCachedThreadPool(new DefaultThreadFactory("move", true));

    public MoveSupervisor(ControlCache cache, ControlPlane control, NodeTransport transport, ShardHost shards) {
        this.cache = cache;
        this.shards = shards;
        peers = new HandoffPeers(cache, control, transport, shards);
        control.addLeaderTask(new JointCurtailmentMover(control.createProposer())::startDueMove);
        threads.execute(this::pollMoves);
    }

    @Override
    public void close() {
        threads.shutdownNow();
        MoreExecutors.shutdownAndAwaitTermination(threads, CLOSE_TIMEOUT);
        peers.close();
    }

    private void pollMoves() {
        long version = 0;
        List<MarketMove> moves = List.of();
        try {
            while (!threads.isShutdown()) {
                ControlView view = cache.getView();
                if (view.getVersion() != version) {
                    version = view.getVersion();
                    moves = MoveChanges.listRunningMoves(view);
                    endedMoveIds.retainAll(moves.stream().map(MarketMove::getId).toList());
                }
                moves.forEach(this::startDriverIfLeader);
                shards.listReplicas().forEach(this::continueFrozenMove);
                Thread.sleep(POLL_INTERVAL_MILLIS);
            }
        } catch (InterruptedException | RejectedExecutionException exception) {
            Thread.currentThread().interrupt();
        }
    }

    /** A forced recovery of the control shard may have lost the move for which a source is frozen. */
    private void continueFrozenMove(ShardReplica replica) {
        ShardLeader leader = replica.findLeader();
        if (leader == null) {
            return;
        }

        HandoffProgress progress = leader.getState().getHandoffProgress();
        if (progress.getPhase() == HandoffProgress.Phase.FROZEN && !drivenMoveIds.contains(progress.getMoveId())) {
            try {
                leader.getState()
                        .query(view -> Optional.ofNullable(view.handoff().findFrozenMove()))
                        .ifPresent(this::startDriverIfLeader);
            } catch (ReplicationException exception) {
                LOGGER.debug("Shard {} is reloading its state", replica.getShardId(), exception);
            }
        }
    }

    private void startDriverIfLeader(MarketMove move) {
        ShardReplica replica = shards.findReplica(move.getSourceShardId());
        ShardLeader leader = replica == null ? null : replica.findLeader();
        if (leader != null && !endedMoveIds.contains(move.getId()) && drivenMoveIds.add(move.getId())) {
            threads.execute(() -> {
                try {
                    runDriver(move, leader);
                } catch (InterruptedException exception) {
                    Thread.currentThread().interrupt();
                } finally {
                    drivenMoveIds.remove(move.getId());
                }
            });
        }
    }

    private void runDriver(MarketMove move, ShardLeader leader) throws InterruptedException {
        try {
            new MoveDriver(move, leader.getState(), peers, DELIVERY_BYTES).completeMove();
            endedMoveIds.add(move.getId());
        } catch (IOException | TimeoutException | RuntimeException exception) {
            LOGGER.warn(
                    "Move {} was interrupted, and the source's leader will continue it: {}",
                    move.getId(),
                    exception.toString());
            leader.getReplica().reportHistoryFailure(leader.getState().getHistory(), exception);
            Thread.sleep(RETRY_DELAY_MILLIS);
        }
    }
}
