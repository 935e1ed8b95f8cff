package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.gridmarket.client.ChangeOptions;
import org.gridmarket.client.ChangeOrigin;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.Operations;
import org.gridmarket.control.StatusReports;
import org.gridmarket.control.rebalancing.MarketMover;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.protocol.control.ChangeResponse;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.CreateTokenResponse;
import org.gridmarket.protocol.control.GetVersionRequest;
import org.gridmarket.protocol.control.MaintenanceGrpc;
import org.gridmarket.protocol.control.NodeRequest;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.Parameters;
import org.gridmarket.protocol.control.PauseReference;
import org.gridmarket.protocol.control.TokenScope;
import org.gridmarket.protocol.v1.BeginChangeRequest;
import org.gridmarket.protocol.v1.ChangeRecord;
import org.gridmarket.protocol.v1.ListChangesRequest;
import org.gridmarket.protocol.v1.OperationServiceGrpc;
import org.gridmarket.shard.clock.ClockDefinition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Delays or repeats one attempt of an operator's call, as a partition or a stopped process would. */
@Timeout(120)
class ChangeOrderTest {

    private static final String FEEDER_ID = "north-1";

    /** Longer than a restart, so that the restarted clock is still behind the time of the pause's end. */
    private static final Duration PAUSE_DURATION = Duration.ofSeconds(15);

    /** Overlapping calls that start this far apart are ordered. */
    private static final Duration ORDERING_INTERVAL = Duration.ofMillis(500);

    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private static GridClient operator;

    enum Setting {
        MARGIN {
            @Override
            CompletableFuture<?> writeValue(GridClient client, int value) {
                return client.getOperations().apply(new Operation.SetMargin(FEEDER_ID, value));
            }

            @Override
            long readValue() {
                return operator.getQueries().getMarket(FEEDER_ID).join().marginWatts();
            }

            @Override
            long readVersion() {
                return operator.getQueries()
                        .getMarket(FEEDER_ID)
                        .join()
                        .overview()
                        .changeStatus()
                        .requestedVersion();
            }
        },
        PARAMETER {
            @Override
            CompletableFuture<?> writeValue(GridClient client, int value) {
                return client.callAnyNode(
                        ControlGrpc.getSetParametersMethod(),
                        Parameters.newBuilder()
                                .putValues(Parameter.GATE_SECONDS.getKey(), value)
                                .build());
            }

            @Override
            long readValue() {
                return new ClusterMaintenance(operator)
                        .readState()
                        .getParameters()
                        .getValuesOrThrow(Parameter.GATE_SECONDS.getKey());
            }

            @Override
            long readVersion() {
                return new ClusterMaintenance(operator).readState().getVersion();
            }
        };

        abstract CompletableFuture<?> writeValue(GridClient client, int value);

        abstract long readValue();

