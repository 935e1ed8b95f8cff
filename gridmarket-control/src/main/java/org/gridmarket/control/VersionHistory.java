package org.gridmarket.control;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.gridmarket.shard.clock.MarketClock;
import org.gridmarket.shard.rpc.CallPeriod;

/** The times at which this node received its recent control versions. It is thread-safe. */
final class VersionHistory {
    private static final int MAX_RECEIPT_COUNT = 256;

    /** The newest is first. */
    private final Deque<Receipt> receipts = new ArrayDeque<>();

    private record Receipt(long version, long nanos) {}

    /** Records that {@code version} had been committed by the {@link System#nanoTime} {@code nanos}. */
    synchronized void addVersion(long version, long nanos) {
        receipts.addFirst(new Receipt(version, nanos));
        if (receipts.size() > MAX_RECEIPT_COUNT) {
            receipts.removeLast();
        }
    }

    /**
     * Returns the version that {@code view} had at {@code arrivalNanos}. A change has the market time of another node, whose clock can be
     * ahead of {@code clock}, so that time decides only for the versions that this node received later.
     */
    long findVersionAt(long arrivalNanos, long nowNanos, ControlView view, MarketClock clock) {
        long datedVersion = CallPeriod.ofAge(TimeUnit.NANOSECONDS.toMillis(nowNanos - arrivalNanos), clock)
                .findVersionAtStart(view.readChangeLog(), view.getVersion());
        return Math.max(datedVersion, findReceivedVersion(arrivalNanos));
    }

    private synchronized long findReceivedVersion(long nanos) {
        return receipts.stream()
                .filter(receipt -> receipt.nanos - nanos < 0)
                .mapToLong(Receipt::version)
                .findFirst()
                .orElse(0);
    }
}
