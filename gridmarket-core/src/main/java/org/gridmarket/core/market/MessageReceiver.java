package org.gridmarket.core.market;

import java.util.List;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.SwitchState;
import org.gridmarket.core.allowance.Update;
import org.gridmarket.core.clearing.Clearing;
import org.gridmarket.core.order.CauseKind;

/**
 * Receives the messages between shards, and repairs a link that only one end has after lost entries. The child's own record of its parent
 * decides: that parent adopts it, and any other drops it.
 */
final class MessageReceiver {
    private final ShardContext context;
    private final MarketRegistry markets;

    MessageReceiver(ShardContext context, MarketRegistry markets) {
        this.context = context;
        this.markets = markets;
    }

    /** A message for an absent market is dropped. */
    void receiveMessage(MarketMessage message) {
        Market market = markets.find(message.recipientId());
        if (market == null) {
            return;
        }
        String senderId = message.senderId();
        Update update = Update.decode(message.payload());
        if (update.isRejection()) {
            dropChild(market, senderId, update);
            return;
        }
        if (new RetiredFeeders(context, markets).receiveMessage(market, senderId, update)) {
            return;
        }
        if (!market.isFeeder() && market.findLink(senderId) == null) {
            adoptChild(market, senderId, update);
        }
        Link link = market.findLink(senderId);
        if (link != null) {
            market.receive(link, update);
        } else if (market.isFeeder()) {
            rejectSignal(market, senderId, update);
        }
    }

    /** Only a child sends to a parent that does not know it. Either this market has lost its addition, or one of the two its switch. */
    private void adoptChild(Market parent, String childId, Update summary) {
        SwitchState switches = parent.getSwitches();
        if (switches.isFormerChild(childId) ? switches.followsDeparture(childId, summary) : parent.isRecovering()) {
            parent.prepareForChange();
            ((Clearing) parent.getAllocator()).addChildren(List.of(childId));
            markets.updateLinks(parent);
            ensureRecovery(parent);
        }
    }

    /** The sender frees the feeder's headroom, so the feeder's own parent must count its flow first. */
    private void rejectSignal(Market feeder, String senderId, Update signal) {
        Link link = feeder.getAllowanceState().getLink();
        if (link.isFresh() && link.isSynchronized()) {
            context.send(
                    feeder.getNode().id(),
                    senderId,
                    link.createRejection(signal, feeder.getAllowanceState().getUnconfirmedEpoch()));
        }
    }

    private static void dropChild(Market parent, String childId, Update rejection) {
        Link link = parent.findLink(childId);
        if (link != null && link.isCurrentRejection(rejection)) {
            parent.prepareForChange();
            parent.getSwitches().addFormerChild(childId, rejection);
            ((Clearing) parent.getAllocator()).getChildTransfer().dropChild(childId);
            parent.applyForecastChange(CauseKind.BASE_LOAD_BELOW);
            // The feeder may be connected here, by a switch that it has lost and that the operator has yet to repeat.
            parent.getAllowanceState().joinHold(rejection.getUnconfirmedEpoch());
            ensureRecovery(parent);
        }
    }

    /** The other children may rely on headroom that the change has taken. */
    private static void ensureRecovery(Market parent) {
        if (!parent.isRecovering()) {
            MarketRecovery.beginRecovery(parent);
        }
    }
}
