package org.gridmarket.server.maintenance;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.gridmarket.core.market.Operation;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.v1.log.OperationBatch;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.ShardLeader;
import org.gridmarket.shard.ShardReplica;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits each feeder's transfer once it is due, on the shards that this node leads. A new leader continues from the shard's state. */
public final class SwitchDriver implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SwitchDriver.class);

    /** It is no multiple of the tick, so that no recurring round can hide every due time. */
    private static final long INTERVAL_MILLIS = 190;

    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("switches", true));

    @SuppressWarnings("FutureReturnValueIgnored") // The task logs its own failures.
    public SwitchDriver(ShardHost shards) {
        executor.scheduleWithFixedDelay(
                () -> shards.listReplicas().forEach(SwitchDriver::commitDueTransfers),
                INTERVAL_MILLIS,
                INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    private static void commitDueTransfers(ShardReplica replica) {
        ShardLeader leader = replica.findLeader();
        if (leader == null || leader.isRecoveryPending() || replica.isPaused()) {
            return;
        }
        try {
            for (Operation transfer :
                    leader.getState().query(view -> view.queries().listDueTransfers())) {
                RecoveryReconciler.commitBatch(
                        leader,
                        OperationBatch.newBuilder()
                                .addOperations(OperationCodec.encode(transfer).toByteString()));
            }
        } catch (ExecutionException | TimeoutException | RuntimeException exception) {
            // A round that opens before the entry is applied defers the transfer.
            LOGGER.debug("Shard {} repeats a transfer: {}", replica.getShardId(), exception.getMessage());
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
