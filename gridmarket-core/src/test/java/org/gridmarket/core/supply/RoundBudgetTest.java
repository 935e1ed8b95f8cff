package org.gridmarket.core.supply;

import static org.assertj.core.api.Assertions.assertThat;

import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.time.ShardClock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundBudgetTest {
    @ParameterizedTest
    @CsvSource({"100, 240", "750, 50", "9000, 5"})
    void boundsTheRoundsOfAMinuteOnlyInLargeTrees(int feederCount, int expectedRoundCount) {
        ShardClock clock = new ShardClock();
        RoundBudget budget = new RoundBudget(clock);
        int roundCount = 0;
        for (int millis = 0; millis < 60_000; millis += ShardClock.TICK_MILLIS) {
            clock.advance(1, TestGrid.START_MILLIS + millis, millis);
            if (budget.allowsRound()) {
                budget.consumeRound(feederCount);
                roundCount++;
            }
        }

        assertThat(roundCount).isEqualTo(expectedRoundCount);
    }
}
