package org.gridmarket.core.supply;

import org.gridmarket.core.allowance.SlotValues;
import org.gridmarket.core.state.Codec;

/**
 * By epoch slot, the net import of a feeder's relief trades that no balancing round has moved yet. Both sides of relief trade at one price,
 * so nobody has paid for the depth that either slice gains by it. The feeder prices at the worse of its loads with and without it.
 */
final class ReliefLoads {
    /** From a relief round that is open, so that the other side may still be missing. */
    private SlotValues openWh = SlotValues.ZEROS;

    /** Waits for a repairing round. Other rounds ignore it. */
    private SlotValues closedWh = SlotValues.ZEROS;

    /** Part of the transfer that the feeder has prepared for the open balancing round. */
    private SlotValues preparedWh = SlotValues.ZEROS;

    void addTrade(long epochSlot, long importWh) {
        openWh = addValue(openWh, epochSlot, importWh);
    }

    long getOpenWh(long epochSlot) {
        return openWh.get(epochSlot);
    }

    boolean hasClosedTrades(long epochSlot) {
        return closedWh.get(epochSlot) != 0;
    }

    long getUnpreparedWh(long epochSlot) {
        return openWh.get(epochSlot) + closedWh.get(epochSlot);
    }

    long getPreparedWh(long epochSlot) {
        return preparedWh.get(epochSlot);
    }

    void closeTrades(long epochSlot) {
        closedWh = addValue(closedWh, epochSlot, openWh.get(epochSlot));
        openWh = openWh.withValue(epochSlot, 0);
    }

    void prepareTransfer(long epochSlot) {
        preparedWh = addValue(preparedWh, epochSlot, closedWh.get(epochSlot));
        closedWh = closedWh.withValue(epochSlot, 0);
    }

    void commitTransfer(long epochSlot) {
        preparedWh = preparedWh.withValue(epochSlot, 0);
    }

    void closeSlot(long epochSlot) {
        closeTrades(epochSlot);
        prepareTransfer(epochSlot);
        commitTransfer(epochSlot);
    }

    private static SlotValues addValue(SlotValues values, long epochSlot, long energyWh) {
        return values.withValue(epochSlot, values.get(epochSlot) + energyWh);
    }

    void transfer(Codec codec) {
        openWh = openWh.transfer(codec);
        closedWh = closedWh.transfer(codec);
        preparedWh = preparedWh.transfer(codec);
    }
}
