package org.gridmarket.faultcheck.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.protocol.v1.GatewayRequest;
import org.gridmarket.protocol.v1.GatewayResponse;
import org.gridmarket.protocol.v1.GatewayServiceGrpc;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayStreamTest {
    private static final int SHARD_ID = 3;

    private final BlockingQueue<StreamObserver<GatewayResponse>> openedCalls = new LinkedBlockingQueue<>();

    private final BlockingQueue<String> logLines = new LinkedBlockingQueue<>();
    private Server server;

    @BeforeEach
    void startServer() throws IOException {
        server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(new RecordingService())
                .build()
                .start();
    }

    @AfterEach
    void stopServer() {
        server.shutdownNow();
    }

    @Test
    void leavesANodeThatHasMissedThreeHeartbeats() throws InterruptedException {
        try (GatewayStream stream = createStream(List.of())) {
            stream.maintain();
            openedCalls.take().onNext(GatewayResponse.getDefaultInstance());
            assertThat(logLines.take()).contains("opened");
            assertThat(logLines.take()).contains("responded");
            // It waits for the end of the response's handler.
            stream.maintain();

            TimeUnit.MILLISECONDS.sleep(760);
            stream.maintain();

            assertThat(logLines).singleElement().asString().contains("opened");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leavesANodeThatListsAShardOnlyIfThatShardHasALeader(boolean hasLeader) throws InterruptedException {
        try (GatewayStream stream = createStream(hasLeader ? List.of() : List.of(SHARD_ID))) {
            stream.maintain();
            StreamObserver<GatewayResponse> call = openedCalls.take();

            for (int responseCount = 0; responseCount < 30 && openedCalls.isEmpty(); responseCount++) {
                call.onNext(GatewayResponse.newBuilder()
                        .addUnreachableShardIds(SHARD_ID)
                        .build());
                TimeUnit.MILLISECONDS.sleep(100);
                stream.maintain();
            }

            assertThat(openedCalls).hasSize(hasLeader ? 1 : 0);
        }
    }

    private GatewayStream createStream(List<Integer> leaderlessShardIds) {
        ClusterFile.Node node =
                new ClusterFile.Node("node-1", null, "http://unused", "127.0.0.1:" + server.getPort(), null, List.of());
        return new GatewayStream(
                new ClusterFile("token", null, List.of(node)),
                "token",
                () -> leaderlessShardIds,
                event -> {},
                logLines::add);
    }

    private final class RecordingService extends GatewayServiceGrpc.GatewayServiceImplBase {
        @Override
        public StreamObserver<GatewayRequest> trade(StreamObserver<GatewayResponse> responses) {
            // Without a handler, a response to a cancelled call would throw.
            ((ServerCallStreamObserver<GatewayResponse>) responses).setOnCancelHandler(() -> {});
            openedCalls.add(responses);
            return new StreamObserver<>() {
                @Override
                public void onNext(GatewayRequest request) {}

                @Override
                public void onError(Throwable cause) {}

                @Override
                public void onCompleted() {}
            };
        }
    }
}
