package org.gridmarket.core.supply;

import static org.gridmarket.core.allowance.SupplyCurves.WHOLE_SHARE;

import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.SliceSignal;
import org.gridmarket.core.allowance.SupplyCurves;
import org.gridmarket.core.network.Direction;

/**
 * A feeder's part of the merit-order cost of one slot, as a function of its net import. The slot must have supply.
 *
 * <p>A trade is worth what it adds to the root's whole curve, from the import that the root last announced. The parts of all
 * feeders sum to the merit-order cost whenever that import is in the right tranche, or only one feeder has traded since.
 *
 * @param reportedWh the feeder's net import that the root's announcement includes
 */
record SupplierPayment(SupplyCurves curves, long epochSlot, SliceSignal signal, long reportedWh) {
    /** Returns the tranche of the import that the root has announced. */
    int findTranche() {
        return curves.findTranche(epochSlot, WHOLE_SHARE, toTreeImportWh(reportedWh));
    }

    /** Returns the feeder's net import at which further trades in {@code direction} take the tree out of {@code tranche}. */
    long getEndWh(int tranche, Direction direction) {
        return curves.getEndWh(epochSlot, WHOLE_SHARE, tranche, direction) - toTreeImportWh(0);
    }

    /** Returns the feeder's net import at which the tree reaches {@code edge}. */
    long getPositionWh(int edge) {
        return getEndWh(curves.getFirstTranche(epochSlot) + edge, Direction.IMPORT);
    }

    /** Returns the energy that the whole curve offers from {@code netWh} in {@code direction} at a cost of at most {@code maxCost}. */
    long computeDepthWh(long netWh, Direction direction, long maxCost) {
        int sign = direction.getSign();
        int firstTranche = curves.getFirstTranche(epochSlot);
        long depthWh = 0;
        for (int tranche = firstTranche; tranche < firstTranche + curves.countTranches(epochSlot); tranche++) {
            if ((long) sign * curves.getPrice(tranche) <= maxCost) {
                depthWh = Math.max(depthWh, sign * (getEndWh(tranche, direction) - netWh));
            }
        }
        return depthWh;
    }

    /** Returns what the supplier gets for {@code importWh} more at {@code netWh}. */
    long computeAmount(long netWh, long importWh) {
        return curves.computeCost(epochSlot, WHOLE_SHARE, toTreeImportWh(netWh), toTreeImportWh(netWh + importWh));
    }

    /** Returns the feeder's part at {@code netWh}: its share of the cost up to the announced tranche, and the rest at the margin. */
    long computeTotal(long netWh) {
        int tranche = findTranche();
        long loadInTrancheWh = IntegerMath.clamp(
                reportedWh,
                curves.getLowerEdgeWh(epochSlot, signal.share(), tranche),
                curves.getUpperEdgeWh(epochSlot, signal.share(), tranche));
        return curves.computeCost(epochSlot, signal.share(), 0, loadInTrancheWh)
                + (reportedWh - loadInTrancheWh) * curves.getPrice(tranche)
                + computeAmount(reportedWh, netWh - reportedWh);
    }

    private long toTreeImportWh(long netWh) {
        return signal.round().importsWh().get(epochSlot) + netWh - reportedWh;
    }
}
