package org.gridmarket.core.change;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gridmarket.core.state.Codec;
import org.junit.jupiter.api.Test;

class ChangeLogTest {
    private final ChangeLog log = new ChangeLog();
    private long version;

    @Test
    void dailyForecastsStayBoundedAndEvictNoLimitChange() {
        Change limit = addChange(ChangeKind.LIMIT, 1, 0);
        for (int day = 0; day < 1000; day++) {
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
        Codec writer = Codec.createWriter();
        log.readOrWriteFields(writer);
        ChangeLog restored = new ChangeLog();
        restored.readOrWriteFields(Codec.createReader(writer.drain()));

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

    private static Change createChange(ChangeKind kind, long callId, int index, String... subjects) {
        return new Change(kind, List.of(subjects), callId, index, callId * 1000 + index);
    }

    private Change addChange(ChangeKind kind, long callId, int index, String... subjects) {
        Change change = createChange(kind, callId, index, subjects);
        log.addEntry(new ChangeLog.Entry(change, ++version, 0, new byte[800]));
        return change;
    }
}
