package org.gridmarket.faultcheck.injection;

import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.gridmarket.control.placement.CellLayout;

/** Random faults on all nodes of a cell, none of which waits for the recovery from another. One disk may be erased. */
final class OverlappingFaults {
    private static final int STEP_COUNT = 25;

    private enum Step {
        KILL,
        POWER_LOSS,
        ERASE,
        PAUSE,
        BLOCK_LINK,
        FILL_DISK,
        FAIL_SYNCS,
        DELAY_SYNCS
    }

    private final Target target;
    private boolean hasErasedDisk;

    private OverlappingFaults(Target target) {
        this.target = target;
    }

    static void injectFaults(Target target) throws IOException, InterruptedException {
        OverlappingFaults faults = new OverlappingFaults(target);
        Random random = target.random();
        for (int count = 0; count < STEP_COUNT; count++) {
            NodeProcess node = target.getNode(random.nextInt(CellLayout.CELL_SIZE));
            if (random.nextInt(5) < 2) {
                faults.applyStep(Step.values()[random.nextInt(Step.values().length)], node);
            } else {
                target.writeNote("repaired " + node.getId());
                node.removeFaults();
            }
            if (random.nextInt(5) == 0) {
                target.healNetwork();
            }
            target.sleepBetween(0, 1200);
        }
        target.healNetwork();
        for (NodeProcess node : target.listNodes()) {
            node.removeFaults();
        }
    }

    private void applyStep(Step step, NodeProcess node) throws IOException, InterruptedException {
        target.writeNote(step + " on " + node.getId());
        switch (step) {
            case KILL -> node.killProcess();
            case POWER_LOSS -> {
                node.killProcess();
                node.dropUnsyncedBytes(target.random().nextLong());
            }
            case ERASE -> {
                node.killProcess();
                if (!hasErasedDisk) {
                    hasErasedDisk = true;
                    node.getDisk().eraseFiles();
                }
            }
            case PAUSE -> node.pauseProcess();
            case BLOCK_LINK ->
                target.cluster()
                        .getNetwork()
                        .blockLinks(
                                List.of(node.getId()),
                                List.of(target.listOtherIds(node)
                                        .get(target.random().nextInt(2))));
            case FILL_DISK -> node.getShim().setValue(Shim.Setting.IS_DISK_FULL, 1);
            case FAIL_SYNCS -> node.getShim().setValue(Shim.Setting.IS_SYNC_FAILING, 1);
            case DELAY_SYNCS ->
                node.getShim()
                        .setValue(
                                Shim.Setting.SYNC_DELAY_MILLIS, target.random().nextLong(2000));
        }
    }
}
