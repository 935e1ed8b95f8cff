package org.gridmarket.core.mixed;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The result of one seed: the first violation of each kind, and how often each check and feature was exercised. */
final class Findings {
    private final Map<String, String> violationsByKind = new LinkedHashMap<>();
    private final Map<String, Long> countsByName = new TreeMap<>();
    private final long[] checkCounts = new long[Check.values().length];
    private final boolean tracing;
    private Supplier<String> clock = () -> "";

    Findings(boolean tracing) {
        this.tracing = tracing;
    }

    void setClock(Supplier<String> clock) {
        this.clock = clock;
    }

    /** Records a violation unless {@code condition} holds. The run continues, so that one violation hides no other kind. */
    void require(Check check, boolean condition, Supplier<String> description) {
        checkCounts[check.ordinal()]++;
        if (!condition && !hasFailed(check)) {
            addViolation(check.name(), description.get());
        }
    }

    void addViolation(String kind, String description) {
        violationsByKind.putIfAbsent(kind, clock.get() + " " + description);
        trace(() -> "VIOLATION " + kind + ": " + description);
    }

    boolean hasFailed(Check check) {
        return violationsByKind.containsKey(check.name());
    }

    void addCount(String name) {
        countsByName.merge(name, 1L, Long::sum);
    }

    void trace(Supplier<String> line) {
        if (tracing) {
            System.out.println(clock.get() + " " + line.get());
        }
    }

    Map<String, String> getViolationsByKind() {
        return violationsByKind;
    }

    Map<String, Long> listCounts() {
        Map<String, Long> counts = new TreeMap<>(countsByName);
        for (Check check : Check.values()) {
            counts.put(check.name(), checkCounts[check.ordinal()]);
        }
        return counts;
    }
}
