package org.gridmarket.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.gridmarket.protocol.BatchSchedule;
import org.junit.jupiter.api.Test;

class ForwardingScheduleTest {

    private static final BatchSchedule ROUNDS = new BatchSchedule(0, TimeUnit.MILLISECONDS.toNanos(20));
    private static final int REQUESTS_PER_ROUND = 30;

    private final ForwardingSchedule schedule = new ForwardingSchedule();
    private final Random random = new Random(1);
    private long forwardNanos = schedule.advanceRound(ROUNDS, 0);

    @Test
    void forwardsSoonAfterPunctualClientsAndMissesFewRequests() {
        runRounds(200, 1_000_000);

        assertThat(runRounds(1000, 1_000_000)).isBetween(300, 900);
        assertThat(ROUNDS.getGatewayArrivals().computePhase(forwardNanos)).isBetween(700_000L, 1_300_000L);
    }

    @Test
    void neverForwardsLaterThanALeaderNeedsTheRequests() {
        runRounds(200, 6_000_000);

        assertThat(ROUNDS.getLeaderArrivals().computePhase(forwardNanos)).isZero();
    }

    /** Returns the number of late requests. Each round must follow the one before it. */
    private int runRounds(int roundCount, long jitterNanos) {
        int lateCount = 0;
        for (int round = 0; round < roundCount; round++) {
            long presentNanos = forwardNanos;
            long arrivalNanos = presentNanos - ROUNDS.getGatewayArrivals().computePhase(presentNanos);
            for (long nowNanos : random.longs(
                            REQUESTS_PER_ROUND, arrivalNanos - jitterNanos, arrivalNanos + jitterNanos)
                    .sorted()
                    .toArray()) {
                advanceIfDue(presentNanos, nowNanos);
                lateCount += schedule.recordRequest(ROUNDS, nowNanos) ? 1 : 0;
            }
            advanceIfDue(presentNanos, Long.MAX_VALUE);
            assertThat(forwardNanos - arrivalNanos).isBetween(ROUNDS.intervalNanos(), ROUNDS.intervalNanos() * 3 / 2);
        }
        return lateCount;
    }

    private void advanceIfDue(long presentNanos, long nowNanos) {
        if (forwardNanos == presentNanos && nowNanos >= presentNanos) {
            forwardNanos = schedule.advanceRound(ROUNDS, presentNanos);
        }
    }
}
