package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.fixture.RecordingOutput;
import org.gridmarket.core.fixture.Snapshots;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.simulation.RandomChoices;
import org.gridmarket.core.simulation.RandomWorkload;
import org.junit.jupiter.api.Test;

class DeterminismPropertiesTest {
    /** A random tree with its own source of random input. Two with the same seed receive the same input. */
    private static final class RandomRun {
        final RandomChoices random;
        final RandomWorkload workload;
        final TestGrid grid;

        RandomRun(long seed, int maxShardCount) {
            random = new RandomChoices(seed);
            workload = new RandomWorkload(random, maxShardCount);
            grid = workload.getGrid();
        }

        MarketShard getEngine() {
            return grid.getShards().get(0).getEngine();
        }

        void runSteps(int stepCount) {
            for (int step = 0; step < stepCount; step++) {
                switch (random.drawInt(0, 15)) {
                    case 0, 1 -> workload.applyOperation();
                    case 2 -> grid.advanceClocks(random.drawInt(0, 1_800_000), 0);
                    case 3 ->
                        grid.moveMarket(
                                random.chooseElement(grid.listMarketIds()), random.chooseElement(grid.getShards()));
                    case 4, 5, 6, 7, 8 -> grid.runTicks(1);
                    default -> workload.submitCommand();
                }
            }
        }

        /** Lets up to five minutes pass, then issues every quote version that a command can name. */
        void passTime(boolean skippingIdleTicks) {
            for (int tick = random.chooseInt(0, 10, 1200); tick >= -6; tick--) {
                grid.advanceClocks(MarketShard.TICK_MILLIS, MarketShard.TICK_MILLIS);
                if (!skippingIdleTicks || tick <= 0 || getEngine().getIdleUntilMillis() <= grid.getMarketMillis()) {
                    grid.applyInput(grid.getShards().get(0), MarketShard::tick);
                }
            }
        }

        List<List<Object>> listScheduleChanges() {
            return grid.getEvents().stream()
                    .map(event -> List.of(event.deviceId(), event.type(), event.changes()))
                    .toList();
        }
    }

    @Property(tries = 30, seed = "7", shrinking = ShrinkingMode.OFF)
    void shardThatIsRestoredAfterEveryInputEndsByteIdentical(@ForAll long seed) {
        assertUnaffected(seed, run -> run.grid.getShards().get(0).restart());
    }

    @Property(tries = 30, seed = "8", shrinking = ShrinkingMode.OFF)
    void queriesChangeNothing(@ForAll long seed) {
        assertUnaffected(seed, run -> {
            List<ByteBuffer> expected = Snapshots.takeSnapshot(run.getEngine());
            Snapshots.listViews(run.getEngine().getQueries());
            run.grid.listMarketIds().forEach(run.getEngine()::encodeMarket);
            assertThat(Snapshots.takeSnapshot(run.getEngine())).isEqualTo(expected);
        });
    }

    private static void assertUnaffected(long seed, Consumer<RandomRun> actionAfterEachStep) {
        RandomRun expected = new RandomRun(seed, 1);
        RandomRun actual = new RandomRun(seed, 1);
        for (int step = 0; step < 80; step++) {
            expected.runSteps(1);
            actual.runSteps(1);
            actionAfterEachStep.accept(actual);
        }
        assertThat(actual.grid.getEvents()).isEqualTo(expected.grid.getEvents());
        assertThat(Snapshots.takeSnapshot(actual.getEngine())).isEqualTo(Snapshots.takeSnapshot(expected.getEngine()));
    }

    @Property(tries = 200, seed = "9", shrinking = ShrinkingMode.OFF)
    void snapshotUnderInputsHoldsTheStateAtItsStart(@ForAll long seed) {
        RandomRun run = new RandomRun(seed, 2);
        run.runSteps(40);
        List<ByteBuffer> expected = Snapshots.takeSnapshot(run.getEngine());

        List<ByteBuffer> chunks = Snapshots.startSnapshot(run.getEngine());
        do {
            run.runSteps(3);
        } while (!run.getEngine().continueSnapshot(1));

        assertThat(Snapshots.takeSnapshot(MarketShard.restore(chunks, new RecordingOutput())))
                .isEqualTo(expected);
    }

    @Property(tries = 40, seed = "10", shrinking = ShrinkingMode.OFF)
    void skippingIdleTicksChangesNoFill(@ForAll long seed) {
        RandomRun expected = new RandomRun(seed, 1);
        RandomRun actual = new RandomRun(seed, 1);
        for (int round = 0; round < 20; round++) {
            expected.runSteps(5);
            expected.passTime(false);
            actual.runSteps(5);
            actual.passTime(true);
        }

        assertThat(actual.listScheduleChanges()).isEqualTo(expected.listScheduleChanges());
    }

    @Test
    void snapshotThatLacksAMarketIsRefused() {
        List<ByteBuffer> chunks = Snapshots.takeSnapshot(new RandomRun(1, 1).getEngine());

        assertThatThrownBy(() -> MarketShard.restore(chunks.subList(0, chunks.size() - 1), new RecordingOutput()))
                .isInstanceOf(InvalidInputException.class);
    }
}
