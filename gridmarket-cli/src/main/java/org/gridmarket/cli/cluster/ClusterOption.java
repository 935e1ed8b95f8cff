package org.gridmarket.cli.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.server.launcher.ClusterDirectory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Names an existing cluster, and the token with which to call it. */
public final class ClusterOption {

    @Option(
            names = {"--cluster", "--data-directory"},
            required = true,
            defaultValue = "${env:GRIDMARKET_CLUSTER}",
            paramLabel = "PATH",
            description = "The cluster.json file or its directory (default: the variable GRIDMARKET_CLUSTER).")
    private Path path = Path.of("");

    @Option(
            names = "--token",
            defaultValue = "${env:GRIDMARKET_TOKEN}",
            paramLabel = "TOKEN",
            description = "The bearer token (default: the variable GRIDMARKET_TOKEN, then the file's operator token).")
    private @Nullable String token;

    ClusterDirectory getDirectory() {
        return findDirectory(path);
    }

    /** @param path cluster.json or its directory */
    static ClusterDirectory findDirectory(Path path) {
        return new ClusterDirectory(Files.isDirectory(path) ? path : path.resolveSibling("."));
    }

    /** Returns the file with the caller's token in place of its own. */
    public ClusterFile readClusterFile() {
        Path file = Files.isDirectory(path) ? path.resolve(ClusterFile.FILE_NAME) : path;
        ClusterFile stored = ClusterFile.read(file);
        String secret =
                Objects.requireNonNullElse(token, stored.operatorToken()).strip();
        if (token == null && secret.isEmpty()) {
            throw new InvalidInputException(
                    file + ": field 'operatorToken' is missing; set GRIDMARKET_TOKEN, or pass --token");
        }
        if (!secret.matches("[ -~]*")) {
            throw new InvalidInputException("the token is invalid: expected printable ASCII characters on one line");
        }
        return new ClusterFile(secret, stored.caCertificate(), stored.nodes());
    }
}
