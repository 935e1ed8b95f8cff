package org.gridmarket.replication;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.gridmarket.replication.proto.ProbeReport;
import org.gridmarket.replication.proto.ProbeRequest;
import org.gridmarket.replication.storage.CorruptDataException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Supervises one replica: it starts a new {@link ReplicaRun} after each failure, and routes calls to the current one. */
final class Replica<C> implements ReplicatedLog<C> {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
    private static final long MIN_RESTART_DELAY_MILLIS = 250;
    private static final long MAX_RESTART_DELAY_MILLIS = 8_000;
    private static final long STABLE_RUN_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final long MAX_WARM_UP_NANOS = TimeUnit.MINUTES.toNanos(2);

    private final ReplicaConfig<C> config;
    private final long openNanos = System.nanoTime();
    private final Consumer<Replica<?>> closeListener;
    private final CountDownLatch closeRequested = new CountDownLatch(1);
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private volatile ReplicaRun<C> run;
    private volatile long lastFailureNanos;
    private volatile long failureDurationNanos;

    Replica(ReplicaConfig<C> config, Consumer<Replica<?>> closeListener) {
        this.config = config;
        this.closeListener = closeListener;
        this.run = new ReplicaRun<>(config, null, /* isDiskCurrent= */ false, null);
    }

    void start() {
        new DefaultThreadFactory("replica-" + config.groupId(), true)
                .newThread(this::superviseRuns)
                .start();
    }

    private void superviseRuns() {
        try {
            long delayMillis = 0;
            long firstFailureNanos = 0;
            do {
                long startNanos = System.nanoTime();
                Throwable cause = run.execute();
                boolean wasStable = System.nanoTime() - startNanos > STABLE_RUN_NANOS;
                delayMillis = wasStable || delayMillis == 0
                        ? MIN_RESTART_DELAY_MILLIS
                        : Math.min(2 * delayMillis, MAX_RESTART_DELAY_MILLIS);
                lastFailureNanos = System.nanoTime();
                if (delayMillis == MIN_RESTART_DELAY_MILLIS) {
                    firstFailureNanos = lastFailureNanos;
                }
                failureDurationNanos =
                        delayMillis == MAX_RESTART_DELAY_MILLIS ? lastFailureNanos - firstFailureNanos : 0;
                if (!isClosed()) {
                    LOG.error(
                            "The replica of group {} stopped, and restarts in {} ms",
                            config.groupId(),
                            delayMillis,
                            cause);
                }
            } while (!closeRequested.await(delayMillis, TimeUnit.MILLISECONDS) && prepareNextRun());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            stopped.complete(null);
        }
    }

    private synchronized boolean prepareNextRun() {
        if (!isClosed()) {
            run = new ReplicaRun<>(config, run.getDamage(), run.isDiskCurrent(), run.getDurableState());
        }
        return !isClosed();
    }

    private boolean isClosed() {
        return closeRequested.getCount() == 0;
    }

    /** Throws {@link ReplicationException} unless Raft is running. */
    RaftNode<C> requireNode() {
        RaftNode<C> node = run.getNode();
        if (node == null) {
            throw createUnavailableException();
        }
        return node;
    }

    private ReplicationException createUnavailableException() {
        return new ReplicationException(
                ReplicationException.Reason.UNAVAILABLE,
                "the replica of group " + config.groupId()
                        + (isClosed() ? " is closed" : " is waiting for " + run.describeWait()));
    }

    ProbeReport createReport(ProbeRequest request) {
        return run.createReport(request);
    }

    @Override
    public void append(ByteBuffer data, long expectedTerm, C context) {
        if (!data.hasRemaining() || data.remaining() > MAX_ENTRY_BYTES) {
            throw new IllegalArgumentException(
                    "data must have 1 to " + MAX_ENTRY_BYTES + " bytes, but has " + data.remaining());
        }
        RaftNode<C> node = run.getNode();
        if (node == null) {
            config.stateMachine().onAppendFailed(context, createUnavailableException());
        } else {
            node.append(data, expectedTerm, context);
        }
    }

