package org.gridmarket.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RestoredEpochsTest {
    private static final long BACKUP_END_OFFSET = 100;

    @Test
    void secondRestoreRefusesAPositionOfTheFirst() {
        HistoryEpochs firstRestore = HistoryEpochs.INITIAL.startEpoch(BACKUP_END_OFFSET, 7);
        HistoryEpochs secondRestore = HistoryEpochs.INITIAL.startEpoch(BACKUP_END_OFFSET, -8);
        long position = firstRestore.toPosition(BACKUP_END_OFFSET + 50);

        assertThat(secondRestore.isLost(position)).isTrue();
        assertThat(firstRestore.isLost(position)).isFalse();
        assertThat(secondRestore.isLost(BACKUP_END_OFFSET)).isFalse();
    }

    @Test
    void restoresThatDrawTheSameNumberRefuseEachOthersPositions() {
        long endOffset = BACKUP_END_OFFSET + 1_000_000;
        HistoryEpochs firstRestore = HistoryEpochs.INITIAL.startEpoch(BACKUP_END_OFFSET, 7);
        HistoryEpochs secondRestore = HistoryEpochs.INITIAL.startEpoch(BACKUP_END_OFFSET, 7 + 597);
        long firstPosition = firstRestore.toPosition(endOffset);
        long secondPosition = secondRestore.toPosition(endOffset);
        assertThat(firstPosition >> 52).isEqualTo(secondPosition >> 52);

        assertThat(secondRestore.isLost(firstPosition, endOffset)).isTrue();
        assertThat(firstRestore.isLost(secondPosition, endOffset)).isTrue();
        assertThat(firstRestore.isLost(firstPosition, BACKUP_END_OFFSET))
                .as("on a deposed leader")
                .isFalse();
        assertThat(firstRestore.toHistoryOffset(firstPosition)).isEqualTo(endOffset);
    }

    @Test
    void positionsRiseAndStayValidThroughManyRecoveries() {
        HistoryEpochs epochs = new HistoryEpochs(List.of(BACKUP_END_OFFSET));
        long position = epochs.toPosition(BACKUP_END_OFFSET);
        assertThat(position).isEqualTo((1L << 52) + BACKUP_END_OFFSET);

        for (long offset = BACKUP_END_OFFSET + 1; offset < BACKUP_END_OFFSET + 250; offset++) {
            epochs = epochs.startEpoch(offset, -1);
            assertThat(epochs.isLost(position)).isFalse();
            assertThat(epochs.isLost(position + 2)).isTrue();
            assertThat(epochs.toPosition(offset)).isGreaterThan(position);
            position = epochs.toPosition(offset);
        }
    }
}
