package org.gridmarket.core.supply;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.CurvePeriods;
import org.gridmarket.core.allowance.SupplyCurves;
import org.gridmarket.core.allowance.SupplySignal.Round;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.time.Horizon;

/**
 * The part of one root's supply curves on which the feeders of a shard trade. It holds only sums over their {@link FeederSupply} and the
 * newest curves that any of them has, so no snapshot stores it. A method that prices a slot requires that the slot has supply.
 */
public final class SupplyPosition {
    /** The least turnover in each direction that gives a slot a tolerance. One vehicle that buys a slot and cancels stays below it. */
    private static final long MIN_TURNOVER_WH = 4000;

    private final int indexMask;

    // Rings by epoch slot.
    private final long[] loadsWh;
    /** The load that the open offers can add, and the load that they can remove. */
    private final long[] offeredRisesWh;

    private final long[] offeredFallsWh;
    /** The net import for which the feeders' orders have requested depth. */
    private final long[] requestedWh;
    /** The {@link #version} at which a price of the slot last changed. */
    private final long[] priceVersions;
    /** By direction and then as a ring, the energy of recent trades. */
    private final long[][] turnoversWh;

    /** By direction and then as a ring, the depth that the feeders withhold after an upgrade or a move. */
    private final long[][] withheldWh;

    /** By ring index and then direction. */
    private final NextTranche[] nextTranches;

    /** The ring's indexes by descending price version. */
    private final int[] indexesByVersion;

    private final BitSet newPriceSlots = new BitSet();

    /** By row of a horizon that starts at {@link #costsEpochSlot}, the result of {@link #getCosts}. */
    private final int[] costs;

    private long costsEpochSlot = NextTranche.NO_SLOT;

    /** The {@link #version} at which the curves or the share last changed. */
    private long curveVersion;

    private long version;
    private long totalShare;
    private int feederCount;
    private SupplyCurves curves = SupplyCurves.EMPTY;
    private CurvePeriods periods = CurvePeriods.NONE;

    public SupplyPosition(int slotCount) {
        int ringSize = 2 * Integer.highestOneBit(slotCount);
        indexMask = ringSize - 1;
        loadsWh = new long[ringSize];
        offeredRisesWh = new long[ringSize];
        offeredFallsWh = new long[ringSize];
        requestedWh = new long[ringSize];
        priceVersions = new long[ringSize];
        turnoversWh = new long[Direction.BOTH.size()][ringSize];
        withheldWh = new long[Direction.BOTH.size()][ringSize];
        nextTranches = new NextTranche[Direction.BOTH.size() * ringSize];
        Arrays.setAll(nextTranches, index -> new NextTranche());
        costs = new int[slotCount * Horizon.ROWS_PER_SLOT];
        indexesByVersion = IntStream.range(0, ringSize).toArray();
    }

    private int toIndex(long epochSlot) {
        return (int) epochSlot & indexMask;
    }

    public boolean isEmpty() {
        return feederCount == 0;
    }

    /** Returns a number that rises whenever a price may have changed. */
    long getVersion() {
        return version;
    }

    long getCurveVersion() {
        return curveVersion;
    }

    /** Returns the energy cost of the next Wh by row of the horizon from {@code firstEpochSlot}, or {@link AllowanceState#NO_PRICE}. */
    int[] getCosts(long firstEpochSlot) {
        if (firstEpochSlot != costsEpochSlot) {
            costsEpochSlot = firstEpochSlot;
            for (int slot = 0; slot < costs.length / Horizon.ROWS_PER_SLOT; slot++) {
                updateCosts(slot);
            }
        }
        return costs;
    }

    private void updateCosts(int slot) {
        for (int row = slot * Horizon.ROWS_PER_SLOT; Horizon.toSlot(row) == slot; row++) {
            NextTranche next = getNextTranche(costsEpochSlot + slot, Horizon.toDirection(row));
            costs[row] = next.index == NextTranche.NO_SUPPLY
                    ? AllowanceState.NO_PRICE
                    : Horizon.toDirection(row).getSign() * next.price;
        }
    }

    /** Returns the slots from {@code firstEpochSlot} on whose price has changed since {@code knownVersion}, as offsets. The result is valid until the next call. */
    BitSet findNewPrices(long firstEpochSlot, long knownVersion) {
        newPriceSlots.clear();
        for (int index : indexesByVersion) {
            if (priceVersions[index] <= knownVersion) {
                break;
            }
            newPriceSlots.set(toIndex(index - firstEpochSlot));
        }
        return newPriceSlots;
    }

