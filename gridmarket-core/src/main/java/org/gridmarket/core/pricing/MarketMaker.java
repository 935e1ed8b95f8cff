package org.gridmarket.core.pricing;

import java.util.Collections;
import java.util.List;
import org.gridmarket.core.Units;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.Row;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.settlement.Ledger;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.Table;
import org.gridmarket.core.supply.EnergyPricer;
import org.gridmarket.core.time.Horizon;

/**
 * A feeder's prices. Each slot has one cumulative cost function of its net energy, and a trade is worth the difference
 * of that function, so no round trip gains money. Energy, not power, moves the price: a short fill moves it little.
 *
 * <pre>price = energy price + import rent - export rent
 * rent  = max(own level, boundary level) on the {@link RentCurve} </pre>
 *
 * From the gate on, the own level is the one that clears the real queue. A trade against the flow receives the rent only as far
 * as the {@link RentBalances} cover it.
 */
public final class MarketMaker {
    private final AllowanceState allowanceState;
    private final Horizon horizon;
    private final Ledger ledger;
    private final Table rows;
    private final EnergyPricer energy;
    private final RentBalances rentBalances;

    public MarketMaker(AllowanceState allowanceState, Ledger ledger, EnergyPricer energy) {
        this.energy = energy;
        this.allowanceState = allowanceState;
        this.ledger = ledger;
        horizon = allowanceState.getHorizon();
        rows = allowanceState.getRows();
        rentBalances = new RentBalances(horizon);
    }

    /** Sets the level that clears the queue, and returns whether it changed. */
    public boolean setGateLevel(int row, int level) {
        boolean changed = rows.get(row, Row.GATE_LEVEL) != level;
        rows.set(row, Row.GATE_LEVEL, level);
        return changed;
    }

    /** Returns the net energy of {@code row} as mean power over its slot, or 0 if it flows the other way. */
    public long getMeanWatts(int row) {
        return Math.max(0L, rows.get(row, Row.NET_WH)) * (Units.SECONDS_PER_HOUR / horizon.getSlotSeconds());
    }

    /** Returns the rent of {@code row} as quoted, which is for the next Wh bought. */
    public int getQuotedRent(int row) {
        if (!chargesRent()) {
            return 0;
        }
        return Horizon.toDirection(row) == Direction.IMPORT
                ? computeRent(row, getRentLevel(row))
                : computeReceivedRent(row, 0);
    }

    /** Without a curve rent every level costs nothing, so no price needs the level. */
    private boolean chargesRent() {
        return horizon.getRules().chargesCurveRent();
    }

    /** Returns the rent of {@code row} that one Wh in the opposite direction receives after {@code tradedWh} more. */
    private int computeReceivedRent(int row, long tradedWh) {
        int rent = computeRent(row, findLevel(row, rows.get(row, Row.NET_WH) - tradedWh - 1));
        return rent == 0 || computeUnfundedRent(row, sumRents(row, -tradedWh - 1)) > 0 ? 0 : rent;
    }

    public int getRentLevel(int row) {
        return findLevel(row, rows.get(row, Row.NET_WH));
    }

    /** Returns the depth of the market that constrains {@code row}: an ancestor that signals scarcity, or the feeder. */
    public int getBindingDepth(int row) {
        boolean signalled = allowanceState.getRentLevel(row) > 0
                || allowanceState.getOpenLevelCount(row) < Summary.SERVICE_LEVEL_COUNT;
        return signalled && allowanceState.getTradingLimit(row) < allowanceState.getOwnLimit(row)
                ? allowanceState.getBindingDepth(row)
                : allowanceState.getDepth();
    }

    /**
     * Returns the <i>cost</i> of one Wh in the row's direction after {@code tradedWh} more: its price for a buy, and
     * its negated price for a sell. Lower is better on both sides.
     */
    public int computeCost(int row, long tradedWh) {
        return Horizon.toDirection(row).getSign() * energy.computePrice(row, tradedWh) + computeNetRent(row, tradedWh);
    }

    /** Returns the rent in that cost. */
    public int computeNetRent(int row, long tradedWh) {
        return chargesRent()
                ? computeRent(row, findLevel(row, rows.get(row, Row.NET_WH) + tradedWh))
                        - computeReceivedRent(Horizon.toOppositeRow(row), tradedWh)
                : 0;
    }

    /** Returns what {@link #trade} would return for {@code energyWh} in the row's direction. */
    public long computeValue(int row, long energyWh) {
        long oppositeRent = sumRents(Horizon.toOppositeRow(row), -energyWh);
        return energy.computeAmount(row, energyWh)
                + sumRents(row, energyWh)
                + oppositeRent
                + computeUnfundedRent(Horizon.toOppositeRow(row), oppositeRent);
    }

    /** Returns the cost at a rent level of {@code row}, with no rent in the opposite direction. */
    public int computeCostAtLevel(int row, int level) {
        return Horizon.toDirection(row).getSign() * allowanceState.getEnergyPrice(row) + computeRent(row, level);
    }

    /** Returns the highest rent level of {@code row} whose cost is at most {@code maxCost}, or -1. */
    public int findHighestAcceptedLevel(int row, int maxCost) {
        if (maxCost == Integer.MAX_VALUE || computeCostAtLevel(row, RentCurve.TOP_LEVEL) <= maxCost) {
            return RentCurve.TOP_LEVEL;
        }
        int level = -1;
        while (computeCostAtLevel(row, level + 1) <= maxCost) {
            level++;
        }
        return level;
    }

    public int getCrossingPrice(int slot) {
        return energy.getCrossingPrice(slot);
    }

