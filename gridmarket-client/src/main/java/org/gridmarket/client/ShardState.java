package org.gridmarket.client;

import java.util.List;
import org.gridmarket.core.config.MarketParameters;

/**
 * A shard as of its last applied log entry.
 *
 * @param historyPosition the end of the event history: every event so far has a lower position
 */
public record ShardState(
        long marketMillis, MarketParameters parameters, List<String> marketIds, long historyPosition) {}
