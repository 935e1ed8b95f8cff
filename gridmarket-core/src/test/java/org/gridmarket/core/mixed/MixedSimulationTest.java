package org.gridmarket.core.mixed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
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

    private static final List<String> OPEN_KINDS = Stream.of(
                    Check.SOLVENCY,
                    Check.LEVEL_ORDER,
                    Check.PROGRESS,
                    Check.PROGRESS_AT_LIMIT_PRICE,
                    Check.PROGRESS_BY_NETTING)
            .map(Check::name)
            .toList();

    private static SeedReport report;

    @BeforeAll
    static void runSeeds() {
        report = SeedReport.runConfiguredSeeds(DEFAULT_SEED_COUNT);
        System.out.println(report);
    }

    @Test
    void otherChecksHoldForEverySeed() {
        assertThat(report.getViolationsByKind().keySet()).as("failed checks").isSubsetOf(OPEN_KINDS);
    }

    @Test
    void openChecksHoldForEverySeed() {
        assertThat(report.getViolationsByKind().keySet()).as("failed checks").doesNotContainAnyElementsOf(OPEN_KINDS);
    }

    @Test
    void workloadExercisesEveryCheck() {
        assumeTrue(report.getSeedCount() >= DEFAULT_SEED_COUNT && System.getProperty("disabledFeatures") == null);

        assertThat(report.getCountsByName())
                .containsKeys("fills with a relief premium", "recoveries from a snapshot")
                .allSatisfy((name, count) -> assertThat(count).as(name).isPositive());
    }

    @Test
    void sameSeedGivesSameCounts() {
        assertThat(simulateCounts(1)).isEqualTo(simulateCounts(1)).isNotEqualTo(simulateCounts(2));
    }

    private static Object simulateCounts(long seed) {
        return new MixedSimulation(seed, Set.of(), false).runPhases().listCounts();
    }
}
