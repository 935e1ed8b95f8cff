package org.gridmarket.faultcheck.injection;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.gridmarket.client.Futures;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.protocol.control.MaintenanceGrpc;
import org.gridmarket.protocol.control.NodeReference;
import org.gridmarket.server.launcher.ClusterBackup;
import org.gridmarket.server.launcher.ClusterException;
import org.gridmarket.server.launcher.ClusterMaintenance;
import org.gridmarket.server.launcher.ClusterMonitor;

/** Crashes that lead to, or interrupt, a change of membership, a backup, a pause or a forced recovery. */
final class MaintenanceFaults {
    private static final int REPLACEMENT_DELAY_SECONDS = 3;
    private static final int MAX_PAUSE_ATTEMPTS = 20;

    private MaintenanceFaults() {}

    /** Kills each node of a cell until a spare has replaced it. It returns as the next spare, with or without its old data. */
    static void replaceAllInTurn(Target target) throws IOException, InterruptedException {
        ClusterMaintenance maintenance =
                new ClusterMaintenance(target.observer().client());
        for (NodeProcess node : target.listNodes().subList(0, CellLayout.CELL_SIZE)) {
            maintenance.setReplacementDelay(REPLACEMENT_DELAY_SECONDS);
            node.killProcess();
            target.observer().awaitSpare(node.getId());
            maintenance.setReplacementDelay(0);
            if (target.random().nextBoolean()) {
                node.getDisk().eraseFiles();
            }
            node.startProcess();
            target.observer().awaitServing(node);
            target.observer().awaitHealthy(target.nodeIds());
        }
    }

    static void crashDuringDrain(Target target) throws IOException, InterruptedException {
        String nodeId = target.getLeader().getId();
        Futures.await(target.observer()
                .client()
                .callAnyNode(
                        MaintenanceGrpc.getDrainNodeMethod(),
                        NodeReference.newBuilder().setNodeId(nodeId).build()));
        target.sleepBetween(0, 2500);
        ProcessFaults.cutPower(target);
        target.observer().awaitSpare(nodeId);
    }

    /** The backup must succeed with one node down. */
    static void backUpWithoutLeader(Target target) throws IOException, InterruptedException {
        target.getLeader().killProcess();
        target.awaitDecisions();
        Path directory = target.getLeader().getLogFile().resolveSibling("backup");
        new ClusterBackup(directory)
                .writeBackup(new ClusterMaintenance(target.observer().client()));
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        target.getLeader().startProcess();
    }

    static void pauseAndResume(Target target) throws InterruptedException {
        ClusterMaintenance maintenance = pauseCluster(target);
        target.sleepBetween(0, 2000);
        maintenance.resumeCluster();
    }

    /** A node misses the resume under SIGSTOP, and then gets its leadership back. */
    static void resumeWithoutLeader(Target target) throws IOException, InterruptedException {
        ClusterMaintenance maintenance = pauseCluster(target);
        target.getLeader().pauseProcess();
        maintenance.resumeCluster();
        target.awaitDecisions();
        target.getLeader().resumeProcess();
        new ClusterMonitor(target.observer().client(), () -> {}).awaitHealthy();
    }

    /** A cluster refuses to pause while a shard waits for anything, such as the latest parameter change. */
    private static ClusterMaintenance pauseCluster(Target target) throws InterruptedException {
        ClusterMaintenance maintenance =
                new ClusterMaintenance(target.observer().client());
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                maintenance.pauseCluster();
                return maintenance;
            } catch (ClusterException e) {
                if (attemptCount == MAX_PAUSE_ATTEMPTS
                        || !String.valueOf(e.getMessage()).contains("cannot pause")) {
                    throw e;
                }
                target.observer().awaitHealthy(target.nodeIds());
            }
        }
    }

    /**
     * Two nodes of a cell lose their disks in turn. After the first loss, each commit needs the survivor, so the recovery
     * must keep everything that was acknowledged.
     */
    static void forceRecovery(Target target) throws IOException, InterruptedException {
        target.getLeader().killProcess();
        target.awaitDecisions();
        target.sleepBetween(2000, 3000);
        NodeProcess.killProcesses(target.listNodes());
        recoverCell(target.cluster(), Lists.reverse(target.listNodes()));
    }

    /** Forces a recovery from the first of the stopped nodes {@code cell}, starts the others with empty disks, and confirms it. */
    static void recoverCell(FaultCluster cluster, List<NodeProcess> cell) throws IOException, InterruptedException {
        cluster.forceRecovery(cell.get(0));
        cell.get(0).startProcess();
        for (NodeProcess node : cell.subList(1, cell.size())) {
            node.getDisk().eraseFiles();
            node.startProcess();
        }
        cluster.confirmRecovery(cell.get(0));
    }
}
