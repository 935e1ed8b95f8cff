package org.gridmarket.server.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogDetectorTest {
    private final BacklogDetector detector = new BacklogDetector();

    @Test
    void lateAnswersAfterSeparatePausesAreNoBacklog() {
        recordLateAnswers(1000, 1010, 1020, 5000, 5010);

        assertThat(hasBacklogAt(5010)).isFalse();
    }

    @Test
    void backlogEndsWithTheFirstTimelyAnswer() {
        recordLateAnswers(1000, 1200, 1400);
        assertThat(hasBacklogAt(1400)).isTrue();

        detector.recordAnswer(/* isLateAnswer= */ false, MILLISECONDS.toNanos(1500));
        assertThat(hasBacklogAt(1500)).isFalse();
        recordLateAnswers(1600);
        assertThat(hasBacklogAt(1600)).isFalse();
    }

    @Test
    void backlogOutlastsAClientsPauseButNotItsLoad() {
        recordLateAnswers(1000, 1400);

        assertThat(hasBacklogAt(2400)).isTrue();
        assertThat(hasBacklogAt(3000)).isFalse();
    }

    private void recordLateAnswers(long... timesMillis) {
        for (long millis : timesMillis) {
            detector.recordAnswer(/* isLateAnswer= */ true, MILLISECONDS.toNanos(millis));
        }
    }

    private boolean hasBacklogAt(long millis) {
        return detector.hasBacklog(MILLISECONDS.toNanos(millis));
    }
}
