package org.gridmarket.core.clearing;

import java.util.List;
import java.util.function.BiConsumer;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.ReliefCall;
import org.gridmarket.core.allowance.ReliefLot;
import org.gridmarket.core.allowance.ReliefStep;
import org.gridmarket.core.allowance.Update;
import org.gridmarket.core.state.Codec;

/** A child's part in the open relief round. */
final class ReliefParticipant {
    private final Child child;
    private List<ReliefLot> bidLots = List.of();
    private boolean requested;

    ReliefParticipant(Child child) {
        this.child = child;
    }

    /** Sends {@code request} with the link's next sequence. */
    void sendRequest(ReliefCall request, BiConsumer<String, Update> network) {
        Link link = child.getLink();
        long sequence = Math.max(getRequest().sequence(), getResponse().sequence()) + 1;
        link.setOutgoingRelief(link.getOutgoingRelief()
                .withCall(new ReliefCall(sequence, request.step(), request.depth(), request.lots())));
        link.flushRelief(network);
        requested = true;
    }

    boolean isAwaited() {
        return requested && getResponse().sequence() != getRequest().sequence();
    }

    /** Ends the step, and returns what the child executed, or nothing without a response. */
    List<ReliefLot> takeResult() {
        if (!requested) {
            return List.of();
        }
        ReliefStep step = getRequest().step();
        List<ReliefLot> lots = isAwaited() ? List.of() : getResponse().lots();
        bidLots = step == ReliefStep.BID ? lots : bidLots;
        requested = false;
        return lots;
    }

    ReliefShare getBidShare(ReliefLot lot) {
        return new ReliefShare(child, ReliefLot.findWatts(bidLots, lot.rowId()), 0);
    }

    private ReliefCall getRequest() {
        return child.getLink().getOutgoingRelief().call();
    }

    private ReliefCall getResponse() {
        return child.getLink().getIncomingRelief().call();
    }

    void transfer(Codec codec) {
        bidLots = ReliefLot.transferLots(codec, bidLots);
        requested = codec.transfer(requested);
    }
}
