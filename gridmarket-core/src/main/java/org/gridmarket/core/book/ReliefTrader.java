package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.allowance.Boundary;
import org.gridmarket.core.allowance.ReliefCall;
import org.gridmarket.core.allowance.ReliefLot;
import org.gridmarket.core.allowance.ReliefQuote;
import org.gridmarket.core.allowance.ReliefStep;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.relief.ReliefExecutor;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/** Executes relief steps on a feeder's orders: sellers by ask, and buyers by rank. */
final class ReliefTrader implements ReliefExecutor {
    private final Book book;
    private final OrderTable orders;
    private final Horizon horizon;
    private final Boundary boundary;
    private final Trader trader;
    private final Matcher matcher;
    private final ReliefQuoter quoter;
    private final UnpaidPremiums unpaidPremiums;
    private final Runnable requestCurves;
    /** Whether the open round has filled an order here. */
    private boolean hasTraded;

    /** @param requestCurves makes the next tick rebuild the feeder's curves */
    ReliefTrader(Book book, Trader trader, Matcher matcher, ReliefQuoter quoter, Runnable requestCurves) {
        this.matcher = matcher;
        this.book = book;
        this.trader = trader;
        this.quoter = quoter;
        this.requestCurves = requestCurves;
        orders = book.orders;
        horizon = book.horizon;
        boundary = book.boundary;
        unpaidPremiums = quoter.getUnpaidPremiums();
    }

    @Override
    public List<ReliefQuote> refreshQuotes() {
        return quoter.refreshQuotes();
    }

    @Override
    public boolean hasQuotes() {
        return quoter.hasQuotes();
    }

    @Override
    public boolean hasOutdatedQuotes() {
        return quoter.hasOutdatedQuotes();
    }

    @Override
    public long getExcessWatts(int row) {
        return quoter.getExcessWatts(row);
    }

    @Override
    public void startStep(ReliefCall request) {}

    @Override
    public List<ReliefLot> pollResult(ReliefCall request) {
        if (request.step() == ReliefStep.BID || request.step() == ReliefStep.CLOSE) {
            unpaidPremiums.clearRound();
        }
        Execution execution = new Execution(request);
        switch (request.step()) {
            case BID -> execution.serveBuyers(true);
            case RECALL -> Arrays.fill(execution.remainingWatts, 0);
            case ASK, SELL -> execution.serveSellers();
            case BUY -> {
                execution.serveBuyers(true);
                // If the bids have changed since they were counted, any queued order is better than unsold relief.
                execution.serveBuyers(false);
                execution.assignUnpaidPremiums();
            }
            case CLOSE -> {
                if (hasTraded) {
                    quoter.discardQuotes();
                }
                hasTraded = false;
            }
        }
        return execution.listExecutedLots();
    }

    /** One step's progress through its lots. */
    private final class Execution {
        private final ReliefCall request;
        /** Whether the feeder runs the round itself. Both sides then trade in one input, and need no headroom. */
        private final boolean local;

        private final boolean selling;
        /** A step that only counts takes one order of each device, because they share its rating. */
        private final IntOpenHashSet countedDevices = new IntOpenHashSet();

        private final List<ReliefLot> lots;
        private final BitSet rows;
        private final long[] remainingWatts;

        Execution(ReliefCall request) {
            this.request = request;
            local = request.depth() == boundary.getDepth();
            selling = request.step() == ReliefStep.ASK || request.step() == ReliefStep.SELL;
            lots = ReliefLot.mapWatts(request.lots(), lot -> Math.min(lot.watts(), computeHeadroomWatts(getRow(lot))));
            rows = quoter.toRows(lots.stream().map(ReliefLot::rowId));
            remainingWatts = lots.stream().mapToLong(ReliefLot::watts).toArray();
        }

        private long computeHeadroomWatts(int congestedRow) {
            if (congestedRow < 0 || !(boundary.allowsRelief(congestedRow) || request.step() == ReliefStep.CLOSE)) {
                return 0;
            }
            boolean opposite = selling || request.step() == ReliefStep.RECALL;
            int row = opposite ? Horizon.toOppositeRow(congestedRow) : congestedRow;
            long limitWatts = request.step() == ReliefStep.ASK || request.step() == ReliefStep.BID
                    ? boundary.getCapacity().getWatts(row)
                    : boundary.getSafeLimit(row);
            return local ? Long.MAX_VALUE : limitWatts - book.positions.getFloor(row);
        }

