package org.gridmarket.shard;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.replication.ReplicaDirectories;

/** The files of one replica of a shard. */
public record ShardDirectory(Path path) {
    /** The name of the directory that holds a node's replicas. Offline tools search for it. */
    public static final String PARENT_NAME = "shards";

    public static ShardDirectory of(Path shardsDirectory, int shardId) {
        return new ShardDirectory(shardsDirectory.resolve(Integer.toString(shardId)));
    }

    /** Returns the shards that have a directory in {@code shardsDirectory}, by ascending id. */
    public static List<Integer> listShardIds(Path shardsDirectory) throws IOException {
        if (!Files.isDirectory(shardsDirectory)) {
            return List.of();
        }
        try (Stream<Path> paths = Files.list(shardsDirectory)) {
            return paths.map(path -> Ints.tryParse(path.getFileName().toString()))
                    .filter(Objects::nonNull)
                    .sorted()
                    .toList();
        }
    }

    /** Returns the markets in the latest snapshot of a stopped replica or a backup, without loading them. */
    public List<String> readSnapshotMarketIds() throws IOException {
        return SnapshotFile.read(
                ReplicaDirectories.findStateDirectory(getLogDirectory()),
                (header, chunks) -> MarketShard.readMarketIds(chunks));
    }

    public Path getLogDirectory() {
        return path.resolve("log");
    }

    public Path getHistoryDirectory() {
        return path.resolve("history");
    }

    public Path getCompressionDirectory() {
        return path.resolve("compressing");
    }

    public Path getSkippedInputsFile() {
        return path.resolve("skipped-inputs");
    }
}
