package org.gridmarket.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ForkJoinPool;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.order.EventType;
import org.junit.jupiter.api.Test;

/**
 * Runs {@link FaultSimulation} for a range of seeds. To choose the range, or to repeat one failing seed:
 *
 * <pre>
 * mvn -pl gridmarket-core -am test -Dtest=FaultSimulationTest -DfirstSeed=1 -DseedCount=100000 -DthreadCount=10
 * </pre>
 */
class FaultSimulationTest {
    @Test
    void invariantsHoldForEverySeed() throws Exception {
        checkSeeds(RandomWorkload.Profile.STANDARD, 300);
    }

    @Test
    void invariantsHoldWithMinimumPowers() throws Exception {
        checkSeeds(RandomWorkload.Profile.MINIMUM_POWER, 100);
    }

    @Test
    void invariantsHoldWithTightLimits() throws Exception {
        checkSeeds(RandomWorkload.Profile.TIGHT, 100);
    }

    @Test
    void invariantsHoldWithBaseLoadAboveLimits() throws Exception {
        checkSeeds(RandomWorkload.Profile.OVERLOAD, 200);
    }

    @Test
    void invariantsHoldOverSeveralDaysOfTheDefaultPolicy() {
        assertThat(LongStream.of(3, 4, 5, 6)
                        .filter(seed -> runAndCheckDays(seed).getAddedOrderCount() > 0))
                .as("seeds whose random orders stay below the demand cap")
                .hasSizeLessThanOrEqualTo(1);
    }

    private static MultiDaySimulation runAndCheckDays(long seed) {
        MultiDaySimulation simulation = new MultiDaySimulation(seed);

        assertThatCode(simulation::runDays).as("seed %d", seed).doesNotThrowAnyException();

        assertThat(simulation.getExplanations())
                .as("seed %d", seed)
                .anyMatch(explanation -> explanation.homeShortfallPpm() > 0, "has a shortfall")
                .anyMatch(MultiDaySimulation::isCapped, "is capped");
        return simulation;
    }

    private static void checkSeeds(RandomWorkload.Profile profile, long defaultSeedCount) throws Exception {
        long firstSeed = Long.getLong("firstSeed", 1);
        long seedCount = Long.getLong("seedCount", defaultSeedCount);
        Map<Long, Throwable> failuresBySeed = new ConcurrentSkipListMap<>();
        Map<EventType, Long> eventCounts = new ConcurrentSkipListMap<>();

        LongConsumer runSeed = seed -> {
            try {
                FaultSimulation simulation = new FaultSimulation(seed, profile);
                simulation.runSteps();
                simulation.getGrid().getEvents().forEach(event -> eventCounts.merge(event.type(), 1L, Long::sum));
            } catch (AssertionError | RuntimeException failure) {
                failuresBySeed.put(seed, failure);
            }
        };
        ForkJoinPool pool = new ForkJoinPool(Integer.getInteger("threadCount", 2));
        pool.submit(() -> LongStream.range(firstSeed, firstSeed + seedCount)
                        .parallel()
                        .forEach(runSeed))
                .get();
        pool.shutdown();

        System.out.println(seedCount + " " + profile + " seeds, events: " + eventCounts);
        failuresBySeed.forEach((seed, failure) -> System.out.println("seed " + seed + ": " + failure));
        failuresBySeed.entrySet().stream().findFirst().ifPresent(first -> {
            throw new AssertionError(
                    failuresBySeed.size() + " seeds failed; the first is seed " + first.getKey() + ": "
                            + first.getValue().getMessage(),
                    first.getValue());
        });
        if (seedCount >= 300) {
            assertThat(eventCounts).as("event types that the workload reaches").containsOnlyKeys(EventType.values());
        }
    }

    @Test
    void sameSeedGivesSameEvents() {
        assertThat(simulateEvents(1)).isEqualTo(simulateEvents(1)).isNotEqualTo(simulateEvents(2));
    }

    private static List<RecordedEvent> simulateEvents(long seed) {
        FaultSimulation simulation = new FaultSimulation(seed);
        simulation.runSteps();
        return simulation.getGrid().getEvents();
    }
}
