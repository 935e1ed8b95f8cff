package org.gridmarket.core.simulation;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;

class UnwindingSimulationTest {
    @Test
    void everyDeratingFinishesAndEveryCancelledFillIsReleased() {
        for (int seed = 1; seed <= Integer.getInteger("seedCount", 300); seed++) {
            assertThatCode(new UnwindingSimulation(seed)::runSteps)
                    .as("seed %d", seed)
                    .doesNotThrowAnyException();
        }
    }
}
