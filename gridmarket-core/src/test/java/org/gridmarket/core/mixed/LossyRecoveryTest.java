package org.gridmarket.core.mixed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The system properties {@code firstSeed} and {@code seedCount} select other seeds. */
class LossyRecoveryTest {
    @Test
    void oldParentResellsNothingAfterARepeatedSwitch() {
        assertThat(new LossyRecoverySimulation(1402).runRecoveries()).containsKey("lost switches");
    }

    @Test
    void realNetworkFitsItsLimitsAndTradesAgain() {
        long firstSeed = Long.getLong("firstSeed", 1);
        Map<String, Long> countsByName = new TreeMap<>();
        Map<Long, String> failuresBySeed = new TreeMap<>();
        for (long seed = firstSeed; seed < firstSeed + Long.getLong("seedCount", 100); seed++) {
            LossyRecoverySimulation simulation = new LossyRecoverySimulation(seed);
            try {
                simulation.runRecoveries().forEach((name, count) -> countsByName.merge(name, count, Long::sum));
            } catch (AssertionError | RuntimeException failure) {
                System.out.println("Seed " + seed + ":\n" + simulation.describeRun());
                failuresBySeed.put(seed, failure.toString().replaceAll("\\s+", " "));
            }
        }

        assertThat(failuresBySeed).isEmpty();
        assertThat(countsByName)
                .containsOnlyKeys("lost fills", "revived fills", "lost substations", "lost feeders", "lost switches");
    }
}
