package org.gridmarket.simulation.bench;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.gridmarket.client.ChargeAudit;
import org.gridmarket.core.audit.EventAudit;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.view.Quote;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/** Checks the events and quotes of the feeders that start on one shard, as they arrive. */
final class ShardChecker {
    private final EventAudit eventAudit;
    private final OrderAudit orderAudit;
    private final LimitAudit limitAudit;
    private final ChargeAudit chargeAudit;

    /** When each market's newest received quote was issued, on the local monotonic clock. */
    private final Map<String, Long> issueNanosByMarketId = new HashMap<>();

    private @Nullable List<HeldEvent> heldEvents;
    private boolean measuring;
    private long eventCount;
    private long changeCount;
    private long quoteCount;
    private long maxQuoteAgeNanos;

    private record HeldEvent(int shardId, DecodedEvent event) {}

    ShardChecker(
            Scenario scenario,
            List<String> feederIds,
            List<Device> devices,
            ChargeAudit chargeAudit,
            Violations violations) {
        this.eventAudit = new EventAudit(violations);
        this.orderAudit = new OrderAudit(devices, violations);
        this.limitAudit = new LimitAudit(scenario, feederIds, violations);
        this.chargeAudit = chargeAudit;
        // A market that never quotes must show as stale.
        feederIds.forEach(feederId -> issueNanosByMarketId.put(feederId, System.nanoTime()));
    }

    synchronized void acceptEvent(int shardId, DecodedEvent event) {
        if (heldEvents != null) {
            heldEvents.add(new HeldEvent(shardId, event));
            return;
        }
        if (measuring) {
            eventCount++;
            changeCount += event.getChangeCount();
        }
        checkEvent(event);
    }

    /** Records how old the market's previous quote had become when {@code quote} replaced it. */
    synchronized void acceptQuote(Quote quote) {
        long nowNanos = System.nanoTime();
        Long previousIssueNanos =
                issueNanosByMarketId.put(quote.marketId(), nowNanos - TimeUnit.MILLISECONDS.toNanos(quote.ageMillis()));
        if (measuring && previousIssueNanos != null) {
            quoteCount++;
            maxQuoteAgeNanos = Math.max(maxQuoteAgeNanos, nowNanos - previousIssueNanos);
        }
    }

    synchronized void startMeasuring() {
        measuring = true;
    }

    synchronized void stopMeasuring() {
        measuring = false;
        long nowNanos = System.nanoTime();
        for (long issueNanos : issueNanosByMarketId.values()) {
            maxQuoteAgeNanos = Math.max(maxQuoteAgeNanos, nowNanos - issueNanos);
        }
    }

    /** Sets later events aside, until {@link #finish} says which of them the settlement covers. */
    synchronized void holdEvents() {
        heldEvents = new ArrayList<>();
    }

    /** Checks the held events before their shard's end position, adds to {@code totals}, and returns the parents' flows. */
    synchronized List<FlowSteps> finish(Map<Integer, Long> endPositionsByShardId, Map<Total, Long> totals) {
        Objects.requireNonNull(heldEvents).stream()
                .filter(held -> held.event().getPosition() < endPositionsByShardId.getOrDefault(held.shardId(), 0L))
                .map(HeldEvent::event)
                .forEach(this::checkEvent);
        Total.EVENTS.addTo(totals, eventCount);
        Total.SCHEDULE_CHANGES.addTo(totals, changeCount);
        Total.QUOTES.addTo(totals, quoteCount);
        Total.MAX_QUOTE_AGE_MILLIS.addTo(totals, TimeUnit.NANOSECONDS.toMillis(maxQuoteAgeNanos));
        Total.MAX_EXECUTED_QUOTE_AGE_MILLIS.addTo(totals, eventAudit.getMaxQuoteAgeMillis());
        orderAudit.addBookTotals(totals);
        return limitAudit.finish();
    }

    private void checkEvent(DeviceEvent event) {
        eventAudit.accept(event);
        orderAudit.accept(event);
        limitAudit.accept(event);
        chargeAudit.accept(event);
    }
}
