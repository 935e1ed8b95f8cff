package org.gridmarket.core.settlement;

/**
 * Account totals in 10^-8 pounds. Over a whole tree, {@code charged = paidToDevices + paidToSupply + rent}, unless a
 * total is {@link #OVERFLOW}.
 */
public record Money(long charged, long paidToDevices, long paidToSupply, long rent) {
    public static final Money ZERO = new Money(0, 0, 0, 0);

    /** The magnitude of a total that has left the range of 92 billion pounds. Such a total never changes again. */
    public static final long OVERFLOW = Long.MAX_VALUE;

    /** Returns {@code total + amount}, or a signed {@link #OVERFLOW} if an operand or the sum is out of range. */
    public static long addSaturating(long total, long amount) {
        if (Math.abs(total) == OVERFLOW) {
            return total;
        }
        boolean inRange = amount < 0 ? total > -OVERFLOW - amount : total < OVERFLOW - amount;
        return inRange && Math.abs(amount) != OVERFLOW ? total + amount : Long.signum(amount) * OVERFLOW;
    }

    public Money plus(Money other) {
        return new Money(
                addSaturating(charged, other.charged),
                addSaturating(paidToDevices, other.paidToDevices),
                addSaturating(paidToSupply, other.paidToSupply),
                addSaturating(rent, other.rent));
    }

    public Money negate() {
        return new Money(-charged, -paidToDevices, -paidToSupply, -rent);
    }
}
