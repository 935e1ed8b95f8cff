package org.gridmarket.control.rebalancing;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.concurrent.TimeoutException;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.v1.MarketMove;
import org.gridmarket.protocol.v1.log.HandoffDelivery;
import org.gridmarket.protocol.v1.log.HandoffProgress;
import org.gridmarket.protocol.v1.log.HandoffProgress.Phase;
import org.gridmarket.protocol.v1.log.HandoffStep;
import org.gridmarket.protocol.v1.log.MoveUpdate;
import org.gridmarket.shard.ShardState;
import org.gridmarket.shard.history.UnreadableArchiveException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one move from any point to its end. It stores nothing: each decision follows from the progress that the two
 * shards have committed, so a new leader of the source simply runs another driver. Its methods block.
 */
final class MoveDriver {
    private static final Logger LOGGER = LoggerFactory.getLogger(MoveDriver.class);

    private final MarketMove move;
    private final ShardState source;
    private final Cluster cluster;
    private final MoveChunkReader deliveries;

    /** The three logs that a move changes. */
    interface Cluster {
        /** Returns the shard's progress at or after {@code step}. After an exception the step may still commit. */
        HandoffProgress commitStep(int shardId, HandoffStep step)
                throws IOException, TimeoutException, InterruptedException;

        /**
         * Throws {@link InvalidInputException} if a node that only the destination has lacks memory for {@code marketBytes},
         * and {@link IOException} while other moves have reserved that memory.
         */
        void checkMemory(MarketMove move, long marketBytes) throws IOException;

        /** Throws unless this node still leads the shard. */
        void checkLeadership(int shardId);

        /** Throws unless the control shard can commit. */
        void checkControlShard() throws InterruptedException;

        /** Returns a version of the control state that has {@code update}. After an exception it may still commit. */
        long commitUpdate(MoveUpdate update) throws IOException, TimeoutException, InterruptedException;
    }

    private static final class LaterMoveException extends IOException {
        private static final long serialVersionUID = 1L;

        LaterMoveException(String message) {
            super(message);
        }
    }

    MoveDriver(MarketMove move, ShardState source, Cluster cluster, int deliveryBytes) {
        this.move = move;
        this.source = source;
        this.cluster = cluster;
        this.deliveries = new MoveChunkReader(source, move.getMarketIdsList(), deliveryBytes);
    }

    void completeMove() throws IOException, TimeoutException, InterruptedException {
        String error;
        try {
            error = runSteps().getError();
        } catch (LaterMoveException exception) {
            error = abandonMove(String.valueOf(exception.getMessage()));
        }
        finishMove(error);
    }

    private HandoffProgress runSteps() throws IOException, TimeoutException, InterruptedException {
        HandoffProgress progress = commitOnSource(HandoffStep.newBuilder());
        HandoffProgress destination = HandoffProgress.getDefaultInstance();
        if (progress.getPhase() == Phase.OPEN) {
            HandoffStep.Builder step = HandoffStep.newBuilder();
            try {
                copyHistory();
                cluster.checkMemory(
                        move, source.query(view -> view.queries().estimateMemoryBytes(move.getMarketIdsList())));
                cluster.checkControlShard();
                // That check can wait for an election, during which the destination may have failed.
                destination = copyHistory();
                step.setFreeze(move);
            } catch (TimeoutException | UnreadableArchiveException | InvalidInputException exception) {
                step.setAbort(String.valueOf(exception.getMessage()));
            }
            // The driver of a later leader may be far from this step, and the markets would stay frozen until it gets
            // here.
            cluster.checkLeadership(move.getSourceShardId());
            progress = commitOnSource(step);
        }
        if (progress.getPhase() == Phase.FROZEN) {
            progress = commitOnSource(transferMarkets(destination));
        }
        return progress;
    }

    /**
     * Ends a move that a shard has passed, which changes nothing unless a forced recovery has lost some of its steps. The markets
     * may have arrived, so the source does not resume them. If no shard has them, it reinstates their retained packages.
     */
    private String abandonMove(String reason) throws IOException, TimeoutException, InterruptedException {
        HandoffStep.Builder step = HandoffStep.newBuilder().setMoveId(move.getId());
        cluster.commitStep(move.getSourceShardId(), step.setAbort(reason).build());
        cluster.commitStep(
                move.getSourceShardId(),
                step.setRelease(source.getMinRoutingVersion()).build());
        return reason;
    }

    private void finishMove(String error) throws IOException, TimeoutException, InterruptedException {
        cluster.commitUpdate(
                MoveUpdate.newBuilder().setMove(move).setFinalError(error).build());
        LOGGER.info(
                "Move {} of {} markets from shard {} to shard {} {}",
                move.getId(),
                move.getMarketIdsCount(),
                move.getSourceShardId(),
                move.getDestinationShardId(),
                error.isEmpty() ? "is complete" : "failed: " + error);
    }

    /** Copies the markets' events while they still trade, until a delivery reaches the end of the history. */
    private HandoffProgress copyHistory() throws IOException, TimeoutException, InterruptedException {
        HandoffProgress destination = commitStep(move.getDestinationShardId(), HandoffStep.newBuilder());
        long endPosition;
        do {
            endPosition = source.getHistory().getEndPosition();
            destination = commitDelivery(deliveries.readDelivery(destination, endPosition, ByteString.EMPTY));
        } while (destination.getPhase() == Phase.OPEN && destination.getCopiedPosition() < endPosition);
        return destination;
    }

    /**
     * Delivers the last events and the package, and returns the source's final step. If {@code knownProgress} is out of
     * date, the destination ignores the first delivery and answers with its progress.
     */
    private HandoffStep.Builder transferMarkets(HandoffProgress knownProgress)
            throws IOException, TimeoutException, InterruptedException {
        ByteString packageBytes = source.query(view -> view.handoff().findPackage(move.getId()));
        if (packageBytes == null) {
            throw new IOException("this replica does not hold the package of move " + move.getId());
        }
        long endPosition = source.getHistory().getEndPosition();
        HandoffProgress destination = knownProgress;
        while (destination.getPhase() == Phase.OPEN) {
            destination = commitDelivery(deliveries.readDelivery(destination, endPosition, packageBytes));
        }
        if (destination.getPhase() == Phase.FAILED) {
            return HandoffStep.newBuilder().setResume(destination.getError());
        }
        return HandoffStep.newBuilder()
                .setRelease(cluster.commitUpdate(
                        MoveUpdate.newBuilder().setMove(move).build()));
    }

    private HandoffProgress commitDelivery(HandoffDelivery delivery)
            throws IOException, TimeoutException, InterruptedException {
        return commitStep(move.getDestinationShardId(), HandoffStep.newBuilder().setDelivery(delivery));
    }

    private HandoffProgress commitOnSource(HandoffStep.Builder step)
            throws IOException, TimeoutException, InterruptedException {
        return commitStep(move.getSourceShardId(), step);
    }

    private HandoffProgress commitStep(int shardId, HandoffStep.Builder step)
            throws IOException, TimeoutException, InterruptedException {
        HandoffProgress progress =
                cluster.commitStep(shardId, step.setMoveId(move.getId()).build());
        if (progress.getMoveId() > move.getId()) {
            throw new LaterMoveException("shard " + shardId + " is already in move " + progress.getMoveId());
        }
        if (progress.getMoveId() != move.getId()) {
            throw new IOException("shard " + shardId + " is in move " + progress.getMoveId() + ", not " + move.getId());
        }
        return progress;
    }
}
