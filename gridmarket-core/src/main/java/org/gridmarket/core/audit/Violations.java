package org.gridmarket.core.audit;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Counts the violations of each {@link Check} and keeps the first few descriptions. It is thread-safe. */
public final class Violations {
    private static final int MAX_EXAMPLES_PER_CHECK = 5;

    private final Map<Check, Long> counts = new EnumMap<>(Check.class);
    private final Map<Check, List<String>> examples = new EnumMap<>(Check.class);
    private final Consumer<String> exampleListener;

    public Violations() {
        this(example -> {});
    }

    /** Creates counts that pass each kept description, after the name of its check, to {@code exampleListener} at once. */
    public Violations(Consumer<String> exampleListener) {
        this.exampleListener = exampleListener;
    }

    public synchronized void add(Check check, String description) {
        if (counts.merge(check, 1L, Long::sum) <= MAX_EXAMPLES_PER_CHECK) {
            examples.computeIfAbsent(check, key -> new ArrayList<>()).add(description);
            exampleListener.accept(check + ": " + description);
        }
    }

    public synchronized long getCount(Check check) {
        return counts.getOrDefault(check, 0L);
    }

    public synchronized long getTotalCount() {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }

    public synchronized List<String> listExamples(Check check) {
        return List.copyOf(examples.getOrDefault(check, List.of()));
    }

    public synchronized List<String> listExamples() {
        return examples.values().stream().flatMap(List::stream).toList();
    }
}
