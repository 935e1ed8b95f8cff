package org.gridmarket.gateway.api;

import java.util.List;
import java.util.function.ToIntFunction;

/** Bounds the schedule changes in one page or message of events, so that its JSON fits the memory quota of a token. */
final class ChangeBudget {
    /** A change takes under 200 bytes of JSON. */
    private static final int MAX_CHANGE_COUNT = 100_000;

    private int changeCount;

    boolean isExhausted() {
        return changeCount >= MAX_CHANGE_COUNT;
    }

    /** Returns the leading {@code events}, up to the one that exhausts the budget. */
    <T> List<T> takeEvents(List<T> events, ToIntFunction<T> changeCounter) {
        int eventCount = 0;
        while (eventCount < events.size() && !isExhausted()) {
            changeCount += changeCounter.applyAsInt(events.get(eventCount++));
        }
        return events.subList(0, eventCount);
    }
}
