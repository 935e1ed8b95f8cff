package org.gridmarket.core.supply;

import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.SupplyCurves;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.settlement.Ledger;
import org.gridmarket.core.time.Horizon;

/**
 * Prices a feeder's trades on its shard's {@link SupplyPosition}, and pays the supplier. An open slot that the curves lack, as when the
 * root has closed it first, keeps the price of its row.
 */
public final class EnergyPricer {
    private final AllowanceState allowanceState;
    private final Horizon horizon;
    private final Ledger ledger;
    private final FeederSupply supply;

    /** The net import of the crossed trades since {@link #finishCrossing}. It outlives no input. */
    private long crossedWh;

    public EnergyPricer(AllowanceState allowanceState, Ledger ledger, FeederSupply supply) {
        this.allowanceState = allowanceState;
        this.ledger = ledger;
        this.supply = supply;
        horizon = allowanceState.getHorizon();
    }

    private long toEpochSlot(int row) {
        return horizon.toEpochSlot(Horizon.toSlot(row));
    }

    private boolean hasSupply(int row) {
        return getCosts()[row] != AllowanceState.NO_PRICE;
    }

    /** Returns the energy cost of the next Wh by row, or {@link AllowanceState#NO_PRICE}. Each trade of the shard updates the array. */
    public int[] getCosts() {
        return supply.getPosition().getCosts(horizon.toEpochSlot(0));
    }

    /** Returns the price of one Wh in the row's direction after {@code tradedWh} more. */
    public int computePrice(int row, long tradedWh) {
        return hasSupply(row)
                ? supply.getPosition().findPrice(toEpochSlot(row), Horizon.toDirection(row), tradedWh)
                : allowanceState.getEnergyPrice(row);
    }

    /** Returns the energy in the row's direction at which the tranche of the Wh after {@code tradedWh} ends. */
    public long findTrancheEndWh(int row, long tradedWh) {
        return hasSupply(row)
                ? supply.getPosition().findTrancheEndWh(toEpochSlot(row), Horizon.toDirection(row), tradedWh)
                : SupplyCurves.UNBOUNDED_WH;
    }

    /** Returns what a device would pay for {@code energyWh} in the row's direction. */
    public long computeAmount(int row, long energyWh) {
        return hasSupply(row)
                ? supply.getPosition().computeAmount(toEpochSlot(row), Horizon.toDirection(row), energyWh)
                : Horizon.toDirection(row).getSign() * energyWh * allowanceState.getEnergyPrice(row);
    }

    /** Returns by how much the mean cost of the energy from {@code startWh} to {@code endWh} exceeds that of the next Wh. */
    public int computeSlippage(int row, long startWh, long endWh) {
        return (int) ((computeAmount(row, endWh) - computeAmount(row, startWh)) / (endWh - startWh))
                - Horizon.toDirection(row).getSign() * computePrice(row, 0);
    }

    /** Returns the price of opposite trades that cross. */
    public int getCrossingPrice(int slot) {
        return computePrice(Horizon.toRow(slot, Direction.IMPORT), 0);
    }

    /**
     * Moves the slot's net import by {@code importWh}, posts the energy, and returns its amount. A trade that is {@code crossed} with its
     * opposite has the {@linkplain #getCrossingPrice crossing price} and does not move it.
     */
    public long trade(int slot, int importWh, boolean crossed) {
        int row = Horizon.toRow(slot, importWh >= 0 ? Direction.IMPORT : Direction.EXPORT);
        long amount = crossed ? (long) importWh * getCrossingPrice(slot) : computeAmount(row, Math.abs(importWh));
        ledger.postSupply(slot, amount);
        crossedWh += crossed ? importWh : 0;
        supply.addTrade(slot, importWh, crossed ? 0 : importWh);
        return amount;
    }

    /** Moves the load by what the crossed trades of {@code slot} left after rounding to whole Wh, and returns whether they left any. */
    public boolean finishCrossing(int slot) {
        if (crossedWh == 0) {
            return false;
        }
        supply.addTrade(slot, 0, crossedWh);
        crossedWh = 0;
        return true;
    }

    /**
     * Posts one side of a relief trade at {@code energyPrice}, and returns its amount. If the other side fills in another input, it
     * does not move the load: a trade between the two sides would get cheap energy that nobody has paid for.
     *
     * @param movesLoad whether both sides move the load
     */
    public long tradeRelief(int slot, int importWh, int energyPrice, boolean movesLoad) {
        long amount = (long) importWh * energyPrice;
        ledger.postSupply(slot, amount);
        supply.addTrade(slot, importWh, movesLoad ? importWh : 0);
        return amount;
    }

    /**
     * Reverses on the shard's curve one side of a relief trade that does not fill, although the other has. It posts the supplier's part.
     *
     * @return what the reversal loses against {@code energyPrice}, which the caller must charge. A gain is negative
     */
    public long unwindRelief(int slot, int importWh, int energyPrice, boolean movesLoad) {
        return tradeRelief(slot, importWh, energyPrice, movesLoad) + trade(slot, -importWh, false);
    }
}
