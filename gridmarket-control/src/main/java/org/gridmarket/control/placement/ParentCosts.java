package org.gridmarket.control.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;

/**
 * Estimates what each parent's summaries, clearing and signals cost. That work recurs with every tick, whatever the number
 * of devices, so it is a share of a fully loaded shard. journal/load-balancing.md derives the figures.
 */
public final class ParentCosts {
    private static final double SHARE_PER_CHILD = 0.0005;
    /** A wider parent clears less often, so its cost stops growing. */
    private static final double MAX_CLEARING_SHARE = 0.5;

    /** Each shard with a child costs a network message in each direction per tick. */
    private static final double SHARE_PER_PEER_SHARD = 0.005;

    private final int shardCount;
    private final Multiset<String> parentIdsOfChildren = HashMultiset.create();
    private final Multiset<String> parentIdsOfGroups = HashMultiset.create();

    public ParentCosts(int shardCount) {
        this.shardCount = shardCount;
    }

    /** Feeders are placed with their parent, and any other child independently of it. */
    public void addChild(String parentId, boolean isFeeder) {
        parentIdsOfChildren.add(parentId);
        if (!isFeeder) {
            parentIdsOfGroups.add(parentId);
        }
    }

    public double computeShardShare(String marketId) {
        return Math.min(MAX_CLEARING_SHARE, SHARE_PER_CHILD * parentIdsOfChildren.count(marketId))
                + SHARE_PER_PEER_SHARD * Math.min(shardCount - 1, parentIdsOfGroups.count(marketId));
    }
}
