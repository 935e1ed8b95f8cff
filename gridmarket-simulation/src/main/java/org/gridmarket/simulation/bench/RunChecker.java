package org.gridmarket.simulation.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.gridmarket.client.Settlement;
import org.gridmarket.core.market.Operation;
import org.jspecify.annotations.Nullable;

/** Runs all checks on the answers and events of one load machine's clients. It is thread-safe. */
final class RunChecker {
    private final List<ClientChecker> checkers;
    private final LimitAudit limitAudit;
    private final ChargeAudit chargeAudit;
    private final List<ClientChecker.Delivery> heldDeliveries = new ArrayList<>();
    private @Nullable ArrivalRecorder recorder;
    private boolean holdsEvents;

    RunChecker(List<ClientChecker> checkers, LimitAudit limitAudit, ChargeAudit chargeAudit) {
        this.checkers = checkers;
        this.limitAudit = limitAudit;
        this.chargeAudit = chargeAudit;
    }

    /** Passes whatever arrives after this call to {@code newRecorder}. */
    synchronized void startRecording(ArrivalRecorder newRecorder) {
        checkArrivals();
        recorder = newRecorder;
    }

    synchronized void checkArrivals() {
        for (ClientChecker.Arrivals arrivals :
                checkers.parallelStream().map(ClientChecker::checkArrivals).toList()) {
            if (recorder != null) {
                arrivals.answers().forEach(recorder::recordAnswer);
                arrivals.deliveries().forEach(recorder::recordDelivery);
            }
            arrivals.deliveries().forEach(this::addChanges);
        }
    }

    /** Checks the limits up to {@code marketMillis}. Every client must have received all its earlier events. */
    synchronized void checkCommitsBefore(long marketMillis) {
        checkArrivals();
        if (!holdsEvents) {
            limitAudit.checkCommitsBefore(marketMillis);
        }
    }

    /** Keeps later events out of the flows and charges, until {@link #finish} says which of them count. */
    synchronized void holdEvents() {
        holdsEvents = true;
    }

    /**
     * Ends the checks and adds to {@code totals}. Every client must have received its events before {@code cutMillis}, and
     * those that {@code settlement} covers.
     */
    synchronized FinalState finish(
            long cutMillis,
            Settlement settlement,
            List<Operation.AddLimit> effectiveDeratings,
            Map<Total, Long> totals) {
        checkArrivals();
        recorder = null;
        checkers.forEach(checker -> checker.finish(totals));
        limitAudit.checkCommitsBefore(cutMillis);
        heldDeliveries.stream()
                .filter(held -> held.event().getPosition()
                        < settlement.positionsByShardId().getOrDefault(held.shardId(), 0L))
                .forEach(held -> chargeAudit.accept(held.event()));
        chargeAudit.subtractSettlement(settlement.rows());
        NodeSeries charges = new NodeSeries();
        chargeAudit
                .getUnsettledCharges()
                .forEach((nodeId, amounts) -> charges.getValues(nodeId).putAll(amounts));
        return new FinalState(cutMillis, limitAudit.getFlowSteps(), charges, effectiveDeratings);
    }

    private void addChanges(ClientChecker.Delivery delivery) {
        if (delivery.event().getChangeCount() == 0) {
            return;
        }
        limitAudit.accept(delivery.event());
        if (holdsEvents) {
            heldDeliveries.add(delivery);
        } else {
            chargeAudit.accept(delivery.event());
        }
    }
}
