package org.gridmarket.core.settlement;

import java.math.BigInteger;

/**
 * Account totals in 10^-8 pounds. Over a whole tree, {@code charged = paidToDevices + paidToSupply + rent}. The amount of
 * one trade fits in a long, but nothing limits the number of trades or feeders, so a total may not.
 */
public record Money(BigInteger charged, BigInteger paidToDevices, BigInteger paidToSupply, BigInteger rent) {
    public static final Money ZERO = new Money(0, 0, 0, 0);

    public Money(long charged, long paidToDevices, long paidToSupply, long rent) {
        this(
                BigInteger.valueOf(charged),
                BigInteger.valueOf(paidToDevices),
                BigInteger.valueOf(paidToSupply),
                BigInteger.valueOf(rent));
    }

    public Money plus(Money other) {
        return new Money(
                charged.add(other.charged),
                paidToDevices.add(other.paidToDevices),
                paidToSupply.add(other.paidToSupply),
                rent.add(other.rent));
    }

    /** Returns the charges minus the payments and the rent. */
    public BigInteger computeImbalance() {
        return charged.subtract(paidToDevices).subtract(paidToSupply).subtract(rent);
    }

    public Money negate() {
        return new Money(charged.negate(), paidToDevices.negate(), paidToSupply.negate(), rent.negate());
    }
}
