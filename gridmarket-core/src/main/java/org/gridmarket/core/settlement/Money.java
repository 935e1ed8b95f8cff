package org.gridmarket.core.settlement;

/** Account totals in 10^-8 pounds. Over a whole tree, {@code charged = paidToDevices + paidToSupply + rent}. */
public record Money(long charged, long paidToDevices, long paidToSupply, long rent) {
    public static final Money ZERO = new Money(0, 0, 0, 0);

    public Money plus(Money other) {
        return new Money(
                charged + other.charged,
                paidToDevices + other.paidToDevices,
                paidToSupply + other.paidToSupply,
                rent + other.rent);
    }

    public Money negate() {
        return new Money(-charged, -paidToDevices, -paidToSupply, -rent);
    }
}
