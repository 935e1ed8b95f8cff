package org.gridmarket.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PreVoteArbiterTest {
    private final PreVoteArbiter a = new PreVoteArbiter("a", Duration.ofNanos(1000), 0);
    private final PreVoteArbiter b = new PreVoteArbiter("b", Duration.ofNanos(1000), 0);

    @Test
    void lowerIdHasPrecedenceWhileItsRequestIsPending() {
        PreVoteArbiter.Request request = a.startRequest("b", 2);
        b.startRequest("a", 2);

        assertThat(a.hasPrecedenceOver("b")).isTrue();
        assertThat(a.hasPrecedenceOver("c")).isFalse();
        assertThat(b.hasPrecedenceOver("a")).isFalse();

        assertThat(a.completeRequest(request, false)).isTrue();
        assertThat(a.hasPrecedenceOver("b")).isFalse();
    }

    @Test
    void grantWithdrawsOnlyEarlierRequests() {
        PreVoteArbiter.Request earlierRequest = b.startRequest("a", 2);
        b.recordGrant();
        PreVoteArbiter.Request laterRequest = b.startRequest("a", 2);

        assertThat(b.completeRequest(earlierRequest, false)).isFalse();
        assertThat(b.completeRequest(laterRequest, false)).isTrue();
    }

    @Test
    void failedRequestEndsThePrecedenceForItsTerm() {
        a.completeRequest(a.startRequest("b", 2), true);

        a.startRequest("b", 2);
        assertThat(a.hasPrecedenceOver("b")).isFalse();

        a.startRequest("b", 3);
        assertThat(a.hasPrecedenceOver("b")).isTrue();
    }
}
