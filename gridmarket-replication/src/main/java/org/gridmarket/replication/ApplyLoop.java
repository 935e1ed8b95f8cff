package org.gridmarket.replication;

import com.alipay.sofa.jraft.core.NodeImpl;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.gridmarket.replication.LeaderPrecedence.Demand;
import org.gridmarket.replication.raft.ReplicaContext;
import org.gridmarket.replication.storage.LogPosition;
import org.gridmarket.replication.storage.LogRecord;
import org.gridmarket.replication.storage.SegmentedLog;

/**
 * The thread that drives a replica's state machine, in every role. It applies the committed entries, skips them by loading a newer
 * snapshot, or, on a standby, leaves them in the log.
 */
final class ApplyLoop {
    private static final long DEFERRAL_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long DURABILITY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final ReplicaContext context;
    private final NodeImpl node;
    private final StateMachine<?> stateMachine;
    private final StateMachineDriver<?> driver;
    private final ApplyQueue queue;
    private final PeerRoles peers;
    private final LeaderPrecedence precedence;
    private final SnapshotCatchUp catchUp;
    private final Thread thread;
    private volatile boolean started;
    private volatile boolean hasDeferredEntries;

    /** Up to this index, the log on disk is known to hold the committed entries. */
    private long durableIndex;

    ApplyLoop(
            ReplicaContext context,
            ReplicationOptions options,
            NodeImpl node,
            StateMachine<?> stateMachine,
            StateMachineDriver<?> driver,
            ApplyQueue queue,
            PeerRoles peers,
            LeaderPrecedence precedence) {
        this.context = context;
        this.node = node;
        this.stateMachine = stateMachine;
        this.driver = driver;
        this.queue = queue;
        this.peers = peers;
        this.precedence = precedence;
        this.catchUp = new SnapshotCatchUp(
                context, options.maxCatchUpReplay(), node, driver, queue, peers, this::getMaxCopyBytesPerSecond);
        this.thread = ThreadPriority.EXECUTION
                .createThreadFactory("apply-" + context.groupId())
                .newThread(this::runUntilTermination);
    }

    void start() {
        var unused = context.termination().thenRun(queue::signalChange);
        started = true;
        thread.start();
    }

    boolean isStarted() {
        return started;
    }

    /** After the replica's termination, waits until the state machine is no longer in use. */
    void join() throws InterruptedException {
        thread.join();
    }

    /** Returns whether this replica is a standby that has left entries in its log, or has yet to apply them. */
    boolean hasDeferredEntries() {
        return hasDeferredEntries || (driver.isStandby() && driver.getBacklog().isExcessive());
    }

    private void runUntilTermination() {
        context.runOrFail(() -> {
            while (!context.termination().isDone()) {
                runStep();
            }
        });
        precedence.setDemand(context.groupId(), Demand.NONE);
        queue.close();
        driver.stopLeading();
    }

    private void runStep() throws IOException {
        // Read before the tasks, so that no entry is applied ahead of a task that precedes it.
        LogPosition committed = queue.getLastPosition();
        long appliedIndex = driver.getAppliedPosition().index();
        boolean isApplyingAsLeader = appliedIndex < committed.index() && node.isLeader(false);
        Demand leaderDemand = driver.isLeading() ? Demand.COMMANDS : Demand.TAKEOVER;
        precedence.setDemand(context.groupId(), isApplyingAsLeader ? leaderDemand : Demand.NONE);
        ApplyQueue.Task task = queue.pollTask(appliedIndex);
        if (task != null) {
            task.action().run();
            return;
        }
        long deferralLimit = getDeferralLimit();
        ApplyQueue.Save save = queue.pollSave(deferralLimit > 0 ? Long.MAX_VALUE : appliedIndex);
        if (save != null) {
            driver.saveSnapshot(save);
        } else if (appliedIndex >= committed.index()) {
            hasDeferredEntries = false;
            queue.waitForChange(Long.MAX_VALUE);
        } else if (deferralLimit > 0) {
            hasDeferredEntries = true;
            catchUp.copyIfBehindBy(stateMachine.getCopyThreshold(deferralLimit), stateMachine.getMaxDeferredReplay());
            queue.waitForChange(DEFERRAL_POLL_NANOS);
        } else if (!catchUp.copyIfReplayIsSlow(getAcceptedReplay()) && !yieldToLeaders()) {
            if (!driver.restoreNewerSnapshot(queue.getLastPosition().index()) && !applyNextEntry(committed)) {
                queue.waitForChange(DURABILITY_POLL_NANOS);
            }
        }
    }

    /** Returns whether this replica has waited for another one's entries, instead of applying its next. */
    private boolean yieldToLeaders() {
        if (node.isLeader(false) || queue.hasTasks() || !stateMachine.prefersBatchedApply()) {
            return false;
        }
        boolean isBehind = !driver.getBacklog().isShort() && !(driver.isStandby() && isOtherFollowerExecuting());
        return precedence.waitIfCoresAreTaken(isBehind ? Demand.TAKEOVER : Demand.COMMANDS);
    }

    private boolean isOtherFollowerExecuting() {
        PeerRoles.Roles roles = peers.findRoles();
        return roles != null && roles.isFollowerExecuting();
    }

    /** Returns how many entries this replica may leave in its log, or 0 if it must execute. */
    private long getDeferralLimit() {
        if (node.isLeader(false) || driver.isLeading() || queue.hasTasks() || catchUp.isReplayRequired()) {
            return 0;
        }
        long entryLimit = stateMachine.getMaxDeferredEntries(driver.needsRestore());
        long deferredCount = queue.getLastPosition().index() - driver.getBaseIndex();
        return entryLimit > 0 && deferredCount <= entryLimit && isOtherFollowerExecuting() ? entryLimit : 0;
    }

    /**
     * Returns the backlog that a standby replays rather than copying a snapshot. Each load leaves a whole state in the old generation, and
     * after the wait for spare CPU it would be behind again.
     */
    private Duration getAcceptedReplay() {
        return driver.isStandby() && !queue.hasTasks() ? stateMachine.getMaxDeferredReplay() : Duration.ZERO;
    }

    /** The limit ends as soon as anything waits for this replica to execute. */
    private long getMaxCopyBytesPerSecond() {
        return getDeferralLimit() > 0 ? stateMachine.getDeferredCopyBytesPerSecond() : Long.MAX_VALUE;
    }

    /** Returns false if the next entry is neither cached nor on this replica's disk yet. */
    private boolean applyNextEntry(LogPosition committed) throws IOException {
        long appliedIndex = driver.getAppliedPosition().index();
        ApplyQueue.Entry entry = queue.pollEntry(appliedIndex);
        if (entry != null) {
            driver.applyEntry(entry.position(), entry.data(), entry.proposal());
            return true;
        }
        SegmentedLog log = context.storage().log();
        if (durableIndex <= appliedIndex) {
            // The disk can still hold an earlier leader's entries at committed indexes.
            LogPosition stored = log.getLastPosition();
            if (stored.term() == committed.term() || log.containsPosition(committed)) {
                durableIndex = Math.min(stored.index(), committed.index());
            }
        }
        LogRecord record = appliedIndex < durableIndex ? log.readRecord(appliedIndex + 1) : null;
        if (record != null) {
            driver.applyRecord(record);
        }
        return record != null;
    }
}
