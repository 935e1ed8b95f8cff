package org.gridmarket.core.allowance;

import java.util.Arrays;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.migration.VersionOneState;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;

/**
 * A root's merit order for consecutive slots, as a function of the net flexible import in Wh. It is the same in the whole
 * tree, so every link passes on one immutable instance.
 *
 * <p>Slots are given by {@linkplain org.gridmarket.core.time.Horizon#toEpochSlot epoch slot}. A <i>tranche</i> is an
 * index. A <i>share</i> scales every tranche edge toward zero, so the edges of all shares never exceed the whole.
 */
public final class SupplyCurves {
    public static final SupplyCurves EMPTY = new SupplyCurves(0, new int[1], new int[0], new int[0]);
    public static final int WHOLE_SHARE = 1 << 30;

    /** The outer edges of the first and the last tranche. No load reaches it, and a few such values can be summed. */
    public static final long UNBOUNDED_WH = 1L << 60;

    private final long firstEpochSlot;

    /** By slot, its first tranche. One more element ends the last slot. */
    private final int[] firstTranches;

    private final int[] prices;
    private final int[] upperEdgesWh;

    public SupplyCurves(long firstEpochSlot, int[] firstTranches, int[] prices, int[] upperEdgesWh) {
        this.firstEpochSlot = firstEpochSlot;
        this.firstTranches = firstTranches;
        this.prices = prices;
        this.upperEdgesWh = upperEdgesWh;
    }

    /** Returns 0 for a slot without supply. */
    public int countTranches(long epochSlot) {
        long index = epochSlot - firstEpochSlot;
        return index < 0 || index >= firstTranches.length - 1
                ? 0
                : getFirstTranche(epochSlot + 1) - getFirstTranche(epochSlot);
    }

    /** Returns the cheapest tranche. The slot's others follow it in order. The slot must have supply. */
    public int getFirstTranche(long epochSlot) {
        return firstTranches[(int) (epochSlot - firstEpochSlot)];
    }

    /** Returns the tranche of the Wh that takes {@code loadWh} to one more. The slot must have supply. */
    public int findTranche(long epochSlot, int share, long loadWh) {
        int low = getFirstTranche(epochSlot);
        for (int high = getFirstTranche(epochSlot + 1) - 1; low < high; ) {
            int middle = (low + high) >>> 1;
            if (loadWh < scale(upperEdgesWh[middle], share)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    public int getPrice(int tranche) {
        return prices[tranche];
    }

    public int findPrice(long epochSlot, int share, long loadWh) {
        return prices[findTranche(epochSlot, share, loadWh)];
    }

    public long getLowerEdgeWh(long epochSlot, int share, int tranche) {
        return tranche == getFirstTranche(epochSlot) ? -UNBOUNDED_WH : scale(upperEdgesWh[tranche - 1], share);
    }

    public long getUpperEdgeWh(long epochSlot, int share, int tranche) {
        return tranche == getFirstTranche(epochSlot + 1) - 1 ? UNBOUNDED_WH : scale(upperEdgesWh[tranche], share);
    }

    /** Returns the edge at which a load that moves in {@code direction} leaves {@code tranche}. */
    public long getEndWh(long epochSlot, int share, int tranche, Direction direction) {
        return direction == Direction.IMPORT
                ? getUpperEdgeWh(epochSlot, share, tranche)
                : getLowerEdgeWh(epochSlot, share, tranche);
    }

    /** Returns the load nearest to {@code loadWh} that has the same tranche of the whole curve as {@code referenceWh}. */
    public long clampToTranche(long epochSlot, long referenceWh, long loadWh) {
        int tranche = findTranche(epochSlot, WHOLE_SHARE, referenceWh);
        return IntegerMath.clamp(
                loadWh,
                getLowerEdgeWh(epochSlot, WHOLE_SHARE, tranche),
                getUpperEdgeWh(epochSlot, WHOLE_SHARE, tranche) - 1);
    }

    /** Returns the cost of moving the load from {@code fromWh} to {@code toWh}. The opposite move has the opposite cost. */
    public long computeCost(long epochSlot, int share, long fromWh, long toWh) {
        if (toWh < fromWh) {
            return -computeCost(epochSlot, share, toWh, fromWh);
        }
        long cost = 0;
        long loadWh = fromWh;
        for (int tranche = findTranche(epochSlot, share, fromWh); loadWh < toWh; tranche++) {
            long endWh = Math.min(toWh, getUpperEdgeWh(epochSlot, share, tranche));
            cost += (endWh - loadWh) * prices[tranche];
            loadWh = endWh;
        }
        return cost;
    }

    /** Returns {@code share} of {@code energyWh}, rounded toward zero. */
    public static long scale(int energyWh, int share) {
        return (long) energyWh * share / WHOLE_SHARE;
    }

    /** Returns whether the slot has the same tranche edges and prices in {@code other}, or no edge in either. */
    public boolean hasSameSteps(SupplyCurves other, long epochSlot) {
        int edgeCount = countTranches(epochSlot) - 1;
        if (edgeCount != other.countTranches(epochSlot) - 1) {
            return false;
        }
        if (edgeCount <= 0 || other == this) {
            return true;
        }
        int first = getFirstTranche(epochSlot);
        int otherFirst = other.getFirstTranche(epochSlot);
        return Arrays.equals(
                        upperEdgesWh, first, first + edgeCount, other.upperEdgesWh, otherFirst, otherFirst + edgeCount)
                && Arrays.equals(
                        prices, first, first + edgeCount + 1, other.prices, otherFirst, otherFirst + edgeCount + 1);
    }

    /** Returns curves that have only {@code epochSlot}, which must have supply. */
    public SupplyCurves copySlot(long epochSlot) {
        int first = getFirstTranche(epochSlot);
        int end = getFirstTranche(epochSlot + 1);
        return new SupplyCurves(
                epochSlot,
                new int[] {0, end - first},
                Arrays.copyOfRange(prices, first, end),
                Arrays.copyOfRange(upperEdgesWh, first, end));
    }

    /** Returns the tranches of all slots together. */
    public int getTrancheCount() {
        return prices.length;
    }

    public boolean isEqualTo(SupplyCurves other) {
        return other == this
                || (firstEpochSlot == other.firstEpochSlot
                        && Arrays.equals(prices, other.prices)
                        && Arrays.equals(upperEdgesWh, other.upperEdgesWh)
                        && Arrays.equals(firstTranches, other.firstTranches));
    }

    public SupplyCurves readOrWriteFields(Codec codec) {
        if (!codec.hasFieldsOf(2)) {
            VersionOneState.skipSupplyPrices(codec);
            return EMPTY;
        }
        SupplyCurves result = new SupplyCurves(
                codec.readOrWriteField(firstEpochSlot),
                codec.readOrWriteDeltas(firstTranches),
                codec.readOrWriteDeltas(prices),
                codec.readOrWriteDeltas(upperEdgesWh));
        return codec.isReading() ? result : this;
    }
}
