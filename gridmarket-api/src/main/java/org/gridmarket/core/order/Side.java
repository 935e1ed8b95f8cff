package org.gridmarket.core.order;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.gridmarket.core.Units;
import org.gridmarket.core.network.Direction;

/** Whether an order imports or exports energy. */
public enum Side {
    BUY,
    SELL;

    public Direction getDirection() {
        return this == BUY ? Direction.IMPORT : Direction.EXPORT;
    }

    /** Converts a limit price to pence per MWh, rounding so that no fill is worse than {@code poundsPerMwh}. */
    public int toLimitPrice(BigDecimal poundsPerMwh) {
        return Units.fromPoundsPerMwh(poundsPerMwh, this == BUY ? RoundingMode.FLOOR : RoundingMode.CEILING);
    }
}
