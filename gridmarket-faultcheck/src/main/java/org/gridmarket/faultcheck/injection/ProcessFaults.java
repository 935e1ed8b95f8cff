package org.gridmarket.faultcheck.injection;

import java.io.IOException;

/** Crashes, pauses and power losses. */
final class ProcessFaults {
    private ProcessFaults() {}

    static void killLeader(Target target) throws IOException, InterruptedException {
        target.getLeader().killProcess();
        target.awaitDecisions();
        target.getLeader().startProcess();
    }

    /** Kills the node again while it loads its log or downloads a snapshot. */
    static void killDuringRecovery(Target target) throws IOException, InterruptedException {
        NodeProcess node = target.getLeader();
        node.killProcess();
        if (target.random().nextBoolean()) {
            node.getDisk().eraseFiles();
        }
        node.startProcess();
        target.observer().awaitServing(node);
        target.sleepBetween(0, 1000);
        node.killProcess();
        node.startProcess();
    }

    /** The leader's connections stay open, and it still believes that it leads when it resumes. */
    static void pauseLeader(Target target) throws IOException, InterruptedException {
        target.getLeader().pauseProcess();
        target.awaitDecisions();
        target.sleepBetween(0, 2000);
        target.getLeader().resumeProcess();
    }

    /** The pause ends around the time of the election. */
    static void pauseLeaderBriefly(Target target) throws IOException, InterruptedException {
        target.getLeader().pauseProcess();
        target.sleepBetween(700, 1500);
        target.getLeader().resumeProcess();
    }

    static void restartAll(Target target) throws IOException, InterruptedException {
        NodeProcess.killProcesses(target.listNodes());
        startAll(target);
    }

    static void cutPower(Target target) throws IOException, InterruptedException {
        NodeProcess.killProcesses(target.listNodes());
        for (NodeProcess node : target.listNodes()) {
            long byteCount = node.dropUnsyncedBytes(target.random().nextLong());
            target.writeNote(node.getId() + " lost " + byteCount + " unsynced bytes");
        }
        startAll(target);
    }

    static void startAll(Target target) throws IOException, InterruptedException {
        for (NodeProcess node : target.listNodes()) {
            node.startProcess();
            target.sleepBetween(0, 300);
        }
    }

    /** Moves the leader's wall clock by up to a day, either way. */
    static void shiftClock(Target target) throws IOException, InterruptedException {
        target.getLeader()
                .getShim()
                .setValue(Shim.Setting.CLOCK_OFFSET_SECONDS, target.random().nextLong(-86_400, 86_400));
        target.sleepBetween(2000, 4000);
        target.awaitDecisions();
        target.getLeader().getShim().setValue(Shim.Setting.CLOCK_OFFSET_SECONDS, 0);
    }
}
