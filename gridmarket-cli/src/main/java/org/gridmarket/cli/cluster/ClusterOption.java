package org.gridmarket.cli.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.server.launcher.ClusterDirectory;
import picocli.CommandLine.Option;

/** Names an existing cluster. */
public final class ClusterOption {

    @Option(
            names = {"--cluster", "--data-directory"},
            required = true,
            defaultValue = "${env:GRIDMARKET_CLUSTER}",
            paramLabel = "PATH",
            description = "The cluster.json file or its directory (default: the variable GRIDMARKET_CLUSTER).")
    private Path path = Path.of("");

    ClusterDirectory getDirectory() {
        return findDirectory(path);
    }

    /** @param path cluster.json or its directory */
    static ClusterDirectory findDirectory(Path path) {
        return new ClusterDirectory(Files.isDirectory(path) ? path : path.resolveSibling("."));
    }

    public ClusterFile readClusterFile() {
        return ClusterFile.read(Files.isDirectory(path) ? path.resolve(ClusterFile.FILE_NAME) : path);
    }
}
