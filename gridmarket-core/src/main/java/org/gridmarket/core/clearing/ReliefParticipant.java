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
    /** The delay of a link between shards for which a bid must be able to fund the premium, on top of the measured one. */
    private static final int LINK_MARGIN_SECONDS = 2;

    private final Child child;
    private List<ReliefLot> askLots = List.of();
    private List<ReliefLot> bidLots = List.of();
    private boolean requested;

    ReliefParticipant(Child child) {
        this.child = child;
    }

    /** Sends {@code request} with the link's next sequence. A link holds one request, so none replaces an unanswered purchase. */
    void sendRequest(ReliefCall request, BiConsumer<String, Update> network) {
        if (hasUnansweredPurchase()) {
            return;
        }
        Link link = child.getLink();
        long sequence = Math.max(getRequest().sequence(), getResponse().sequence()) + 1;
        link.setOutgoingRelief(link.getOutgoingRelief()
                .withCall(new ReliefCall(
                        sequence,
                        request.step(),
                        request.depth(),
                        addLinkMargin(request),
                        request.exact(),
                        request.unusableLots(),
                        request.unfundedLots(),
                        request.movesLoad())));
        link.flushRelief(network);
        requested = true;
    }

    private List<ReliefLot> addLinkMargin(ReliefCall call) {
        return call.step().isReserving() && child.getLink().isRemote()
                ? call.lots().stream()
                        .map(lot -> lot.withSaleSecond(lot.saleSecond() - LINK_MARGIN_SECONDS))
                        .toList()
                : call.lots();
    }

    Link getLink() {
        return child.getLink();
    }

    boolean hasUnansweredPurchase() {
        return getRequest().step() == ReliefStep.BUY && !hasResponse();
    }

    /** Returns whether a step that has a timeout is running, even if the child has answered it. */
    boolean hasTimedStep() {
        return requested && getRequest().step() != ReliefStep.SELL;
    }

    boolean isAwaited() {
        return requested && !hasResponse();
    }

    private boolean hasResponse() {
        return getResponse().sequence() == getRequest().sequence();
    }

    /** Ends {@code step}, and returns what the child executed, or nothing without a request or a response. */
    List<ReliefLot> takeResult(ReliefStep step) {
        List<ReliefLot> lots = !requested || isAwaited() ? List.of() : addLinkMargin(getResponse());
        if (step.isReserving() || step.isTrading()) {
            List<ReliefLot> reservedLots = step.isReserving() ? lots : List.of();
            askLots = step.isSellerStep() ? reservedLots : askLots;
            bidLots = step.isSellerStep() ? bidLots : reservedLots;
        }
        requested = false;
        return lots;
    }

    /** Returns a share for each order below the child that has reserved a part of {@code lot}. */
    Stream<ReliefShare> streamReservedShares(ReliefLot lot, boolean selling) {
        return (selling ? askLots : bidLots)
                .stream()
                        .filter(part -> part.rowId() == lot.rowId())
                        .map(part ->
                                new ReliefShare(child, part.watts(), part.priority(), part.minWatts(), part.cost()));
    }

    /** Returns the headroom that the child's bids for {@code rowId} and its offers for {@code oppositeRowId} will take. */
    long sumReservedWatts(long rowId, long oppositeRowId) {
        return ReliefLot.findWatts(bidLots, rowId) + ReliefLot.findWatts(askLots, oppositeRowId);
    }

    /** Returns the allowance that the child has freed in a sale whose step is still running. */
    long getSoldWatts(long rowId) {
        return requested && hasResponse() && getResponse().step() == ReliefStep.SELL
                ? ReliefLot.findWatts(getResponse().lots(), rowId)
                : 0;
    }

    /** Returns the committed offers that the child has not sold, until the next step. */
    List<ReliefLot> listUnsoldLots() {
        return getRequest().step() == ReliefStep.SELL && hasResponse()
                ? ReliefLot.subtractLots(getRequest().lots(), getResponse().lots())
                : List.of();
    }

    int getRoundDepth() {
        return getRequest().depth();
    }

    /** Returns the lots that can still trade, or for which an order can owe a premium. */
    Stream<ReliefLot> streamOpenLots() {
        return Stream.of(askLots, bidLots, listUnsoldLots()).flatMap(List::stream);
    }

    private ReliefCall getRequest() {
        return child.getLink().getOutgoingRelief().call();
    }

    private ReliefCall getResponse() {
        return child.getLink().getIncomingRelief().call();
    }

    void readOrWriteFields(Codec codec) {
        bidLots = ReliefLot.readOrWriteLots(codec, bidLots);
        requested = codec.readOrWriteField(requested);
        if (codec.hasFieldsOf(3)) {
            askLots = ReliefLot.readOrWriteLots(codec, askLots);
        }
    }
}
