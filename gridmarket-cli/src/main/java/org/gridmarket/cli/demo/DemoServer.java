package org.gridmarket.cli.demo;

import com.google.common.net.InetAddresses;
import com.google.protobuf.ByteString;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.GridClient;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.Role;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.server.http.Gateway;
import org.gridmarket.server.http.HttpLimits;
import org.gridmarket.server.http.HttpServer;
import org.gridmarket.server.http.Response;
import org.gridmarket.server.http.Router;
import org.gridmarket.server.http.api.HttpApi;
import org.gridmarket.server.http.dashboard.Dashboard;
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
    private final EventLoopGroup eventLoop;
    private final HttpServer server;

    /** Starts to serve the operator's token on the loopback port after the cluster's, or another if that is in use. */
    public DemoServer(LocalCluster cluster, GridClient client, LiveFleet fleet, Duration nodeOutage)
            throws IOException {
        clusterFile = cluster.getClusterFile();
        nodeFailure = new NodeFailure(cluster, nodeOutage);
        Map<ByteString, Caller> callersBySecretHash = Map.of(
                Tokens.hashSecret(clusterFile.operatorToken()),
                new Caller(Tokens.INITIAL_TOKEN_NAME, Role.OPERATOR, List.of()));
        Router router = new Router();
        Gateway gateway = new Gateway(router, client, () -> callersBySecretHash);
        HttpApi.addGatewayRoutes(gateway);
        Dashboard.addRoutes(router, /* demo= */ true);
        addTrigger(gateway, "wind-drop", () -> {
            fleet.triggerWindDrop();
            return "90% of the cheapest supply is gone for six market hours.";
        });
        addTrigger(gateway, "herd", () -> {
            fleet.triggerHerd();
            return "All devices order what they can store in the next two hours, at any price.";
        });
        addTrigger(gateway, "node-failure", nodeFailure::startFailure);
        eventLoop = new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory("demo-http", true), NioIoHandler.newFactory());
        server = HttpServer.start(
                eventLoop,
                new InetSocketAddress(InetAddresses.forString(LoopbackPorts.HOST), selectPort(clusterFile)),
                null,
                router,
                HttpLimits.DEFAULTS);
    }

    public String getSignInUrl() {
        return Dashboard.formatSignInUrl(
                "http://" + LoopbackPorts.HOST + ":" + server.getAddress().getPort(), clusterFile.operatorToken());
    }

    @Override
    public void close() {
        server.close();
        nodeFailure.close();
        eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private static int selectPort(ClusterFile cluster) {
        int basePort = URI.create(cluster.nodes().get(0).httpUrl()).getPort();
        int port = basePort + cluster.nodes().size() * ClusterSpecification.PORTS_PER_NODE;
        return LoopbackPorts.isRangeFree(port, 1) ? port : 0;
    }

    private static void addTrigger(Gateway gateway, String name, Supplier<String> trigger) {
        gateway.add(HttpMethod.POST, "/demo/" + name, (request, client) -> {
            gateway.authenticate(request);
            return CompletableFuture.completedFuture(Response.json(Map.of("message", trigger.get())));
        });
    }
}
