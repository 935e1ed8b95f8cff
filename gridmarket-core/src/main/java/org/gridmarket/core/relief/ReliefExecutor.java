package org.gridmarket.core.relief;

import java.util.List;
import org.gridmarket.core.allowance.BidLimits;
import org.gridmarket.core.allowance.ReliefCall;
import org.gridmarket.core.allowance.ReliefLot;
import org.gridmarket.core.allowance.ReliefQuote;
import org.jspecify.annotations.Nullable;

/** Executes the steps of relief rounds: on orders at a feeder, and through the children at any other node. */
public interface ReliefExecutor {
    /** Returns the subtree's offers and bids, after rebuilding them if they are outdated and the budget allows. */
    List<ReliefQuote> refreshQuotes();

    /** Returns whether relief is offered or bid in the subtree, or announced to it. */
    boolean hasQuotes();

    boolean hasOutdatedQuotes();

    /** Returns whether the result of {@link #refreshQuotes} covers every reachable feeder of the subtree. */
    boolean hasCompleteQuotes();

    /** Returns the sold and queued power of {@code row} above the market's own limit. The limit binds if it is positive. */
    long getExcessWatts(int row);

    BidLimits getBidLimits(int row);

    void startStep(ReliefCall request);

    /** Returns whether an order of the subtree has committed to the open round, in a slot that can still trade. */
    boolean hasCommitments();

    /** Lets other grants use the headroom of an overdue round that no reservation needs. */
    default void checkTimeout() {}

    /** Returns what {@code request} executed, or null while it is running. */
    @Nullable
    List<ReliefLot> pollResult(ReliefCall request);

    /** Returns whether a sale of this market's own round and its purchase would fill in one input. */
    default boolean tradesInOneInput() {
        return true;
    }
}
