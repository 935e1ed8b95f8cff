package org.gridmarket.core.simulation;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** In these seeds, one relief round follows another without a tick in between. A change of the rules can shift them. */
    @ParameterizedTest
    @ValueSource(longs = {10_833, 22_444})
    void reliefRoundsDoNotHoldUpARecall(long seed) {
        assertThatCode(new UnwindingSimulation(seed)::runSteps).doesNotThrowAnyException();
    }

    /** In this seed, the cut for a pledge is three links from the market that orders it, and its order can refill at once. */
    @Test
    void cutIsNotLiftedBeforeItsHeadroomHasBeenPassedOn() {
        assertThatCode(new UnwindingSimulation(150_099)::runSteps).doesNotThrowAnyException();
    }
}
