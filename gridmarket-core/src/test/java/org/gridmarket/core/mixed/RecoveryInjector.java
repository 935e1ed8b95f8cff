package org.gridmarket.core.mixed;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.fixture.Snapshots;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestShard;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.core.simulation.RandomChoices;

/**
 * Forces recoveries that lose no fill, posting or operation, so that every promise still holds. A shard without feeders returns to an
 * earlier snapshot and forgets its grants. Any other shard recovers from its present state.
 */
final class RecoveryInjector {
    private record Snapshot(List<ByteBuffer> chunks, List<SettlementRow> settlement) {}

    private final RandomChoices random;
    private final TestGrid grid;
    private final GridLedger ledger;
    private final Findings findings;
    private final Map<TestShard, Snapshot> snapshotsByShard = new HashMap<>();
    private int epoch;

    RecoveryInjector(RandomChoices random, TestGrid grid, GridLedger ledger, Findings findings) {
        this.random = random;
        this.grid = grid;
        this.ledger = ledger;
        this.findings = findings;
    }

    /** Call it after each operation or move, which a rollback must not lose. */
    void discardSnapshots() {
        snapshotsByShard.clear();
    }

    /** Takes a snapshot, or at times recovers or confirms a shard. */
    void runStep() {
        TestShard shard = random.chooseElement(grid.getShards());
        int index = grid.getShards().indexOf(shard);
        if (random.drawChance(8)) {
            Snapshot snapshot = snapshotsByShard.remove(shard);
            boolean rollsBack = snapshot != null && snapshot.settlement.equals(listSettlement(shard));
            findings.trace(() -> "RECOVERY of shard " + index + (rollsBack ? " from its snapshot" : ""));
            findings.addCount(rollsBack ? "recoveries from a snapshot" : "recoveries");
            if (rollsBack) {
                shard.rollBack(snapshot.chunks);
            }
            shard.changeLeader(0);
            epoch++;
            ledger.hasRecovery = true;
            grid.applyInput(shard, engine -> engine.beginRecovery(epoch));
        } else if (random.drawChance(30)) {
            confirmRecovery(shard);
        } else if (!snapshotsByShard.containsKey(shard)
                && ledger.nodes.stream()
                        .noneMatch(node ->
                                node.isFeeder() && grid.getShard(node.id).equals(shard))) {
            findings.trace(() -> "SNAPSHOT of shard " + index);
            snapshotsByShard.put(shard, new Snapshot(Snapshots.takeSnapshot(shard.getEngine()), listSettlement(shard)));
        }
    }

    private static List<SettlementRow> listSettlement(TestShard shard) {
        return shard.getEngine().getQueries().listSettlement(0, Slots.END_MILLIS);
    }

    void confirmRecoveries() {
        grid.getShards().forEach(this::confirmRecovery);
    }

    /** Also tells each recovered parent that it knows all its children, as a node's RecoveryReconciler does. */
    private void confirmRecovery(TestShard shard) {
        shard.getEngine()
                .getQueries()
                .listUnconfirmedParentIds()
                .forEach(id -> grid.apply(new Operation.ConfirmChildren(id)));
        Map<String, Integer> epochsByMarketId = shard.getEngine().getQueries().getUnconfirmedEpochs();
        if (!epochsByMarketId.isEmpty()) {
            findings.trace(() -> "CONFIRM " + epochsByMarketId);
            grid.applyInput(shard, engine -> engine.confirmRecovery(epochsByMarketId));
        }
    }
}
