package org.gridmarket.core.settlement;

import java.math.BigInteger;

/**
 * Account totals in 10^-8 pounds. Over a whole tree, {@code charged = paidToDevices + paidToSupply + rent}. The amount of
 * one trade fits in a long, but nothing limits the number of trades or feeders, so a total may not.
 *
 * @param rent all that the markets keep: the network rent, the release margin and the supply spread
 * @param releaseMargin the current value of released and curtailed energy, minus its refunds
 * @param supplySpread what devices paid for energy above its merit-order cost
 * @param unfundedPremium the network rent's net cost of relief, which is negative for a gain
 */
public record Money(
        BigInteger charged,
        BigInteger paidToDevices,
        BigInteger paidToSupply,
        BigInteger rent,
        BigInteger releaseMargin,
        BigInteger supplySpread,
        BigInteger unfundedPremium) {
    public static final Money ZERO = new Money(0, 0, 0, 0);

    /** Creates totals in which all of {@code rent} is network rent. */
    public Money(long charged, long paidToDevices, long paidToSupply, long rent) {
        this(charged, paidToDevices, paidToSupply, rent, 0, 0);
    }

    public Money(
            long charged, long paidToDevices, long paidToSupply, long rent, long releaseMargin, long supplySpread) {
        this(
                BigInteger.valueOf(charged),
                BigInteger.valueOf(paidToDevices),
                BigInteger.valueOf(paidToSupply),
                BigInteger.valueOf(rent),
                BigInteger.valueOf(releaseMargin),
                BigInteger.valueOf(supplySpread),
                BigInteger.ZERO);
    }

    /** Returns the part of the rent that network limits earned. */
    public BigInteger computeNetworkRent() {
        return rent.subtract(releaseMargin).subtract(supplySpread);
    }

    public Money plus(Money other) {
        return new Money(
                charged.add(other.charged),
                paidToDevices.add(other.paidToDevices),
                paidToSupply.add(other.paidToSupply),
                rent.add(other.rent),
                releaseMargin.add(other.releaseMargin),
                supplySpread.add(other.supplySpread),
                unfundedPremium.add(other.unfundedPremium));
    }

    /** Returns the charges minus the payments and the rent. */
    public BigInteger computeImbalance() {
        return charged.subtract(paidToDevices).subtract(paidToSupply).subtract(rent);
    }

    public Money negate() {
        return new Money(
                charged.negate(),
                paidToDevices.negate(),
                paidToSupply.negate(),
                rent.negate(),
                releaseMargin.negate(),
                supplySpread.negate(),
                unfundedPremium.negate());
    }
}
