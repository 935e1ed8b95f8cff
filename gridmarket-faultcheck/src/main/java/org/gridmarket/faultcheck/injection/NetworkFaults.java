package org.gridmarket.faultcheck.injection;

import java.io.IOException;
import java.util.List;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.faultcheck.history.Availability;
import org.gridmarket.faultcheck.history.Promise;

/** Partitions between nodes. Clients still reach every node, so a deposed leader has the chance to answer them. */
final class NetworkFaults {
    private NetworkFaults() {}

    static void isolateLeader(Target target) throws InterruptedException {
        target.isolateNode(target.getLeader());
        holdPartition(target);
    }

    static void blockLeaderOutput(Target target) throws InterruptedException {
        target.cluster()
                .getNetwork()
                .blockLinks(List.of(target.getLeader().getId()), target.listOtherIds(target.getLeader()));
        holdPartition(target);
    }

    static void blockLeaderInput(Target target) throws InterruptedException {
        target.cluster()
                .getNetwork()
                .blockLinks(
                        target.listOtherIds(target.getLeader()),
                        List.of(target.getLeader().getId()));
        holdPartition(target);
    }

    /** Two nodes lose each other, and both still reach the third. */
    static void cutOneLink(Target target) throws InterruptedException {
        target.cluster()
                .getNetwork()
                .blockBothWays(target.nodeIds().subList(0, 1), target.nodeIds().subList(1, 2));
        holdPartition(target);
    }

    private static void holdPartition(Target target) throws InterruptedException {
        target.sleepBetween(1500, 5000);
        target.awaitDecisions();
        target.healNetwork();
    }

    static void closeConnections(Target target) throws IOException, InterruptedException {
        for (int count = 0; count < 10; count++) {
            target.cluster().getNetwork().closeConnections(target.getLeader().getId());
            target.sleepBetween(0, 400);
        }
    }

    /** Cuts one cell off from all others, and with it some markets from their parents. Every shard keeps its majority. */
    static void cutParents(Target target) throws InterruptedException {
        List<String> nodeIds = target.nodeIds();
        Availability availability = new Availability();
        target.observer().recorder().addListener(availability);
        target.cluster()
                .getNetwork()
                .blockBothWays(
                        nodeIds.subList(0, CellLayout.CELL_SIZE),
                        nodeIds.subList(CellLayout.CELL_SIZE, nodeIds.size()));
        target.sleepBetween(8000, 12_000);
        target.observer().recorder().removeListener(availability);
        target.healNetwork();
        String counts = "cut-off feeders filled " + availability.getCutOffFillCount() + " orders and queued "
                + availability.getCutOffQueuedCount();
        target.writeNote(counts);
        target.observer()
                .findings()
                .checkThat(
                        Promise.CUT_OFF_TRADING,
                        Math.min(availability.getCutOffFillCount(), availability.getCutOffQueuedCount()) > 0,
                        () -> counts);
    }
}
