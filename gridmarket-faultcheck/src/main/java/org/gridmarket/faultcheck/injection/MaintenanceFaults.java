package org.gridmarket.faultcheck.injection;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Path;
import org.gridmarket.client.Futures;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.protocol.control.MaintenanceGrpc;
import org.gridmarket.protocol.control.NodeReference;
import org.gridmarket.server.launcher.ClusterBackup;
import org.gridmarket.server.launcher.ClusterMaintenance;

/** Crashes that lead to, or interrupt, a change of membership or a backup. */
final class MaintenanceFaults {
    private static final int REPLACEMENT_DELAY_SECONDS = 3;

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
}
