package org.gridmarket.core.settlement;

import java.util.List;

/**
 * The double entry of one schedule change or correction of the supplier's payment, so that an audit can recompute each account. {@code deviceAmount
 * = supplyAmount + sum of rentByDepth}.
 *
 * @param energyWh the signed change in import
 * @param deviceAmount positive when the device pays
 * @param rentByDepth the rent of each market on the path, from the root (index 0) to the feeder
 * @param supplySpread a part of the market's own rent
 * @param relief whether this is one side of a relief trade
 */
public record Posting(
        String feederId,
        long slotStartMillis,
        long energyWh,
        long deviceAmount,
        long supplyAmount,
        List<Long> rentByDepth,
        long supplySpread,
        boolean relief) {}
