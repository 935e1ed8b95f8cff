package org.gridmarket.simulation.fleet;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.gridmarket.client.Settlement;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.jspecify.annotations.Nullable;

/**
 * Reads a period's settlement, in halves where a shard refuses it as too large.
 *
 * @param closedBeforeMillis no event changes a slot that starts before this time
 * @param horizonEndMillis the time from which few or no slots have rows
 */
record SettlementPager(BiFunction<Long, Long, Settlement> query, long closedBeforeMillis, long horizonEndMillis) {
    /** Shards that answer further apart than this may have passed headroom between them in the meantime. */
    private static final long MAX_READ_NANOS = 250_000_000;

    private static final int MAX_SLOW_READ_COUNT = 2;
    private static final int MAX_PAGED_READ_COUNT = 20;

    /** Repeats the read while it is slow, while its pages cover different events, or while {@code isCurrent} rejects it. */
    Settlement readAllSlots(Predicate<Settlement> isCurrent, LongSupplier nanoTime) throws InterruptedException {
        for (int attempt = 1; ; attempt++) {
            long startNanos = nanoTime.getAsLong();
            Settlement result = readPeriod(0, InputBounds.MAX_TIME_MILLIS);
            if (result == null && attempt >= MAX_PAGED_READ_COUNT) {
                throw new InvalidInputException(
                        "the open slots need several pages of settlement, and traded during each of " + attempt
                                + " reads");
            }
            boolean isSimultaneous = nanoTime.getAsLong() - startNanos <= MAX_READ_NANOS;
            if (result != null && isCurrent.test(result) && (isSimultaneous || attempt >= MAX_SLOW_READ_COUNT)) {
                return result;
            }
            Thread.sleep(FleetConnection.POLL_MILLIS);
        }
    }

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