        private int getRow(ReliefLot lot) {
            return horizon.findTradingRow(lot.rowId());
        }

        private boolean isComplete() {
            return Arrays.stream(remainingWatts).allMatch(watts -> watts == 0);
        }

        void serveSellers() {
            IntList sellers = quoter.listOrders(rows, true);
            sellers.sort((int left, int right) -> Integer.compare(orders.getMaxCost(right), orders.getMaxCost(left)));
            for (int index = 0; index < sellers.size() && !isComplete(); index++) {
                int order = sellers.getInt(index);
                quoter.loadOrder(order);
                serveOrder(order, orders.getUnfilledWh(order));
            }
        }

        void serveBuyers(boolean neededOnly) {
            if (isComplete()) {
                return;
            }
            RankedOrders buyers = book.workspace.rankedOrders;
            buyers.select(book, new IntOpenHashSet(quoter.listOrders(rows, false))::contains);
            for (int index = 0; index < buyers.size() && !isComplete(); index++) {
                int order = buyers.get(index);
                quoter.loadOrder(order);
                serveOrder(order, neededOnly ? quoter.computeNeededWh(order, rows) : orders.getUnfilledWh(order));
            }
        }

        /** A row that no longer allows relief is skipped, because no bidder caused its remainder. */
        void assignUnpaidPremiums() {
            for (ReliefLot lot : ReliefLot.subtractLots(request.lots(), listExecutedLots())) {
                int row = getRow(lot);
                if (!local && row >= 0 && boundary.allowsRelief(row)) {
                    unpaidPremiums.assignPremium(lot, row, quoter.getRemainingSeconds(row));
                }
            }
            unpaidPremiums.clearRound();
        }

        /** Gives the loaded order up to {@code maxWh} of the lots. */
        private void serveOrder(int order, long maxWh) {
            boolean trading = request.step() == ReliefStep.SELL || request.step() == ReliefStep.BUY;
            if (trading) {
                trader.begin(order);
            } else if (countedDevices.contains(orders.getDevice(order))
                    || (!selling && !local && unpaidPremiums.isSuspended(orders.getHome(order)))) {
                return;
            }
            long remainingWh = maxWh;
            for (int index = 0; index < lots.size(); index++) {
                ReliefLot lot = lots.get(index);
                int row = selling ? Horizon.toOppositeRow(getRow(lot)) : getRow(lot);
                long watts = quoter.computeWatts(
                        order, row, selling ? -lot.cost() : lot.cost(), remainingWh, remainingWatts[index]);
                if (watts > 0 && watts >= matcher.computeMinIncreaseWatts(order, Horizon.toSlot(row))) {
                    remainingWatts[index] -= watts;
                    remainingWh -= quoter.computeAddedWh(row, watts);
                    countedDevices.add(orders.getDevice(order));
                    if (trading) {
                        fillOrder(order, lot, watts);
                    } else if (!selling) {
                        unpaidPremiums.recordBid(orders.getHome(order), lot.rowId(), watts);
                    }
                }
            }
            if (trading) {
                trader.commitAndEmitChanges(order, EventType.FILLED);
            }
        }

        private void fillOrder(int order, ReliefLot lot, long watts) {
            trader.tradeRelief(order, getRow(lot), (int) watts, lot, request.depth());
            hasTraded = true;
            requestCurves.run();
            if (selling) {
                quoter.setExcessWatts(getRow(lot), quoter.getExcessWatts(getRow(lot)) - watts);
                // The response shifts the reported curve, which is only an estimate where the capacity caps it.
                int slot = Horizon.toSlot(getRow(lot));
                book.queueChanges[Horizon.toDirection(getRow(lot)).getIndex()].record(slot, slot + 1, 0);
            } else {
                unpaidPremiums.recordPurchase(orders.getHome(order), lot.rowId(), watts);
            }
        }

        List<ReliefLot> listExecutedLots() {
            return IntStream.range(0, lots.size())
                    .mapToObj(index -> lots.get(index).withWatts(lots.get(index).watts() - remainingWatts[index]))
                    .filter(lot -> lot.watts() > 0)
                    .toList();
        }
    }

    void transfer(Codec codec) {
        quoter.transfer(codec);
        hasTraded = codec.transfer(hasTraded);
    }
}
