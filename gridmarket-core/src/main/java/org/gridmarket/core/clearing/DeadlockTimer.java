package org.gridmarket.core.clearing;

import java.util.TreeMap;
import java.util.stream.IntStream;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/** Measures how long each row's curtailment has waited for a deadlocked child. No summary shows whether a deadlock can end. */
final class DeadlockTimer {
    /** A subtree with headroom for its turns drains a row sooner. */
    private static final int TIMEOUT_MILLIS = 5000;

    private final Horizon horizon;
    private TreeMap<Long, Long> expiryMillisByRowId = new TreeMap<>();

    DeadlockTimer(Horizon horizon) {
        this.horizon = horizon;
    }

    void setWaitingRows(IntStream rows) {
        long newExpiryMillis = horizon.getClock().getRealMillis() + TIMEOUT_MILLIS;
        TreeMap<Long, Long> expiries = new TreeMap<>();
        rows.mapToLong(horizon::toRowId)
                .forEach(id -> expiries.put(id, expiryMillisByRowId.getOrDefault(id, newExpiryMillis)));
        expiryMillisByRowId = expiries;
    }

    boolean hasExpired(int row) {
        return horizon.getClock().getRealMillis()
                >= expiryMillisByRowId.getOrDefault(horizon.toRowId(row), Long.MAX_VALUE);
    }

    void transfer(Codec codec) {
        if (codec.getVersion() > 2) {
            codec.transferMap(expiryMillisByRowId, 0L, millis -> codec.transfer((long) millis));
        }
    }
}
