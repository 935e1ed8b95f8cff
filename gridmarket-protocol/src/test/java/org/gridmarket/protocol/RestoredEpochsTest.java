package org.gridmarket.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.gridmarket.core.fixture.ExpectedFailure;
import org.junit.jupiter.api.Test;

class RestoredEpochsTest {
    @Test
    @ExpectedFailure("two restores of one backup share an epoch")
    void secondRestoreRefusesAPositionOfTheFirst() {
        long backupEndOffset = 100;
        HistoryEpochs firstRestore = HistoryEpochs.INITIAL.startEpoch(backupEndOffset);
        HistoryEpochs secondRestore = HistoryEpochs.INITIAL.startEpoch(backupEndOffset);

        assertThat(secondRestore.isLost(firstRestore.toPosition(backupEndOffset + 50)))
                .isTrue();
    }
}
