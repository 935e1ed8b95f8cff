package org.gridmarket.faultcheck.history;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.gridmarket.core.audit.Violations;

/** Counts the assertions made for each promise, and keeps the first violations. Thread-safe. */
public final class Findings {
    private static final int MAX_EXAMPLES_PER_PROMISE = 5;

    private final long[] assertionCounts = new long[Promise.values().length];
    private final long[] violationCounts = new long[Promise.values().length];
    private final Map<Promise, List<String>> examples = new EnumMap<>(Promise.class);

    /** Records a violation of {@code promise} unless {@code condition} holds. */
    public synchronized void checkThat(Promise promise, boolean condition, Supplier<String> description) {
        if (condition) {
            addPass(promise);
        } else {
            addViolation(promise, description.get());
        }
    }

    public synchronized void addPass(Promise promise) {
        assertionCounts[promise.ordinal()]++;
    }

    public synchronized void addViolation(Promise promise, String description) {
        assertionCounts[promise.ordinal()]++;
        if (++violationCounts[promise.ordinal()] <= MAX_EXAMPLES_PER_PROMISE) {
            examples.computeIfAbsent(promise, key -> new ArrayList<>()).add(description);
        }
    }

    /** Records an audit of {@code promise} that made {@code assertionCount} assertions. */
    synchronized void addAudit(Promise promise, long assertionCount, Violations violations) {
        List<String> descriptions = violations.listExamples();
        descriptions.forEach(description -> addViolation(promise, description));
        assertionCounts[promise.ordinal()] += assertionCount - descriptions.size();
        violationCounts[promise.ordinal()] += violations.getTotalCount() - descriptions.size();
    }

    public synchronized Set<Promise> getViolatedPromises() {
        return Set.copyOf(examples.keySet());
    }

    public synchronized boolean isClean() {
        return examples.isEmpty();
    }

    /** Returns one line for each promise, followed by its examples. A promise with no assertion is not "ok". */
    public synchronized List<String> formatLines() {
        List<String> lines = new ArrayList<>();
        for (Promise promise : Promise.values()) {
            long assertionCount = assertionCounts[promise.ordinal()];
            long violationCount = violationCounts[promise.ordinal()];
            String verdict = violationCount > 0 ? "FAIL" : assertionCount > 0 ? "ok" : "-";
            lines.add(String.format(
                    Locale.ROOT,
                    "  %-4s  %s: %s (%,d assertions, %,d violations)",
                    verdict,
                    promise,
                    promise.getDescription(),
                    assertionCount,
                    violationCount));
            examples.getOrDefault(promise, List.of()).forEach(example -> lines.add("          " + example));
        }
        return lines;
    }
}