    /** Returns the cost without the feeder's own rent, at which a buy and a sell cross. */
    public int computeBoundaryCost(int row) {
        int oppositeRow = Horizon.toOppositeRow(row);
        return Horizon.toDirection(row).getSign() * energy.getCrossingPrice(Horizon.toSlot(row))
                + computeRent(row, allowanceState.getRentLevel(row))
                - computeRent(oppositeRow, allowanceState.getRentLevel(oppositeRow));
    }

    /** Returns how much of {@code energyWh} can trade in {@code row} before the cost passes {@code maxCost}. */
    public long limitByCost(int row, long energyWh, int maxCost) {
        if (maxCost == Integer.MAX_VALUE || computeCost(row, energyWh - 1) <= maxCost) {
            return energyWh;
        }
        long low = 0;
        for (long high = energyWh - 1; low < high; ) {
            long middle = (low + high) >>> 1;
            if (computeCost(row, middle) <= maxCost) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /**
     * Moves the slot's net import by {@code importWh}, posts the energy and each rent to its account, and returns their
     * sum. A trade that is {@code crossed} with its opposite pays no rent to the feeder's own curve.
     */
    public long trade(int slot, int importWh, boolean crossed) {
        return (chargesRent() ? postRents(slot, importWh, crossed) : 0) + energy.trade(slot, importWh, crossed);
    }

    private long postRents(int slot, int importWh, boolean crossed) {
        int payingRow = Horizon.toRow(slot, importWh < 0 ? Direction.IMPORT : Direction.EXPORT);
        long receivedRent = chargeRent(payingRow, -Math.abs(importWh), crossed);
        long rent = receivedRent + chargeRent(Horizon.toOppositeRow(payingRow), Math.abs(importWh), crossed);
        if (!crossed && (rent != 0 || receivedRent != 0)) {
            long unfundedRent = computeUnfundedRent(payingRow, receivedRent);
            ledger.postRent(
                    slot,
                    allowanceState.getRentLevel(payingRow) > 0
                            ? allowanceState.getBindingDepth(payingRow)
                            : allowanceState.getDepth(),
                    unfundedRent);
            rent += unfundedRent;
            rentBalances.addRent(slot, rent);
        }
        return rent;
    }

    public void collectHotObjects(List<Object> objects) {
        Collections.addAll(objects, this, energy);
    }

    /** Must follow the reading of the ledger. */
    public void readOrWriteFields(Codec codec) {
        rentBalances.readOrWriteFields(codec, ledger);
    }

    /** Returns the rent of {@code row}, at the boundary's level and above it, for {@code energyWh} more in its direction. */
    private long sumRents(int row, long energyWh) {
        long netWh = rows.get(row, Row.NET_WH);
        return energyWh * computeRent(row, allowanceState.getRentLevel(row))
                + computeCumulativeOwnRent(row, netWh + energyWh)
                - computeCumulativeOwnRent(row, netWh);
    }

    /** The operator funds the rent of a row that base load alone overloads, because no fill can reverse that relief. */
    private long computeUnfundedRent(int row, long rent) {
        return allowanceState.getCapacity().getWatts(row) < 0
                ? 0
                : rentBalances.computeUnfundedRent(Horizon.toSlot(row), rent);
    }

    private long chargeRent(int row, int energyWh, boolean crossed) {
        int slot = Horizon.toSlot(row);
        int level = allowanceState.getRentLevel(row);
        long boundaryAmount = (long) energyWh * computeRent(row, level);

        long netWh = rows.get(row, Row.NET_WH);
        long ownAmount =
                crossed ? 0 : computeCumulativeOwnRent(row, netWh + energyWh) - computeCumulativeOwnRent(row, netWh);
        ledger.postRent(slot, allowanceState.getBindingDepth(row), boundaryAmount);

        ledger.postRent(slot, allowanceState.getDepth(), ownAmount);
        return boundaryAmount + ownAmount;
    }

    /** Returns the integral, up to {@code netWh}, of the rent above the boundary's. */
    private long computeCumulativeOwnRent(int row, long netWh) {
        int boundaryLevel = allowanceState.getRentLevel(row);
        int topLevel = findLevel(row, netWh);
        if (topLevel == boundaryLevel) {
            return 0;
        }
        if (horizon.hasReachedGate(Horizon.toSlot(row))) {
            return netWh * (computeRent(row, topLevel) - computeRent(row, boundaryLevel));
        }
        long allowanceWh = getAllowanceWh(row);
        long amount = 0;
        for (int level = boundaryLevel + 1; level <= topLevel; level++) {
            amount += (netWh - RentCurve.computeThresholdWh(allowanceWh, level))
                    * (computeRent(row, level) - computeRent(row, level - 1));
        }
        return amount;
    }

    /** Returns the rent level of the Wh that takes the row's net energy from {@code netWh} to one more. */
    private int findLevel(int row, long netWh) {
        int level = allowanceState.getRentLevel(row);
        if (horizon.hasReachedGate(Horizon.toSlot(row))) {
            return Math.max(level, rows.get(row, Row.GATE_LEVEL));
        }
        long allowanceWh = getAllowanceWh(row);
        if (level == RentCurve.TOP_LEVEL || netWh >= RentCurve.computeThresholdWh(allowanceWh, RentCurve.TOP_LEVEL)) {
            return RentCurve.TOP_LEVEL;
        }
        while (netWh >= RentCurve.computeThresholdWh(allowanceWh, level + 1)) {
            level++;
        }
        return level;
    }

    private long getAllowanceWh(int row) {
        return Units.computeEnergyWh(allowanceState.getTradingLimit(row), horizon.getSlotSeconds());
    }

    private int computeRent(int row, int level) {
        return RentCurve.computeRent(allowanceState, row, level);
    }
}
