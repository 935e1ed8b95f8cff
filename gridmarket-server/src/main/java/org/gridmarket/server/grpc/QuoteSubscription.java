package org.gridmarket.server.grpc;

import java.util.List;
import java.util.Objects;
import org.gridmarket.core.Limits;
import org.gridmarket.core.view.Quote;
import org.gridmarket.protocol.QuoteUpdateCodec;
import org.gridmarket.protocol.v1.QuoteBatch;
import org.gridmarket.shard.ShardLeader;

/** The quotes of some markets on every tick, as differences. It is not thread-safe. */
final class QuoteSubscription {
    private final ShardLeader leader;
    private final List<String> marketIds;
    private final QuoteUpdateCodec codec = new QuoteUpdateCodec();

    QuoteSubscription(ShardLeader leader, List<String> marketIds) {
        Limits.checkRange("quote market count", marketIds.size(), 1, Limits.MAX_MARKETS_PER_SHARD);
        this.leader = leader;
        this.marketIds = marketIds.stream().distinct().toList();
    }

    /** Returns the updates for one tick, which may be none. */
    QuoteBatch readUpdates() {
        QuoteBatch.Builder batch = QuoteBatch.newBuilder();
        if (leader.awaitFirstTick().isDone()) {
            List<Quote> quotes = leader.getState()
                    .query(view -> marketIds.stream()
                            .map(marketId -> leader.findQuote(view, marketId))
                            .filter(Objects::nonNull)
                            .toList());
            quotes.forEach(quote -> batch.addUpdates(codec.encode(quote)));
            batch.setHasAbsentMarket(quotes.size() < marketIds.size());
        }
        return batch.build();
    }
}
