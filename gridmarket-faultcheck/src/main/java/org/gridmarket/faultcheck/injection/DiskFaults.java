package org.gridmarket.faultcheck.injection;

import java.io.IOException;

/** Disks that lose data, return wrong data, or fail. At most one replica of a shard loses data at a time. */
final class DiskFaults {
    private DiskFaults() {}

    static void restoreOldDisk(Target target) throws IOException, InterruptedException {
        NodeProcess node = target.getLeader();
        node.copyDisk();
        target.sleepBetween(500, 4000);
        node.killProcess();
        node.getDisk().restoreCopy();
        node.startProcess();
    }

    static void eraseDisk(Target target) throws IOException {
        restartEmpty(target.getLeader());
    }

    /** Afterwards no byte that the cell stored before remains, so replay depends on what catch-up carried. */
    static void eraseAllInTurn(Target target) throws IOException, InterruptedException {
        for (NodeProcess node : target.listNodes()) {
            restartEmpty(node);
            target.observer().awaitHealthy(target.nodeIds());
        }
    }

    private static void restartEmpty(NodeProcess node) throws IOException {
        node.killProcess();
        node.getDisk().eraseFiles();
        node.startProcess();
    }

    /**
     * The leader and one follower commit while the other follower is cut off. Then the first follower forgets those entries,
     * and reaches only the second. Without the rejoin gate, the two would elect a leader that lacks them.
     */
    static void loseDiskBehindPartition(Target target, boolean isErased) throws IOException, InterruptedException {
        NodeProcess witness = target.getNode(1);
        if (!isErased) {
            witness.copyDisk();
        }
        target.isolateNode(target.getNode(2));
        target.awaitDecisions();
        witness.killProcess();
        target.isolateNode(target.getLeader());
        target.cluster().getNetwork().healLinks(target.listOtherIds(target.getLeader()));
        if (isErased) {
            witness.getDisk().eraseFiles();
        } else {
            witness.getDisk().restoreCopy();
        }
        witness.startProcess();
        target.observer().awaitServing(witness);
        target.sleepBetween(4000, 6000);
        target.healNetwork();
    }

    /** The whole cell restarts, so there is no leader from which the node with the old disk could catch up. */
    static void restartAllWithOldDisk(Target target) throws IOException, InterruptedException {
        target.getNode(1).copyDisk();
        target.isolateNode(target.getLeader());
        target.awaitDecisions();
        NodeProcess.killProcesses(target.listNodes());
        target.healNetwork();
        target.getNode(1).getDisk().restoreCopy();
        ProcessFaults.startAll(target);
    }

    static void tearLog(Target target) throws IOException {
        target.getLeader().killProcess();
        target.writeNote("tore " + target.getLeader().getDisk().tearLog(target.random()));
        target.getLeader().startProcess();
    }

    static void corruptFile(Target target) throws IOException, InterruptedException {
        target.getLeader().killProcess();
        target.writeNote("corrupted " + target.getLeader().getDisk().corruptFile(target.random()));
        target.getLeader().startProcess();
        target.observer().awaitHealthy(target.nodeIds());
        // The scrubber finds damage to an old file only after the rejoin.
        target.sleepBetween(2500, 3000);
    }

    /** Replicas store the same data, so their disks tend to fill together. */
    static void fillAllDisks(Target target) throws IOException, InterruptedException {
        for (NodeProcess node : target.listNodes()) {
            node.getShim().setValue(Shim.Setting.IS_DISK_FULL, 1);
            target.sleepBetween(300, 1500);
        }
        for (NodeProcess node : target.listNodes()) {
            node.removeFaults();
        }
    }

    static void delaySyncs(Target target) throws IOException, InterruptedException {
        holdSetting(target, Shim.Setting.SYNC_DELAY_MILLIS, target.random().nextLong(50, 800));
    }

    /**
     * Each write takes 125 ms to 8 s, which slows the apply thread while heartbeats continue. It lasts long enough for leader
     * balancing to try to return the shard.
     */
    static void delayWrites(Target target) throws IOException, InterruptedException {
        long delayMillis = 125L << target.random().nextInt(7);
        target.writeNote("each write takes " + delayMillis + " ms");
        target.getLeader().getShim().setValue(Shim.Setting.WRITE_DELAY_MILLIS, delayMillis);
        target.sleepBetween(13_000, 15_000);
        target.getLeader().getShim().setValue(Shim.Setting.WRITE_DELAY_MILLIS, 0);
    }

    static void holdSetting(Target target, Shim.Setting setting, long value) throws IOException, InterruptedException {
        target.getLeader().getShim().setValue(setting, value);
        target.sleepBetween(1000, 5000);
        target.awaitDecisions();
        target.getLeader().getShim().setValue(setting, 0);
    }
}
