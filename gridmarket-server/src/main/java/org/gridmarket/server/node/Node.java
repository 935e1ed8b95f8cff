package org.gridmarket.server.node;

import io.grpc.ServerServiceDefinition;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.GridClient;
import org.gridmarket.control.CachedRouting;
import org.gridmarket.control.ControlCache;
import org.gridmarket.control.ControlPlane;
import org.gridmarket.control.ControlService;
import org.gridmarket.control.MemberAddresses;
import org.gridmarket.control.RoutingService;
import org.gridmarket.control.rebalancing.MoveSupervisor;
import org.gridmarket.control.rebalancing.RebalancingService;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.gateway.api.GatewayWarmUp;
import org.gridmarket.gateway.api.HttpApi;
import org.gridmarket.gateway.dashboard.Dashboard;
import org.gridmarket.gateway.export.OrderSnapshotService;
import org.gridmarket.gateway.http.Authenticator;
import org.gridmarket.gateway.http.Gateway;
import org.gridmarket.gateway.http.HttpLimits;
import org.gridmarket.gateway.http.HttpServer;
import org.gridmarket.gateway.http.Router;
import org.gridmarket.gateway.openadr.OpenAdrApi;
import org.gridmarket.gateway.stream.GatewayService;
import org.gridmarket.protocol.access.TokenInterceptor;
import org.gridmarket.protocol.control.Member;
import org.gridmarket.replication.ReplicationHost;
import org.gridmarket.replication.ReplicationOptions;
import org.gridmarket.replication.transport.NodeTransport;
import org.gridmarket.replication.transport.TransportConfig;
import org.gridmarket.server.grpc.CallerRates;
import org.gridmarket.server.grpc.InvoiceOwnerService;
import org.gridmarket.server.grpc.LiftGuard;
import org.gridmarket.server.grpc.ShardServices;
import org.gridmarket.server.maintenance.MaintenanceService;
import org.gridmarket.server.maintenance.NodeRequests;
import org.gridmarket.server.maintenance.RecoveryReconciler;
import org.gridmarket.server.maintenance.SwitchDriver;
import org.gridmarket.server.monitoring.CertificateMetrics;
import org.gridmarket.server.monitoring.CurtailmentCounter;
import org.gridmarket.server.monitoring.MarketMetrics;
import org.gridmarket.server.monitoring.NodeMetrics;
import org.gridmarket.server.monitoring.ReplicaMetrics;
import org.gridmarket.server.security.NodeTls;
import org.gridmarket.shard.DiskSpace;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.clock.TimeSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a node's components in order of dependency, and closes them in reverse. Peers and gRPC share one event loop group. */
public final class Node {
    private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);

    /** A node applies three shards on three threads, which more event loops than this cannot feed any faster. */
    private static final int MAX_EVENT_LOOP_COUNT = 4;

    private static final Duration GATEWAY_TIMEOUT = Duration.ofSeconds(10);
    private static final long CONFIRMATION_POLL_MILLIS = 20;
    private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

    private final NodeBundle bundle;
    private final Member member;
    private final InetAddress bindAddress;
    private final @Nullable NodeTls tls;
    private final NodeTls peerTls;
    private final EventLoopGroup eventLoops;
    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final Deque<AutoCloseable> components = new ArrayDeque<>();

    private Node(NodeBundle bundle) {
        this.bundle = bundle;
        member = bundle.getMember();
        bindAddress = bundle.resolveBindAddress();
        tls = bundle.findTls();
        peerTls = bundle.getPeerTls();
        int threadCount = Math.min(MAX_EVENT_LOOP_COUNT, Runtime.getRuntime().availableProcessors());
        eventLoops = new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory("event-loop", true), NioIoHandler.newFactory());
    }

    /** Runs the node until the calling thread is interrupted, then closes it. Its peers elect its successors. */
    public static void runUntilInterrupted(NodeBundle bundle) throws IOException {
        runUntilInterrupted(bundle, /* transfersLeaderships= */ false);
    }

    /** With {@code transfersLeaderships}, the node first transfers its shards, so that their clients wait for no election. */
    public static void runUntilInterrupted(NodeBundle bundle, boolean transfersLeaderships) throws IOException {
        Node node = new Node(bundle);
        try {
            ControlPlane control = node.startComponents();
            LOGGER.info(
                    "{} serves {}", bundle.getNodeId(), MemberAddresses.formatHttpUrl(node.member, node.tls != null));
            awaitInterrupt();
            if (transfersLeaderships) {
                control.transferLeaderships();
            }
        } catch (InterruptedException exception) {
            LOGGER.debug("{} was interrupted during its start or a transfer", bundle.getNodeId(), exception);
        } finally {
            LOGGER.info("{} is shutting down", bundle.getNodeId());
            node.closeComponents();
        }
    }

    private static void awaitInterrupt() {
        while (!Thread.interrupted()) {
            LockSupport.park();
        }
    }

    private ControlPlane startComponents() throws IOException, InterruptedException {
        DataDirectory data = new DataDirectory(bundle);
        addComponent(data.acquireLock());
        ControlCache cache = addComponent(data.getControlDirectory().openCache(bundle.readSeedState()));
        NodeTransport transport = addComponent(startTransport(cache));
        ReplicationHost replication = addComponent(new ReplicationHost(transport, ReplicationOptions.DEFAULTS));
        CachedRouting routing = new CachedRouting(cache);
        CurtailmentCounter curtailments = new CurtailmentCounter(registry);
        ShardHost shards = addComponent(new ShardHost(
                data.getShardsDirectory(),
                transport,
                replication,
                routing,
                cache.getView().getClock(),
                TimeSource.SYSTEM,
                () -> DiskSpace.measure(bundle.getDataDirectory()),
                curtailments,
                MarketShard.RULES_VERSION));
        curtailments.startCounting(shards, routing);
        ControlPlane control = addComponent(new ControlPlane(
                data.getControlDirectory(), bundle.initialState(), cache, transport, replication, shards));
        NodeRequests nodeRequests = addComponent(new NodeRequests(transport, control, shards));
        control.start();
        addComponent(new RecoveryReconciler(control.createProposer(), shards, nodeRequests));
        addComponent(new SwitchDriver(shards));
        addComponent(new MoveSupervisor(cache, control, transport, shards));

        GridClient client = addComponent(createClient());
        NodeTokens tokens = new NodeTokens(
                cache,
                new ExpiryClock(
                        System::currentTimeMillis,
                        cache.getView().getClock().simulated()
                                ? OptionalLong::empty
                                : shards.getClock()::findMarketMillis));
        startGrpcServer(transport, cache, tokens, control, nodeRequests, shards, client);
        NodeMetrics metrics = createMetrics(control, shards);
        startHttpServer(tokens, client, metrics);
        while (!cache.isConfirmed()) {
            Thread.sleep(CONFIRMATION_POLL_MILLIS);
        }
        control.markServing();
        GatewayWarmUp.startThread(client);
        CompilerPriority.startThread(() -> metrics.listReadinessProblems().isEmpty());
        return control;
    }

    private NodeTransport startTransport(ControlCache cache) throws IOException {
        return NodeTransport.start(new TransportConfig(
                bundle.initialState().getClusterId(),
                member.getId(),
                new InetSocketAddress(bindAddress, member.getPeerPort()),
                new MemberResolver(cache, member.getId()),
                eventLoops,
                peerTls.createPeerContexts()));
    }

    /** Creates the client through which the node acts for its callers. It has no token of its own. */
    private GridClient createClient() throws IOException {
        return GridClient.create(createClientOptions()
                .withChannelCustomizer(
                        channel -> channel.eventLoopGroup(eventLoops).channelType(NioSocketChannel.class)));
    }

    private ClientOptions createClientOptions() throws IOException {
        return ClientOptions.of(List.of(MemberAddresses.formatGrpcAddress(member)), "")
                .withCaCertificate(tls == null ? null : Files.readString(tls.getAuthorityCertificateFile()))
                .withPath(ClientOptions.Path.DIRECT)
                .withOverloadRetries(false)
                .withTimeout(GATEWAY_TIMEOUT);
    }

    private void startGrpcServer(
            NodeTransport transport,
            ControlCache cache,
            NodeTokens tokens,
            ControlPlane control,
            NodeRequests nodeRequests,
            ShardHost shards,
            GridClient client)
            throws IOException {
        CallerRates rates = new CallerRates(registry);
        EventLoop gatewayLoop = eventLoops.next();
        ShardServices shardServices = new ShardServices(shards, rates, gatewayLoop);
        List<ServerServiceDefinition> services = new ArrayList<>(shardServices.bindServices(
                nodeRequests.getEnrolmentGuard(),
                new LiftGuard(addComponent(new CallerConfirmer(control.createProposer()))::confirmCaller)));
        services.add(new NodeRelayHost(transport, shards, tokens, shardServices.getTradeStreams(), gatewayLoop)
                .getService()
                .bindService());
        services.add(addComponent(new MaintenanceService(control, nodeRequests)).bindService());
        services.add(new RoutingService(control, shards.getClock()::findMarketMillis, tls != null).bindService());
        services.add(addComponent(new ControlService(control, client)).bindService());
        services.add(addComponent(new RebalancingService(cache, control, shards, client))
                .bindService());
        services.add(new OrderSnapshotService(client, bundle.getDataDirectory()).bindService());
        services.add(new InvoiceOwnerService(() -> cache.getView().getState()).bindService());
        GridClient gatewayClient = addComponent(GridClient.create(createClientOptions()
                .withEventLoop(gatewayLoop)
                .withMaxPendingCommands(GatewayService.MAX_PENDING_COMMANDS)));
        // The leader counts the same commands again, so the gateway has rates of its own.
        services.add(
                new GatewayService(new NodeGatewayHost(gatewayClient, new CallerRates(registry), shards), gatewayLoop)
                        .bindService());
        addComponent(new GrpcServer(
                new InetSocketAddress(bindAddress, member.getGrpcPort()),
                eventLoops,
                tls,
                tokens.createInterceptor(),
                rates,
                gatewayClient.createForwarder(TokenInterceptor.SECRET_KEY::get),
                services));
    }

    private NodeMetrics createMetrics(ControlPlane control, ShardHost shards) {
        new CertificateMetrics(peerTls).bindTo(registry);
        return new NodeMetrics(
                shards,
                () -> control.getView().getState().getRemovedMemberIdsList().contains(member.getId()),
                registry,
                List.of(new ReplicaMetrics(control, shards), new MarketMetrics(shards)));
    }

    /** The node's own copy of the tokens answers even when no shard has a leader. */
    private void startHttpServer(Authenticator authenticator, GridClient client, NodeMetrics metrics)
            throws IOException {
        Router router = new Router();
        Gateway gateway = new Gateway(router, client);
        HttpApi.addRoutes(router, gateway, metrics, bundle.getDataDirectory());
        OpenAdrApi.addRoutes(router, gateway, authenticator, MemberAddresses.formatHttpUrl(member, tls != null));
        Dashboard.addRoutes(router, /* demo= */ false);
        addComponent(new HttpServer(router, authenticator, HttpLimits.DEFAULTS, registry))
                .start(
                        new InetSocketAddress(bindAddress, member.getHttpPort()),
                        tls == null ? null : tls.createHttpContext());
    }

    private <T extends AutoCloseable> T addComponent(T component) {
        components.push(component);
        return component;
    }

    private void closeComponents() {
        for (AutoCloseable component : components) {
            try {
                component.close();
            } catch (Exception exception) {
                LOGGER.error("Cannot close {}", component.getClass().getSimpleName(), exception);
            }
        }
        eventLoops
                .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
}
