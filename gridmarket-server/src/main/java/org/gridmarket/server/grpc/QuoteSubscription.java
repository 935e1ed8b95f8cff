package org.gridmarket.server.grpc;

import java.util.List;
import org.gridmarket.core.Limits;
import org.gridmarket.protocol.v1.QuoteBatch;
import org.gridmarket.shard.ShardLeader;

/** The quotes of some markets on every tick, as differences. It is not thread-safe. */
final class QuoteSubscription {
    private final ShardLeader leader;
    private final List<String> marketIds;
    private final long[] knownTicks;

    QuoteSubscription(ShardLeader leader, List<String> marketIds) {
        Limits.checkRange("quote market count", marketIds.size(), 1, Limits.MAX_MARKETS_PER_SHARD);
        this.leader = leader;
        this.marketIds = marketIds.stream().distinct().toList();
        this.knownTicks = new long[this.marketIds.size()];
    }

    /** Returns the updates for one tick, which may be none. */
    QuoteBatch readUpdates() {
        return leader.getSharedQuotes().readUpdates(marketIds, knownTicks);
    }
}
