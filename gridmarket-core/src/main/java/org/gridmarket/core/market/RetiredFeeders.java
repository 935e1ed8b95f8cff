package org.gridmarket.core.market;

import java.util.Objects;
import org.gridmarket.core.Units;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.RetirementPhase;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.allowance.Update;
import org.gridmarket.core.book.Feeder;
import org.gridmarket.core.clearing.Clearing;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.order.CauseKind;

/**
 * Takes a retired feeder through its {@link RetirementPhase}s, until neither it nor its parent holds slots for it or sends a message.
 *
 * <p>Lost entries can undo either end's step. A parent that has the link again signals, and gets the feeder's last header. A feeder that is no
 * longer settled sends later summaries than its parent has recorded, and is adopted like any former child.
 */
final class RetiredFeeders {
    private final ShardContext context;
    private final MarketRegistry markets;

    RetiredFeeders(ShardContext context, MarketRegistry markets) {
        this.context = context;
        this.markets = markets;
    }

    /** Takes the steps of {@code market} that need no message. */
    void advanceRetirement(Market market) {
        // The slots that were open at the retirement must close first.
        long horizonMillis = 1000L * Units.SECONDS_PER_HOUR * context.rules.get(Parameter.HORIZON_HOURS);
        if (context.clock.getMarketMillis() - market.retirementMillis < horizonMillis
                || !(market.getAllocator() instanceof Feeder feeder)
                || market.getAllowanceState().isRoot()) {
            return;
        }
        Link link = market.getAllowanceState().getLink();
        if (getPhase(market) == RetirementPhase.RETIRED && isSettled(market, feeder)) {
            market.prepareForChange();
            link.setOutgoingHeader(Summary.Header.RETIRED, RetirementPhase.SETTLED.ordinal());
        }
        Market parent = markets.find(Objects.requireNonNull(market.getNode().parentId()));
        if (parent != null
                && getPhase(market) != RetirementPhase.RETIRED
                && feeder.getDevices().getDeviceCount() == 0) {
            // Both ends are here, so the notices need no network.
            receiveNotice(parent, market.getNode().id(), market.createRetirementNotice(/* hasTotals= */ true));
            if (parent.findLink(market.getNode().id()) == null) {
                shrinkFeeder(market);
            }
        }
    }

    private static RetirementPhase getPhase(Market market) {
        return RetirementPhase.of(market.getAllowanceState().getLink().getOutgoingHeader(Summary.Header.RETIRED));
    }

    private static boolean isSettled(Market market, Feeder feeder) {
        return !market.isRecovering()
                && market.getAllowanceState().getUnconfirmedEpoch() == 0
                && !market.hasPendingChange()
                && market.getAllowanceState()
                        .getLink()
                        .getPeriodReport()
                        .accounts()
                        .isEmpty()
                && feeder.getDevices().getDeviceCount() == 0
                && !feeder.getLedger().hasOpenPostings()
                && !feeder.getSupply().hasOwnLoad();
    }

    /** Returns whether the message concerns a settled or detached feeder, and needs no other handling. */
    boolean receiveMessage(Market market, String senderId, Update update) {
        RetirementPhase phase = update.getRetirementPhase();
        if (market.isFeeder()) {
            boolean isFromParent = senderId.equals(market.getNode().parentId());
            if (update.isRetirementNotice() && isFromParent && getPhase(market) == RetirementPhase.SETTLED) {
                shrinkFeeder(market);
            } else if (market.isDetached() && !update.isRetirementNotice()) {
                context.send(market.getNode().id(), senderId, market.createRetirementNotice(isFromParent));
            }
            return market.isDetached() || update.isRetirementNotice();
        }
        if (senderId.equals(market.getNode().parentId()) || phase.compareTo(RetirementPhase.SETTLED) < 0) {
            return false;
        }
        receiveNotice(market, senderId, update);
        boolean hasLink = market.findLink(senderId) != null;
        if (!hasLink && phase == RetirementPhase.SETTLED) {
            context.send(market.getNode().id(), senderId, update.toRetirementNotice());
        }
        return !hasLink || update.isRetirementNotice();
    }

    /** A settled feeder has no flow and no base load, so its parent can drop it whatever else their link holds. */
    private void receiveNotice(Market parent, String childId, Update update) {
        Link link = parent.findLink(childId);
        Clearing clearing = (Clearing) parent.getAllocator();
        if (link == null
                ? clearing.isDetachedChild(childId) || parent.getSwitches().isFormerChild(childId)
                : link.hasReceivedLaterThan(update)) {
            return;
        }
        parent.prepareForChange();
        Market child = markets.find(childId);
        if (child != null
                && link != null
                && parent.getNode().id().equals(child.getNode().parentId())) {
            child.prepareForChange();
            child.setLocalPeer(child.getAllowanceState().getLink(), null, link);
        }
        parent.getSwitches().addFormerChild(childId, update);
        clearing.detachChild(childId, update);
        parent.applyForecastChange(CauseKind.BASE_LOAD_BELOW);
    }

    /** A command may have given an archived device a row again. The feeder then waits for the next notice. */
    private void shrinkFeeder(Market market) {
        if (!market.isDetached()
                && ((Feeder) market.getAllocator()).getDevices().getDeviceCount() == 0) {
            context.cancelRelief(market);
            for (Market other : markets.listParentsFirst()) {
                other.prepareForChange();
            }
            markets.remove(market);
            markets.add(market.createDetachedCopy());
        }
    }
}
