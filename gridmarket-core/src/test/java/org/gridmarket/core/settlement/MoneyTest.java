package org.gridmarket.core.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MoneyTest {
    private static final long LARGE_AMOUNT = Money.OVERFLOW - 10;

    @Test
    void sumIsExactInRangeAndSaturatesOutsideIt() {
        Money total = new Money(LARGE_AMOUNT, -LARGE_AMOUNT, LARGE_AMOUNT, -LARGE_AMOUNT);

        assertThat(total.plus(new Money(9, -9, 11, -11)))
                .isEqualTo(new Money(LARGE_AMOUNT + 9, -LARGE_AMOUNT - 9, Money.OVERFLOW, -Money.OVERFLOW));
    }

    @Test
    void overflowPropagatesThroughLaterSums() {
        Money overflowed = new Money(Money.OVERFLOW, -Money.OVERFLOW, 0, 0);
        Money refund = new Money(-LARGE_AMOUNT, LARGE_AMOUNT, 0, 0);

        assertThat(overflowed.plus(refund)).isEqualTo(overflowed);
        assertThat(refund.plus(overflowed)).isEqualTo(overflowed);
    }
}