        abstract long readVersion();
    }

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
        operator = GridClient.create(cluster.getClusterFile());
    }

    @AfterAll
    static void stopCluster() throws Exception {
        operator.close();
        cluster.close();
    }

    @Test
    void clientSendsTheRestOfATruncatedRequestInOrder() {
        int count = 4000;
        operator.getOperations()
                .applyAll(IntStream.rangeClosed(1, count)
                        .mapToObj(watts -> new Operation.SetMargin(FEEDER_ID, watts))
                        .toList())
                .join();

        assertThat(Setting.MARGIN.readValue()).isEqualTo(count);
    }

    @ParameterizedTest
    @EnumSource
    void delayedChangeDoesNotReverseALaterOne(Setting setting) {
        Obstruction obstruction = new Obstruction((method, headers) -> isWrite(method), false);

        assertSuperseded(() -> runAroundLaterChange(setting, obstruction, Duration.ZERO));
        assertThat(setting.readValue()).isEqualTo(30);
    }

    @Test
    void delayedLimitAboveTheRatingDoesNotLiftALaterRating() throws InterruptedException {
        String feederId = "south-1";
        Operation.AddLimit limit = new Operation.AddLimit(
                feederId,
                "above-rating",
                TestClusters.CLOCK.startMillis(),
                InputBounds.MAX_TIME_MILLIS,
                9_000_000,
                9_000_000,
                true,
                false);
        Obstruction obstruction = new Obstruction((method, headers) -> isWrite(method), false);
        try (GridClient client = GridClient.create(ClientOptions.of(cluster.getClusterFile())
                .withChannelCustomizer(channel -> channel.intercept(obstruction)))) {
            CompletableFuture<?> earlier = client.getOperations().apply(limit);
            obstruction.firstFailure.await();
            operator.getOperations()
                    .apply(new Operation.SetRating(feederId, 1000, 1000))
                    .join();
            obstruction.active = false;

            assertSuperseded(() -> Futures.await(earlier));

            client.getOperations()
                    .applyAll(List.of(limit, new Operation.RemoveLimit(feederId, limit.limitId())))
                    .join();
        }
    }

    @Test
    void lastBatchOfAnImportDoesNotRestoreADeviceThatWasRemovedDuringTheFirst() throws InterruptedException {
        List<Device> devices = IntStream.rangeClosed(0, 2048)
                .mapToObj(index -> createBattery("imported-" + index, "south-1"))
                .toList();
        operator.getOperations().enrolDevices(devices, false).join();
        Obstruction obstruction = new Obstruction((method, headers) -> method.equals("GetVersions"), false);
        try (GridClient client = GridClient.create(ClientOptions.of(cluster.getClusterFile())
                .withChannelCustomizer(channel -> channel.intercept(obstruction)))) {
            CompletableFuture<?> earlier = client.getOperations().enrolDevices(devices, false);
            obstruction.firstFailure.await();
            Thread.sleep(ORDERING_INTERVAL.toMillis());
            operator.getOperations()
                    .apply(new Operation.RemoveDevices("south-1", List.of("imported-2048")))
                    .join();
            Thread.sleep(ORDERING_INTERVAL.toMillis());
            obstruction.active = false;

            assertSuperseded(() -> Futures.await(earlier));
        }
    }

    @Test
    void reusedKeyDoesNotSkipOtherDevices() {
        Operations withKey = operator.withChangeOptions(ChangeOptions.DEFAULTS.withIdempotencyKey("import"))
                .getOperations();
        withKey.enrolDevices(List.of(createBattery("first", FEEDER_ID), createBattery("second", "south-1")), false)
                .join();

        assertThatThrownBy(() -> Futures.await(withKey.enrolDevices(List.of(createBattery("third", "south-1")), false)))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("key");
    }

    private static Device createBattery(String deviceId, String feederId) {
        return new Device(deviceId, "home-" + deviceId, feederId, DeviceKind.BATTERY, 5000, 5000);
    }

    @Test
    void statusSkipsSilentSeedNodes() throws IOException {
        try (ServerSocket first = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                ServerSocket second = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            List<String> seedAddresses = List.of(
                    "127.0.0.1:" + first.getLocalPort(),
                    "127.0.0.1:" + second.getLocalPort(),
                    cluster.getClusterFile().nodes().get(0).grpcAddress());
            try (GridClient client = GridClient.create(
                    ClientOptions.of(seedAddresses, cluster.getClusterFile().operatorToken()))) {
                assertThat(ClusterMonitor.requestStatus(client).join().getNodesCount())
                        .isEqualTo(3);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void retryAfterALostAnswerDoesNotExecuteAgain(Setting setting) throws Exception {
        runAroundLaterChange(setting, new Obstruction((method, headers) -> isWrite(method), true), Duration.ZERO);

        assertThat(setting.readValue()).isEqualTo(30);
    }

    @ParameterizedTest
    @EnumSource
    void changeThatWaitedForItsVersionDoesNotReverseALaterOne(Setting setting) {
        Obstruction obstruction = new Obstruction((method, headers) -> method.startsWith("GetVersion"), false);

        assertSuperseded(() -> runAroundLaterChange(setting, obstruction, Duration.ofSeconds(2)));

        assertThat(setting.readValue()).isEqualTo(30);
    }

    @ParameterizedTest
    @EnumSource
    void changeWhoseVersionReadsAreAllDelayedDoesNotReverseALaterOne(Setting setting) throws InterruptedException {
        VersionReadDelay delay = new VersionReadDelay();
        try (GridClient client = GridClient.create(ClientOptions.of(cluster.getClusterFile())
                .withChannelCustomizer(channel -> channel.intercept(delay)))) {
            CompletableFuture<?> earlier = setting.writeValue(client, 100);
            delay.firstRead.await();
            Thread.sleep(ORDERING_INTERVAL.toMillis());
            setting.writeValue(operator, 30).join();

            assertSuperseded(() -> Futures.await(earlier));
            assertThat(setting.readValue()).isEqualTo(30);

            setting.writeValue(client, 100).join();
            assertThat(setting.readValue()).isEqualTo(100);
        }
    }

    @Test
    void versionReadThatWaitsBehindAnotherCallPrecedesALaterChange(@TempDir Path queueDirectory) throws Exception {
        try (LocalCluster queued =
                        InProcessCluster.start(queueDirectory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(queued.getClusterFile());
                ServerSocket silentPeer = new ServerSocket()) {
            int peerPort =
                    new ClusterMaintenance(client).readState().getMembers(2).getPeerPort();
            queued.stopNode("node-3");
            silentPeer.setReuseAddress(true);
            silentPeer.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), peerPort));
            GetVersionRequest request = GetVersionRequest.getDefaultInstance();
            client.callNode("node-1", ControlGrpc.getGetVersionMethod(), request)
                    .join();

            // Each creation occupies the node's executor until its announcement to the silent peer times out. That
            // fails at once
            // while the transport waits to reconnect, and calls can overtake each other, so the setup repeats until the
            // read waits.
            List<CompletableFuture<?>> creations;
            CompletableFuture<ChangeResponse> read;
            int attempt = 0;
            do {
                creations = List.of(
                        createToken(client, "node-1", "first-" + attempt),
                        createToken(client, "node-1", "second-" + attempt));
                read = client.callNode("node-1", ControlGrpc.getGetVersionMethod(), request);
                Thread.sleep(2 * ORDERING_INTERVAL.toMillis());
                if (read.isDone()) {
                    creations.forEach(CompletableFuture::join);
                }
            } while (read.isDone() && ++attempt < 10);
            CompletableFuture<ChangeResponse> waitingRead = read;
            assertThat(read).isNotDone();
            createToken(client, "node-2", "later").join();
            creations.forEach(CompletableFuture::join);

            ListChangesRequest changes =
                    ListChangesRequest.newBuilder().setMaxCount(10).build();
            assertThat(client.callNode("node-2", ControlGrpc.getListChangesMethod(), changes)
                            .join()
                            .getChangesList())
                    .filteredOn(change -> change.toString().contains("later"))
                    .singleElement()
                    .satisfies(later ->
                            assertThat(waitingRead.join().getControlVersion()).isLessThan(later.getVersion()));
        }
    }

    private static CompletableFuture<?> createToken(GridClient client, String nodeId, String name) {
        TokenScope scope = TokenScope.newBuilder()
                .setName(name)
                .setRole(TokenScope.Role.READ_ONLY)
                .build();
        return client.callNode(nodeId, ControlGrpc.getCreateTokenMethod(), scope);
    }

    @ParameterizedTest
    @EnumSource
    void changeWithAnOutdatedVersionIsRefused(Setting setting) {
        GridClient reader = operator.withChangeOptions(ChangeOptions.DEFAULTS.withSeenVersion(setting.readVersion()));
        setting.writeValue(operator, 31).join();

        assertSuperseded(() -> Futures.await(setting.writeValue(reader, 101)));

        assertThat(setting.readValue()).isEqualTo(31);
    }

    @ParameterizedTest
    @EnumSource
    void repeatWithTheSameKeyDoesNotReverseALaterChange(Setting setting) {
        GridClient keyed = operator.withChangeOptions(ChangeOptions.DEFAULTS.withIdempotencyKey("repeated-" + setting));
        setting.writeValue(keyed, 102).join();
        setting.writeValue(operator, 32).join();

        setting.writeValue(keyed, 102).join();

        assertThatThrownBy(() -> setting.writeValue(keyed, 103).join()).hasMessageContaining("a different request");
        assertThat(setting.readValue()).isEqualTo(32);
    }

    @ParameterizedTest
    @EnumSource
    void abandonedChangeIsNotSent(Setting setting) {
        setting.writeValue(operator, 30).join();

        GridClient proxy = operator.withChangeOptions(ChangeOptions.forProxy(new ChangeOrigin(null, () -> true)));

        assertThatThrownBy(() -> setting.writeValue(proxy, 100).join()).hasMessageContaining("abandoned");
        assertThat(setting.readValue()).isEqualTo(30);
    }

    @Test
    void changeAfterARestartIsNotSupersededByOneDuringThePause(@TempDir Path pausedDirectory) throws Exception {
        ClockDefinition clock = new ClockDefinition(true, TestClusters.CLOCK.startMillis(), 60);
        try (LocalCluster paused = InProcessCluster.start(pausedDirectory, 3, TestClusters.SCENARIO, clock);
                GridClient client = GridClient.create(paused.getClusterFile())) {
            new ClusterMaintenance(client).pauseCluster();
            Thread.sleep(PAUSE_DURATION.toMillis());
            TestClusters.createToken(
                    client, TokenScope.newBuilder().setName("early").setRole(TokenScope.Role.READ_ONLY));
            Setting.PARAMETER.writeValue(client, 100).join();
        }
        try (LocalCluster restarted = InProcessCluster.start(pausedDirectory, 3, TestClusters.SCENARIO, clock);
                GridClient client = GridClient.create(restarted.getClusterFile())) {

            ChangeOrigin beforeRestart = new ChangeOrigin(System.nanoTime() - PAUSE_DURATION.toNanos(), () -> false);
            TestClusters.revokeToken(client, "early");
            Setting.PARAMETER
                    .writeValue(client.withChangeOptions(ChangeOptions.forProxy(beforeRestart)), 30)
                    .join();

            assertThat(new ClusterMaintenance(client).readState().getTokensList())
                    .hasSize(1);
        }
    }

    @Test
    void callsOfEarlierReleasesAreToldWhatToSend() {
        assertThatThrownBy(operator.getOperations()
                        .apply(new Operation.SetLimit(FEEDER_ID, 0, InputBounds.MAX_TIME_MILLIS, 1, 1))::join)
                .hasMessageContaining("send AddLimit");
        BeginChangeRequest request = BeginChangeRequest.getDefaultInstance();
        assertThatThrownBy(operator.callAnyNode(ControlGrpc.getBeginChangeMethod(), request)::join)
                .hasMessageContaining("send a ChangeHeader");
        assertThatThrownBy(operator.callLeader(1, OperationServiceGrpc.getBeginChangeMethod(), request)::join)
                .hasMessageContaining("send a ChangeHeader");
    }

    @Test
    void keyAndRecordsMoveWithTheirMarket() throws InterruptedException {
        String feederId = "south-1";
        GridClient keyed = operator.withChangeOptions(
                ChangeOptions.DEFAULTS.withIdempotencyKey("moved").withReason("storm"));
        Operation derating = new Operation.AddLimit(feederId, "storm", 0, InputBounds.MAX_TIME_MILLIS, 1000, 1000);
        keyed.getOperations().apply(derating).join();
        operator.getOperations()
                .apply(new Operation.RemoveLimit(feederId, "storm"))
                .join();
        MarketMover mover = new MarketMover(operator);
        int destinationId = operator.getQueries().getRoutingTable().join().getShardId(feederId) % 3 + 1;
        assertThat(mover.runMoves(mover.planMoves(List.of(feederId), false, destinationId), result -> {}))
                .isTrue();

        keyed.getOperations().apply(derating).join();

        assertThat(operator.getQueries().getMarket(feederId).join().scheduledLimits())
                .isEmpty();
        ListChangesRequest request = ListChangesRequest.newBuilder()
                .setMarketId(feederId)
                .setMaxCount(2)
                .build();
        assertThat(operator.getChangeQueries().listChanges(request).join())
                .extracting(ChangeRecord::getReason)
                .containsExactly("storm", "");
    }

    @Test
    void versionCoversOnlyTheDevicesOfACall() {
        GridClient reader =
                operator.withChangeOptions(ChangeOptions.DEFAULTS.withSeenVersion(Setting.MARGIN.readVersion()));
        operator.getOperations()
                .applyAll(List.of(createEnrolment(0, 20), new Operation.RemoveDevices(FEEDER_ID, List.of("new-0"))))
                .join();

        reader.getOperations().apply(createEnrolment(20, 40)).join();

        assertSuperseded(() -> Futures.await(reader.getOperations().apply(createEnrolment(0, 20))));
        assertThat(operator.getQueries().getDevice("new-0").join().removed()).isTrue();
    }

    private static Operation createEnrolment(int firstIndex, int endIndex) {
        return new Operation.EnrolDevices(
                FEEDER_ID,
                IntStream.range(firstIndex, endIndex)
                        .mapToObj(
                                index -> new Device("new-" + index, "new-" + index, FEEDER_ID, DeviceKind.EV, 7000, 0))
                        .toList());
    }

    @Test
    void retryOfATokenCreationReturnsTheSecret() throws InterruptedException {
        Obstruction obstruction = new Obstruction((method, headers) -> method.equals("CreateToken"), true);
        TokenScope scope = TokenScope.newBuilder()
                .setName("retried")
                .setRole(TokenScope.Role.OPERATOR)
                .build();
        try (GridClient client = GridClient.create(ClientOptions.of(cluster.getClusterFile())
                .withChannelCustomizer(channel -> channel.intercept(obstruction)))) {
            CompletableFuture<CreateTokenResponse> creation =
                    client.callAnyNode(ControlGrpc.getCreateTokenMethod(), scope);
            obstruction.firstFailure.await();
            obstruction.active = false;

            ClusterMaintenance holder =
                    new ClusterMaintenance(operator.withToken(creation.join().getSecret()));
            assertThat(holder.readState().getTokensList())
                    .filteredOn(token -> token.getScope().equals(scope))
                    .hasSize(1);
        }
    }

    @Test
    void nodeThatMissesTheResumeRequestResumesFromTheControlState() throws Exception {
        ClusterMaintenance maintenance = new ClusterMaintenance(operator);
        cluster.awaitHealthy();
        maintenance.pauseCluster();
        PauseReference pause = PauseReference.newBuilder()
                .setResumeCount(maintenance.readState().getResumeCount())
                .build();
        assertThat(maintenance.readStatus().getShards(1).getProblemsList()).contains(StatusReports.PAUSED_LEADER);

        operator.callAnyNode(MaintenanceGrpc.getResumeMethod(), pause).join();
        maintenance
                .callNode("node-1", NodeRequest.newBuilder().setSetPaused(true).setPause(pause))
                .join();

        assertThat(cluster.awaitHealthy().getNodesList()).noneMatch(NodeStatus::getPaused);
        TestClusters.assertDecided(TestClusters.placeOrder(operator, "ev-1", FEEDER_ID, "resumed"));
    }

    /** Starts a change to 100, completes a change to 30 while the first is obstructed, and then lets the first continue. */
    private static void runAroundLaterChange(Setting setting, Obstruction obstruction, Duration interval)
            throws InterruptedException {
        try (GridClient client = GridClient.create(ClientOptions.of(cluster.getClusterFile())
                .withChannelCustomizer(channel -> channel.intercept(obstruction)))) {
            CompletableFuture<?> earlier = setting.writeValue(client, 100);
            obstruction.firstFailure.await();

            Thread.sleep(interval.toMillis());
            setting.writeValue(operator, 30).join();
            obstruction.active = false;
            Futures.await(earlier);
        }
    }

    private static void assertSuperseded(ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        ClientException.class,
                        exception -> assertThat(exception.getKind()).isEqualTo(ClientException.Kind.SUPERSEDED));
    }

    private static boolean isWrite(String method) {
        return method.equals("ApplyOperations") || method.equals("SetParameters");
    }

    /** Delays each request for a version by {@link #DELAY_MILLIS}, as a slow link would. */
    private static final class VersionReadDelay implements ClientInterceptor {
        private static final long DELAY_MILLIS = 2000;

        final CountDownLatch firstRead = new CountDownLatch(1);

        @Override
        public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            ClientCall<Q, R> call = next.newCall(method, options);
            if (!method.getFullMethodName().contains("/GetVersion")) {
                return call;
            }
            return new ForwardingClientCall.SimpleForwardingClientCall<>(call) {
                @Override
                public void halfClose() {
                    // A unary handler starts at the end of the request stream.
                    CompletableFuture.delayedExecutor(DELAY_MILLIS, TimeUnit.MILLISECONDS)
                            .execute(call::halfClose);
                    firstRead.countDown();
                }
            };
        }
    }

    /** Fails the selected attempts as unavailable, before or after the node has executed them. */
    private static final class Obstruction implements ClientInterceptor {

        final CountDownLatch firstFailure = new CountDownLatch(1);
        volatile boolean active = true;
        private final BiPredicate<String, Metadata> selector;
        private final boolean executes;

        Obstruction(BiPredicate<String, Metadata> selector, boolean executes) {
            this.selector = selector;
            this.executes = executes;
        }

        @Override
        public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            return new ForwardingClientCall.SimpleForwardingClientCall<>(next.newCall(method, options)) {
                @Override
                public void start(Listener<R> listener, Metadata headers) {
                    if (!active || !selector.test(method.getBareMethodName(), headers)) {
                        super.start(listener, headers);
                        return;
                    }
                    // Without its headers a call is unauthenticated, and so does not execute.
                    super.start(
                            new Listener<>() {
                                @Override
                                public void onClose(Status status, Metadata trailers) {
                                    listener.onClose(Status.UNAVAILABLE, trailers);
                                    if (status.isOk() || !executes) {
                                        firstFailure.countDown();
                                    }
                                }
                            },
                            executes ? headers : new Metadata());
                }
            };
        }
    }
}
