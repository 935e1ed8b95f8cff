package org.gridmarket.core.settlement;

import java.util.Collections;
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
 * @param unfundedPremiumByDepth the part of each rent that concerns relief, negated
 */
public record Posting(
        String feederId,
        long slotStartMillis,
        long energyWh,
        long deviceAmount,
        long supplyAmount,
        List<Long> rentByDepth,
        long supplySpread,
        boolean relief,
        List<Long> unfundedPremiumByDepth) {
    /** Creates a posting in which no rent is itemized as a premium. */
    public Posting(
            String feederId,
            long slotStartMillis,
            long energyWh,
            long deviceAmount,
            long supplyAmount,
            List<Long> rentByDepth,
            long supplySpread,
            boolean relief) {
        this(
                feederId,
                slotStartMillis,
                energyWh,
                deviceAmount,
                supplyAmount,
                rentByDepth,
                supplySpread,
                relief,
                Collections.nCopies(rentByDepth.size(), 0L));
    }
}
