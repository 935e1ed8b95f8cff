package org.gridmarket.faultcheck.history;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.function.Consumer;
import org.gridmarket.core.audit.EventAudit;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.order.CauseKind;
import org.gridmarket.core.order.EventCause;
import org.gridmarket.core.order.EventType;
import org.gridmarket.protocol.DecodedEvent;

/** Checks that each curtailment and expiry has a cause of its own type, and a binding market at or above its feeder. */
final class CauseCheck implements Consumer<Observation> {
    private final Findings findings;

    /** A feeder has every parent that a switch has requested. */
    private final SetMultimap<String, String> parentIdsByMarketId = HashMultimap.create();

    CauseCheck(Findings findings, Network network) {
        this.findings = findings;
        network.getNodes().forEach(this::addNode);
    }

    @Override
    public void accept(Observation observation) {
        if (observation instanceof Observation.FeederRequested request) {
            addNode(request.node());
        } else if (observation instanceof Observation.SwitchRequested request) {
            parentIdsByMarketId.put(request.feederId(), request.parentId());
        } else if (observation instanceof Observation.EventDelivered delivered) {
            DecodedEvent event = delivered.event();
            if (event.getType() == EventType.CURTAILED || event.getType() == EventType.EXPIRED) {
                findings.checkThat(
                        Promise.CAUSES,
                        hasValidCause(event),
                        () -> EventAudit.describeEvent(event) + " has the cause " + event.getCause());
            }
        }
    }

    private void addNode(NetworkNode node) {
        if (node.parentId() != null) {
            parentIdsByMarketId.put(node.id(), node.parentId());
        }
    }

    private boolean hasValidCause(DecodedEvent event) {
        EventCause cause = event.getCause();
        if (cause == null
                || (cause.kind().compareTo(CauseKind.NO_HEADROOM) >= 0) != (event.getType() == EventType.EXPIRED)) {
            return false;
        }
        String bindingMarketId = cause.bindingMarketId();
        return switch (cause.kind()) {
            case MINIMUM_POWER, NO_SUPPLY, LIMIT_PRICE, TERMS -> bindingMarketId == null;
            default -> bindingMarketId != null && isAtOrAbove(bindingMarketId, event.getFeederId());
        };
    }

    private boolean isAtOrAbove(String ancestorId, String marketId) {
        return ancestorId.equals(marketId)
                || parentIdsByMarketId.get(marketId).stream().anyMatch(parentId -> isAtOrAbove(ancestorId, parentId));
    }
}