    private void markPriceChanged(int index) {
        priceVersions[index] = ++version;
        int movedIndex = index;
        for (int rank = 0; rank == 0 || movedIndex != index; rank++) {
            int displacedIndex = indexesByVersion[rank];
            indexesByVersion[rank] = movedIndex;
            movedIndex = displacedIndex;
        }
    }

    private void markAllPricesChanged() {
        curveVersion = ++version;
        Arrays.fill(priceVersions, version);
        costsEpochSlot = NextTranche.NO_SLOT;
        for (NextTranche tranche : nextTranches) {
            tranche.epochSlot = NextTranche.NO_SLOT;
        }
    }

    SupplyCurves getCurves() {
        return curves;
    }

    CurvePeriods getPeriods() {
        return periods;
    }

    /** Returns whether {@code otherCurves} replace the present ones. Those from before an upgrade can lack a period id. */
    boolean isOlderThan(SupplyCurves otherCurves, CurvePeriods otherPeriods) {
        return periods.lastId() == otherPeriods.lastId()
                ? curves.getTrancheCount() == 0 && otherCurves.getTrancheCount() > 0
                : periods.lastId() < otherPeriods.lastId();
    }

    void setCurves(SupplyCurves newCurves, CurvePeriods newPeriods) {
        curves = newCurves;
        periods = newPeriods;
        markAllPricesChanged();
    }

    /** Returns the shard's share. While a new division arrives, the sum can exceed the whole. */
    int getShare() {
        return (int) Math.min(totalShare, SupplyCurves.WHOLE_SHARE);
    }

    /** Returns whether the shard has all feeders of the tree. */
    boolean isWhole() {
        return totalShare >= SupplyCurves.WHOLE_SHARE;
    }

    void addShare(int share, int addedFeederCount) {
        totalShare += share;
        feederCount += addedFeederCount;
        markAllPricesChanged();
    }

    long getLoadWh(long epochSlot) {
        return loadsWh[toIndex(epochSlot)];
    }

    boolean hasOpenOffers() {
        return Arrays.stream(offeredRisesWh).anyMatch(offerWh -> offerWh != 0)
                || Arrays.stream(offeredFallsWh).anyMatch(offerWh -> offerWh != 0);
    }

    /** Returns the load after the result of the open offers that is worst for a trade in {@code direction}. */
    long getWorstLoadWh(long epochSlot, Direction direction) {
        int index = toIndex(epochSlot);
        return loadsWh[index] + (direction == Direction.IMPORT ? offeredRisesWh[index] : -offeredFallsWh[index]);
    }

    /** What the feeders of a whole tree withhold, they have lent to each other. */
    long getPricedLoadWh(long epochSlot, Direction direction) {
        return getWorstLoadWh(epochSlot, direction)
                + (isWhole() ? 0 : direction.getSign() * withheldWh[direction.getIndex()][toIndex(epochSlot)]);
    }

    void addWithheldDepth(long epochSlot, Direction direction, long energyWh) {
        addToSlot(withheldWh[direction.getIndex()], epochSlot, energyWh);
    }

    void addLoad(long epochSlot, long loadWh) {
        long newLoadWh = loadsWh[toIndex(epochSlot)] + loadWh;
        if (getNextTranche(epochSlot, Direction.IMPORT).holdsAt(newLoadWh)
                && getNextTranche(epochSlot, Direction.EXPORT).holdsAt(newLoadWh)) {
            loadsWh[toIndex(epochSlot)] = newLoadWh;
        } else {
            addToSlot(loadsWh, epochSlot, loadWh);
        }
    }

    /** Adds an offer to give away {@code offeredWh}, or removes it if {@code sign} is -1. */
    void addOffer(long epochSlot, long offeredWh, int sign) {
        addToSlot(offeredWh > 0 ? offeredFallsWh : offeredRisesWh, epochSlot, sign * Math.abs(offeredWh));
    }

    void addTurnover(long epochSlot, Direction direction, long energyWh) {
        turnoversWh[direction.getIndex()][toIndex(epochSlot)] += energyWh;
    }

    void addRequest(long epochSlot, long importWh) {
        requestedWh[toIndex(epochSlot)] += importWh;
    }

