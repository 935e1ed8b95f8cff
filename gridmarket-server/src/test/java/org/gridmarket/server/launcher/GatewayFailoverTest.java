package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.MethodDescriptor;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.EventSelection;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.v1.RelayServiceGrpc;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class GatewayFailoverTest {

    private static final Map<String, String> FEEDER_IDS_BY_DEVICE_ID = Map.of("ev-1", "north-1", "ev-2", "south-1");

    @TempDir
    Path directory;

    private final Map<String, List<Long>> decidedByDeviceId = new ConcurrentHashMap<>();
    private final Map<String, List<Long>> streamedByDeviceId = new ConcurrentHashMap<>();
    private volatile String gatewayAddress;
    private long sequence;

    @Test
    void losesRepeatsAndReordersNothingWhenTheGatewayStops() throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(ClientOptions.of(cluster.getClusterFile())
                        .withPath(ClientOptions.Path.GATEWAY)
                        .withChannelCustomizer(channel -> channel.intercept(new GatewayRecorder())))) {
            client.subscribeEvents(
                    EventSelection.FROM_START, (shardId, event) -> recordEvent(streamedByDeviceId, event));
            sendCommands(client);
            await().atMost(Duration.ofMinutes(1)).until(client::usesGateway);
            String firstAddress = gatewayAddress;
            String nodeId = cluster.getClusterFile().nodes().stream()
                    .filter(node -> node.grpcAddress().equals(firstAddress))
                    .findFirst()
                    .orElseThrow()
                    .id();

            FutureTask<Void> stop = new FutureTask<>(() -> {
                cluster.stopNode(nodeId);
                return null;
            });
            sendCommands(client);
            new Thread(stop).start();
            do {
                sendCommands(client);
            } while (!stop.isDone());
            stop.get();
            client.awaitIdle();

            List<Long> expected = LongStream.rangeClosed(1, sequence).boxed().toList();
            assertThat(gatewayAddress).isNotEqualTo(firstAddress);
            for (String deviceId : FEEDER_IDS_BY_DEVICE_ID.keySet()) {
                assertThat(decidedByDeviceId.get(deviceId)).isEqualTo(expected);
                await().atMost(Duration.ofMinutes(1))
                        .untilAsserted(() ->
                                assertThat(streamedByDeviceId.get(deviceId)).isEqualTo(expected));
            }
        }
    }

    /** Each command yields exactly one event, a refusal. */
    private void sendCommands(GridClient client) throws InterruptedException {
        for (int count = 0; count < 50; count++) {
            sequence++;
            FEEDER_IDS_BY_DEVICE_ID.forEach((deviceId, feederId) -> client.send(
                    new Command(deviceId, sequence, Action.CANCEL, "absent", null, Command.NO_QUOTE),
                    feederId,
                    result -> recordEvent(decidedByDeviceId, ((CommandResult.Decided) result).event())));
            Thread.sleep(2);
        }
    }

    private static void recordEvent(Map<String, List<Long>> sequencesByDeviceId, DecodedEvent event) {
        sequencesByDeviceId
                .computeIfAbsent(event.getDeviceId(), id -> new CopyOnWriteArrayList<>())
                .add(event.getSequence());
    }

    private final class GatewayRecorder implements ClientInterceptor {

        @Override
        public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            if (method.equals(RelayServiceGrpc.getTradeMethod())) {
                gatewayAddress = next.authority();
            }
            return next.newCall(method, options);
        }
    }
}
