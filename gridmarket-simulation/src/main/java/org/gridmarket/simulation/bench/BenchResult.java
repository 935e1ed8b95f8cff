package org.gridmarket.simulation.bench;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.InvalidInputException;

/** The raw results of one or more load machines of a run. */
public final class BenchResult {
    /** What all load machines of a run must agree on. */
    record Settings(int devices, int clients, long seed, Workload workload, Servers servers, int partitionCount) {}

    @JsonProperty
    final Settings settings;

    @JsonProperty
    final List<Integer> partitionNumbers;

    @JsonProperty
    final Measurements measurements;

    @JsonProperty
    final FinalState finalState;

    @JsonCreator
    BenchResult(
            @JsonProperty("settings") Settings settings,
            @JsonProperty("partitionNumbers") List<Integer> partitionNumbers,
            @JsonProperty("measurements") Measurements measurements,
            @JsonProperty("finalState") FinalState finalState) {
        this.settings = settings;
        this.partitionNumbers = partitionNumbers;
        this.measurements = measurements;
        this.finalState = finalState;
    }

    /** Merges the results of all partitions of one run, or throws {@link InvalidInputException}. */
    public static BenchResult merge(List<BenchResult> parts) {
        Settings settings = parts.get(0).settings;
        for (BenchResult part : parts) {
            if (!part.settings.equals(settings)) {
                throw new InvalidInputException(
                        "the results have different settings: " + settings + " and " + part.settings);
            }
        }
        List<Integer> numbers = parts.stream()
                .flatMap(part -> part.partitionNumbers.stream())
                .sorted()
                .toList();
        if (!numbers.equals(
                IntStream.rangeClosed(1, settings.partitionCount()).boxed().toList())) {
            throw new InvalidInputException(
                    "expected each of the partitions 1 to " + settings.partitionCount() + " once, found " + numbers);
        }
        return new BenchResult(
                settings,
                numbers,
                Measurements.merge(parts.stream().map(part -> part.measurements).toList()),
                FinalState.merge(parts.stream().map(part -> part.finalState).toList()));
    }

    /** Regenerates the scenario of the run. */
    public BenchScenario createScenario() {
        return new BenchScenario(settings.devices(), settings.clients(), settings.seed());
    }

    boolean coversAllPartitions() {
        return partitionNumbers.size() == settings.partitionCount();
    }
}
