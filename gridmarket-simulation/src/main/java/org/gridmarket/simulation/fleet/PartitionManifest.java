package org.gridmarket.simulation.fleet;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.scenario.TemporaryDirectory;

/**
 * The history positions of a partition's result files, which {@link ResultSelector} compares. Both maps are by shard id.
 *
 * @param recordedPositions the files hold the events before these positions
 * @param requiredPositions the decisions for the partition's feeders are before these positions, on other partitions' shards
 * @param copiedPartitions the other partitions whose results this run also wrote, each to {@link #resolveCopyDirectory}
 */
record PartitionManifest(
        Partition partition,
        Map<Integer, Long> recordedPositions,
        Map<Integer, Long> requiredPositions,
        Set<Partition> copiedPartitions) {
    static final String FILE_NAME = "partition.json";

    private static final ObjectMapper MAPPER =
            new ObjectMapper().enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

    PartitionManifest {
        recordedPositions = Map.copyOf(recordedPositions);
        requiredPositions = Map.copyOf(requiredPositions);
        copiedPartitions = Set.copyOf(copiedPartitions);
    }

    static Path resolveCopyDirectory(Path outputDirectory, Partition partition) {
        return outputDirectory.resolve("partition-" + partition.number());
    }

    /** Returns empty for the results of a whole fleet, of a merge, or of an earlier release. */
    static Optional<PartitionManifest> read(Path directory) {
        Path file = directory.resolve(FILE_NAME);
        try {
            return Files.exists(file)
                    ? Optional.ofNullable(MAPPER.readValue(file.toFile(), PartitionManifest.class))
                    : Optional.empty();
        } catch (IOException exception) {
            throw new InvalidInputException("cannot read " + file + ": " + exception.getMessage(), exception);
        }
    }

    static void deleteFile(Path directory) {
        try {
            Files.deleteIfExists(directory.resolve(FILE_NAME));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    void writeFile(Path directory) {
        try (TemporaryDirectory staging = new TemporaryDirectory(directory)) {
            MAPPER.writeValue(staging.getPath().resolve(FILE_NAME).toFile(), this);
            staging.publishFile(FILE_NAME);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns whether the files hold the decisions that {@code sender} requires of this partition's shards. */
    boolean coversDecisions(PartitionManifest sender) {
        return sender.requiredPositions.entrySet().stream()
                .filter(required -> partition.containsShard(required.getKey()))
                .allMatch(required -> recordedPositions.getOrDefault(required.getKey(), 0L) >= required.getValue());
    }

    long sumRecordedPositions() {
        return recordedPositions.values().stream().mapToLong(Long::longValue).sum();
    }
}
