package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackgroundRunnerTest {
    private final BackgroundRunner runner = new BackgroundRunner("test", Thread.MIN_PRIORITY);

    @Test
    void interruptedCallerWaitsForTheLowPriorityTask() throws IOException {
        Thread.currentThread().interrupt();
        int priority = runner.runTask(() -> Thread.currentThread().getPriority());

        assertThat(Thread.interrupted()).isTrue();
        assertThat(priority).isEqualTo(Thread.MIN_PRIORITY);
    }

    @Test
    void callersCpuTimeIncludesItsTask() throws IOException {
        long expectedNanos = 100_000_000;
        long startNanos = BackgroundRunner.getThreadCpuNanos();
        runner.runTask(() -> {
            long endNanos = BackgroundRunner.getThreadCpuNanos() + expectedNanos;
            while (BackgroundRunner.getThreadCpuNanos() < endNanos) {}
            return endNanos;
        });

        assertThat(BackgroundRunner.getThreadCpuNanos() - startNanos).isGreaterThanOrEqualTo(expectedNanos);
    }

    @Test
    void callerGetsTheTasksOwnException() {
        for (Exception expected : List.of(new IOException("disk"), new IllegalStateException("engine"))) {
            assertThatThrownBy(() -> runner.runTask(() -> {
                        throw expected;
                    }))
                    .isSameAs(expected);
        }
    }
}
