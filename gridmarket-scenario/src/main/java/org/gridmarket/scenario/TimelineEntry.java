package org.gridmarket.scenario;

import java.util.Comparator;

/** An input that is sent when the market clock reaches {@link #timeMillis}. */
public sealed interface TimelineEntry permits OrderRow, TimedOperation {
    Comparator<TimelineEntry> BY_TIME = (first, second) -> Long.compare(first.timeMillis(), second.timeMillis());

    long timeMillis();
}
