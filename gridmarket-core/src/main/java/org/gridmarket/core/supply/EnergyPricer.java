package org.gridmarket.core.supply;

import static org.gridmarket.core.allowance.SupplyCurves.WHOLE_SHARE;

import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.SupplyCurves;
import org.gridmarket.core.allowance.SupplySignal.Round;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.settlement.Ledger;
import org.gridmarket.core.time.Horizon;
import org.jspecify.annotations.Nullable;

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

    /** Returns the energy in the row's direction at which the shard's tranche of the Wh after {@code tradedWh} ends. */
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

    /** Returns the round from which a trade in {@code row} can expect a rebate, or null. */
    private @Nullable Round findRebatingRound(int row) {
        Round round = supply.findQuietRound();
        return round != null && hasSupply(row) ? round : null;
    }

    /** Like {@link #findTrancheEndWh}, but on the tree's curve if a rebate is expected. */
    public long findExpectedTrancheEndWh(int row, long tradedWh) {
        Round round = findRebatingRound(row);
        return round == null
                ? findTrancheEndWh(row, tradedWh)
                : findTreeTrancheEndWh(row, supply.getPosition().estimateTreeLoadWh(toEpochSlot(row), round), tradedWh);
    }

    private long findTreeTrancheEndWh(int row, long loadWh, long tradedWh) {
        SupplyCurves curves = supply.getPosition().getCurves();
        Direction direction = Horizon.toDirection(row);
        int tranche = curves.findTranche(
                toEpochSlot(row), WHOLE_SHARE, loadWh + direction.getSign() * tradedWh - direction.getIndex());
        return direction.getSign() * (curves.getEndWh(toEpochSlot(row), WHOLE_SHARE, tranche, direction) - loadWh);
    }

    /** Returns the energy that the tree has in the row's direction at up to {@code maxCost}, or 0 unless a round can be expected to bring it. */
    public long estimateTreeDepthWh(int row, long maxCost) {
        Round round = findRebatingRound(row);
        return round == null
                ? 0
                : computeTreeDepthWh(row, supply.getPosition().estimateTreeLoadWh(toEpochSlot(row), round), maxCost);
    }

    /**
     * Like {@link #estimateTreeDepthWh}, but at most the depth at the level of an open round. Until the shard has made its offers, the
     * estimate counts twice each trade that this level includes.
     */
    public long estimateMinTreeDepthWh(int row, long maxCost) {
        Round round = findRebatingRound(row);
        long depthWh = estimateTreeDepthWh(row, maxCost);
        return round == null || !round.open()
                ? depthWh
                : Math.min(depthWh, computeTreeDepthWh(row, round.levelsWh().get(toEpochSlot(row)), maxCost));
    }

    private long computeTreeDepthWh(int row, long loadWh, long maxCost) {
        long depthWh = 0;
        while (depthWh < Integer.MAX_VALUE
                && computeTreeAmount(row, loadWh, depthWh + 1) - computeTreeAmount(row, loadWh, depthWh) <= maxCost) {
            depthWh = findTreeTrancheEndWh(row, loadWh, depthWh);
        }
        return depthWh;
    }

    /** Returns whether an opposite trade that no round has passed on yet may have given the row a better price than the tree has. */
    public boolean hasTransientPrice(int row) {
        return findRebatingRound(row) != null
                && allowanceState.canReachRoot()
                && supply.getPosition()
                                .getTurnoverWh(
                                        toEpochSlot(row),
                                        Horizon.toDirection(row).getOpposite())
                        > 0;
    }

    /** Like {@link #computeAmount}, less the expected rebate. */
    private long computeExpectedAmount(int row, long energyWh) {
        Round round = findRebatingRound(row);
        return round == null
                ? computeAmount(row, energyWh)
                : computeTreeAmount(row, supply.getPosition().estimateTreeLoadWh(toEpochSlot(row), round), energyWh);
    }

    private long computeTreeAmount(int row, long loadWh, long energyWh) {
        return supply.getPosition()
                .getCurves()
                .computeCost(
                        toEpochSlot(row),
                        WHOLE_SHARE,
                        loadWh,
                        loadWh + Horizon.toDirection(row).getSign() * energyWh);
    }

    /** Returns by how much the expected mean cost of the energy from {@code startWh} to {@code endWh} exceeds the cost of the next Wh. */
    public int computeSlippage(int row, long startWh, long endWh) {
        return (int) ((computeExpectedAmount(row, endWh) - computeExpectedAmount(row, startWh)) / (endWh - startWh))
                - Horizon.toDirection(row).getSign() * computePrice(row, 0);
    }

    /**
     * The part of a trade that lies beyond the tranche of the tree's level.
     *
     * @param amount what it costs above {@code levelCost} per Wh
     */
    public record Excess(long energyWh, long amount, int levelCost, Round round) {}

    /** Returns the excess of a trade of {@code importWh}, or null if it cannot get a rebate. */
    public @Nullable Excess findExcess(int slot, int importWh) {
        int row = Horizon.toRow(slot, importWh >= 0 ? Direction.IMPORT : Direction.EXPORT);
        long energyWh = Math.abs(importWh);
        Round round = findRebatingRound(row);
        if (round == null) {
            return null;
        }
        Direction direction = Horizon.toDirection(row);
        SupplyPosition position = supply.getPosition();
        long epochSlot = toEpochSlot(row);
        long levelWh = round.getBaseLevelWh(epochSlot, direction);
        long edgeWh = position.findLevelEdgeWh(epochSlot, direction, levelWh);
        long depthWh = Math.max(0, direction.getSign() * (edgeWh - position.getPricedLoadWh(epochSlot, direction)));
        if (energyWh <= depthWh) {
            return null;
        }
        int levelCost = direction.getSign() * position.getCurves().findPrice(epochSlot, WHOLE_SHARE, levelWh);
        long amount = computeAmount(row, energyWh) - computeAmount(row, depthWh) - (energyWh - depthWh) * levelCost;
        return new Excess(energyWh - depthWh, amount, levelCost, round);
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
