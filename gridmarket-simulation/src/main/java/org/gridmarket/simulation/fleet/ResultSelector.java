package org.gridmarket.simulation.fleet;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gridmarket.core.InvalidInputException;

/** Selects, for each partition of a merge, the latest results: its own, or the copy that another partition wrote. */
final class ResultSelector {
    private static final int MAX_LISTED_COUNT = 20;

    private record Results(Path directory, PartitionManifest manifest) {}

    private final List<Results> inputs;
    private final List<Results> copies;

    ResultSelector(List<Path> inputDirectories) {
        inputs = inputDirectories.stream()
                .flatMap(directory -> readResults(directory).stream())
                .toList();
        copies = inputs.stream()
                .flatMap(input -> input.manifest().copiedPartitions().stream()
                        .map(partition -> PartitionManifest.resolveCopyDirectory(input.directory(), partition)))
                .flatMap(directory -> readResults(directory).stream())
                .toList();
        if (!inputs.isEmpty()) {
            checkPartitions(inputDirectories);
        }
    }

    /** Requires each partition of one fleet exactly once. */
    private void checkPartitions(List<Path> inputDirectories) {
        int count = inputs.get(0).manifest().partition().count();
        Map<Integer, Path> directoriesByNumber = new HashMap<>();
        for (Path directory : inputDirectories) {
            Partition partition = PartitionManifest.read(directory)
                    .map(PartitionManifest::partition)
                    .filter(candidate -> candidate.count() == count)
                    .orElseThrow(() -> new InvalidInputException(
                            directory + " has no " + PartitionManifest.FILE_NAME + " of a fleet of " + count
                                    + " partitions, as " + inputs.get(0).directory() + " has"));
            Path first = directoriesByNumber.putIfAbsent(partition.number(), directory);
            if (first != null) {
                throw new InvalidInputException(first + " and " + directory + " are both partition "
                        + partition.formatText() + ", so they overlap");
            }
        }
        List<String> missing = IntStream.rangeClosed(1, count)
                .filter(number -> !directoriesByNumber.containsKey(number))
                .limit(MAX_LISTED_COUNT)
                .mapToObj(number -> new Partition(number, count).formatText())
                .toList();
        if (!missing.isEmpty()) {
            throw new InvalidInputException("no directory has the results of partition " + String.join(", ", missing)
                    + "; pass the output directories of all " + count + " partitions");
        }
    }

    private static Optional<Results> readResults(Path directory) {
        return PartitionManifest.read(directory).map(manifest -> new Results(directory, manifest));
    }

    /**
     * Returns the directory to merge for {@code inputDirectory}.
     *
     * @throws InvalidInputException if every candidate lacks a decision for a feeder of another partition
     */
    Path selectDirectory(Path inputDirectory) {
        return readResults(inputDirectory).map(this::selectLatestDirectory).orElse(inputDirectory);
    }

    private Path selectLatestDirectory(Results input) {
        Partition partition = input.manifest().partition();
        return Stream.concat(Stream.of(input), copies.stream())
                .filter(candidate -> candidate.manifest().partition().equals(partition))
                .filter(candidate ->
                        inputs.stream().allMatch(sender -> candidate.manifest().coversDecisions(sender.manifest())))
                .max(Comparator.comparingLong(candidate -> candidate.manifest().sumRecordedPositions()))
                .orElseThrow(() -> new InvalidInputException(input.directory()
                        + " lacks commands that another partition sent to a moved feeder; run fleet --partition "
                        + partition.formatText() + " again"))
                .directory();
    }
}
