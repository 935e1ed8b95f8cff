package org.gridmarket.faultcheck.injection;

import java.io.IOException;
import org.gridmarket.control.placement.CellLayout;

/** The kinds of fault. Each one injects itself, holds for a while, and then removes its cause. */
public enum Fault {
    KILL_LEADER(ProcessFaults::killLeader),
    KILL_DURING_RECOVERY(ProcessFaults::killDuringRecovery),
    PAUSE_LEADER(ProcessFaults::pauseLeader),
    PAUSE_LEADER_BRIEFLY(ProcessFaults::pauseLeaderBriefly),
    POWER_LOSS(ProcessFaults::cutPower),
    CLOCK_JUMP(ProcessFaults::shiftClock),
    RESTART_ALL(ProcessFaults::restartAll),
    ISOLATE_LEADER(NetworkFaults::isolateLeader),
    BLOCK_LEADER_OUTPUT(NetworkFaults::blockLeaderOutput),
    BLOCK_LEADER_INPUT(NetworkFaults::blockLeaderInput),
    CUT_ONE_LINK(NetworkFaults::cutOneLink),
    CLOSE_CONNECTIONS(NetworkFaults::closeConnections),
    CUT_PARENTS(NetworkFaults::cutParents),
    OLD_DISK(DiskFaults::restoreOldDisk),
    EMPTY_DISK(DiskFaults::eraseDisk),
    OLD_DISK_PARTITIONED(target -> DiskFaults.loseDiskBehindPartition(target, false)),
    EMPTY_DISK_PARTITIONED(target -> DiskFaults.loseDiskBehindPartition(target, true)),
    OLD_DISK_FULL_RESTART(DiskFaults::restartAllWithOldDisk),
    EMPTY_DISKS_IN_TURN(DiskFaults::eraseAllInTurn),
    TORN_LOG(DiskFaults::tearLog),
    CORRUPT_FILE(DiskFaults::corruptFile),
    SLOW_DISK(DiskFaults::delaySyncs),
    SLOW_WRITES(DiskFaults::delayWrites),
    STALLED_DISK(target -> DiskFaults.holdSetting(target, Shim.Setting.SYNC_DELAY_MILLIS, Long.MAX_VALUE)),
    FULL_DISK(target -> DiskFaults.holdSetting(target, Shim.Setting.IS_DISK_FULL, 1)),
    FAILING_FSYNC(target -> DiskFaults.holdSetting(target, Shim.Setting.IS_SYNC_FAILING, 1)),
    ALL_DISKS_FULL(DiskFaults::fillAllDisks),
    OVERLAPPING(OverlappingFaults::injectFaults),
    REPLACE_ALL_IN_TURN(MaintenanceFaults::replaceAllInTurn),
    CRASH_DURING_DRAIN(MaintenanceFaults::crashDuringDrain),
    BACKUP_WITHOUT_LEADER(MaintenanceFaults::backUpWithoutLeader),
    PAUSE_CLUSTER(MaintenanceFaults::pauseAndResume),
    RESUME_WITHOUT_LEADER(MaintenanceFaults::resumeWithoutLeader),
    FORCED_RECOVERY(MaintenanceFaults::forceRecovery),
    LOSSY_RECOVERY(LossyRecovery::loseAddedFeeder);

    @FunctionalInterface
    private interface Procedure {
        void run(Target target) throws IOException, InterruptedException;
    }

    @SuppressWarnings("ImmutableEnumChecker") // The procedures have no state.
    private final Procedure procedure;

    Fault(Procedure procedure) {
        this.procedure = procedure;
    }

    /** Returns whether the fault affects all cells. Other faults run in several cells at once. */
    boolean isClusterWide() {
        return this == RESTART_ALL
                || this == PAUSE_CLUSTER
                || this == RESUME_WITHOUT_LEADER
                || needsTwoCells()
                || needsSpare();
    }

    /** Returns whether no command may wait longer than the failover limit during this fault. */
    public boolean hasFailoverLimit() {
        return this == KILL_LEADER || this == SLOW_WRITES;
    }

    private boolean needsTwoCells() {
        return this == CUT_PARENTS || this == LOSSY_RECOVERY;
    }

    private boolean needsSpare() {
        return this == REPLACE_ALL_IN_TURN || this == CRASH_DURING_DRAIN;
    }

    /** A cluster refuses a backup while markets move. */
    public boolean isApplicable(int nodeCount, boolean movesMarkets) {
        if (this == BACKUP_WITHOUT_LEADER) {
            return !movesMarkets;
        }
        if (needsSpare()) {
            return nodeCount % CellLayout.CELL_SIZE > 0;
        }
        return !needsTwoCells() || nodeCount >= 2 * CellLayout.CELL_SIZE;
    }

    void injectInto(Target target) throws IOException, InterruptedException {
        procedure.run(target);
    }
}
