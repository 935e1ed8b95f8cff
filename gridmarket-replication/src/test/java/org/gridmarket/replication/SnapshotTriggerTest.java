package org.gridmarket.replication;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SnapshotTriggerTest {
    private final SnapshotTrigger trigger = new SnapshotTrigger(ReplicationOptions.DEFAULTS);

    @Test
    void slowEntriesTriggerASnapshotWhateverTheirSize() {
        trigger.recordEntry(1, SECONDS.toNanos(3));
        assertThat(trigger.isDue(false)).isFalse();

        trigger.recordEntry(1, SECONDS.toNanos(4));
        assertThat(trigger.isDue(false)).isTrue();

        trigger.resetThresholds();
        assertThat(trigger.isDue(false)).isFalse();
    }

    @Test
    void leaderWaitsForMoreApplyTimeAndBytes() {
        int logBytes = Math.toIntExact(ReplicationOptions.DEFAULTS.snapshotLogBytes());
        trigger.recordEntry(2 * logBytes, SECONDS.toNanos(44));
        assertThat(trigger.isDue(true)).isFalse();

        trigger.recordEntry(3 * logBytes, 0);
        assertThat(trigger.isDue(true)).isTrue();
    }

    @Test
    void leaderTakesASnapshotBeforeItsReplayExceedsTheRecoveryLimit() {
        trigger.recordEntry(1, SECONDS.toNanos(90));

        assertThat(trigger.isDue(true)).isTrue();
    }

    @Test
    void usualEntriesDuringAStarvedSnapshotDoNotPostponeTheNext() {
        trigger.recordEntry(1, SECONDS.toNanos(7));
        trigger.resetThresholds();
        trigger.recordEntry(1, SECONDS.toNanos(7));
        trigger.recordCopyOnWrite(SECONDS.toNanos(7));
        trigger.recordSnapshot(0);
        assertThat(trigger.isDue(false)).isTrue();

        trigger.recordEntry(1, SECONDS.toNanos(7 + 3));
        trigger.recordCopyOnWrite(SECONDS.toNanos(7 + 3));
        trigger.recordSnapshot(0);
        assertThat(trigger.isDue(false)).as("after 3 s of copy-on-write").isFalse();
    }

    @Test
    void slowSnapshotsAreTakenLessOften() {
        trigger.recordSnapshot(SECONDS.toNanos(2));

        trigger.recordEntry(1, SECONDS.toNanos(14));
        assertThat(trigger.isDue(false)).isFalse();

        trigger.recordEntry(1, SECONDS.toNanos(11));
        assertThat(trigger.isDue(false)).isTrue();
    }
}
