package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.GridClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class UnavailableReasonTest implements ClientInterceptor {
    private static final String REASON = "the external archive is unreadable";

    @Test
    void searchForAnotherLeaderKeepsTheReasonOfTheLastFailure(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(ClientOptions.of(cluster.getClusterFile())
                        .withTimeout(Duration.ofSeconds(5))
                        .withChannelCustomizer(channel -> channel.intercept(this)))) {
            List<? extends CompletableFuture<?>> calls = Stream.generate(
                            () -> client.getQueries().getShard(1))
                    .limit(20)
                    .toList();

            for (CompletableFuture<?> call : calls) {
                assertThatThrownBy(call::join).hasMessageContaining(REASON);
            }
        }
    }

    /** Fails each read of a shard at once, as a leader without its archive does. */
    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        if (!method.getFullMethodName().endsWith("/GetShard")) {
            return next.newCall(method, options);
        }
        return new ClientCall<>() {
            @Override
            public void start(Listener<R> listener, Metadata headers) {
                listener.onClose(Status.UNAVAILABLE.withDescription(REASON), new Metadata());
            }

            @Override
            public void request(int messageCount) {}

            @Override
            public void cancel(String message, Throwable cause) {}

            @Override
            public void halfClose() {}

            @Override
            public void sendMessage(Q message) {}
        };
    }
}
