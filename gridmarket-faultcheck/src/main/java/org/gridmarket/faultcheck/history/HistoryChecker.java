package org.gridmarket.faultcheck.history;

import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.gridmarket.client.MarketClock;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.order.EventType;

/** Passes each observation to every check. Not thread-safe. */
public final class HistoryChecker implements Consumer<Observation> {
    private final LimitCheck limitCheck;
    private final List<Consumer<Observation>> checks;
    private final Map<EventType, Long> eventCounts = new EnumMap<>(EventType.class);
    private long moveCount;

    public HistoryChecker(Findings findings, Network network, MarketClock initialClock, Duration retention) {
        limitCheck = new LimitCheck(findings, network);
        checks = List.of(
                new CommandCheck(findings),
                new EventCheck(findings),
                new ExpiryCheck(findings, retention),
                new QuoteCheck(findings),
                new ClockCheck(findings, initialClock),
                new MoneyCheck(findings),
                limitCheck);
    }

    @Override
    public void accept(Observation observation) {
        if (observation instanceof Observation.EventDelivered delivered) {
            eventCounts.merge(delivered.event().getType(), 1L, Long::sum);
        } else if (observation instanceof Observation.MoveEnded move
                && move.error().isEmpty()) {
            moveCount++;
        }
        checks.forEach(check -> check.accept(observation));
    }

    /** Describes what the run exercised. */
    public List<String> formatCoverage() {
        return List.of(
                "Events: " + eventCounts,
                "Market moves: " + moveCount,
                "Peak import in thousandths of the limit: " + limitCheck.getPeakLoadingPermille());
    }
}
