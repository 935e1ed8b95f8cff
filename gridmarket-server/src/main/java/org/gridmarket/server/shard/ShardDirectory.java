package org.gridmarket.server.shard;

import java.nio.file.Path;

/** The files of one replica of a shard. */
public record ShardDirectory(Path path) {
    /** The name of the directory that holds a node's replicas. Offline tools search for it. */
    public static final String PARENT_NAME = "shards";

    public static ShardDirectory of(Path shardsDirectory, int shardId) {
        return new ShardDirectory(shardsDirectory.resolve(Integer.toString(shardId)));
    }

    public Path getLogDirectory() {
        return path.resolve("log");
    }

    public Path getHistoryDirectory() {
        return path.resolve("history");
    }

    public Path getSkippedInputsFile() {
        return path.resolve("skipped-inputs");
    }
}
