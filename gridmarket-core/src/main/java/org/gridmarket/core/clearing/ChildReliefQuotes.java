package org.gridmarket.core.clearing;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.gridmarket.core.allowance.ReliefLot;
import org.gridmarket.core.allowance.ReliefQuote;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.ShardClock;

/** The relief quotes of a parent's children. Its work depends only on the children that have quotes. */
final class ChildReliefQuotes {
    /** Every message from another shard can change the quotes, and each round needs up to two merges. */
    private static final int MAX_MERGES_PER_TICK = 34;

    private final ShardClock clock;
    /** It is derived from the links, so no snapshot holds it. */
    private final Map<String, Child> quotingChildrenById = new TreeMap<>();

    private List<ReliefQuote> mergedQuotes = List.of();
    private boolean outdated;
    private long quoteVersion;
    private int mergeCountInTick;

    ChildReliefQuotes(ShardClock clock) {
        this.clock = clock;
    }

    /** Notes that the quotes of {@code child} have changed. */
    void updateChild(Child child) {
        outdated = true;
        if (child.getLink().getIncomingRelief().quotes().isEmpty()) {
            quotingChildrenById.remove(child.getLink().getPeerId());
        } else {
            quotingChildrenById.put(child.getLink().getPeerId(), child);
        }
    }

    void removeChild(String childId) {
        outdated |= quotingChildrenById.remove(childId) != null;
    }

    /** Makes the next merge check again which children are reachable. */
    void invalidate() {
        outdated |= !quotingChildrenById.isEmpty();
    }

    boolean isEmpty() {
        return mergedQuotes.isEmpty();
    }

    /** Returns whether {@link #mergeQuotes} has left changes for the next tick. */
    boolean isMergeDeferred() {
        return outdated && mergeCountInTick >= MAX_MERGES_PER_TICK;
    }

    boolean isOutdated() {
        return outdated;
    }

    /** Returns the quotes of all reachable children together. */
    List<ReliefQuote> mergeQuotes() {
        if (outdated && quoteVersion != clock.getQuoteVersion()) {
            quoteVersion = clock.getQuoteVersion();
            mergeCountInTick = 0;
        }
        if (outdated && mergeCountInTick < MAX_MERGES_PER_TICK) {
            mergeCountInTick++;
            outdated = false;
            Map<Long, ReliefQuote> quotesByRowId = new TreeMap<>();
            for (Child child : quotingChildrenById.values()) {
                if (child.getLink().isResponsive()) {
                    for (ReliefQuote quote : child.getLink().getIncomingRelief().quotes()) {
                        quotesByRowId.merge(quote.rowId(), quote, ReliefQuote::mergeWith);
                    }
                } else {
                    outdated = true;
                }
            }
            mergedQuotes = List.copyOf(quotesByRowId.values());
        }
        return mergedQuotes;
    }

    /** Returns the children that offer relief at the cost of {@code lot}, cheapest first. */
    List<ReliefShare> listSellers(ReliefLot lot) {
        return listShares(
                lot,
                (child, quote) -> new ReliefShare(
                        child, quote.askCost() <= lot.cost() ? quote.askWatts() : 0, -(long) quote.askCost()));
    }

    /** Returns the children that bid the cost of {@code lot}, highest rank first. */
    List<ReliefShare> listBidders(ReliefLot lot) {
        return listShares(
                lot,
                (child, quote) ->
                        new ReliefShare(child, quote.bidCost() >= lot.cost() ? quote.bidWatts() : 0, quote.bidRank()));
    }

    private List<ReliefShare> listShares(ReliefLot lot, BiFunction<Child, ReliefQuote, ReliefShare> createShare) {
        return ReliefShare.sortShares(quotingChildrenById.values().stream()
                .flatMap(child -> child.getLink().getIncomingRelief().quotes().stream()
                        .filter(quote -> quote.rowId() == lot.rowId())
                        .map(quote -> createShare.apply(child, quote))));
    }

    void readOrWriteFields(Codec codec, Child[] children) {
        for (int index = 0; codec.isReading() && index < children.length; index++) {
            updateChild(children[index]);
        }
        mergedQuotes = ReliefQuote.readOrWriteQuotes(codec, mergedQuotes);
        outdated = codec.readOrWriteField(outdated);
        quoteVersion = codec.readOrWriteField(quoteVersion);
        mergeCountInTick = codec.readOrWriteField(mergeCountInTick);
    }
}
