package org.gridmarket.core.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.gridmarket.core.state.Codec;
import org.junit.jupiter.api.Test;

class ChangeLogTest {
    private final ChangeLog log = new ChangeLog();
    private long version;
    private long nowMillis;

    @Test
    void dailyForecastsStayBoundedAndEvictNoLimitChange() {
        Change limit = addChange(ChangeKind.LIMIT, 1, 0);
        for (int day = 0; day < 1000; day++) {
            nowMillis += EvictedChanges.KEY_RETENTION_MILLIS;
            addChange(ChangeKind.BASE_LOAD, 100 + day, 0);
        }

        assertThat(log.getAllocatedBytes()).isLessThan(20 << 10);
        assertThat(log.findExecution(limit)).isNotNull();
        assertThat(log.isOutdated(createChange(ChangeKind.LIMIT, 2, 0), 1, version))
                .isFalse();
    }

    @Test
    void versionBeforeAnEvictedChangeIsOutdatedAlsoAfterASnapshot() {
        addChange(ChangeKind.DEVICE, 1, 0, "removed");
        for (int callId = 100; callId < 200; callId++) {
            addChange(ChangeKind.DEVICE, callId, 0, "other");
        }
        ChangeLog restored = copyLog();

        Change delayed = createChange(ChangeKind.DEVICE, 2, 0, "removed");

        assertThat(restored.isOutdated(delayed, 0, version)).isTrue();
        assertThat(restored.isOutdated(delayed, version - 10, version)).isFalse();
    }

    @Test
    void repeatOfAnEvictedChangeIsOutdatedAtItsFirstVersion() {
        long firstVersion = version;
        Change first = addChange(ChangeKind.DEVICE, 1, 0, "ev");
        int laterCount = 0;
        while (log.findExecution(first) != null && laterCount < 1000) {
            nowMillis += EvictedChanges.KEY_RETENTION_MILLIS;
            addChange(ChangeKind.DEVICE, 100 + laterCount++, 0, "other");
        }

        assertThat(laterCount).isBetween(16, 999);
        assertThat(log.isOutdated(first, firstVersion, version)).isTrue();
    }

    @Test
    void longCallIsNeitherOutdatedByItselfNorRepeated() {
        for (int index = 0; index < 100; index++) {
            assertThat(log.isOutdated(createChange(ChangeKind.MARGIN, 1, index), 0, version))
                    .isFalse();
            addChange(ChangeKind.MARGIN, 1, index);
        }

        assertThat(log.findExecution(createChange(ChangeKind.MARGIN, 1, 0))).isNotNull();
        assertThat(log.findExecution(createChange(ChangeKind.MARGIN, 1, 100))).isNull();
    }

    @Test
    void recoveryOutdatesTheVersionsThatItMayHaveLost() {
        log.outdateVersionsBefore(1000);

        assertThat(log.isOutdated(createChange(ChangeKind.MARGIN, 1, 0), 999, 1000))
                .isTrue();
        assertThat(log.isOutdated(createChange(ChangeKind.MARGIN, 1, 0), 1000, 1000))
                .isFalse();
    }

    @Test
    void keyAndResultOfAnEvictedChangeAreRetainedFor24HoursAlsoInASnapshot() {
        Change first = createChange(ChangeKind.BASE_LOAD, 1, 0);
        log.addEntry(new ChangeLog.Entry(first, ++version, nowMillis, new byte[800], List.of(7L)));
        nowMillis = Duration.ofHours(24).toMillis();
        for (int callId = 100; callId < 400; callId++) {
            addChange(ChangeKind.BASE_LOAD, callId, 0);
        }

        assertThat(copyLog().findExecution(first).getResult(first)).containsExactly(7L);

        nowMillis++;
        addChange(ChangeKind.MARGIN, 2, 0);
        assertThat(log.findExecution(first)).isNull();
    }

    @Test
    void keysOfAnAggregatorAreLimitedAndLeaveRoomForAllOthers() {
        for (int callId = 1; callId <= 1024; callId++) {
            log.addKey(createChange(ChangeKind.DEVICE, callId, 0).withOrigin("acme", false), 0, 0, List.of());
        }
        Change next = createChange(ChangeKind.DEVICE, 2000, 0);

        assertThatThrownBy(() -> log.checkKeyCount(next.withOrigin("acme", false), 0))
                .hasMessageContaining("1024");
        log.checkKeyCount(next.withOrigin("acme", false), Duration.ofHours(25).toMillis());
        log.checkKeyCount(next.withOrigin("acme", true), 0);
        log.checkKeyCount(next.withOrigin("bolt", false), 0);
        log.checkKeyCount(next, 0);
    }

    @Test
    void internalKeysAreRetainedOnlyForLimits() {
        for (ChangeKind kind : List.of(ChangeKind.BASE_LOAD, ChangeKind.LIMIT)) {
            Change change = createChange(kind, 1 + kind.ordinal(), 0).withOrigin("", true);

            log.addKey(change, 0, 0, List.of());

            assertThat(log.findExecution(change) != null).isEqualTo(kind == ChangeKind.LIMIT);
        }
    }

    private ChangeLog copyLog() {
        Codec writer = Codec.createWriter();
        log.readOrWriteFields(writer);
        ChangeLog restored = new ChangeLog();
        restored.readOrWriteFields(Codec.createReader(writer.drain()));
        return restored;
    }

    private static Change createChange(ChangeKind kind, long callId, int index, String... subjects) {
        return new Change(kind, List.of(subjects), callId, index, callId * 1000 + index);
    }

    private Change addChange(ChangeKind kind, long callId, int index, String... subjects) {
        Change change = createChange(kind, callId, index, subjects);
        log.addEntry(new ChangeLog.Entry(change, ++version, nowMillis, new byte[800]));
        return change;
    }
}
