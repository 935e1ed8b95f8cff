package org.gridmarket.simulation.fleet;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.function.BiFunction;
import org.gridmarket.client.Settlement;
import org.gridmarket.core.InvalidInputException;
import org.jspecify.annotations.Nullable;

/**
 * Reads a period's settlement, in halves where a shard refuses it as too large.
 *
 * @param closedBeforeMillis no event changes a slot that starts before this time
 * @param horizonEndMillis the time from which few or no slots have rows
 */
record SettlementPager(BiFunction<Long, Long, Settlement> query, long closedBeforeMillis, long horizonEndMillis) {
    /** Returns null if an event came between two pages with open slots. */
    @Nullable
    Settlement readPeriod(long fromMillis, long toMillis) {
        try {
            return query.apply(fromMillis, toMillis);
        } catch (InvalidInputException refusal) {
            // A refused query costs the shard as much as a full page, so the split must separate rows.
            long endMillis = horizonEndMillis > fromMillis + 1 ? Math.min(toMillis, horizonEndMillis) : toMillis;
            long middleMillis = fromMillis < closedBeforeMillis && closedBeforeMillis < toMillis
                    ? closedBeforeMillis
                    : fromMillis + (endMillis - fromMillis) / 2;
            if (middleMillis == fromMillis) {
                throw refusal;
            }
            Settlement first = readPeriod(fromMillis, middleMillis);
            Settlement second = readPeriod(middleMillis, toMillis);
            if (first == null
                    || second == null
                    || (middleMillis > closedBeforeMillis
                            && !first.positionsByShardId().equals(second.positionsByShardId()))) {
                return null;
            }
            return new Settlement(
                    ImmutableList.copyOf(Iterables.concat(first.rows(), second.rows())),
                    second.positionsByShardId(),
                    second.nextFromMillis());
        }
    }
}
