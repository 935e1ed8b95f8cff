package org.gridmarket.replication.raft;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.gridmarket.replication.transport.ChannelType;
import org.gridmarket.replication.transport.NodeTransport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A follower's failure detector. It suspects a leader that is silent, refuses connections, or is starved of CPU. A replica
 * that suspects its leader requests and grants pre-votes, so an election needs the suspicion of a majority, and a wrong one
 * costs only time. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Both outcomes of a ping reach a callback.
public final class LeaderMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderMonitor.class);
    private static final int PRE_VOTES_PER_TIMEOUT = 10;

    /** The other follower reaches the same suspicion within milliseconds, so a refused pre-vote is soon worth repeating. */
    private static final int PRE_VOTES_PER_TIMEOUT_AFTER_FAULT = 35;

    private static final int REFUSED_CANDIDATE_TIMEOUT_DIVISOR = 5;

    private enum Fault {
        UNREACHABLE,
        STARVED
    }

    private record Contact(String leaderId, long term, long receivedNanos) {}

    private record Suspicion(Fault fault, long term, long startNanos) {}

    private final ReplicaContext context;
    private final ScheduledExecutorService executor;
    private final BooleanSupplier isLeading;
    private final BooleanSupplier hasRejoined;
    private final long timeoutNanos;
    private final ElectionTimer electionTimer = new ElectionTimer();

    private volatile boolean isStarted;
    private volatile @Nullable Contact contact;
    private volatile @Nullable Suspicion suspicion;

    /** The term of a candidate that this replica refused, until it hears from a leader or grants a vote. Otherwise 0. */
    private volatile long refusedTerm;

    /** Confined to {@link #executor}. */
    private @Nullable Future<?> nextCheck;

    /** @param executor the thread that handles the leader's requests, so that a check never overtakes a queued one */
    LeaderMonitor(
            ReplicaContext context,
            ScheduledExecutorService executor,
            BooleanSupplier isLeading,
            BooleanSupplier hasRejoined) {
        this.context = context;
        this.executor = executor;
        this.isLeading = isLeading;
        this.hasRejoined = hasRejoined;
        this.timeoutNanos = context.electionTimeout().toNanos();
    }

    public void startChecks() {
        isStarted = true;
        executor.execute(this::checkLeader);
    }

    /** Suspects {@code peerId} if it leads and two pings fail. One reset of all connections can explain only the first. */
    public void handleDisconnect(String peerId) {
        if (peerId.equals(getLeaderId())) {
            Executor delayedExecutor = task -> context.transport()
                    .getEventLoop()
                    .schedule(task, NodeTransport.RECONNECT_DELAY_NANOS, TimeUnit.NANOSECONDS);
            sendPing(peerId)
                    .exceptionallyComposeAsync(error -> sendPing(peerId), delayedExecutor)
                    .whenComplete((response, error) -> {
                        if (error != null) {
                            submitSuspicion(peerId, Fault.UNREACHABLE);
                        }
                    });
        }
    }

    /** Suspects {@code peerId} for one election timeout if it leads, even while its requests continue. */
    public void handleStarvation(String peerId) {
        submitSuspicion(peerId, Fault.STARVED);
    }

    ElectionTimer getElectionTimer() {
        return electionTimer;
    }

    /** Returns the leader that was heard within the election timeout, unless it has become unreachable. */
    @Nullable
    String getLeaderId() {
        Contact latest = contact;
        return latest != null && isRecent(latest.receivedNanos()) && findFault() != Fault.UNREACHABLE
                ? latest.leaderId()
                : null;
    }

    /** Returns whether the present term has a leader that should be replaced. */
    boolean isLeaderSuspected() {
        Contact latest = contact;
        return findFault() != null
                || (latest != null && latest.term() == getTerm() && !isRecent(latest.receivedNanos()));
    }

    /**
     * Returns how long the library trusts a leader or a candidate. It restarts that period for any candidate of a later term,
     * even one that it refuses, although such a candidate has deposed the leader and is unlikely to win.
     */
    int adjustElectionTimeout(int timeoutMillis) {
        if (!isStarted) {
            // The library derives its heartbeat interval from the first answer.
            return timeoutMillis;
        }
        if (isLeaderSuspected()) {
            return 0;
        }
        return refusedTerm != 0 && refusedTerm == getTerm()
                ? timeoutMillis / REFUSED_CANDIDATE_TIMEOUT_DIVISOR
                : timeoutMillis + (int) context.getTimeoutExtension().toMillis();
    }

    void recordContact(String leaderId, long term) {
        contact = new Contact(leaderId, term, System.nanoTime());
        refusedTerm = 0;
        if (findFault() == Fault.UNREACHABLE) {
            suspicion = null;
        }
    }

    void recordGrantedVote() {
        refusedTerm = 0;
    }

    /** Records that a candidate started {@code term} and was refused. It must be called on the executor. */
    void recordRefusedCandidate(long term) {
        refusedTerm = term;
        contact = null;
        scheduleCheck();
    }

    private CompletableFuture<Void> sendPing(String peerId) {
        return context.transport()
                .sendRequest(peerId, ChannelType.RAFT, RaftMessages.PING, context.electionTimeout())
                .thenRun(() -> {});
    }

    private void submitSuspicion(String peerId, Fault fault) {
        try {
            executor.execute(() -> suspectLeader(peerId, fault));
        } catch (RejectedExecutionException e) {
            LOG.debug("The replica of group {} has stopped", context.groupId(), e);
        }
    }

    private void suspectLeader(String peerId, Fault fault) {
        Contact latest = contact;
        if (latest == null || !latest.leaderId().equals(peerId) || latest.term() != getTerm()) {
            return;
        }
        if (findFault() != fault) {
            LOG.info(
                    "Node {}, which leads group {} in term {}, is {}", peerId, context.groupId(), latest.term(), fault);
        }
        suspicion = new Suspicion(fault, latest.term(), System.nanoTime());
        checkLeader();
    }

    private @Nullable Fault findFault() {
        Suspicion latest = suspicion;
        return latest != null && latest.term() == getTerm() && isRecent(latest.startNanos()) ? latest.fault() : null;
    }

    private void checkLeader() {
        // A prefix of the log may name only this replica, which the library would elect without any request.
        if (hasRejoined.getAsBoolean()) {
            context.runOrFail(electionTimer::expire);
        }
        scheduleCheck();
    }

    private void scheduleCheck() {
        if (nextCheck != null) {
            nextCheck.cancel(false);
        }
        nextCheck = executor.schedule(this::checkLeader, computeCheckDelayNanos(), TimeUnit.NANOSECONDS);
    }

    private long computeCheckDelayNanos() {
        if (isLeading.getAsBoolean()) {
            return timeoutNanos;
        }
        Contact latest = contact;
        boolean hasFault = findFault() != null;
        if (!hasFault && latest != null && isRecent(latest.receivedNanos())) {
            return Math.max(
                    latest.receivedNanos() + timeoutNanos - System.nanoTime(),
                    timeoutNanos / PRE_VOTES_PER_TIMEOUT_AFTER_FAULT);
        }
        long intervalNanos = timeoutNanos / (hasFault ? PRE_VOTES_PER_TIMEOUT_AFTER_FAULT : PRE_VOTES_PER_TIMEOUT);
        return ThreadLocalRandom.current().nextLong(intervalNanos, intervalNanos * 3 / 2);
    }

    private long getTerm() {
        return context.storage().vote().getState().getTerm();
    }

    private boolean isRecent(long nanos) {
        return System.nanoTime() - nanos
                < timeoutNanos + context.getTimeoutExtension().toNanos();
    }
}
