package org.gridmarket.core.book;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecentCurtailmentsTest {
    @Test
    void slotExpiresWhileAnotherIsCurtailed() {
        RecentCurtailments curtailments = new RecentCurtailments();
        curtailments.addSlot(1, 0);
        curtailments.addSlot(2, 2000);

        curtailments.removeExpired(3000);

        assertThat(curtailments.hasSlot(1)).isFalse();
        assertThat(curtailments.hasSlot(2)).isTrue();
    }

    @Test
    void expiryFollowsItsSlotWhenAnotherCloses() {
        RecentCurtailments curtailments = new RecentCurtailments();
        curtailments.addSlot(1, 0);
        curtailments.addSlot(0, 2000);

        curtailments.closeSlot();

        assertThat(curtailments.hasSlot(0)).isTrue();
        curtailments.removeExpired(3000);
        assertThat(curtailments.isEmpty()).isTrue();
    }
}
