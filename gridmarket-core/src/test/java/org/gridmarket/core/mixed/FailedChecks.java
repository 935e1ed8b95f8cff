package org.gridmarket.core.mixed;

import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;

/** Lists the checks that the first seeds fail, for a test that loads this class beside a faulty engine. */
public final class FailedChecks implements Callable<List<String>> {
    private static final int SEED_COUNT = 20;

    @Override
    public List<String> call() {
        return LongStream.rangeClosed(1, SEED_COUNT)
                .mapToObj(seed -> new MixedSimulation(seed, Set.of(), false).runPhases())
                .flatMap(findings -> findings.getViolationsByKind().keySet().stream())
                .toList();
    }
}
