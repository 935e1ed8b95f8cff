package org.gridmarket.cli.demo;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.server.launcher.ClusterDirectory;
import org.gridmarket.server.node.DataDirectory;
import org.gridmarket.server.node.NodeBundle;

/** Lets each demo reuse one directory, without ever deleting a cluster that a demo did not create. */
public final class DemoDirectory {
    private final ClusterDirectory directory;
    private final Path markerFile;

    public DemoDirectory(Path path) {
        directory = new ClusterDirectory(path);
        markerFile = path.resolve("demo-cluster-id");
    }

    public void deletePreviousDemo() throws IOException {
        if (!directory.hasCluster()) {
            return;
        }
        if (!Files.exists(markerFile) || !Files.readString(markerFile).equals(readClusterId())) {
            throw new InvalidInputException("directory " + directory.path() + " has a cluster that is not a demo");
        }
        for (NodeBundle bundle : directory.readBundles()) {
            if (new DataDirectory(bundle).findProcess().isPresent()) {
                throw new InvalidInputException("a demo is already running in " + directory.path());
            }
        }
        directory.deleteCluster();
    }

    /** Records that the directory's cluster, if it has one, may be deleted by the next demo. */
    public void markAsDemo() throws IOException {
        if (directory.hasCluster()) {
            Files.writeString(markerFile, readClusterId());
        }
    }

    private String readClusterId() {
        return directory.readBundles().get(0).initialState().getClusterId();
    }
}
