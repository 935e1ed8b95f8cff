package org.gridmarket.cli.cluster;

import java.io.IOException;
import java.io.PrintWriter;
import org.gridmarket.client.GridClient;
import org.gridmarket.server.launcher.ClusterDirectory;
import org.gridmarket.server.launcher.ClusterMaintenance;
import picocli.CommandLine.Mixin;

/** A command that calls a running cluster's maintenance service. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
abstract class MaintenanceAction extends ClusterAction {
    @Mixin
    private ClusterOption cluster;

    /** Runs the command, and returns the message for the user. */
    abstract String runMaintenance(ClusterMaintenance maintenance) throws IOException, InterruptedException;

    ClusterDirectory getDirectory() {
        return cluster.getDirectory();
    }

    @Override
    protected boolean execute(PrintWriter output) throws IOException, InterruptedException {
        try (GridClient client = GridClient.create(cluster.readClusterFile())) {
            output.println(runMaintenance(new ClusterMaintenance(client)));
        }
        return true;
    }
}
