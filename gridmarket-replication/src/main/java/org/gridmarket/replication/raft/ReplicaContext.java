package org.gridmarket.replication.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.gridmarket.replication.storage.ExternalArchive;
import org.gridmarket.replication.storage.RecoveryEpochs;
import org.gridmarket.replication.storage.ReplicaStorage;
import org.gridmarket.replication.transport.NodeTransport;
import org.jspecify.annotations.Nullable;

/**
 * What the parts of a replica share for one run, from its start to its failure or close.
 *
 * @param workers runs blocking work, such as writing and copying snapshots
 * @param termination completes with the cause that ends the run
 */
public record ReplicaContext(
        String groupId,
        NodeTransport transport,
        Duration electionTimeout,
        Executor workers,
        ReplicaStorage storage,
        int rulesVersion,
        @Nullable ExternalArchive externalArchive,
        CompletableFuture<Throwable> termination) {
    /** An action whose failure stops the replica. */
    @FunctionalInterface
    public interface CriticalAction {
        void run() throws IOException;
    }

    /** Runs {@code action} and returns whether it succeeded. If not, the replica stops responding at once. */
    public boolean runOrFail(CriticalAction action) {
        try {
            action.run();
            return true;
        } catch (IOException | RuntimeException | Error e) {
            termination.complete(e);
            return false;
        }
    }

    /** Returns what to add to each of Raft's timeouts while this node is overloaded. */
    Duration getTimeoutExtension() {
        return Duration.ofNanos(transport.getEventLoopDelay().computeTimeoutExtensionNanos(System.nanoTime()));
    }

    public void requireRunning() throws IOException {
        if (termination.isDone()) {
            throw new IOException("the replica of group " + groupId + " has stopped");
        }
    }

    /**
     * Ends the run and throws if {@code term}, which {@code peerId} has, follows a later recovery than this replica knows. The epoch is stored
     * first, so no later run continues the abandoned log.
     */
    public void requireCurrentEpoch(long term, String peerId) throws IOException {
        if (storage.vote().saveLaterEpoch(term, peerId)) {
            termination.complete(new IOException("a forced recovery has begun epoch " + RecoveryEpochs.getEpoch(term)));
            requireRunning();
        }
    }
}
