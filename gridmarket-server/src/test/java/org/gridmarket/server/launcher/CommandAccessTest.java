package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.CommandRequest;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.protocol.CommandBatchWriter;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.TokenScope;
import org.gridmarket.protocol.v1.GatewayRequest;
import org.gridmarket.protocol.v1.UndecidedCommand;
import org.gridmarket.server.launcher.GatewayStreamTest.RawStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Crosses each path of a command, with and without its optional fields, with each kind of token. */
@Timeout(120)
class CommandAccessTest {
    private static final String FEEDER_ID = "north-1";
    private static final String OWNED_DEVICE_ID = "acme-owned";
    private static final String UNOWNED_DEVICE_ID = "acme-unowned";
    private static final HttpClient HTTP = HttpClient.newHttpClient();
    private static final Map<String, String> SECRETS_BY_NAME = new HashMap<>();

    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private static GridClient operator;
    private static GridClient directClient;

    enum Route {
        HTTP_COMMAND,
        HTTP_BATCH,
        GATEWAY,
        /** The command names the device's true owner as its {@code required_owner}. */
        GATEWAY_WITH_REQUIRED_OWNER,
        RELAY,
        RELAY_WITHOUT_SEQUENCE,
        DIRECT,
        DIRECT_WITH_REQUIRED_OWNER
    }

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
        operator = GridClient.create(cluster.getClusterFile());
        directClient =
                GridClient.create(ClientOptions.of(cluster.getClusterFile()).withPath(ClientOptions.Path.DIRECT));
        enrolDevice(OWNED_DEVICE_ID, "acme");
        enrolDevice(UNOWNED_DEVICE_ID, Device.NO_AGGREGATOR);
        createToken("owner", createAggregatorScope().setAggregatorId("acme"));
        createToken("other-owner", createAggregatorScope().setAggregatorId("bolt"));
        createToken("prefix", createAggregatorScope().addDeviceIdPrefixes("acme"));
        createToken("other-prefix", createAggregatorScope().addDeviceIdPrefixes("bolt"));
        createToken("reader", TokenScope.newBuilder().setRole(TokenScope.Role.READ_ONLY));
        createToken("trader", createOperatorScope(TokenScope.Permission.TRADING));
        createToken("control-room", createOperatorScope(TokenScope.Permission.LIMITS));
    }

    @AfterAll
    static void stopCluster() throws Exception {
        directClient.close();
        operator.close();
        cluster.close();
    }

    static Stream<Arguments> listRoutes() {
        return Stream.of(Route.values())
                .flatMap(route -> Stream.of(Arguments.of(route, FEEDER_ID), Arguments.of(route, null)));
    }

    @ParameterizedTest
    @MethodSource("listRoutes")
    void onlyTheOwnerAndATraderCommandADevice(Route route, @Nullable String feederId) throws Exception {
        for (String deviceId : List.of(OWNED_DEVICE_ID, UNOWNED_DEVICE_ID)) {
            List<String> permittedNames = List.of("trader", deviceId.equals(OWNED_DEVICE_ID) ? "owner" : "prefix");
            for (String name :
                    List.of("owner", "prefix", "trader", "other-owner", "other-prefix", "reader", "control-room")) {
                boolean isPermitted = permittedNames.contains(name);
                long sequence = getNextSequence(deviceId);

                // A repeat would reveal another caller's decision, and a gap the device's sequence.
                for (long sent : isPermitted ? List.of(sequence) : List.of(sequence, sequence - 1, sequence + 1)) {
                    assertThat(sendCancel(route, getSecret(name), deviceId, Math.max(1, sent), feederId))
                            .as("token %s, device %s, sequence %d", name, deviceId, sent)
                            .isEqualTo(isPermitted ? "decided" : "forbidden");
                }

                assertThat(getNextSequence(deviceId)).isEqualTo(isPermitted ? sequence + 1 : sequence);
            }
        }
    }

    /** The paused shards leave the commands waiting at the gateway. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void commandThatWaitsAtAGatewayDoesNotOutliveItsToken(boolean namesFeeder) throws InterruptedException {
        String name = "revoked-" + namesFeeder;
        enrolDevice(name, name);
        createToken(name, createAggregatorScope().setAggregatorId(name));
        ClusterMaintenance maintenance = new ClusterMaintenance(operator);
        try (RawStream revoked = openStream(getSecret(name))) {
            revoked.send(createRequest(List.of(createCancel(name, 1, null)), null));
            await().until(() -> revoked.decisionsByNumber.size() == 1);
            maintenance.pauseCluster();
            try {
                revoked.send(createRequest(List.of(createCancel(name, 2, null)), namesFeeder ? FEEDER_ID : null));
                // A command with no device id is answered by the gateway, after it has read the one before.
                revoked.send(GatewayRequest.newBuilder().setCommands(ByteString.fromHex("1200")));
                await().until(() -> revoked.undecidedByNumber.containsKey(2L));
                TestClusters.revokeToken(operator, name);
            } finally {
                maintenance.resumeCluster();
            }
        }

        try (RawStream trader = openStream(getSecret("trader"))) {
            Command otherCommand = new Command(name, 2, Action.CANCEL, "other", null, Command.NO_QUOTE);
            trader.send(createRequest(List.of(otherCommand), namesFeeder ? FEEDER_ID : null));
            assertThat(awaitOutcome(trader)).isEqualTo("decided");
        }
    }

    @Test
    void foreignCommandsDoNotDelayTheOwnersAtAGateway() {
        enrolDevice("contested", "acme");
        try (RawStream other = openStream(getSecret("other-owner"));
                RawStream owner = openStream(getSecret("owner"))) {
            for (int batch = 0; batch < 3; batch++) {
                other.send(createRequest(Collections.nCopies(4096, createCancel("contested", 1, null)), null));
            }
            await().until(() -> !other.undecidedByNumber.isEmpty());

            owner.send(createRequest(List.of(createCancel("contested", 1, null)), null));

            assertThat(awaitOutcome(owner)).isEqualTo("decided");
            assertThat(awaitOutcome(other)).isEqualTo("forbidden");
            assertThat(other.undecidedByNumber.values().stream()
                            .filter(UndecidedCommand::getForbidden)
                            .count())
                    .isEqualTo(3 * 4096);
        }
    }

    @Test
    void fullBatchOfOneDeviceIsDecidedWithoutFeederIds() {
        enrolDevice("busy", "acme");
        try (RawStream owner = openStream(getSecret("owner"))) {
            owner.send(createRequest(
                    LongStream.rangeClosed(1, 4096)
                            .mapToObj(sequence -> createCancel("busy", sequence, null))
                            .toList(),
                    null));
            owner.requests.onCompleted();

            assertThat(owner.status.join().isOk()).isTrue();
            assertThat(owner.decisionsByNumber.size()).isEqualTo(4096);
        }
    }

    private static String sendCancel(
            Route route, String secret, String deviceId, long sequence, @Nullable String feederId) throws Exception {
        Command command = createCancel(deviceId, sequence, null);
        Command withOwner = createCancel(deviceId, sequence, deviceId.equals(OWNED_DEVICE_ID) ? "acme" : "");
        String fields = "\"action\": \"cancel\", \"orderId\": \"absent\", \"sequence\": " + sequence;
        return switch (route) {
            case HTTP_COMMAND ->
                postJson(
                        secret,
                        "/v1/devices/" + deviceId + "/commands" + (feederId == null ? "" : "?feederId=" + feederId),
                        "{" + fields + "}");
            case HTTP_BATCH ->
                postJson(
                        secret,
                        "/v1/commands",
                        "{\"commands\": [{\"deviceId\": \"" + deviceId + "\", " + fields
                                + (feederId == null ? "" : ", \"feederId\": \"" + feederId + "\"") + "}]}");
            case GATEWAY -> sendToGateway(secret, command, feederId);
            case GATEWAY_WITH_REQUIRED_OWNER -> sendToGateway(secret, withOwner, feederId);
            case RELAY -> sendWithClient(operator.withToken(secret), command, feederId);
            case RELAY_WITHOUT_SEQUENCE ->
                describeResult(operator.withToken(secret)
                        .submitNext(CommandRequest.cancel(deviceId, "absent"), feederId)
                        .join());
            case DIRECT -> sendWithClient(directClient.withToken(secret), command, feederId);
            case DIRECT_WITH_REQUIRED_OWNER -> sendWithClient(directClient.withToken(secret), withOwner, feederId);
        };
    }

    private static String postJson(String secret, String path, String body) throws Exception {
        HttpResponse<String> response = HTTP.send(
                HttpRequest.newBuilder(URI.create(
                                cluster.getClusterFile().nodes().get(0).httpUrl() + path))
                        .header("Authorization", "Bearer " + secret)
                        .POST(HttpRequest.BodyPublishers.ofString(body))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        JsonNode status = new ObjectMapper().readTree(response.body()).at("/results/0/status");
        return switch (status.asInt(response.statusCode())) {
            case 200 -> "decided";
            case 403 -> "forbidden";
            default -> response.body();
        };
    }

    private static String sendToGateway(String secret, Command command, @Nullable String feederId) {
        try (RawStream stream = openStream(secret)) {
            stream.send(createRequest(List.of(command), feederId));
            return awaitOutcome(stream);
        }
    }

    private static String awaitOutcome(RawStream stream) {
        stream.requests.onCompleted();
        Status status = stream.status.join();
        if (!status.isOk()) {
            return status.getCode() == Status.Code.PERMISSION_DENIED ? "forbidden" : status.toString();
        }
        return stream.decisionsByNumber.containsKey(0L)
                ? "decided"
                : Objects.requireNonNull(stream.undecidedByNumber.get(0L))
                        .getKindCase()
                        .name()
                        .toLowerCase(Locale.ROOT);
    }

    private static String sendWithClient(GridClient client, Command command, @Nullable String feederId) {
        if (feederId == null) {
            return describeResult(client.submit(command).join());
        }
        CompletableFuture<CommandResult> result = new CompletableFuture<>();
        client.send(command, feederId, result::complete);
        return describeResult(result.join());
    }

    private static String describeResult(CommandResult result) {
        if (result instanceof CommandResult.Failed failed
                && failed.exception().getKind() == ClientException.Kind.PERMISSION_DENIED) {
            return "forbidden";
        }
        return result instanceof CommandResult.Decided ? "decided" : result.toString();
    }

    private static RawStream openStream(String secret) {
        return new RawStream(cluster.getClusterFile().nodes().get(0).grpcAddress(), secret);
    }

    private static GatewayRequest.Builder createRequest(List<Command> commands, @Nullable String feederId) {
        return GatewayRequest.newBuilder()
                .setCommands(CommandBatchWriter.encode(commands))
                .addAllFeederIds(feederId == null ? List.of() : Collections.nCopies(commands.size(), feederId));
    }

    private static Command createCancel(String deviceId, long sequence, @Nullable String requiredOwner) {
        return new Command(
                deviceId,
                sequence,
                Action.CANCEL,
                "absent",
                null,
                Command.NO_QUOTE,
                Command.NO_SUBMISSION_ID,
                requiredOwner);
    }

    private static long getNextSequence(String deviceId) {
        return operator.getQueries().getDevice(deviceId).join().nextSequence();
    }

    private static void enrolDevice(String deviceId, String aggregatorId) {
        Device device =
                new Device(deviceId, deviceId, FEEDER_ID, DeviceKind.EV, 7000, 0).withAggregatorId(aggregatorId);
        operator.getOperations()
                .apply(new Operation.EnrolDevices(FEEDER_ID, List.of(device)))
                .join();
    }

    private static TokenScope.Builder createAggregatorScope() {
        return TokenScope.newBuilder().setRole(TokenScope.Role.AGGREGATOR);
    }

    private static TokenScope.Builder createOperatorScope(TokenScope.Permission permission) {
        return TokenScope.newBuilder().setRole(TokenScope.Role.OPERATOR).addPermissions(permission);
    }

    private static void createToken(String name, TokenScope.Builder scope) {
        SECRETS_BY_NAME.put(
                name,
                operator.callAnyNode(
                                ControlGrpc.getCreateTokenMethod(),
                                scope.setName(name).build())
                        .join()
                        .getSecret());
    }

    private static String getSecret(String name) {
        return Objects.requireNonNull(SECRETS_BY_NAME.get(name));
    }
}