    /** Returns the load at which the shard has room for its requests. It stays in the level's tranche, where any load has the same price. */
    long computeQuietTargetWh(long epochSlot, Round round) {
        long targetWh = round.computeTargetWh(epochSlot, getShare()) - requestedWh[toIndex(epochSlot)];
        return hasSupply(epochSlot)
                ? IntegerMath.clamp(
                        targetWh,
                        findLevelEdgeWh(
                                epochSlot, Direction.EXPORT, round.levelsWh().get(epochSlot)),
                        findLevelEdgeWh(
                                epochSlot, Direction.IMPORT, round.levelsWh().get(epochSlot)))
                : targetWh;
    }

    long getTurnoverWh(long epochSlot, Direction direction) {
        return turnoversWh[direction.getIndex()][toIndex(epochSlot)];
    }

    private void addToSlot(long[] sumsWh, long epochSlot, long energyWh) {
        if (energyWh == 0) {
            return;
        }
        NextTranche imported = getNextTranche(epochSlot, Direction.IMPORT);
        NextTranche exported = getNextTranche(epochSlot, Direction.EXPORT);
        int oldImportIndex = imported.index;
        int oldExportIndex = exported.index;
        sumsWh[toIndex(epochSlot)] += energyWh;
        updateTranche(imported, epochSlot, Direction.IMPORT);
        updateTranche(exported, epochSlot, Direction.EXPORT);
        if (imported.index != oldImportIndex || exported.index != oldExportIndex) {
            markPriceChanged(toIndex(epochSlot));
            if (epochSlot >= costsEpochSlot && epochSlot < costsEpochSlot + costs.length / Horizon.ROWS_PER_SLOT) {
                updateCosts((int) (epochSlot - costsEpochSlot));
            }
        }
    }

    private NextTranche getNextTranche(long epochSlot, Direction direction) {
        NextTranche tranche = nextTranches[Horizon.toRow(toIndex(epochSlot), direction)];
        if (tranche.epochSlot != epochSlot) {
            updateTranche(tranche, epochSlot, direction);
        }
        return tranche;
    }

    private void updateTranche(NextTranche tranche, long epochSlot, Direction direction) {
        tranche.epochSlot = epochSlot;
        if (curves.countTranches(epochSlot) == 0) {
            tranche.index = NextTranche.NO_SUPPLY;
            tranche.minLoadWh = Long.MIN_VALUE;
            tranche.maxLoadWh = Long.MAX_VALUE;
            return;
        }
        // The next Wh exported is the one below the load.
        long offsetWh = getPricedLoadWh(epochSlot, direction) - getLoadWh(epochSlot) - direction.getIndex();
        tranche.index = findTranche(epochSlot, direction, 0);
        tranche.price = curves.getPrice(tranche.index);
        tranche.minLoadWh = curves.getLowerEdgeWh(epochSlot, getShare(), tranche.index) - offsetWh;
        tranche.maxLoadWh = curves.getUpperEdgeWh(epochSlot, getShare(), tranche.index) - offsetWh - 1;
    }

    /** Returns the energy that can trade in {@code direction} at the price of {@code tranche}. */
    private long computeDepthWh(NextTranche tranche, Direction direction) {
        long loadWh = getLoadWh(tranche.epochSlot);
        return (direction == Direction.IMPORT ? tranche.maxLoadWh - loadWh : loadWh - tranche.minLoadWh) + 1;
    }

    /**
     * Returns the imbalance that the shard keeps near an edge. Its own trades reverse that much before a transfer arrives, and the transfer
     * would then push it across the edge. See journal/supply-position.md.
     */
    long computeToleranceWh(long epochSlot, long targetWh) {
        int index = toIndex(epochSlot);
        long turnoverWh = Math.min(turnoversWh[0][index], turnoversWh[1][index]);
        if (turnoverWh < MIN_TURNOVER_WH || isWhole() || !hasSupply(epochSlot)) {
            return 0;
        }
        long toleranceWh = turnoverWh / 2;
        long lowestWh = Math.min(loadsWh[index], targetWh) - toleranceWh;
        long highestWh = Math.max(loadsWh[index], targetWh) + toleranceWh;
        return curves.findTranche(epochSlot, getShare(), lowestWh)
                        == curves.findTranche(epochSlot, getShare(), highestWh)
                ? 0
                : toleranceWh;
    }

