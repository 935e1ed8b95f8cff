package org.gridmarket.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PreVoteArbiterTest {
    private final PreVoteArbiter a = new PreVoteArbiter("a", Duration.ofNanos(1000), 0);
    private final PreVoteArbiter b = new PreVoteArbiter("b", Duration.ofNanos(1000), 0);

    @Test
    void onlyOneOfTwoSimultaneousCampaignsProceeds() {
        assertThat(a.tryCampaign(0)).isTrue();
        assertThat(b.tryCampaign(0)).isTrue();

        assertThat(a.tryDefer("b", 2, 10)).isFalse();
        assertThat(b.tryDefer("a", 2, 10)).isTrue();
    }

    @Test
    void rivalThatKeepsAskingDelaysTheCampaignOnce() {
        assertThat(a.tryDefer("b", 2, 0)).isTrue();
        assertThat(a.tryDefer("b", 2, 200)).isTrue();

        assertThat(a.tryCampaign(249)).isFalse();
        assertThat(a.tryCampaign(250)).isTrue();
    }
}
