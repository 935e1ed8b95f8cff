package org.gridmarket.core.clearing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gridmarket.core.allowance.BidLimits;
import org.gridmarket.core.allowance.ReliefCall;
import org.gridmarket.core.allowance.ReliefLot;
import org.gridmarket.core.allowance.ReliefSelection;
import org.gridmarket.core.allowance.ReliefStep;

/** The most that one child, or one order below it, can take of a relief lot. Higher priorities take first. */
record ReliefShare(Child child, long maxWatts, long priority, int minWatts, int limitCost) {
    ReliefShare(Child child, long maxWatts, long priority) {
        this(child, maxWatts, priority, 0, 0);
    }

    ReliefLot toPart(ReliefLot lot) {
        return lot.createPart(limitCost, maxWatts, (int) priority, minWatts);
    }

    private ReliefShare withWatts(long watts) {
        return new ReliefShare(child, watts, priority, minWatts, limitCost);
    }

    /** Returns the sorted {@code shares} that take part in the step of {@code request} for {@code lot}, with their powers. */
    static List<ReliefShare> selectShares(ReliefCall request, ReliefLot lot, List<ReliefShare> shares) {
        ReliefStep step = request.step();
        if (!request.exact() || !step.isReserving()) {
            return allocateWatts(shares, lot.watts());
        }
        List<ReliefShare> eligibleShares = shares.stream()
                .filter(share -> step.isSellerStep() ? share.limitCost <= lot.cost() : share.limitCost >= lot.cost())
                .toList();
        long[] watts = ReliefSelection.selectWatts(
                step, eligibleShares.stream().map(share -> share.toPart(lot)).toList(), lot.watts());
        return IntStream.range(0, watts.length)
                .filter(index -> watts[index] > 0)
                .mapToObj(index -> eligibleShares.get(index).withWatts(watts[index]))
                .toList();
    }

    /** Divides up to {@code totalWatts} between the sorted {@code shares}, and skips each one whose minimum does not fit. */
    private static List<ReliefShare> allocateWatts(List<ReliefShare> shares, long totalWatts) {
        List<ReliefShare> allocatedShares = new ArrayList<>();
        long remainingWatts = totalWatts;
        for (ReliefShare share : shares) {
            long watts = Math.min(remainingWatts, share.maxWatts);
            if (watts > 0 && watts >= share.minWatts) {
                remainingWatts -= watts;
                allocatedShares.add(share.withWatts(watts));
            }
        }
        return allocatedShares;
    }

    /** Returns what the {@link BidLimits} of {@code lot} leave of the sorted {@code bids}. */
    static List<ReliefShare> limitBids(ReliefLot lot, List<ReliefShare> bids) {
        List<ReliefShare> limitedBids = new ArrayList<>();
        BidLimits limits = lot.bidLimits();
        for (ReliefShare bid : bids) {
            long watts = Math.min(Math.min(bid.maxWatts, lot.watts()), limits.getMaxWatts(bid.minWatts));
            if (watts >= bid.minWatts && bid.limitCost >= lot.cost()) {
                limits = limits.subtractBid(bid.minWatts, watts);
                limitedBids.add(bid.withWatts(watts));
            }
        }
        return limitedBids;
    }

    /** Returns, by child, what the {@code bids} of the other children leave of {@code limits}. */
    static Map<Child, BidLimits> divideLimits(BidLimits limits, List<ReliefShare> bids) {
        BidLimits unusedLimits = limits;
        for (ReliefShare bid : bids) {
            unusedLimits = unusedLimits.subtractBid(bid.minWatts, bid.maxWatts);
        }
        Map<Child, BidLimits> limitsByChild = new HashMap<>();
        for (ReliefShare bid : bids) {
            limitsByChild.put(
                    bid.child,
                    limitsByChild.getOrDefault(bid.child, unusedLimits).subtractBid(bid.minWatts, -bid.maxWatts));
        }
        return limitsByChild;
    }

    /** Returns the non-empty shares of reachable children, highest priority first. */
    static List<ReliefShare> sortShares(Stream<ReliefShare> shares) {
        return sortAllShares(shares.filter(share -> share.child.getLink().isResponsive()));
    }

    /** Does the same for all children. */
    static List<ReliefShare> sortAllShares(Stream<ReliefShare> shares) {
        return shares.filter(share -> share.maxWatts > 0)
                .sorted(Comparator.comparingLong(ReliefShare::priority).reversed())
                .toList();
    }
}