    /**
     * Returns the load that a feeder with {@code weight} of the shard's {@code totalWeight} offers to give away, or to take if negative. No
     * result of the shard's open offers then passes {@code targetWh}, so none raises the cost of the tree.
     */
    long computeOfferWh(long epochSlot, long targetWh, long weight, long totalWeight) {
        long excessWh = isWhole() ? 0 : getLoadWh(epochSlot) - targetWh;
        int sign = Long.signum(excessWh);
        long unofferedWh =
                sign * (getWorstLoadWh(epochSlot, sign > 0 ? Direction.EXPORT : Direction.IMPORT) - targetWh);
        long roundedUpWh =
                totalWeight == 0 ? unofferedWh : -IntegerMath.scale(-Math.abs(excessWh), weight, totalWeight);
        return sign * Math.max(0, Math.min(roundedUpWh, unofferedWh));
    }

    /**
     * Returns the offer of a shard that lies behind the level of a round with a span. It is the whole shard's, because only the mean cost of
     * the whole is within the span's. Any part of it is then cheaper still.
     */
    long computeSpanOfferWh(long epochSlot, long targetWh, Round round) {
        long levelWh = round.levelsWh().get(epochSlot);
        long spanWh = round.spansWh().get(epochSlot);
        long spanCost = curves.computeCost(epochSlot, SupplyCurves.WHOLE_SHARE, levelWh - spanWh, levelWh);
        Direction direction = spanWh > 0 ? Direction.IMPORT : Direction.EXPORT;
        long lowWh = 0;
        for (long highWh = Math.abs(computeOfferWh(epochSlot, targetWh, 1, 1)); lowWh < highWh; ) {
            long middleWh = (lowWh + highWh + 1) >>> 1;
            if (computeAmount(epochSlot, direction, middleWh)
                    <= IntegerMath.scale(spanCost, middleWh, Math.abs(spanWh))) {
                lowWh = middleWh;
            } else {
                highWh = middleWh - 1;
            }
        }
        return -direction.getSign() * lowWh;
    }

    /** Returns the shard's load at which the tranche of the tree's {@code levelWh} ends in {@code direction}. */
    long findLevelEdgeWh(long epochSlot, Direction direction, long levelWh) {
        return curves.getEndWh(
                epochSlot, getShare(), curves.findTranche(epochSlot, SupplyCurves.WHOLE_SHARE, levelWh), direction);
    }

    /** Returns the tree's load, if the open offers are accepted and no other shard has traded since {@code round} opened. */
    long estimateTreeLoadWh(long epochSlot, Round round) {
        int index = toIndex(epochSlot);
        long imbalanceWh = loadsWh[index]
                + offeredRisesWh[index]
                - offeredFallsWh[index]
                - round.computeTargetWh(epochSlot, getShare());
        return round.levelsWh().get(epochSlot) + imbalanceWh;
    }

    boolean hasSupply(long epochSlot) {
        return getNextTranche(epochSlot, Direction.IMPORT).index != NextTranche.NO_SUPPLY;
    }

    private int findTranche(long epochSlot, Direction direction, long tradedWh) {
        long loadWh = getPricedLoadWh(epochSlot, direction);
        return curves.findTranche(
                epochSlot, getShare(), direction == Direction.IMPORT ? loadWh + tradedWh : loadWh - tradedWh - 1);
    }

    /** Returns the price of one Wh in {@code direction} after {@code tradedWh} more. */
    int findPrice(long epochSlot, Direction direction, long tradedWh) {
        NextTranche next = getNextTranche(epochSlot, direction);
        return next.holdsAt(getLoadWh(epochSlot) + direction.getSign() * tradedWh)
                ? next.price
                : curves.getPrice(findTranche(epochSlot, direction, tradedWh));
    }

    /** Returns the energy in {@code direction} at which the tranche of the Wh after {@code tradedWh} ends. */
    long findTrancheEndWh(long epochSlot, Direction direction, long tradedWh) {
        if (tradedWh == 0) {
            return computeDepthWh(getNextTranche(epochSlot, direction), direction);
        }
        long endWh = curves.getEndWh(epochSlot, getShare(), findTranche(epochSlot, direction, tradedWh), direction);
        return direction.getSign() * (endWh - getPricedLoadWh(epochSlot, direction));
    }

    /** Returns what a device pays for {@code energyWh} in {@code direction}. */
    long computeAmount(long epochSlot, Direction direction, long energyWh) {
        NextTranche next = getNextTranche(epochSlot, direction);
        if (energyWh >= 0 && energyWh <= computeDepthWh(next, direction)) {
            return direction.getSign() * energyWh * next.price;
        }
        long loadWh = getPricedLoadWh(epochSlot, direction);
        return curves.computeCost(epochSlot, getShare(), loadWh, loadWh + direction.getSign() * energyWh);
    }
}
