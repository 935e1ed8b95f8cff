package org.gridmarket.shard.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.shard.TestGrid.FAR_SHARD;
import static org.gridmarket.shard.TestGrid.ROOT_SHARD;

import java.util.List;
import java.util.Map;
import org.gridmarket.core.audit.Check;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.view.ChangeStatus;
import org.gridmarket.shard.TestGrid;
import org.junit.jupiter.api.Test;

/** Shard 1 releases the root's headroom, and shard 2, whose clock lags, sells it at an earlier market time. */
class FlowMergerTest {
    private static final long SLOT_START_MILLIS = TestGrid.START_MILLIS + TestGrid.SLOT_MILLIS;
    private static final long RELEASE_INDEX = 3;

    @Test
    void acceptsASaleThatTheReleaseCaused() {
        assertThat(countOverloads(RELEASE_INDEX)).isZero();
    }

    @Test
    void findsASaleThatDidNotWaitForTheRelease() {
        assertThat(countOverloads(RELEASE_INDEX - 1)).isEqualTo(1);
    }

    @Test
    void onlyABackupMayEndBeforeAnEntryThatAnotherShardDependsOn() {
        assertThat(mergeLogs(RELEASE_INDEX + 1, false).getCount(Check.REPLICA_LOGS))
                .isEqualTo(1);
        assertThat(mergeLogs(RELEASE_INDEX + 1, true).listExamples()).isEmpty();
        assertThat(mergeLogs(RELEASE_INDEX - 1, true).getCount(Check.LIMITS)).isEqualTo(1);
    }

    @Test
    void findsAnOverloadSoonAfterARecoveryButNotDuringIt() {
        assertThat(countOverloadsAfterRecovery(true)).isZero();
        assertThat(countOverloadsAfterRecovery(false)).isPositive();
    }

    /** Two feeders overload the root in the running slot, until one is curtailed. */
    private static long countOverloadsAfterRecovery(boolean isRecovering) {
        Violations violations = new Violations();
        FlowMerger merger = new FlowMerger(TestGrid.SHARD_IDS, violations);
        for (int shardId : TestGrid.SHARD_IDS) {
            FlowStep setup = new FlowStep();
            setup.operations.addAll(TestGrid.listSetupOperations(shardId));
            merger.getInput(shardId).add(setup);
        }
        merger.getInput(FAR_SHARD).setRecoveryMillis(SLOT_START_MILLIS + 1000);
        merger.getInput(ROOT_SHARD).add(createStep(2, 1000, "near", 200_000));
        FlowStep revival = createStep(2, TestGrid.SLOT_MILLIS + 1000, "far", 200_000);
        revival.isRecovering = isRecovering;
        merger.getInput(FAR_SHARD).add(revival);
        FlowStep curtailment = new FlowStep();
        curtailment.index = 3;
        curtailment.marketMillis = SLOT_START_MILLIS + 4500;
        curtailment.addChange(
                "far",
                FillKind.CURTAILMENT,
                SLOT_START_MILLIS + 5000,
                SLOT_START_MILLIS + TestGrid.SLOT_MILLIS,
                -200_000);
        merger.getInput(FAR_SHARD).add(curtailment);
        TestGrid.SHARD_IDS.forEach(shardId -> merger.getInput(shardId).end());

        merger.mergeAll();
        return violations.getCount(Check.LIMITS);
    }

    /** The feeder "far" is rated 200 kW. Its log holds only its path and its recovered events. */
    @Test
    @ExpectedFailure("no surviving entry holds the rating of a market whose creation and departure were lost")
    void findsAnOverloadOfAMarketWhoseCreationWasLost() {
        Violations violations = new Violations();
        FlowMerger merger = new FlowMerger(TestGrid.SHARD_IDS, violations);
        FlowStep setup = new FlowStep();
        setup.operations.addAll(TestGrid.listSetupOperations(ROOT_SHARD));
        merger.getInput(ROOT_SHARD).add(setup);
        FlowStep repair = createStep(2, 1000, "far", 250_000);
        repair.arrivalPaths.add(List.of("root", "far"));
        merger.getInput(FAR_SHARD).add(repair);
        TestGrid.SHARD_IDS.forEach(shardId -> merger.getInput(shardId).end());

        merger.mergeAll();

        assertThat(violations.listExamples())
                .anyMatch(example -> example.contains("'far'") && example.contains("250000 W"));
    }

    @Test
    void findsAChangeThatStaysPending() {
        Violations violations = new Violations();
        FlowMerger merger = new FlowMerger(List.of(ROOT_SHARD), violations);
        for (int index = 0; index <= PendingAudit.MAX_SAMPLE_COUNT; index++) {
            FlowStep step = new FlowStep();
            step.pendingSample =
                    new PendingAudit.Sample(0, true, Map.of("near", new ChangeStatus(2, 1, 0, List.of())), List.of());
            merger.getInput(ROOT_SHARD).add(step);
        }
        merger.getInput(ROOT_SHARD).end();

        merger.mergeAll();

        assertThat(violations.getCount(Check.PENDING_CHANGES)).isEqualTo(1);
    }

    private static long countOverloads(long sourceIndexOfSale) {
        return mergeLogs(sourceIndexOfSale, false).getCount(Check.LIMITS);
    }

    private static Violations mergeLogs(long sourceIndexOfSale, boolean isBackup) {
        Violations violations = new Violations();
        FlowMerger merger = new FlowMerger(TestGrid.SHARD_IDS, violations);
        for (int shardId : TestGrid.SHARD_IDS) {
            FlowStep setup = new FlowStep();
            setup.operations.addAll(TestGrid.listSetupOperations(shardId));
            merger.getInput(shardId).setBackup(isBackup);
            merger.getInput(shardId).add(setup);
        }
        merger.getInput(ROOT_SHARD).add(createStep(2, 1000, "near", 200_000));
        merger.getInput(ROOT_SHARD).add(createStep(RELEASE_INDEX, 9000, "near", -200_000));
        FlowStep sale = createStep(2, 5000, "far", 200_000);
        sale.sourceIndexesByShardId.put(ROOT_SHARD, sourceIndexOfSale);
        merger.getInput(FAR_SHARD).add(sale);
        TestGrid.SHARD_IDS.forEach(shardId -> merger.getInput(shardId).end());

        merger.mergeAll();
        return violations;
    }

    private static FlowStep createStep(long index, long elapsedMillis, String feederId, long powerWatts) {
        FlowStep step = new FlowStep();
        step.index = index;
        step.marketMillis = TestGrid.START_MILLIS + elapsedMillis;
        step.addChange(
                feederId, FillKind.FILL, SLOT_START_MILLIS, SLOT_START_MILLIS + TestGrid.SLOT_MILLIS, powerWatts);
        return step;
    }
}
