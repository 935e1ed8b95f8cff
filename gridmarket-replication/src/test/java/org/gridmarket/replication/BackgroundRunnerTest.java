package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackgroundRunnerTest {
    @Test
    void interruptedCallerWaitsForTheLowPriorityTask() throws IOException {
        Thread.currentThread().interrupt();
        int priority = BackgroundRunner.runTask(() -> Thread.currentThread().getPriority());

        assertThat(Thread.interrupted()).isTrue();
        assertThat(priority).isEqualTo(Thread.MIN_PRIORITY);
    }

    @Test
    void callerGetsTheTasksOwnException() {
        for (Exception expected : List.of(new IOException("disk"), new IllegalStateException("engine"))) {
            assertThatThrownBy(() -> BackgroundRunner.runTask(() -> {
                        throw expected;
                    }))
                    .isSameAs(expected);
        }
    }
}
