package org.gridmarket.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

@SuppressWarnings("FutureReturnValueIgnored")
class PeerLinkTest {
    private static final String PING = RaftMessages.PING.toStringUtf8();

    private final List<String> sentPayloads = new ArrayList<>();
    private final List<CompletableFuture<ByteString>> responses = new ArrayList<>();
    private long nowNanos;
    private final PeerLink link = new PeerLink(this::recordRequest, () -> Duration.ofNanos(1000), () -> nowNanos);

    @Test
    void holdsRequestsWhileThePeerIsSilentAndThenSendsThemInOrder() {
        sendRequest("first", 0);
        sendRequest("second", 200);
        CompletableFuture<ByteString> third = sendRequest("third", 201);
        sendRequest("fourth", 300);
        assertThat(sentPayloads).containsExactly("first", "second", PING, PING);

        responses.get(3).complete(RaftMessages.PING);

        assertThat(sentPayloads).endsWith(PING, "third", "fourth");
        assertThat(link.isResponding()).isFalse();
        responses.get(4).complete(ByteString.copyFromUtf8("response"));
        assertThat(third).isCompletedWithValue(ByteString.copyFromUtf8("response"));
        assertThat(link.isResponding()).isTrue();
    }

    @Test
    void heldRequestFailsWithItsPingAndIsNeverSent() {
        sendRequest("first", 0);
        CompletableFuture<ByteString> held = sendRequest("held", 201);

        responses.get(1).completeExceptionally(new TimeoutException());
        responses.get(0).complete(ByteString.EMPTY);
        sendRequest("after an idle period", 5000);

        assertThat(held).isCompletedExceptionally();
        assertThat(sentPayloads).containsExactly("first", PING, "after an idle period");
    }

    private CompletableFuture<ByteString> sendRequest(String payload, long nanos) {
        nowNanos = nanos;
        return link.sendRequest(ByteString.copyFromUtf8(payload), Duration.ofSeconds(1));
    }

    private CompletableFuture<ByteString> recordRequest(ByteString payload, Duration unusedTimeout) {
        CompletableFuture<ByteString> response = new CompletableFuture<>();
        sentPayloads.add(payload.toStringUtf8());
        responses.add(response);
        return response;
    }
}
