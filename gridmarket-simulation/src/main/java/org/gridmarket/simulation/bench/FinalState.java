package org.gridmarket.simulation.bench;

import java.util.List;
import java.util.Set;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.market.Operation;
import org.gridmarket.scenario.Scenario;

/**
 * What some clients' events add up to at the end of a run. The limits and the settlement can be checked only on the sum
 * over all clients.
 *
 * @param cutMillis the market time before which {@code flowSteps} covers every event; equal on all load machines
 * @param flowSteps the change of each feeder's flexible import in watts at each instant
 * @param unsettledCharges the net charges by feeder and slot; the first load machine subtracts the settlement
 * @param effectiveDeratings the deratings that their markets had declared effective before the cut
 */
record FinalState(
        long cutMillis,
        NodeSeries flowSteps,
        NodeSeries unsettledCharges,
        List<Operation.AddLimit> effectiveDeratings) {
    static FinalState merge(List<FinalState> parts) {
        FinalState sum = new FinalState(
                parts.get(0).cutMillis,
                new NodeSeries(),
                new NodeSeries(),
                parts.stream().flatMap(part -> part.effectiveDeratings.stream()).toList());
        for (FinalState part : parts) {
            part.flowSteps.forEach(sum.flowSteps::add);
            part.unsettledCharges.forEach(sum.unsettledCharges::add);
        }
        return sum;
    }

    void checkLimitsAndCharges(Scenario scenario, Violations violations) {
        LimitAudit.checkFinalSchedule(scenario, this, violations);
        ChargeAudit charges = new ChargeAudit(scenario.getParameters().getSlotMillis(), violations);
        unsettledCharges.forEach(charges::addCharge);
        charges.compare(List.of(), Set.of());
    }
}
