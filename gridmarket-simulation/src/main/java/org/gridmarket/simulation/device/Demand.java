package org.gridmarket.simulation.device;

import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.Side;

/** The energy that a device has yet to trade between now and a deadline. */
record Demand(Side side, double remainingWh, long deadlineMillis, int limitPrice) {
    static final Demand NONE = buyAtAnyPrice(0, 0);

    static Demand buyAtAnyPrice(double remainingWh, long deadlineMillis) {
        return new Demand(Side.BUY, remainingWh, deadlineMillis, OrderTerms.NO_LIMIT_PRICE);
    }
}
