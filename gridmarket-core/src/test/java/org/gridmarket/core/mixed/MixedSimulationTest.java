package org.gridmarket.core.mixed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.junit.jupiter.api.Test;

/**
 * Runs {@link MixedSimulation} for a range of seeds. With {@code -DseedCount=1} it prints a trace, and {@code
 * -DdisabledFeatures=RELIEF,MOVES} leaves out {@link Feature}s.
 *
 * <pre>
 * mvn -pl gridmarket-core test -Dtest=MixedSimulationTest -DfirstSeed=1 -DseedCount=100000 -DthreadCount=10
 * </pre>
 */
class MixedSimulationTest {
    private static final int DEFAULT_SEED_COUNT = 200;

    @Test
    @ExpectedFailure("outages, removals, relief locks, slices and grants break the promises")
    void promisesHoldForEverySeed() {
        SeedReport report = SeedReport.runConfiguredSeeds(DEFAULT_SEED_COUNT);

        System.out.println(report);
        assertThat(report.getViolationsByKind().keySet()).as("failed checks").isEmpty();
        if (report.getSeedCount() >= DEFAULT_SEED_COUNT && System.getProperty("disabledFeatures") == null) {
            assertThat(report.getCountsByName())
                    .containsKeys(
                            "fills with a relief premium", "premiums of withdrawn orders", "recoveries from a snapshot")
                    .allSatisfy((name, count) -> assertThat(count).as(name).isPositive());
        }
    }

    @Test
    void sameSeedGivesSameCounts() {
        assertThat(simulateCounts(1)).isEqualTo(simulateCounts(1)).isNotEqualTo(simulateCounts(2));
    }

    private static Object simulateCounts(long seed) {
        return new MixedSimulation(seed, Set.of(), false).runPhases().listCounts();
    }
}
