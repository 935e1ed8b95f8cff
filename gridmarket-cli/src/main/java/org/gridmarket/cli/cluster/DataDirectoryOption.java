package org.gridmarket.cli.cluster;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Names the directory of a cluster whose nodes' files are all on this machine. */
public final class DataDirectoryOption {
    @Option(
            names = "--data-directory",
            required = true,
            paramLabel = "D",
            description = "The directory that holds the files of all nodes.")
    private Path path = Path.of("");

    public Path getPath() {
        return path;
    }
}
