package org.gridmarket.cli.invoice;

import java.math.BigInteger;

/** An exact sum of money units, which allocates only when it passes the range of a long. */
final class AmountSum {
    private BigInteger carriedAmount = BigInteger.ZERO;
    private long recentAmount;

    void addAmount(long amount) {
        try {
            recentAmount = Math.addExact(recentAmount, amount);
        } catch (ArithmeticException overflow) {
            carriedAmount = getTotal();
            recentAmount = amount;
        }
    }

    BigInteger getTotal() {
        return carriedAmount.add(BigInteger.valueOf(recentAmount));
    }
}
