package org.gridmarket.cli.cluster;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.gateway.dashboard.SignInCodes;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code dashboard} command.  */
@Command(
        name = "dashboard",
        description = "Prints an address that signs in to the dashboard as the operator, once and within an hour.")
public final class DashboardCommand extends ClusterAction {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @Mixin
    private ClusterOption cluster = new ClusterOption();

    @Override
    protected boolean execute(PrintWriter output) throws IOException, InterruptedException {
        ClusterFile file = cluster.readClusterFile();
        HttpClient httpClient = file.createHttpClientBuilder().build();
        String httpUrl = NodeProbe.findRespondingUrl(file, httpClient);
        HttpResponse<String> response = httpClient.send(
                HttpRequest.newBuilder(URI.create(httpUrl + SignInCodes.ISSUE_PATH))
                        .header("Authorization", "Bearer " + file.operatorToken())
                        .timeout(TIMEOUT)
                        .POST(HttpRequest.BodyPublishers.noBody())
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() != 200) {
            String message = httpUrl + " issues no sign-in address: " + response.body();
            if (response.statusCode() == 401 || response.statusCode() == 403) {
                throw new InvalidInputException(message);
            }
            throw new IOException(message);
        }
        output.println(httpUrl + response.body());
        return true;
    }
}
