package org.gridmarket.core.clearing;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.ReliefCall;
import org.gridmarket.core.allowance.ReliefLot;
import org.gridmarket.core.allowance.ReliefStep;
import org.gridmarket.core.allowance.Update;
import org.gridmarket.core.state.Codec;

/** A child's part in the open relief round. */
final class ReliefParticipant {
    private final Child child;
    private List<ReliefLot> askLots = List.of();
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
                .withCall(new ReliefCall(
                        sequence, request.step(), request.depth(), request.lots(), request.leaseMillis())));
        link.flushRelief(network);
        requested = true;
    }

    boolean isAwaited() {
        return requested && getResponse().sequence() != getRequest().sequence();
    }

    /** Ends {@code step}, and returns what the child executed, or nothing without a request or a response. */
    List<ReliefLot> takeResult(ReliefStep step) {
        List<ReliefLot> lots =
                !requested || isAwaited() ? List.of() : getResponse().lots();
        askLots = step.isReserving() && step.isSellerStep() ? lots : askLots;
        bidLots = step.isReserving() && !step.isSellerStep() ? lots : bidLots;
        requested = false;
        return lots;
    }

    /** Returns a share for each order below the child that has reserved a part of {@code lot}. */
    Stream<ReliefShare> streamReservedShares(ReliefLot lot, boolean selling) {
        return (selling ? askLots : bidLots)
                .stream()
                        .filter(part -> part.rowId() == lot.rowId())
                        .map(part -> new ReliefShare(child, part.watts(), part.priority(), part.minWatts()));
    }

    /** Returns the lots of a {@link ReliefStep#BUY} that the child has not answered, and so may not have received. */
    List<ReliefLot> listUnansweredPurchases() {
        return getRequest().step() == ReliefStep.BUY
                        && getResponse().sequence() != getRequest().sequence()
                ? getRequest().lots()
                : List.of();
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
        if (codec.getVersion() > 2) {
            askLots = ReliefLot.transferLots(codec, askLots);
        }
    }
}
