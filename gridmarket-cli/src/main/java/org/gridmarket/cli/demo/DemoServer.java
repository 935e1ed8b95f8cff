package org.gridmarket.cli.demo;

import com.google.common.net.InetAddresses;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpMethod;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.GridClient;
import org.gridmarket.gateway.api.HttpApi;
import org.gridmarket.gateway.dashboard.Dashboard;
import org.gridmarket.gateway.dashboard.SignInCodes;
import org.gridmarket.gateway.http.Gateway;
import org.gridmarket.gateway.http.HttpException;
import org.gridmarket.gateway.http.HttpLimits;
import org.gridmarket.gateway.http.HttpServer;
import org.gridmarket.gateway.http.RemoteAuthenticator;
import org.gridmarket.gateway.http.Response;
import org.gridmarket.gateway.http.Router;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.Permission;
import org.gridmarket.server.launcher.ClusterSpecification;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.server.launcher.LoopbackPorts;
import org.gridmarket.simulation.fleet.LiveFleet;

/**
 * Serves the dashboard with the demo's triggers from the demo's own process. A node therefore has no route that kills a
 * process, and the page stays live whichever node fails.
 */
public final class DemoServer implements AutoCloseable {
    private final ClusterFile clusterFile;
    private final NodeFailure nodeFailure;
    private final SignInCodes signInCodes;
    private final int port;
    private final HttpServer server;

    /** Starts to serve on the loopback port after the cluster's, or another if that is in use. */
    public DemoServer(LocalCluster cluster, GridClient client, LiveFleet fleet, Duration nodeOutage)
            throws IOException {
        clusterFile = cluster.getClusterFile();
        nodeFailure = new NodeFailure(cluster, nodeOutage);
        Router router = new Router();
        Gateway gateway = new Gateway(router, client);
        HttpApi.addGatewayRoutes(gateway, Path.of(System.getProperty("java.io.tmpdir")));
        signInCodes = Dashboard.addRoutes(router, /* demo= */ true);
        addTrigger(gateway, "wind-drop", () -> {
            fleet.triggerWindDrop();
            return "90% of the cheapest supply is gone for six market hours.";
        });
        addTrigger(gateway, "herd", () -> {
            fleet.triggerHerd();
            return "All devices order what they can store in the next two hours, at any price.";
        });
        addTrigger(gateway, "node-failure", nodeFailure::startFailure);
        server =
                new HttpServer(router, new RemoteAuthenticator(client), HttpLimits.DEFAULTS, new SimpleMeterRegistry());
        port = server.start(
                new InetSocketAddress(InetAddresses.forString(LoopbackPorts.HOST), selectPort(clusterFile)), null);
    }

    public String getSignInUrl() {
        return "http://" + LoopbackPorts.HOST + ":" + port + signInCodes.issuePath(clusterFile.operatorToken());
    }

    @Override
    public void close() {
        server.close();
        nodeFailure.close();
    }

    private static int selectPort(ClusterFile cluster) {
        int basePort = URI.create(cluster.nodes().get(0).httpUrl()).getPort();
        int port = basePort + cluster.nodes().size() * ClusterSpecification.PORTS_PER_NODE;
        return LoopbackPorts.isRangeFree(port, 1) ? port : 0;
    }

    private static void addTrigger(Gateway gateway, String name, Supplier<String> trigger) {
        gateway.add(HttpMethod.POST, "/demo/" + name, (request, client) -> {
            Caller caller = request.requireCaller();
            if (!caller.hasPermission(Permission.ADMINISTRATION)) {
                throw HttpException.permissionDenied("token '" + caller.name() + "' is not an operator token");
            }
            return CompletableFuture.completedFuture(Response.json(Map.of("message", trigger.get())));
        });
    }
}
