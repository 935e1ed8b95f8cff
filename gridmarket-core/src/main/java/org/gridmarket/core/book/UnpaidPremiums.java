package org.gridmarket.core.book;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.Units;
import org.gridmarket.core.allowance.ReliefLot;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * Bounds what each home's withdrawn bids can cost the rent accounts. Between shards a seller fills before its buyer, so a
 * counted bid that then buys less leaves the seller's premium over the energy price unpaid. A home with more than
 * {@link #MAX_UNPAID_AMOUNT} unpaid is <i>suspended</i>: no ancestor's round counts its bids.
 */
final class UnpaidPremiums {
    /** One penny. The same amount is written off every {@link #WRITE_OFF_SECONDS}. */
    private static final long MAX_UNPAID_AMOUNT = 1_000_000;

    private static final long WRITE_OFF_SECONDS = 24L * Units.SECONDS_PER_HOUR;

    private record Bid(int home, long rowId, long watts) {}

    private record HomeRow(int home, long rowId) {}

    private final Horizon horizon;
    /** By home, the market second at which its unpaid amount reaches 0. */
    private final NavigableMap<Long, Long> writeOffEndSeconds = new TreeMap<>();
    /** The purchases of the running step, which ends inside one input, so no snapshot holds them. */
    private final Map<HomeRow, Long> boughtWatts = new HashMap<>();

    private List<Bid> countedBids = new ArrayList<>();

    UnpaidPremiums(Horizon horizon) {
        this.horizon = horizon;
    }

    boolean isSuspended(int home) {
        return writeOffEndSeconds.getOrDefault((long) home, 0L) > horizon.getTradingSecond() + WRITE_OFF_SECONDS;
    }

    void recordBid(int home, long rowId, long watts) {
        countedBids.add(new Bid(home, rowId, watts));
    }

    void recordPurchase(int home, long rowId, long watts) {
        boughtWatts.merge(new HomeRow(home, rowId), watts, Long::sum);
    }

    /** Assigns the premium of {@code unboughtLot} over {@code seconds} to the homes that bought less than they bid. */
    void assignPremium(ReliefLot unboughtLot, int row, int seconds) {
        long premiumPrice = unboughtLot.cost() - (long) Horizon.toDirection(row).getSign() * unboughtLot.energyPrice();
        long remainingWatts = unboughtLot.watts();
        for (Bid bid : countedBids) {
            if (bid.rowId == unboughtLot.rowId()) {
                HomeRow key = new HomeRow(bid.home, bid.rowId);
                long coveredWatts = Math.min(bid.watts, boughtWatts.getOrDefault(key, 0L));
                boughtWatts.merge(key, -coveredWatts, Long::sum);
                long watts = Math.min(remainingWatts, bid.watts - coveredWatts);
                remainingWatts -= watts;
                addUnpaidAmount(bid.home, premiumPrice * watts * seconds / Units.SECONDS_PER_HOUR);
            }
        }
    }

    private void addUnpaidAmount(long home, long amount) {
        if (amount > 0) {
            long startSecond = Math.max(horizon.getTradingSecond(), writeOffEndSeconds.getOrDefault(home, 0L));
            writeOffEndSeconds.put(home, startSecond + IntegerMath.scale(amount, WRITE_OFF_SECONDS, MAX_UNPAID_AMOUNT));
        }
    }

    void clearRound() {
        countedBids.clear();
        boughtWatts.clear();
    }

    void transfer(Codec codec) {
        codec.transferMap(writeOffEndSeconds, 0L, second -> codec.transfer((long) second));
        countedBids = codec.transferList(
                countedBids,
                new Bid(0, 0, 0),
                bid -> new Bid(codec.transfer(bid.home), codec.transfer(bid.rowId), codec.transfer(bid.watts)));
    }
}
