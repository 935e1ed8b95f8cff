package org.gridmarket.core.book;

import static org.assertj.core.api.Assertions.assertThat;

import org.gridmarket.core.fixture.ExpectedFailure;
import org.junit.jupiter.api.Test;

class RecentCurtailmentsTest {
    @Test
    @ExpectedFailure("all slots of a feeder share one expiry")
    void slotExpiresWhileAnotherIsCurtailed() {
        RecentCurtailments curtailments = new RecentCurtailments();
        curtailments.addSlot(1, 0);
        curtailments.addSlot(2, 2000);

        curtailments.removeExpired(3000);

        assertThat(curtailments.hasSlot(1)).isFalse();
    }
}
