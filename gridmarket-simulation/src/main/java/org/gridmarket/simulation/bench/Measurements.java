package org.gridmarket.simulation.bench;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The raw results of some clients, in a form that merges without loss.
 *
 * @param seconds one period per second from the start of the warm-up
 */
record Measurements(List<Period> seconds, Map<Total, Long> totals, List<String> violationExamples) {
    static Measurements merge(List<Measurements> parts) {
        List<Period> seconds = IntStream.range(0, parts.get(0).seconds().size())
                .mapToObj(second -> Period.sum(
                        parts.stream().map(part -> part.seconds().get(second)).toList()))
                .toList();
        Map<Total, Long> totals = new EnumMap<>(Total.class);
        parts.forEach(part -> part.totals().forEach((total, value) -> total.addTo(totals, value)));
        return new Measurements(
                seconds,
                totals,
                parts.stream()
                        .flatMap(part -> part.violationExamples().stream())
                        .toList());
    }

    long getTotal(Total total) {
        return totals.getOrDefault(total, 0L);
    }
}
