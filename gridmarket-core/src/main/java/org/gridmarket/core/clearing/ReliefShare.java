package org.gridmarket.core.clearing;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The most that one child can take of a relief lot. Higher priorities take first. */
record ReliefShare(Child child, long maxWatts, long priority) {
    /** Returns the non-empty shares of reachable children, highest priority first. */
    static List<ReliefShare> sortShares(Stream<ReliefShare> shares) {
        return shares.filter(
                        share -> share.maxWatts > 0 && share.child.getLink().isFresh())
                .sorted(Comparator.comparingLong(ReliefShare::priority).reversed())
                .toList();
    }
}
