package org.gridmarket.faultcheck.history;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.gridmarket.client.MarketClock;
import org.gridmarket.core.audit.EventAudit;
import org.gridmarket.protocol.DecodedEvent;

/** Checks the events' market times against each other, and against a clock reading from before the first fault. */
final class ClockCheck implements Consumer<Observation> {
    /** Real time. It covers the round trip of the reading and the difference between healthy clocks. */
    private static final long TOLERANCE_MILLIS = 2000;

    private final Findings findings;
    private final MarketClock initialClock;
    private final Map<String, Long> lastMillisByFeederId = new HashMap<>();

    ClockCheck(Findings findings, MarketClock initialClock) {
        this.findings = findings;
        this.initialClock = initialClock;
    }

    @Override
    public void accept(Observation observation) {
        if (observation instanceof Observation.EventDelivered delivered) {
            DecodedEvent event = delivered.event();
            long timeMillis = event.getTimeMillis();
            long minimumMillis =
                    Objects.requireNonNullElse(lastMillisByFeederId.put(event.getFeederId(), timeMillis), 0L);
            long maximumMillis = initialClock.getMarketMillis() + (long) (TOLERANCE_MILLIS * initialClock.speed());
            findings.checkThat(
                    Promise.CLOCK,
                    minimumMillis <= timeMillis && timeMillis <= maximumMillis,
                    () -> EventAudit.describeEvent(event) + " is not between " + Instant.ofEpochMilli(minimumMillis)
                            + " and " + Instant.ofEpochMilli(maximumMillis));
        }
    }
}
