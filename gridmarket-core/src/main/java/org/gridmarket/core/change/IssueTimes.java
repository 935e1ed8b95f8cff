package org.gridmarket.core.change;

import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.state.Codec;

/** The issue time of each period of a forecast or of supply. Consecutive periods with one time take one step. */
public final class IssueTimes {
    private static final long NO_TIME = Long.MIN_VALUE;

    /** A map entry, its key and its value. */
    private static final long STEP_BYTES = 88;

    /** The issue time that applies from each key, in epoch milliseconds, until the next key. */
    private final NavigableMap<Long, Long> steps = new TreeMap<>();

    /** Returns whether the period at {@code startMillis} has a value that was issued after {@code issuedMillis}. Any value is later than an initial one. */
    public boolean hasLaterIssue(long startMillis, long issuedMillis) {
        long storedMillis = getIssuedMillis(startMillis);
        return issuedMillis == Operation.Publication.INITIAL_TIME
                ? storedMillis != NO_TIME
                : storedMillis > issuedMillis;
    }

    private long getIssuedMillis(long millis) {
        Long stepMillis = steps.floorKey(millis);
        return stepMillis == null ? NO_TIME : Objects.requireNonNull(steps.get(stepMillis));
    }

    public void setIssueTime(long startMillis, long endMillis, long issuedMillis) {
        long followingMillis = getIssuedMillis(endMillis);
        steps.subMap(startMillis, true, endMillis, true).clear();
        if (getIssuedMillis(startMillis) != issuedMillis) {
            steps.put(startMillis, issuedMillis);
        }
        if (followingMillis != issuedMillis) {
            steps.put(endMillis, followingMillis);
        }
    }

    /** Removes the steps that end by {@code millis}. */
    public void discardBefore(long millis) {
        steps.headMap(Objects.requireNonNullElse(steps.floorKey(millis), millis))
                .clear();
    }

    public long getAllocatedBytes() {
        return STEP_BYTES * steps.size();
    }

    public void readOrWriteFields(Codec codec) {
        codec.readOrWriteMap(steps, 0L, millis -> codec.readOrWriteField((long) millis));
    }
}
