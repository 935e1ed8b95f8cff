package org.gridmarket.core.relief;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.gridmarket.core.allowance.BidLimits;
import org.gridmarket.core.allowance.ReliefLot;
import org.gridmarket.core.allowance.ReliefQuote;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * Moves a round's demand from dearer rows to cheaper ones. A row's excess assumes that each queued order is spread evenly over its
 * window, so the cheaper rows are listed again without that bound. They may then exceed it by the energy that leaves the dearer rows.
 */
final class DemandShift {
    private final Horizon horizon;

    /** By row, the power of all bids. */
    private List<ReliefLot> demandLots = List.of();

    /** The priced bids within each row's excess, while the rows are listed again. */
    private List<ReliefLot> excessLots = List.of();

    private boolean hasMovedDemand;

    DemandShift(Horizon horizon) {
        this.horizon = horizon;
    }

    void startRound(List<ReliefQuote> quotes) {
        demandLots = quotes.stream()
                .map(quote -> new ReliefLot(quote.rowId(), 0, 0, quote.bidWatts()))
                .toList();
        excessLots = List.of();
        hasMovedDemand = false;
    }

    /** Starts the round's only shift and returns the lots to list, or none if no row of {@code bidLots} could take over any demand. */
    List<ReliefLot> startListing(List<ReliefLot> bidLots) {
        int maxCost = bidLots.stream().mapToInt(ReliefLot::cost).max().orElse(0) - ReliefQuote.PRICE_BAND;
        List<ReliefLot> listedLots = bidLots.stream()
                .map(lot -> {
                    long demandWatts = ReliefLot.findWatts(demandLots, lot.rowId());
                    return lot.cost() < maxCost && lot.watts() < demandWatts
                            ? lot.withCost(maxCost).withWatts(demandWatts).withBidLimits(BidLimits.NONE)
                            : lot;
                })
                .toList();
        if (listedLots.equals(bidLots)) {
            return List.of();
        }
        demandLots = List.of();
        excessLots = bidLots;
        return listedLots;
    }

    boolean isListing() {
        return !excessLots.isEmpty();
    }

    /**
     * Returns the part of {@code pricedLots} to trade.
     *
     * @param offeredLots all that the listing has offered, in any price band
     * @param bidLots what was bid for that, with each order's cheapest rows first
     */
    List<ReliefLot> finishListing(List<ReliefLot> pricedLots, List<ReliefLot> offeredLots, List<ReliefLot> bidLots) {
        List<ReliefLot> allowedLots = new ArrayList<>();
        long movedWattSeconds = 0;
        for (ReliefLot lot : excessLots.stream()
                .sorted(Comparator.comparingInt(ReliefLot::cost).reversed())
                .toList()) {
            long seconds = computeRemainingSeconds(lot);
            long excessWatts = Math.min(lot.watts(), ReliefLot.findWatts(offeredLots, lot.rowId()));
            long watts = Math.min(ReliefLot.findWatts(bidLots, lot.rowId()), excessWatts + movedWattSeconds / seconds);
            movedWattSeconds += (excessWatts - watts) * seconds;
            hasMovedDemand |= watts < excessWatts;
            allowedLots.add(lot.withWatts(watts));
        }
        excessLots = List.of();
        return ReliefLot.mapWatts(
                pricedLots, lot -> Math.min(lot.watts(), ReliefLot.findWatts(allowedLots, lot.rowId())));
    }

    /** Returns at least 1. */
    private long computeRemainingSeconds(ReliefLot lot) {
        int row = horizon.findTradingRow(lot.rowId());
        return row < 0 ? 1 : horizon.getRemainingSeconds(Horizon.toSlot(row));
    }

    /** Returns whether the excess of a dearer row is outdated until the curves have been rebuilt. */
    boolean hasMovedDemand() {
        return hasMovedDemand;
    }

    void readOrWriteFields(Codec codec) {
        demandLots = ReliefLot.readOrWriteLots(codec, demandLots);
        excessLots = ReliefLot.readOrWriteLots(codec, excessLots);
        hasMovedDemand = codec.readOrWriteField(hasMovedDemand);
    }
}
