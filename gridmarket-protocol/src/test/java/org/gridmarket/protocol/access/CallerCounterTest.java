package org.gridmarket.protocol.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CallerCounterTest {
    private static final int TOKEN_LIMIT = 32 << 20;
    private static final int ROLE_LIMIT = 64 << 20;

    private final CallerCounter counter = new CallerCounter(TOKEN_LIMIT, ROLE_LIMIT);

    @Test
    void tokensAtTheirLimitsLeaveAShareForAnother() {
        for (int index = 0; index < 8; index++) {
            takeAll(counter, createAggregator("stalled-" + index));
        }

        assertThat(counter.isExhausted(createAggregator("stalled-0"))).isTrue();
        assertThat(counter.isExhausted(createAggregator("other"))).isFalse();
        assertThat(counter.tryAdd(createAggregator("other"), 3 << 20)).isTrue();
    }

    @Test
    void roleStaysWithinTwiceItsLimitAndTakesNothingFromAnother() {
        CallerCounter streams = new CallerCounter(16, 256);
        long totalCount = 0;
        for (int index = 0; index < 1000; index++) {
            while (streams.tryAdd(createAggregator("token-" + index), 1)) {
                totalCount++;
            }
        }

        assertThat(totalCount).isBetween(256L, 512L);
        assertThat(streams.tryAdd(new Caller("operator", Role.OPERATOR, List.of()), 16))
                .isTrue();
    }

    private static void takeAll(CallerCounter counter, Caller caller) {
        for (int amount = TOKEN_LIMIT; amount > 0; ) {
            amount = counter.tryAdd(caller, amount) ? amount : amount / 2;
        }
    }

    private static Caller createAggregator(String name) {
        return new Caller(name, Role.AGGREGATOR, List.of(name));
    }
}
