package org.gridmarket.core.pricing;

import org.gridmarket.core.Limits;

/** A quantity of supply, covering base plus flexible load, at a price in pence per MWh. */
public record Tranche(int price, long quantityWatts) {
    public Tranche {
        Limits.checkPrice("tranche price", price);
        Limits.checkPower("tranche quantity", quantityWatts, 0, Limits.MAX_NODE_WATTS);
    }
}
