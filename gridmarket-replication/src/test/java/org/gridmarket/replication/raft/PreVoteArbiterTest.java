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

        assertThat(a.tryDefer("b", 2, false, 10)).isFalse();
        assertThat(b.tryDefer("a", 2, false, 10)).isTrue();
    }

    @Test
    void moreCompleteLogProceedsDespiteTheHigherId() {
        assertThat(a.tryCampaign(0)).isTrue();

        assertThat(a.tryDefer("b", 2, true, 10)).isTrue();
        assertThat(a.tryCampaign(20)).isFalse();
    }

    @Test
    void rivalThatKeepsAskingDelaysTheCampaignOnce() {
        assertThat(a.tryDefer("b", 2, false, 0)).isTrue();
        assertThat(a.tryDefer("b", 2, false, 200)).isTrue();

        assertThat(a.tryCampaign(249)).isFalse();
        assertThat(a.tryCampaign(250)).isTrue();
    }
}
