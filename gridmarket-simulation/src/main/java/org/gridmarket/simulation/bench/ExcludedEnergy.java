package org.gridmarket.simulation.bench;

import java.util.function.LongBinaryOperator;
import org.gridmarket.core.order.OrderTerms;

/**
 * The energy of one order that does not count towards its terms: what an amendment has left outside the window before it was delivered. It
 * counts again once an amendment extends the window towards it.
 */
public final class ExcludedEnergy {
    private final LongBinaryOperator sumEnergyWh;

    // The window, in the whole seconds to which the market narrows it, and the time of its command.
    private long startMillis;
    private long endMillis = Long.MAX_VALUE;
    private long commandMillis;

    /** What was delivered outside the earlier windows. */
    private long deliveredWh;

    /** The argument returns the order's scheduled energy between two instants, rounded up. */
    public ExcludedEnergy(LongBinaryOperator sumEnergyWh) {
        this.sumEnergyWh = sumEnergyWh;
    }

    /** Must precede the changes of the command's event. */
    public void setTerms(OrderTerms terms, long nowMillis) {
        long newStartMillis = (terms.earliestStartMillis() + 999) / 1000 * 1000;
        long newEndMillis = terms.deadlineMillis() / 1000 * 1000;
        boolean isExtended = newStartMillis < startMillis || (endMillis < nowMillis && newEndMillis > endMillis);
        deliveredWh = isExtended ? 0 : deliveredWh + sumOutsideWh(nowMillis);
        startMillis = newStartMillis;
        endMillis = newEndMillis;
        commandMillis = nowMillis;
    }

    public long computeEnergyWh() {
        return deliveredWh + sumOutsideWh(Long.MAX_VALUE);
    }

    private long sumOutsideWh(long toMillis) {
        return sumPeriodWh(commandMillis, Math.min(startMillis, toMillis))
                + sumPeriodWh(Math.max(commandMillis, endMillis), toMillis);
    }

    private long sumPeriodWh(long fromMillis, long toMillis) {
        return fromMillis < toMillis ? sumEnergyWh.applyAsLong(fromMillis, toMillis) : 0;
    }
}
