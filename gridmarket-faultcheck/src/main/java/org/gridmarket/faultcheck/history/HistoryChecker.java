package org.gridmarket.faultcheck.history;

import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.gridmarket.client.MarketClock;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.EventType;

/** Passes each observation to every check. Not thread-safe. */
public final class HistoryChecker implements Consumer<Observation> {
    private final LimitCheck limitCheck;
    private final TermsCheck termsCheck;
    private final List<Consumer<Observation>> checks;
    private final Map<EventType, Long> eventCounts = new EnumMap<>(EventType.class);
    private final Table<Setting.Kind, Observation.Outcome, Long> changeCounts = TreeBasedTable.create();
    private final long startMillis;
    private long latestMillis;
    private long moveCount;
    private long addedFeederCount;
    private long switchCount;

    public HistoryChecker(
            Findings findings, Network network, MarketClock initialClock, Duration retention, int maxSupplyPrice) {
        startMillis = initialClock.readingMillis();
        latestMillis = startMillis;
        ChangeCheck changeCheck = new ChangeCheck(findings);
        Capacities capacities = new Capacities(network, changeCheck);
        limitCheck = new LimitCheck(findings, capacities);
        termsCheck = new TermsCheck(findings, maxSupplyPrice);
        checks = List.of(
                new CommandCheck(findings),
                new EventCheck(findings),
                new OwnershipCheck(findings),
                new OrderSnapshotCheck(findings),
                new ExpiryCheck(findings, retention),
                new QuoteCheck(findings),
                new MeasurementCheck(findings),
                new ClockCheck(findings, initialClock),
                new MoneyCheck(findings),
                new InvoiceCheck(findings),
                termsCheck,
                changeCheck,
                capacities,
                limitCheck);
    }

    @Override
    public void accept(Observation observation) {
        if (observation instanceof Observation.EventDelivered delivered) {
            eventCounts.merge(delivered.event().getType(), 1L, Long::sum);
            latestMillis = Math.max(latestMillis, delivered.event().getTimeMillis());
        } else if (observation instanceof Observation.ChangeEnded end) {
            end.call().values().keySet().stream()
                    .map(Setting::kind)
                    .distinct()
                    .forEach(kind -> changeCounts.row(kind).merge(end.outcome(), 1L, Long::sum));
            if (end.outcome() == Observation.Outcome.ACKNOWLEDGED
                    && end.call().path().endsWith("/switch/confirm")) {
                switchCount++;
            }
        } else if (observation instanceof Observation.FeederRequested request
                && request.node().kind() == NodeKind.FEEDER) {
            addedFeederCount++;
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
                "Operator calls: " + changeCounts,
                "Market moves: " + moveCount + ", added feeders: " + addedFeederCount + ", confirmed switches: "
                        + switchCount + ", hours of market time: "
                        + Duration.ofMillis(latestMillis - startMillis).toHours(),
                termsCheck.formatCoverage(),
                "Checked slots of nodes with a negative capacity: " + limitCheck.getOverloadedSlotCount(),
                "Peak import in thousandths of the capacity: " + limitCheck.getPeakLoadingPermille());
    }
}
