package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.gridmarket.client.ChangeOrigin;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.control.StatusReports;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.market.Operation;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.change.ChangeTickets;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.CreateTokenResponse;
import org.gridmarket.protocol.control.MaintenanceGrpc;
import org.gridmarket.protocol.control.NodeRequest;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.Parameters;
import org.gridmarket.protocol.control.PauseReference;
import org.gridmarket.protocol.control.TokenScope;
import org.gridmarket.protocol.v1.ChangeTicket;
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
        };

        abstract CompletableFuture<?> writeValue(GridClient client, int value);

        abstract long readValue();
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
        Obstruction obstruction =
                new Obstruction((method, headers) -> headers.containsKey(ChangeTickets.HEADER), false);

        assertSuperseded(() -> runAroundLaterChange(setting, obstruction, Duration.ZERO));
        assertThat(setting.readValue()).isEqualTo(30);
    }

    @ParameterizedTest
    @EnumSource
    void retryAfterALostAnswerDoesNotExecuteAgain(Setting setting) throws Exception {
        runAroundLaterChange(
                setting,
                new Obstruction((method, headers) -> headers.containsKey(ChangeTickets.HEADER), true),
                Duration.ZERO);

        assertThat(setting.readValue()).isEqualTo(30);
    }

    @ParameterizedTest
    @EnumSource
    void changeThatWaitedForItsTicketDoesNotReverseALaterOne(Setting setting) {
        Obstruction obstruction = new Obstruction((method, headers) -> method.equals("BeginChange"), false);

        assertSuperseded(() -> runAroundLaterChange(setting, obstruction, Duration.ofSeconds(2)));
        assertThat(setting.readValue()).isEqualTo(30);
    }

    @ParameterizedTest
    @EnumSource
    void abandonedChangeIsNotSent(Setting setting) {
        setting.writeValue(operator, 30).join();

        GridClient proxy = operator.withOrigin(new ChangeOrigin(System.nanoTime(), () -> true));

        assertThatThrownBy(() -> setting.writeValue(proxy, 100).join()).hasMessageContaining("abandoned");
        assertThat(setting.readValue()).isEqualTo(30);
    }

    @Test
    void changeIsNotSupersededByAnEarlierOneFromAFastClock(@TempDir Path otherDirectory) throws Exception {
        try (LocalCluster other = InProcessCluster.start(otherDirectory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(other.getClusterFile());
                GridClient fastClient = GridClient.create(ClientOptions.of(other.getClusterFile())
                        .withChannelCustomizer(channel -> channel.intercept(new TicketPostdater())))) {
            for (Setting setting : Setting.values()) {
                setting.writeValue(fastClient, 100).join();

                assertThat(setting.writeValue(client, 30)).succeedsWithin(Duration.ofSeconds(60));
            }
        }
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
            long beforeRestartNanos = System.nanoTime() - PAUSE_DURATION.toNanos();

            TestClusters.revokeToken(client, "early");
            Setting.PARAMETER
                    .writeValue(client.withOrigin(new ChangeOrigin(beforeRestartNanos, () -> false)), 30)
                    .join();

            assertThat(new ClusterMaintenance(client).readState().getTokensList())
                    .hasSize(1);
        }
    }

    @Test
    @ExpectedFailure("a node cannot tell a retry without a ticket from a new call")
    void retryWithoutATicketDoesNotReverseALaterChange() {
        ManagedChannel channel = Grpc.newChannelBuilder(
                        cluster.getClusterFile().nodes().get(0).grpcAddress(), InsecureChannelCredentials.create())
                .intercept(MetadataUtils.newAttachHeadersInterceptor(
                        Tokens.createHeaders(cluster.getClusterFile().operatorToken())))
                .build();
        try {
            Parameters earlier = Parameters.newBuilder()
                    .putValues(Parameter.GATE_SECONDS.getKey(), 100)
                    .build();
            ControlGrpc.newBlockingStub(channel).setParameters(earlier);
            Setting.PARAMETER.writeValue(operator, 30).join();
            ControlGrpc.newBlockingStub(channel).setParameters(earlier);
        } finally {
            channel.shutdownNow();
        }

        assertThat(Setting.PARAMETER.readValue()).isEqualTo(30);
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
            assertThat(holder.readState().getChanges().getRecordsList())
                    .isNotEmpty()
                    .allMatch(record -> record.getTicket().getSecretSeed().isEmpty());
        }
    }

    @Test
    void nodeThatMissesTheResumeRequestResumesFromTheControlState() throws Exception {
        ClusterMaintenance maintenance = new ClusterMaintenance(operator);
        PauseReference pause = PauseReference.newBuilder()
                .setResumeCount(maintenance.readState().getResumeCount())
                .build();
        cluster.awaitHealthy();
        maintenance.pauseCluster();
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

    /** Gives each ticket the start that a clock ten minutes ahead would have given it. */
    private static final class TicketPostdater implements ClientInterceptor {
        @Override
        public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            return new ForwardingClientCall.SimpleForwardingClientCall<>(next.newCall(method, options)) {
                @Override
                public void start(Listener<R> listener, Metadata headers) {
                    byte[] ticket = headers.get(ChangeTickets.HEADER);
                    if (ticket != null) {
                        // In a concatenation of messages, the last value of a field applies.
                        ChangeTicket start = ChangeTicket.newBuilder()
                                .setStartMillis(TestClusters.CLOCK.startMillis() + 600_000)
                                .build();
                        headers.put(ChangeTickets.HEADER, Bytes.concat(ticket, start.toByteArray()));
                    }
                    super.start(listener, headers);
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
