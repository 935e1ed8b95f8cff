package org.gridmarket.core.mixed;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The findings of a range of seeds. Its {@link #main} takes the same system properties as {@link MixedSimulationTest}. */
public final class SeedReport {
    private static final int EXAMPLE_COUNT = 3;
    private static final int LISTED_SEED_COUNT = 30;

    private final Map<String, NavigableMap<Long, String>> violationsByKind = new TreeMap<>();
    private final Map<String, Long> countsByName = new TreeMap<>();
    private long seedCount;

    private SeedReport() {}

    public static void main(String[] arguments) {
        SeedReport report = runConfiguredSeeds(1000);
        System.out.println(report);
        System.exit(report.violationsByKind.isEmpty() ? 0 : 1);
    }

    /** Runs the seeds that the system properties select. One seed alone is traced. */
    static SeedReport runConfiguredSeeds(long defaultSeedCount) {
        long firstSeed = Long.getLong("firstSeed", 1);
        long seedCount = Long.getLong("seedCount", defaultSeedCount);
        Set<Feature> enabledFeatures = readFeatures("enabledFeatures");
        Set<Feature> disabledFeatures = readFeatures("disabledFeatures");
        SeedReport report = new SeedReport();
        ForkJoinPool pool = new ForkJoinPool(Integer.getInteger("threadCount", 2));
        try {
            pool.submit(() -> LongStream.range(firstSeed, firstSeed + seedCount)
                            .parallel()
                            .forEach(seed -> report.addFindings(
                                    seed,
                                    new MixedSimulation(seed, enabledFeatures, disabledFeatures, seedCount == 1)
                                            .runPhases())))
                    .join();
        } finally {
            pool.shutdown();
        }
        return report;
    }

    private static Set<Feature> readFeatures(String propertyName) {
        return Stream.of(System.getProperty(propertyName, "").split(",", -1))
                .filter(name -> !name.isEmpty())
                .map(Feature::valueOf)
                .collect(Collectors.toSet());
    }

    private synchronized void addFindings(long seed, Findings findings) {
        seedCount++;
        findings.listCounts().forEach((name, count) -> countsByName.merge(name, count, Long::sum));
        findings.getViolationsByKind()
                .forEach((kind, description) -> violationsByKind
                        .computeIfAbsent(kind, key -> new TreeMap<>())
                        .put(seed, description));
    }

    long getSeedCount() {
        return seedCount;
    }

    Map<String, NavigableMap<Long, String>> getViolationsByKind() {
        return violationsByKind;
    }

    Map<String, Long> getCountsByName() {
        return countsByName;
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder(seedCount + " seeds exercised " + countsByName + "\n");
        violationsByKind.forEach((kind, descriptionsBySeed) -> {
            text.append("%s fails in %d seeds, first %s\n"
                    .formatted(
                            kind,
                            descriptionsBySeed.size(),
                            descriptionsBySeed.keySet().stream()
                                    .limit(LISTED_SEED_COUNT)
                                    .toList()));
            descriptionsBySeed.entrySet().stream()
                    .limit(EXAMPLE_COUNT)
                    .forEach(entry -> text.append("    seed " + entry.getKey() + ": " + entry.getValue() + "\n"));
        });
        return text.toString();
    }
}