    @Override
    public CompletableFuture<Long> requestReadBarrier() {
        return callNode(RaftNode::requestReadBarrier);
    }

    @Override
    public boolean isInLeadershipBackoff() {
        return config.backoff().isActive(System.nanoTime());
    }

    @Override
    public boolean isWarmingUp() {
        return System.nanoTime() - openNanos < MAX_WARM_UP_NANOS && CoreAvailability.OF_THIS_PROCESS.isSaturated();
    }

    @Override
    public CompletableFuture<Void> transferLeadership(String nodeId) {
        return callNode(node -> node.transferLeadership(nodeId));
    }

    @Override
    public CompletableFuture<Void> changeMembers(Set<String> nodeIds) {
        if (nodeIds.isEmpty()) {
            throw new IllegalArgumentException("nodeIds must not be empty");
        }
        return callNode(node -> node.changeMembers(nodeIds));
    }

    @Override
    public CompletableFuture<Void> takeSnapshot() {
        return callNode(RaftNode::takeSnapshot);
    }

    @Override
    public CompletableFuture<SnapshotExport> exportSnapshot() {
        return callNode(node -> CompletableFuture.completedFuture(node.exportSnapshot()));
    }

    /** Runs {@code operation}, and reports each of its failures as a future that fails with {@link ReplicationException}. */
    private <T> CompletableFuture<T> callNode(Function<RaftNode<C>, CompletableFuture<T>> operation) {
        return CompletableFuture.completedFuture(this)
                .thenApply(Replica::requireNode)
                .thenCompose(operation)
                .exceptionally(error -> {
                    Throwable cause = Objects.requireNonNullElse(error.getCause(), error);
                    throw cause instanceof ReplicationException known
                            ? known
                            : new ReplicationException(ReplicationException.Reason.UNAVAILABLE, cause.toString());
                });
    }

    /** Returns null unless Raft is running. */
    @Nullable
    RaftNode<C> findNode() {
        return run.getNode();
    }

    @Override
    public @Nullable String getLeaderHint() {
        RaftNode<C> node = run.getNode();
        return node == null ? null : node.getLeaderId();
    }

    @Override
    public boolean isCutOffLeader() {
        RaftNode<C> node = run.getNode();
        return node != null && node.isCutOffLeader();
    }

    @Override
    public boolean isElected() {
        return config.transport().getNodeId().equals(getLeaderHint());
    }

    @Override
    public ReplicaStatus getStatus() {
        return isClosed() ? run.getStoppedStatus(true) : run.getStatus();
    }

    @Override
    public Backlog getBacklog() {
        RaftNode<C> node = run.getNode();
        return node == null ? Backlog.EMPTY : node.getBacklog();
    }

    @Override
    public Duration getFailureDuration() {
        return Duration.ofNanos(System.nanoTime() - lastFailureNanos < STABLE_RUN_NANOS ? failureDurationNanos : 0);
    }

    @Override
    public String getArchiveProblem() {
        return run.getArchiveProblem();
    }

    @Override
    public boolean isTooFarAhead() {
        RaftNode<C> node = run.getNode();
        return node != null && node.isTooFarAhead();
    }

    @Override
    public boolean isNearBacklogLimit() {
        RaftNode<C> node = run.getNode();
        return node != null && node.isNearBacklogLimit();
    }

    @Override
    public void overrideRejoinGate() {
        run.overrideRejoinGate();
    }

    @Override
    public void reportCorruption(String reason, @Nullable Throwable readFailure) {
        run.reportDamage(new CorruptDataException(config.directory(), reason, readFailure));
    }

    @Override
    public void restoreState(String reason) {
        run.terminate(new IOException(reason));
    }

    @Override
    public void close() {
        synchronized (this) {
            closeRequested.countDown();
            run.terminate(new CancellationException("the replica was closed"));
        }
        stopped.join();
        closeListener.accept(this);
    }
}
