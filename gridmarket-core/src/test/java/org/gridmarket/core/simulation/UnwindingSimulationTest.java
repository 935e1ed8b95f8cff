package org.gridmarket.core.simulation;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;

class UnwindingSimulationTest {
    static final int SEED_COUNT = Integer.getInteger("seedCount", 300);

    @Test
    void everyDeratingFinishesAndEveryCancelledFillIsReleased() {
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            assertThatCode(new UnwindingSimulation(seed)::runSteps)
                    .as("seed %d", seed)
                    .doesNotThrowAnyException();
        }
    }
}
