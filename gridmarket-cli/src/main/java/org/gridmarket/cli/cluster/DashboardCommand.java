package org.gridmarket.cli.cluster;

import java.io.IOException;
import java.io.PrintWriter;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.gateway.dashboard.Dashboard;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code dashboard} command. No other command on a cluster prints its operator token, since their output may be logged. */
@Command(
        name = "dashboard",
        description = "Prints an address that opens the dashboard signed in. It contains the operator token.")
public final class DashboardCommand extends ClusterAction {
    @Mixin
    private ClusterOption cluster = new ClusterOption();

    @Override
    protected boolean execute(PrintWriter output) throws IOException, InterruptedException {
        ClusterFile file = cluster.readClusterFile();
        String httpUrl =
                NodeProbe.findRespondingUrl(file, file.createHttpClientBuilder().build());
        output.println(Dashboard.formatSignInUrl(httpUrl, file.operatorToken()));
        return true;
    }
}
