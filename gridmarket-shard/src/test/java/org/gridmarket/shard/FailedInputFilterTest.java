package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.gridmarket.core.market.MarketShard;
import org.gridmarket.protocol.v1.log.SkippedInput;
import org.gridmarket.protocol.v1.log.SnapshotHeader;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailedInputFilterTest {
    private static final long FINGERPRINT = 42;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void quarantineSurvivesASnapshotButNotAnUpgrade(boolean isUpgrade) {
        SkippedInputs skipped = new SkippedInputs();
        skipped.add(SkippedInput.newBuilder().setIndex(1).setStep(0).build());
        FailedInputFilter guard = new FailedInputFilter(skipped, SnapshotHeader.getDefaultInstance());
        guard.startEntry(1);
        assertThat(guard.admitNext(FINGERPRINT, Long::longValue)).isFalse();
        SnapshotHeader.Builder header = guard.addToSnapshotHeader(SnapshotHeader.newBuilder());
        if (isUpgrade) {
            header.setQuarantineRulesVersion(MarketShard.RULES_VERSION - 1);
        }

        FailedInputFilter restored = new FailedInputFilter(skipped, header.build());
        restored.startEntry(2);

        assertThat(restored.admitNext(FINGERPRINT, Long::longValue)).isEqualTo(isUpgrade);
        assertThat(restored.getDroppedCount()).isEqualTo(isUpgrade ? 0 : 1);
    }
}
