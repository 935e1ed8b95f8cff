package org.gridmarket.client;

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
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RefusalReasonTest implements ClientInterceptor {
    private static final String REASON = "the upgrade waits";

    private final AtomicInteger attemptCount = new AtomicInteger();

    @Test
    void attemptThatTimesOutKeepsTheReasonOfTheEarlierRefusal() throws IOException {
        try (ScriptedCluster cluster = new ScriptedCluster();
                GridClient client = GridClient.create(cluster.createOptions()
                        .withTimeout(Duration.ofSeconds(2))
                        .withChannelCustomizer(channel -> channel.intercept(this)))) {
            assertThatThrownBy(client.getQueries().getRoutingTable()::join).hasMessageContaining(REASON);
        }
    }

    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        Status status = attemptCount.getAndIncrement() == 0
                ? Status.UNAVAILABLE.withDescription(REASON)
                : Status.DEADLINE_EXCEEDED;
        return new ForwardingClientCall.SimpleForwardingClientCall<>(next.newCall(method, options)) {
            @Override
            public void start(Listener<R> listener, Metadata headers) {
                super.start(
                        new Listener<>() {
                            @Override
                            public void onClose(Status actual, Metadata trailers) {
                                listener.onClose(status, trailers);
                            }
                        },
                        headers);
            }
        };
    }
}
