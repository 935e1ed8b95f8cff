package org.gridmarket.core.supply;

import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.SliceSignal;

/** Divides a parent's share of the supply curves between its children by weight. Shares change only with the network. */
final class ShareDivider {
    private ShareDivider() {}

    /** Lowers shares at once, and raises them only by what no child can still be using. It waits for every child's first summary. */
    static void divide(int share, Link[] children) {
        long reportedWeight = 0;
        int reportedCount = 0;
        for (Link child : children) {
            if (!child.hasReceived()) {
                return;
            }
            reportedWeight += child.getSliceReport().weight();
            reportedCount += child.getSliceReport().weight() > 0 ? 1 : 0;
        }
        // A child that was restored from format version 1 has reported no weight yet.
        long defaultWeight = reportedCount == 0 ? 1 : reportedWeight / reportedCount;
        long totalWeight = reportedWeight + defaultWeight * (children.length - reportedCount);
        long freeShare = Math.max(0, share - sumHeldShares(children));
        for (Link child : children) {
            long weight = child.getSliceReport().weight();
            long targetShare = IntegerMath.scale(share, weight > 0 ? weight : defaultWeight, totalWeight);
            int newShare = (int) Math.min(targetShare, getHeldShare(child) + freeShare);
            freeShare -= Math.max(0, newShare - getHeldShare(child));
            SliceSignal signal = child.getSliceSignal();
            if (newShare != signal.share()) {
                child.setSliceSignal(new SliceSignal(
                        newShare, signal.round(), signal.transferredWh(), signal.offsetsWh(), signal.cutOff()));
            }
        }
    }

    static long sumHeldShares(Link[] children) {
        long share = 0;
        for (Link child : children) {
            share += getHeldShare(child);
        }
        return share;
    }

    private static int getHeldShare(Link child) {
        return Math.max(child.getSliceSignal().share(), child.getSliceReport().heldShare());
    }
}
