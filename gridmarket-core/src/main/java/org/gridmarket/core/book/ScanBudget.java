package org.gridmarket.core.book;

import java.util.Objects;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.ShardClock;
import org.jspecify.annotations.Nullable;

/**
 * The work that one kind of scan may still do on a shard, in units of reading one order. A scan that has started always
 * finishes, and later renewals repay its debt. Unused budget lapses after one tick interval.
 */
final class ScanBudget {
    /** Ranking an order, or finding its power in a slot, reads the other orders of its device. */
    static final int RANKING_COST = 1;

    static final int PUBLISHED_ROW_COST = 20;

    private static final ScanPriority[] PRIORITIES = ScanPriority.values();
    private static final int FILL_COST = 10;
    /** A small shard gets the budget of this many markets. */
    private static final int MIN_MARKET_COUNT = 500;

    /** The share of one priority. Scans of another priority never delay it. */
    private static final class Account {
        private static final int MAX_BACKOFF_MILLIS = 8000;
        private static final int MAX_SAVED_MILLIS = ShardClock.TICK_MILLIS;

        long remainingUnits;

        /** The extra wait between two scans of a feeder. It grows while the units run out, so that feeders take turns. */
        long backoffMillis;

        void renew(long unitsPerSecond, long elapsedMillis) {
            backoffMillis = IntegerMath.clamp(
                    backoffMillis + (remainingUnits < 0 ? elapsedMillis / 2 : -2 * elapsedMillis),
                    0,
                    MAX_BACKOFF_MILLIS);
            remainingUnits = Math.min(remainingUnits, unitsPerSecond * MAX_SAVED_MILLIS / 1000)
                    + unitsPerSecond * elapsedMillis / 1000;
        }
    }

    private final int unitsPerMarketAndSecond;
    /** By priority. An immediate scan has none. */
    private final @Nullable Account[] accounts = new Account[PRIORITIES.length];

    private ScanPriority runningPriority = ScanPriority.NONE;

    /** The scans in this process. No output depends on it, and no snapshot holds it. */
    private long scanCount;

    ScanBudget(int unitsPerMarketAndSecond) {
        this.unitsPerMarketAndSecond = unitsPerMarketAndSecond;
        for (ScanPriority priority : PRIORITIES) {
            accounts[priority.ordinal()] = priority.budgetPercent > 0 ? new Account() : null;
        }
    }

    void renew(int marketCount, long elapsedMillis) {
        long unitsPerSecond = (long) Math.max(marketCount, MIN_MARKET_COUNT) * unitsPerMarketAndSecond;
        for (ScanPriority priority : PRIORITIES) {
            Account account = accounts[priority.ordinal()];
            if (account != null) {
                account.renew(unitsPerSecond / 100 * priority.budgetPercent, elapsedMillis);
            }
        }
    }

    /** Returns whether a scan may start {@code waitedMillis} after its feeder could first have been scanned again. */
    boolean allows(ScanPriority priority, long waitedMillis) {
        Account account = accounts[priority.ordinal()];
        return account == null || (account.remainingUnits > 0 && waitedMillis >= account.backoffMillis);
    }

    /** Charges {@code units} of an immediate scan to the prompt ones, unless their budget is exhausted. Returns whether it did. */
    boolean tryConsumePrompt(int units) {
        Account account = Objects.requireNonNull(accounts[ScanPriority.PROMPT.ordinal()]);
        if (account.remainingUnits <= 0) {
            return false;
        }
        account.remainingUnits -= units;
        return true;
    }

    void startScan(ScanPriority priority) {
        runningPriority = priority;
        scanCount++;
    }

    long getScanCount() {
        return scanCount;
    }

    /** Charges the running scan. An immediate one is free. */
    void consume(int units) {
        Account account = accounts[runningPriority.ordinal()];
        if (account != null) {
            account.remainingUnits -= units;
        }
    }

    /** Charges a fill. A routine scan gets back what ranking the order cost, so a lower price soon fills a whole queue. */
    void consumeFill() {
        consume(runningPriority == ScanPriority.ROUTINE ? -RANKING_COST : FILL_COST);
    }

    void readOrWriteFields(Codec codec) {
        for (Account account : accounts) {
            if (account != null) {
                account.backoffMillis = codec.readOrWriteField(account.backoffMillis);
                account.remainingUnits = codec.readOrWriteField(account.remainingUnits);
            }
        }
    }
}
