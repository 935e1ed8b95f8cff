package org.gridmarket.core.pricing;

import org.gridmarket.core.InputBounds;

/** A quantity of supply, covering base plus flexible load, at a price in pence per MWh. */
public record Tranche(int price, long quantityWatts) {
    public Tranche {
        InputBounds.checkPrice("tranche price", price);
        InputBounds.checkPower("tranche quantity", quantityWatts, 0, InputBounds.MAX_NODE_WATTS);
    }
}
