package org.gridmarket.protocol.access;

import com.google.common.math.LongMath;
import java.math.RoundingMode;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Counts the use of one of the node's resources against a limit for each token and another for each role, so that
 * aggregators together cannot use the operators' part. It is thread-safe.
 *
 * <p>Beyond its limit a role has a reserve of the same size, of which a token may hold only a fraction of what the others leave. A few
 * tokens at their own limits therefore lock no other out.
 */
public final class CallerCounter {
    private static final int RESERVE_SHARE_DIVISOR = 9;

    private final long tokenLimit;
    private final long roleLimit;
    private final Map<String, Long> countsByName = new ConcurrentHashMap<>();
    private final AtomicLongArray countsByRole = new AtomicLongArray(Role.values().length);
    private final AtomicLong totalCount = new AtomicLong();

    public CallerCounter(long tokenLimit) {
        this(tokenLimit, Long.MAX_VALUE);
    }

    public CallerCounter(long tokenLimit, long roleLimit) {
        this.tokenLimit = tokenLimit;
        this.roleLimit = roleLimit;
    }

    public boolean isExhausted(Caller caller) {
        return totalCount.get() >= Math.min(tokenLimit, roleLimit) && getRemaining(caller) <= 0;
    }

    public long getTotalCount() {
        return totalCount.get();
    }

    /** Returns whether the caller's token has at least {@code tokenCount}, and its role at least {@code roleCount}. */
    public boolean hasAtLeast(Caller caller, long tokenCount, long roleCount) {
        return countsByRole.get(caller.role().ordinal()) >= roleCount
                && countsByName.getOrDefault(caller.name(), 0L) >= tokenCount;
    }

    /** Adds {@code amount} and returns true, unless that would exceed a limit. */
    public synchronized boolean tryAdd(Caller caller, long amount) {
        if (amount > 0 && amount > getRemaining(caller)) {
            return false;
        }
        add(caller, amount);
        return true;
    }

    public void add(Caller caller, long amount) {
        if (amount != 0) {
            totalCount.addAndGet(amount);
            countsByName.merge(caller.name(), amount, (count, change) -> count + change == 0 ? null : count + change);
            countsByRole.addAndGet(caller.role().ordinal(), amount);
        }
    }

    private long getRemaining(Caller caller) {
        long tokenCount = countsByName.getOrDefault(caller.name(), 0L);
        long roleCount = countsByRole.get(caller.role().ordinal());
        long tokenRemaining = tokenLimit - tokenCount;
        if (tokenRemaining <= roleLimit - roleCount) {
            return tokenRemaining;
        }
        long reserveShare =
                LongMath.divide(2 * roleLimit - (roleCount - tokenCount), RESERVE_SHARE_DIVISOR, RoundingMode.CEILING);
        return Math.min(tokenRemaining, Math.max(roleLimit - roleCount, reserveShare - tokenCount));
    }
}
