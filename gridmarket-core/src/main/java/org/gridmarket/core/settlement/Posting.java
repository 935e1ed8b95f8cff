package org.gridmarket.core.settlement;

import java.util.List;
import org.gridmarket.core.order.Side;

/**
 * The double entry of one schedule change, with the prices behind it, so that an audit can recompute each account.
 * {@code deviceAmount = energyWh * energyPrice + sum of rentByDepth}.
 *
 * @param energyWh the signed change in import
 * @param deviceAmount positive when the device pays; it posts to {@code charged} for a buy order, and negated to {@code
 *     paidToDevices} for a sell order
 * @param rentByDepth the rent of each market on the path, from the root (index 0) to the feeder
 * @param relief whether the change is one side of a relief trade, whose other side cancels its flow
 */
public record Posting(
        String feederId,
        long slotStartMillis,
        Side side,
        long energyWh,
        int energyPrice,
        long deviceAmount,
        List<Long> rentByDepth,
        boolean relief) {}
