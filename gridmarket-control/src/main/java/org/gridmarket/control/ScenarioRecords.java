package org.gridmarket.control;

import java.time.Instant;
import java.util.List;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.protocol.control.FleetRun;
import org.gridmarket.protocol.control.Load;

/** The rules by which the control state remembers supply files and fleet runs. Each method plans a change as those of {@link ControlChanges} do. */
final class ScenarioRecords {
    private static final int MAX_SUPPLY_FILE_COUNT = 1024;
    private static final int MAX_FLEET_RUN_COUNT = 1024;

    private ScenarioRecords() {}

    static ControlChange registerSupplyFile(ControlView view, long contentHash) {
        Load load = view.getState().getLoad();
        if (load.getSupplyFileHashesList().contains(contentHash)) {
            return ControlChanges.NONE;
        }
        List<Long> hashes = load.getSupplyFileHashesList();
        return ControlChanges.startChange(view)
                .setLoad(load.toBuilder()
                        .clearSupplyFileHashes()
                        .addAllSupplyFileHashes(
                                hashes.subList(hashes.size() < MAX_SUPPLY_FILE_COUNT ? 0 : 1, hashes.size()))
                        .addSupplyFileHashes(contentHash))
                .build();
    }

    /** Extends the stored run with the same id and files, or replaces one that has ended before the first row of {@code run}. */
    static ControlChange recordFleetRun(ControlView view, FleetRun run) {
        InputBounds.checkId("run id", run.getId());
        Load.Builder load = view.getState().getLoad().toBuilder();
        int index =
                load.getFleetRunsList().stream().map(FleetRun::getId).toList().indexOf(run.getId());
        if (index < 0) {
            if (load.getFleetRunsCount() == MAX_FLEET_RUN_COUNT) {
                load.removeFleetRuns(0);
            }
            return ControlChanges.startChange(view)
                    .setLoad(load.addFleetRuns(run))
                    .build();
        }
        FleetRun stored = load.getFleetRuns(index);
        if (stored.getContentHash() == run.getContentHash()) {
            // Another partition's shards may be behind those of the first.
            FleetRun extended = stored.toBuilder()
                    .setStartMillis(Math.min(stored.getStartMillis(), run.getStartMillis()))
                    .setProgressMillis(Math.max(stored.getProgressMillis(), run.getProgressMillis()))
                    .build();
            if (extended.equals(stored)) {
                return ControlChanges.NONE;
            }
            load.setFleetRuns(index, extended);
        } else if (run.getFirstRowMillis() > stored.getProgressMillis()) {
            load.setFleetRuns(index, run);
        } else {
            throw new InvalidInputException("orders.csv or events.csv differs from the files of run '" + run.getId()
                    + "', which may have sent its rows up to " + Instant.ofEpochMilli(stored.getProgressMillis())
                    + "; restore those files to continue that run, keep only later rows, or give another --run-id to"
                    + " send every row as new");
        }
        return ControlChanges.startChange(view).setLoad(load).build();
    }
}
