package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.EventSelection;
import org.gridmarket.client.EventSubscription;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.protocol.CommandBatchWriter;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.TokenScope;
import org.gridmarket.protocol.v1.GatewayRequest;
import org.gridmarket.protocol.v1.GatewayResponse;
import org.gridmarket.protocol.v1.GatewayServiceGrpc;
import org.gridmarket.protocol.v1.ShardEvents;
import org.gridmarket.protocol.v1.UndecidedCommand;
import org.gridmarket.protocol.v1.UndecidedOutcome;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses the gateway as a client in another language would: with the generated stub alone. */
@Timeout(120)
class GatewayStreamTest {

    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private static GridClient operator;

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
    void answersEachCommandOfABatchThatSpansShards() {
        try (RawStream stream = new RawStream(0, enrolAggregator("a"))) {
            stream.send(createBatch(
                    createCancel("a-north", 1),
                    createCancel("ev-1", 1),
                    createCancel("a-south", 1),
                    createCancel("a-south", 3),
                    createCancel("a-absent", 1),
                    createCancel("a-north", 1)));
            stream.requests.onCompleted();

            assertThat(stream.status.join().isOk()).isTrue();
            assertThat(stream.decisionsByNumber).containsOnlyKeys(0L, 2L);
            assertThat(stream.decisionsByNumber.get(2L).getDeviceId()).isEqualTo("a-south");
            assertThat(stream.undecidedByNumber.get(1L).getForbidden()).isTrue();
            assertThat(stream.undecidedByNumber.get(3L).getExpectedSequence()).isEqualTo(2);
            assertThat(stream.undecidedByNumber.get(4L).getUnknownDevice()).isTrue();
            assertThat(stream.undecidedByNumber.get(5L).getRepeatedDecision())
                    .isEqualTo(stream.decisionsByNumber.get(0L).getEncoding());
        }
    }

