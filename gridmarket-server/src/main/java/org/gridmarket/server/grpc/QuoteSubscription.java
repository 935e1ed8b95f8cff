package org.gridmarket.server.grpc;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.protobuf.ByteString;
import java.util.List;
import org.gridmarket.core.InputBounds;
import org.gridmarket.shard.ShardLeader;

/** The quotes of some markets on every tick, as differences. It is not thread-safe. */
final class QuoteSubscription {
    /** Equal subscriptions share one list, so that comparing them reads no id. */
    private static final Interner<List<String>> MARKET_ID_LISTS = Interners.newWeakInterner();

    private final ShardLeader leader;
    private final List<String> marketIds;
    private final long[] knownTicks;

    QuoteSubscription(ShardLeader leader, List<String> marketIds) {
        InputBounds.checkRange("quote market count", marketIds.size(), 1, InputBounds.MAX_MARKETS_PER_SHARD);
        this.leader = leader;
        this.marketIds = MARKET_ID_LISTS.intern(ImmutableSet.copyOf(marketIds).asList());
        this.knownTicks = new long[this.marketIds.size()];
    }

    /** Returns an encoded response with the updates for one tick, which may be none. */
    ByteString readUpdates() {
        return leader.getSharedQuotes().readUpdates(marketIds, knownTicks);
    }
}
