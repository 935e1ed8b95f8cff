package org.gridmarket.core.supply;

import java.util.Arrays;
import org.gridmarket.core.Apportionment;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.SupplySignal;

/**
 * A parent's next shares for its children. A child gains only share that no sibling holds, so a sibling must first release it in a
 * {@linkplain SupplySignal.Round#movesShares share round}. It is immutable.
 */
final class ShareDivision {
    private final Link[] children;
    private final SupplySignal signal;

    /** By child, the share that the division takes back from the round that ends. */
    private final long[] releasedShares;

    private final long[] shares;
    private long[] targetShares;
    private boolean isProvisional;

    ShareDivision(Link[] children, SupplySignal signal, SupplyBalancer balancer) {
        this.children = children;
        this.signal = signal;
        long[] weights = Arrays.stream(children)
                .mapToLong(child -> child.getSupplyReport().weight())
                .toArray();
        long[] weightedShares = divideByWeight(signal.share(), weights);
        releasedShares = new long[children.length];
        Arrays.setAll(
                releasedShares,
                index -> hasAnsweredEndedRound(children[index])
                        ? Math.min(
                                getSentShare(index),
                                children[index].getSupplyReport().releasedShare())
                        : 0);
        shares = new long[children.length];
        Arrays.setAll(shares, index -> getSentShare(index) - releasedShares[index]);
        long keptShare = Apportionment.sum(shares);
        // On one shard, a new division changes no price if it reaches every feeder in the same input.
        boolean isDirect = !Arrays.equals(shares, weightedShares) && balancer.isTreeLocal();
        if (isDirect && keptShare == signal.share() && balancer.isTreeRecovering()) {
            System.arraycopy(shares, 0, weightedShares, 0, shares.length);
            isProvisional = true;
        } else if (isDirect || keptShare > signal.share()) {
            // Only lost entries make the children hold more than their parent.
            Arrays.fill(releasedShares, 0);
            System.arraycopy(weightedShares, 0, shares, 0, shares.length);
        } else if (keptShare > 0 || Arrays.stream(children).allMatch(Link::hasReceived)) {
            assignFreeShare(weightedShares);
        }
        targetShares =
                signal.targetShare() == signal.share() ? weightedShares : divideByWeight(signal.targetShare(), weights);
        excludeCutOffChildren(weights);
    }

    int getShare(int index) {
        return IntegerMath.saturate(shares[index]);
    }

    int getTargetShare(int index) {
        return IntegerMath.saturate(targetShares[index]);
    }

    int getReleasedShare(int index) {
        return (int) releasedShares[index];
    }

    /** Returns whether the targets must change once a child answers again or a recovery round ends. */
    boolean isProvisional() {
        return isProvisional;
    }

    private long getSentShare(int index) {
        return SupplyBalancer.getSentSignal(children[index]).share();
    }

    /** A child without feeders answers every round, but could never release a share. */
    private boolean hasAnsweredEndedRound(Link child) {
        SupplySignal.Round round = child.getSupplySignal().round();
        return round.movesShares()
                && child.getSupplyReport().weight() > 0
                && round.isOpen(child.getSupplyReport().roundId())
                && !signal.round().isOpen(round.id());
    }

    /** Returns shares by weight, except that a feeder that is cut off keeps the one that it holds. They sum exactly to {@code totalShare}. */
    private long[] divideByWeight(long totalShare, long[] weights) {
        long remainingWeight = Apportionment.sum(weights);
        long remainingShare = totalShare;
        long[] minShares = Arrays.stream(children)
                .mapToLong(SupplyBalancer::getCutOffShare)
                .toArray();
        long[] maxShares = minShares.clone();
        for (int index = 0; remainingWeight > 0; index++) {
            long share = IntegerMath.scale(remainingShare, weights[index], remainingWeight);
            maxShares[index] = Math.max(maxShares[index], share);
            remainingShare -= share;
            remainingWeight -= weights[index];
        }
        Apportionment.interpolate(minShares, maxShares, totalShare);
        return minShares;
    }

    /** A child that has missed the round gains nothing, because it could not tell that load from the result of its earlier offers. */
    private void assignFreeShare(long[] weightedShares) {
        boolean endsRound = Arrays.stream(children).anyMatch(this::hasAnsweredEndedRound);
        long[] maxShares = new long[children.length];
        Arrays.setAll(
                maxShares,
                index -> endsRound && !hasAnsweredEndedRound(children[index])
                        ? shares[index]
                        : Math.max(shares[index], weightedShares[index]));
        Apportionment.interpolate(shares, maxShares, signal.share());
        Arrays.setAll(
                maxShares, index -> shares[index] + (hasAnsweredEndedRound(children[index]) ? signal.share() : 0));
        Apportionment.interpolate(shares, maxShares, signal.share());
    }

    /** The siblings would otherwise release share for such a child in every round, and get it back. */
    private void excludeCutOffChildren(long[] weights) {
        boolean awaitsCutOffChild = false;
        for (int index = 0; index < children.length; index++) {
            if (targetShares[index] > shares[index] && !children[index].mayAnswer()) {
                weights[index] = 0;
                awaitsCutOffChild = true;
            }
        }
        if (awaitsCutOffChild) {
            isProvisional = true;
            targetShares = divideByWeight(signal.targetShare(), weights);
        }
    }
}
