package org.gridmarket.core.supply;

import org.gridmarket.core.allowance.Boundary;
import org.gridmarket.core.allowance.Row;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.settlement.Ledger;
import org.gridmarket.core.state.Table;
import org.gridmarket.core.time.Horizon;

/** Prices a feeder's trades on its slices. A trade within {@link Row#FLAT_LIMIT_WH} reads nothing but its rows. */
public final class EnergyPricer {
    private final Boundary boundary;
    private final Table rows;
    private final Ledger ledger;
    private final FeederSlices slices;

    public EnergyPricer(Boundary boundary, Ledger ledger, FeederSlices slices) {
        this.boundary = boundary;
        this.ledger = ledger;
        this.slices = slices;
        rows = boundary.getRows();
    }

    /** Returns the price of one Wh in the row's direction after {@code tradedWh} more. */
    public int computePrice(int row, long tradedWh) {
        int slot = Horizon.toSlot(row);
        if (tradedWh == 0 || isFlat(row, tradedWh)) {
            return boundary.getEnergyPrice(row);
        }
        Direction direction = Horizon.toDirection(row);
        return slices.getEdges(slot, direction).findPrice(slices.getNetWh(slot) + direction.getSign() * tradedWh);
    }

    public int getCrossingPrice(int slot) {
        return slices.getCrossingPrice(slot);
    }

    /** Returns the row's prices on the slice or, if {@code afterRound}, with the depth that a round can add. The slot must have edges. */
    public MarginalCosts getMarginalCosts(int row, boolean afterRound) {
        int slot = Horizon.toSlot(row);
        Direction direction = Horizon.toDirection(row);
        SliceEdges edges = slices.getEdges(slot, direction);
        return new MarginalCosts(
                afterRound ? edges.extendTo(slices.getPayment(slot), direction) : edges,
                direction,
                slices.getNetWh(slot),
                boundary.getEnergyPrice(row));
    }

    /** Returns what a device would pay for {@code energyWh} in the row's direction. */
    public long computeAmount(int row, long energyWh) {
        int slot = Horizon.toSlot(row);
        long importWh = Horizon.toDirection(row).getSign() * energyWh;
        return isFlat(row, energyWh)
                ? importWh * boundary.getEnergyPrice(row)
                : slices.getEdges(slot, Horizon.toDirection(row)).computeAmount(slices.getNetWh(slot), energyWh);
    }

    public long computeSpread(int row, long energyWh) {
        if (isFlat(row, energyWh)) {
            return 0;
        }
        int slot = Horizon.toSlot(row);
        long importWh = Horizon.toDirection(row).getSign() * energyWh;
        return computeAmount(row, energyWh) - slices.getPayment(slot).computeAmount(slices.getNetWh(slot), importWh);
    }

    public long computeExcessWh(int row, long energyWh) {
        if (isFlat(row, energyWh) || boundary.isRoot()) {
            return 0;
        }
        Direction direction = Horizon.toDirection(row);
        int slot = Horizon.toSlot(row);
        int sign = direction.getSign();
        SupplySlice slice = slices.getSlice(slot);
        SliceEdges edges = slices.getEdges(slot, direction);
        SupplierPayment payment = slices.getPayment(slot);
        long netWh = slices.getNetWh(slot);
        // Opposite trades since the last round may have returned the tree to a better tranche than the level's.
        long oppositeImportWh = sign * Math.min(0, sign * (netWh - payment.reportedWh()));
        for (int tranche = slice.findTrancheAfter(oppositeImportWh); ; tranche += sign) {
            long depthWh = Math.max(0, sign * (edges.getEndWh(tranche) - netWh));
            long treeDepthWh = sign * (payment.getEndWh(tranche, direction) - netWh);
            if (depthWh >= energyWh
                    || treeDepthWh - depthWh > slice.signal().round().roundingWh()) {
                return Math.max(0, energyWh - depthWh);
            }
        }
    }

    /** Returns true only if {@code energyWh} in {@code row} has one price, on the slice and at the supply point. */
    public boolean isFlat(int row, long energyWh) {
        return rows.get(row, Row.NET_WH) + energyWh < rows.get(row, Row.FLAT_LIMIT_WH)
                || !slices.hasEdges(Horizon.toSlot(row));
    }

    /**
     * Moves the slot's net import by {@code importWh}, posts the energy, and returns its amount. A trade that is {@code
     * crossed} with its opposite has the {@linkplain #getCrossingPrice crossing price} and does not move it.
     */
    public long trade(int slot, int importWh, boolean crossed) {
        int row = Horizon.toRow(slot, importWh >= 0 ? Direction.IMPORT : Direction.EXPORT);
        if (crossed || isFlat(row, Math.abs(importWh))) {
            long amount = (long) importWh * (crossed ? getCrossingPrice(slot) : boundary.getEnergyPrice(row));
            ledger.postSupply(slot, amount);
            addNetImport(slot, importWh);
            return amount;
        }
        long amount = computeAmount(row, Math.abs(importWh));
        long supplyAmount = slices.getPayment(slot).computeAmount(slices.getNetWh(slot), importWh);
        ledger.postSupply(slot, supplyAmount);
        ledger.postSupplySpread(slot, amount - supplyAmount);
        addNetImport(slot, importWh);
        slices.recordTrade(slot);
        return amount;
    }

    /** Does what {@link #trade} does for one side of a relief trade. Its price is not the slice's, so it has no spread. */
    public long tradeRelief(int slot, int importWh) {
        long amount = slices.hasEdges(slot)
                ? slices.getPayment(slot).computeAmount(slices.getNetWh(slot), importWh)
                : (long) importWh * boundary.getEnergyPrice(Horizon.toRow(slot, Direction.IMPORT));
        ledger.postSupply(slot, amount);
        addNetImport(slot, importWh);
        slices.recordRelief(slot, importWh);
        return amount;
    }

    private void addNetImport(int slot, int importWh) {
        rows.add(Horizon.toRow(slot, Direction.IMPORT), Row.NET_WH, importWh);
        rows.add(Horizon.toRow(slot, Direction.EXPORT), Row.NET_WH, -importWh);
    }
}
