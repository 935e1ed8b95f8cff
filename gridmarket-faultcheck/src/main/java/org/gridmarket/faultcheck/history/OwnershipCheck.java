package org.gridmarket.faultcheck.history;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.CommandResult;
import org.gridmarket.core.audit.EventAudit;
import org.gridmarket.protocol.DecodedEvent;

/** Checks that each event of the transferred device reaches exactly the aggregator that placed its order, and that a former owner is refused. */
final class OwnershipCheck implements Consumer<Observation> {
    private final Findings findings;

    /** The last sequence of each order in the operator's stream, and then in its owner's feed. An order's id starts with its owner's. */
    private final Map<String, Long> deliveredSequencesByOrderId = new HashMap<>();

    private final Map<String, Long> ownedSequencesByOrderId = new HashMap<>();
    private Map<String, Long> sequencesAtSettlement = Map.of();
    private String deviceId = "";

    OwnershipCheck(Findings findings) {
        this.findings = findings;
    }

    @Override
    public void accept(Observation observation) {
        if (observation instanceof Observation.TransfersStarted started) {
            deviceId = started.deviceId();
        } else if (observation instanceof Observation.EventDelivered delivered
                && delivered.event().getDeviceId().equals(deviceId)) {
            deliveredSequencesByOrderId.put(
                    delivered.event().getOrderId(), delivered.event().getSequence());
        } else if (observation instanceof Observation.OwnerEventDelivered owned) {
            checkEvent(owned.aggregatorId(), owned.event());
        } else if (observation instanceof Observation.FormerOwnerAnswered answer) {
            findings.checkThat(
                    Promise.TOKEN_SCOPE,
                    answer.result() instanceof CommandResult.Failed failed
                            && failed.exception().getKind() == ClientException.Kind.PERMISSION_DENIED,
                    answer::toString);
        } else if (observation instanceof Observation.SettlementRequested) {
            sequencesAtSettlement = Map.copyOf(deliveredSequencesByOrderId);
        } else if (observation instanceof Observation.RunEnded) {
            sequencesAtSettlement.forEach((orderId, sequence) -> findings.checkThat(
                    Promise.EVENT_ORDER,
                    ownedSequencesByOrderId.getOrDefault(orderId, 0L) >= sequence,
                    () -> "the owner of order '" + orderId + "' did not receive its event " + sequence));
        }
    }

    private void checkEvent(String aggregatorId, DecodedEvent event) {
        findings.checkThat(
                Promise.TOKEN_SCOPE,
                event.getDeviceId().equals(deviceId) && event.getOrderId().startsWith(aggregatorId),
                () -> "aggregator '" + aggregatorId + "' received " + EventAudit.describeEvent(event));
        Long previousSequence = ownedSequencesByOrderId.put(event.getOrderId(), event.getSequence());
        findings.checkThat(
                Promise.EVENT_ORDER,
                previousSequence == null ? event.getCommand() != null : event.getSequence() == previousSequence + 1,
                () -> EventAudit.describeEvent(event) + " follows event " + previousSequence + " in its owner's feed");
    }
}