    @Test
    void feedHasOnlyTheTokensEventsAndResumesOnAnotherNode() {
        String token = enrolAggregator("b");
        String cursor;
        try (RawStream stream = new RawStream(0, token);
                RawStream neighbour = new RawStream(0, enrolAggregator("bb"))) {
            neighbour.send(createBatch(createCancel("bb-north", 1)).setEventCursor("start"));
            await().until(() -> neighbour.events.size() == 1);
            stream.send(createBatch(createCancel("b-north", 1), createCancel("b-south", 1))
                    .setEventCursor("start"));
            await().until(() -> stream.events.size() >= 2);
            assertThat(stream.events).containsExactlyInAnyOrder("b-north 1", "b-south 1");
            assertThat(neighbour.events).containsExactly("bb-north 1");
            cursor = stream.cursor;
        }
        operator.submit(createCancel("b-south", 2)).join();

        try (RawStream stream = new RawStream(1, token)) {
            stream.send(createBatch(createCancel("b-south", 3)).setEventCursor(cursor));
            await().until(() -> stream.events.contains("b-south 3"));
            assertThat(stream.events).containsExactly("b-south 2", "b-south 3");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void feedThatBeganDuringTheOutageOfACellResumes(int stoppedCount, @TempDir Path otherDirectory) throws Exception {
        List<String> stoppedIds = List.of("node-5", "node-6", "node-4").subList(0, stoppedCount);
        try (LocalCluster twoCells =
                        InProcessCluster.start(otherDirectory, 6, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(twoCells.getClusterFile())) {
            List<Device> devices = client.getQueries().countDevices().join().keySet().stream()
                    .map(feederId ->
                            client.getQueries().listDevices(feederId).join().get(0))
                    .toList();
            for (String nodeId : stoppedIds) {
                twoCells.stopNode(nodeId);
            }
            String address = twoCells.getClusterFile().nodes().get(0).grpcAddress();
            String token = twoCells.getClusterFile().operatorToken();
            String cursor;
            try (RawStream stream = new RawStream(address, token)) {
                stream.send(GatewayRequest.newBuilder().setEventCursor("now"));
                if (stoppedCount == 3) {
                    await().until(() -> stream.outageResponseCount.get() > 3);
                    assertThat(stream.firstCursor).isNotDone();
                } else {
                    await().until(stream.firstCursor::isDone);
                }
                for (String nodeId : stoppedIds) {
                    twoCells.startNode(nodeId);
                }
                cursor = stream.firstCursor.get();
            }
            devices.forEach(device -> TestClusters.assertDecided(
                    client.submit(createCancel(device.id(), 1)).join()));

            try (RawStream stream = new RawStream(address, token)) {
                stream.send(GatewayRequest.newBuilder().setEventCursor(cursor));
                await().untilAsserted(() -> assertThat(List.copyOf(stream.events))
                        .containsExactlyInAnyOrderElementsOf(devices.stream()
                                .map(device -> device.id() + " 1")
                                .toList()));
            }
        }
    }

    @Test
    void badCursorEndsOnlyItsOwnStream() {
        try (RawStream good = new RawStream(0, enrolAggregator("c"));
                RawStream bad = new RawStream(0, enrolAggregator("d"))) {
            good.send(GatewayRequest.newBuilder().setEventCursor("start").addQuoteMarketIds("north-1"));
            bad.send(GatewayRequest.newBuilder().setEventCursor("start-1.3"));

            assertThat(bad.status.join().getDescription()).contains("from position 3");
            good.send(createBatch(createCancel("c-north", 1)).addFeederIds("north-1"));
            await().until(() ->
                    good.events.equals(List.of("c-north 1")) && good.quotedMarketIds.equals(Set.of("north-1")));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"start-1.3-2.3-3.3", "start-1.zzzzzzzzzzzz-2.zzzzzzzzzzzz-3.zzzzzzzzzzzz"})
    void refusedCursorFailsNoCommandOfItsToken(String cursor) {
        String name = "cursor" + cursor.length();
        try (GridClient direct =
                GridClient.create(ClientOptions.of(cluster.getClusterFile()).withPath(ClientOptions.Path.DIRECT))) {
            GridClient client = direct.withToken(enrolAggregator(name));
            client.getQueries().getRoutingTable().join();
            CompletableFuture<CommandResult> result = new CompletableFuture<>();

            EventSubscription events =
                    client.subscribeEvents(EventSelection.fromCursor(cursor), (shardId, event) -> {});
            client.send(createCancel(name + "-north", 1), "north-1", result::complete);

            TestClusters.assertDecided(result.join());
            assertThatThrownBy(events.getCompletion()::join).hasMessageContaining("from position");
        }
    }

    /** The three tokens are within their own limits, and the paused leaders leave their commands unanswered. */
    @Test
    void congestedGatewayRefusesOnlyTheTokensWithManyUnansweredCommands() throws InterruptedException {
        ClusterMaintenance maintenance = new ClusterMaintenance(operator);
        try (RawStream first = new RawStream(0, enrolAggregator("herd0"));
                RawStream second = new RawStream(0, enrolAggregator("herd1"));
                RawStream third = new RawStream(0, enrolAggregator("herd2"));
                RawStream single = new RawStream(0, enrolAggregator("single"))) {
            List<RawStream> herd = List.of(first, second, third);
            maintenance.pauseCluster();
            try {
                for (int batch = 0; batch < 66; batch++) {
                    Command[] commands = new Command[1024];
                    Arrays.fill(commands, createCancel("herd" + batch % 3 + "-north", 2));
                    herd.get(batch % 3)
                            .send(createBatch(commands).addAllFeederIds(Collections.nCopies(1024, "north-1")));
                }
                await().until(() -> herd.stream()
                                .mapToInt(stream -> stream.refusalCount.get())
                                .sum()
                        >= 1024);
                single.send(createBatch(createCancel("single-south", 1)).addFeederIds("south-1"));
            } finally {
                maintenance.resumeCluster();
            }

            await().until(() -> !single.decisionsByNumber.isEmpty() || single.refusalCount.get() > 0);
            assertThat(single.refusalCount).hasValue(0);
        }
    }

    @Test
    void deniedCommandDoesNotEndTheSubscriptionOfItsToken() {
        enrolAggregator("denied");
        try (GridClient direct =
                GridClient.create(ClientOptions.of(cluster.getClusterFile()).withPath(ClientOptions.Path.DIRECT))) {
            GridClient reader = direct.withToken(
                    createToken(TokenScope.newBuilder().setName("viewer").setRole(TokenScope.Role.READ_ONLY)));
            Set<String> deviceIds = ConcurrentHashMap.newKeySet();
            reader.subscribeEvents(EventSelection.FROM_NOW, (shardId, event) -> deviceIds.add(event.getDeviceId()))
                    .awaitStart()
                    .join();

            assertThat(reader.submit(createCancel("denied-north", 1)).join()).isInstanceOf(CommandResult.Failed.class);
            TestClusters.assertDecided(
                    operator.submit(createCancel("denied-north", 1)).join());

            await().until(() -> deviceIds.contains("denied-north"));
        }
    }

    @Test
    void refusesARevokedOrReadOnlyToken() {
        String readOnlyToken =
                createToken(TokenScope.newBuilder().setName("reader").setRole(TokenScope.Role.READ_ONLY));
        try (RawStream revoked = new RawStream(0, enrolAggregator("e"));
                RawStream reader = new RawStream(0, readOnlyToken)) {
            revoked.send(GatewayRequest.newBuilder().setEventCursor("now"));
            await().until(() -> !revoked.cursor.isEmpty());
            TestClusters.revokeToken(operator, "e");
            reader.send(createBatch(createCancel("e-north", 1)));

            assertThat(revoked.status.join().getCode()).isEqualTo(Status.Code.UNAUTHENTICATED);
            assertThat(reader.status.join().getCode()).isEqualTo(Status.Code.PERMISSION_DENIED);
        }
    }

    /** Enrols a device on each of two shards, and returns their token. */
    private static String enrolAggregator(String name) {
        for (String area : List.of("north", "south")) {
            String deviceId = name + "-" + area;
            operator.getOperations()
                    .apply(new Operation.EnrolDevices(
                            area + "-1", List.of(new Device(deviceId, deviceId, area + "-1", DeviceKind.EV, 7000, 0))))
                    .join();
        }
        return createToken(TokenScope.newBuilder()
                .setName(name)
                .setRole(TokenScope.Role.AGGREGATOR)
                .addDeviceIdPrefixes(name + "-"));
    }

    private static String createToken(TokenScope.Builder scope) {
        return operator.callAnyNode(ControlGrpc.getCreateTokenMethod(), scope.build())
                .join()
                .getSecret();
    }

    /** Returns a command that yields exactly one event, a refusal. */
    private static Command createCancel(String deviceId, long sequence) {
        return new Command(deviceId, sequence, Action.CANCEL, "absent", null, Command.NO_QUOTE);
    }

    private static GatewayRequest.Builder createBatch(Command... commands) {
        return GatewayRequest.newBuilder().setCommands(CommandBatchWriter.encode(List.of(commands)));
    }

    static final class RawStream implements StreamObserver<GatewayResponse>, AutoCloseable {

        final Map<Long, DecodedEvent> decisionsByNumber = new ConcurrentHashMap<>();
        final Map<Long, UndecidedCommand> undecidedByNumber = new ConcurrentHashMap<>();
        final List<String> events = Collections.synchronizedList(new ArrayList<>());
        final Set<String> quotedMarketIds = ConcurrentHashMap.newKeySet();
        final CompletableFuture<Status> status = new CompletableFuture<>();
        final StreamObserver<GatewayRequest> requests;
        final CompletableFuture<String> firstCursor = new CompletableFuture<>();
        final AtomicInteger outageResponseCount = new AtomicInteger();
        final AtomicInteger refusalCount = new AtomicInteger();
        volatile String cursor = "";
        private final ManagedChannel channel;

        RawStream(int nodeIndex, String token) {
            this(cluster.getClusterFile().nodes().get(nodeIndex).grpcAddress(), token);
        }

        RawStream(String address, String token) {
            Metadata headers = new Metadata();
            headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
            channel = ManagedChannelBuilder.forTarget(address)
                    .usePlaintext()
                    .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
                    .build();
            requests = GatewayServiceGrpc.newStub(channel).trade(this);
        }

        void send(GatewayRequest.Builder request) {
            requests.onNext(request.build());
        }

        @Override
        public void onNext(GatewayResponse response) {
            long number = 0;
            List<DecodedEvent> decisions = DecodedEvent.decodeBatch(response.getDecisions());
            for (int index = 0; index < decisions.size(); index++) {
                number += response.getCommandNumberDeltas(index);
                decisionsByNumber.put(number, decisions.get(index));
            }
            response.getUndecidedList()
                    .forEach(outcome -> undecidedByNumber.put(outcome.getCommandNumber(), outcome.getFinal()));
            refusalCount.addAndGet((int) response.getUndecidedList().stream()
                    .filter(UndecidedOutcome::hasRetryAfterMillis)
                    .count());
            response.getQuotesList().forEach(quote -> quotedMarketIds.add(quote.getMarketId()));
            if (!response.getEventCursor().isEmpty()) {
                cursor = response.getEventCursor();
                firstCursor.complete(cursor);
            }
            if (response.getUnreachableShardIdsCount() > 0) {
                outageResponseCount.incrementAndGet();
            }
            for (ShardEvents batch : response.getEventsList()) {
                DecodedEvent.decodeBatch(batch.getBatch())
                        .forEach(event -> events.add(event.getDeviceId() + " " + event.getSequence()));
            }
        }

        @Override
        public void onError(Throwable failure) {
            status.complete(Status.fromThrowable(failure));
        }

        @Override
        public void onCompleted() {
            status.complete(Status.OK);
        }

        @Override
        public void close() {
            channel.shutdownNow();
        }
    }
}
