package org.gridmarket.core.mixed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

/** Shards start and stop deferring work at different times. For more seeds, run {@link MixedSimulationTest} with this feature enabled. */
class UnevenLoadTest {
    private static final int SEED_COUNT = 20;

    @Test
    void everyCheckHolds() {
        for (long seed = 1; seed <= SEED_COUNT; seed++) {
            assertThat(new MixedSimulation(seed, Set.of(Feature.UNEVEN_LOAD), Set.of(), false)
                            .runPhases()
                            .getViolationsByKind())
                    .as("seed %d", seed)
                    .isEmpty();
        }
    }
}
