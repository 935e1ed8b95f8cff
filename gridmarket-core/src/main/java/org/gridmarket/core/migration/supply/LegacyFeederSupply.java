package org.gridmarket.core.migration.supply;

import java.util.BitSet;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.CurvePeriods;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.SupplyCurves;
import org.gridmarket.core.migration.LegacySlices;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.settlement.Ledger;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/** A feeder's supply state in format versions 1 to 3, which kept most of it in the link to the parent. */
public final class LegacyFeederSupply {
    private final Link link;
    private final Horizon horizon;
    private final CurvePeriods periods;

    /** Reads the feeder's slices. Must follow the reading of {@code allowanceState} and {@code ledger}. */
    public LegacyFeederSupply(Codec reader, AllowanceState allowanceState, Ledger ledger) {
        link = allowanceState.getLink();
        horizon = allowanceState.getHorizon();
        BitSet republishedSlots = LegacySlices.readFeederSlices(reader);
        periods = VersionTwoPayments.appliesTo(reader)
                ? VersionTwoPayments.openPeriods(allowanceState, ledger, republishedSlots)
                : link.getPeriods();
    }

    public SupplyCurves getCurves() {
        return link.getCurves();
    }

    public CurvePeriods getPeriods() {
        return periods;
    }

    public int getShare() {
        return link.getSupplySignal().share();
    }

    /** Returns the committed transfers by slot. */
    public long[] computeTransferredWh() {
        long[] transferredWh = new long[horizon.getSlotCount()];
        link.getSupplySignal().transferredWh().addTo(transferredWh, horizon.toEpochSlot(0));
        return transferredWh;
    }

    /** Returns the depth that the feeder has lent, by row. */
    public long[] computeLentDepthWh() {
        long[] lentWh = new long[horizon.getRowCount()];
        for (int slot = 0; slot < horizon.getSlotCount(); slot++) {
            for (Direction direction : Direction.BOTH) {
                lentWh[Horizon.toRow(slot, direction)] =
                        link.getLegacyShifts().computeMissingDepthWh(horizon.toEpochSlot(slot), direction);
            }
        }
        return lentWh;
    }
}
