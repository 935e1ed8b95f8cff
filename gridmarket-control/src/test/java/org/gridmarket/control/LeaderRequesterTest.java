package org.gridmarket.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class LeaderRequesterTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final LeaderRequester requester = new LeaderRequester(1, () -> List.of("paused", "follower", "elected"));
    private final List<String> recipientIds = new ArrayList<>();

    @Test
    void findsANewLeaderWhileTheOldOneNeverResponds() throws Exception {
        assertThat(requester.sendRequest(this::sendToNode, TIMEOUT)).isEqualTo("committed");
        assertThat(recipientIds).containsOnlyOnce("paused");

        int requestCount = recipientIds.size();
        requester.sendRequest(this::sendToNode, TIMEOUT);

        assertThat(recipientIds).hasSize(requestCount + 1).endsWith("elected");
    }

    @Test
    void timesOutWithTheLastFailure() {
        assertThatThrownBy(() -> requester.sendRequest(nodeId -> sendToNode("follower"), Duration.ofMillis(1)))
                .isInstanceOf(TimeoutException.class)
                .hasRootCauseMessage("not the leader");
    }

    private CompletableFuture<String> sendToNode(String nodeId) {
        recipientIds.add(nodeId);
        if (nodeId.equals("paused")) {
            return new CompletableFuture<>();
        }
        return nodeId.equals("elected") && Collections.frequency(recipientIds, nodeId) > 2
                ? CompletableFuture.completedFuture("committed")
                : CompletableFuture.failedFuture(new IOException("not the leader"));
    }
}
