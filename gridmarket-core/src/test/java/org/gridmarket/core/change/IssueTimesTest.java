package org.gridmarket.core.change;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.gridmarket.core.market.Operation;
import org.junit.jupiter.api.Test;

class IssueTimesTest {
    @Test
    void agreesWithAnArrayAndKeepsOneStepForEachRun() {
        Random random = new Random(1);
        IssueTimes times = new IssueTimes();
        long[] expectedMillis = new long[20];
        Arrays.fill(expectedMillis, -1);
        for (int count = 0; count < 500; count++) {
            int period = random.nextInt(expectedMillis.length);
            expectedMillis[period] = Operation.Publication.INITIAL_TIME + random.nextInt(3);
            times.setIssueTime(period * 10L, period * 10L + 10, expectedMillis[period]);
            for (int index = 0; index < expectedMillis.length; index++) {
                assertThat(times.hasLaterIssue(index * 10L, expectedMillis[index]))
                        .as("only an initial value yields to one with the same time")
                        .isEqualTo(expectedMillis[index] == Operation.Publication.INITIAL_TIME);
                assertThat(times.hasLaterIssue(index * 10L, expectedMillis[index] - 1))
                        .isEqualTo(expectedMillis[index] >= 0);
            }
        }
        IssueTimes oneRun = new IssueTimes();
        oneRun.setIssueTime(0, 200, 7);

        for (long startMillis = 0; startMillis < 200; startMillis += 10) {
            times.setIssueTime(startMillis, startMillis + 10, 7);
        }

        assertThat(times.getAllocatedBytes()).isEqualTo(oneRun.getAllocatedBytes());
    }
}
