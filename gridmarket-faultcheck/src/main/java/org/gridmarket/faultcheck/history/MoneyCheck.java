package org.gridmarket.faultcheck.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.gridmarket.client.Settlement;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.simulation.bench.ChargeAudit;

/** Compares the cluster's settlement with the amounts in the delivered events. */
final class MoneyCheck implements Consumer<Observation> {
    private final Findings findings;
    private final Violations violations = new Violations();
    private final ChargeAudit audit = new ChargeAudit(Slots.LENGTH_MILLIS, violations);

    /** The events since the settlement was requested, of which it covers only some. */
    private final List<Observation.EventDelivered> concurrentEvents = new ArrayList<>();

    private boolean isSettlementRequested;

    MoneyCheck(Findings findings) {
        this.findings = findings;
    }

    @Override
    public void accept(Observation observation) {
        if (observation instanceof Observation.EventDelivered delivered) {
            if (isSettlementRequested) {
                concurrentEvents.add(delivered);
            } else {
                audit.accept(delivered.event());
            }
        } else if (observation instanceof Observation.SettlementRequested) {
            isSettlementRequested = true;
        } else if (observation instanceof Observation.SettlementReceived received) {
            checkSettlement(received.settlement());
        }
    }

    private void checkSettlement(Settlement settlement) {
        for (Observation.EventDelivered delivered : concurrentEvents) {
            if (delivered.event().getPosition()
                    < settlement.positionsByShardId().getOrDefault(delivered.shardId(), 0L)) {
                audit.accept(delivered.event());
            }
        }
        long comparisonCount = audit.compare(settlement.rows(), Set.of());
        findings.addAudit(Promise.MONEY, comparisonCount, violations);
    }
}
