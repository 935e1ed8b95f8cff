package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.Units;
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
    /** A fill of the open round, which is curtailed if no order buys its relief. */
    private record Sale(int device, String orderId, long rowId, long watts) {}

    private final Book book;
    private final OrderTable orders;
    private final Horizon horizon;
    private final Boundary boundary;
    private final Trader trader;
    private final OrderCloser closer;
    private final ReliefQuoter quoter;
    private final Runnable requestCurves;
    private List<Sale> sales = new ArrayList<>();

    /** @param requestCurves makes the next tick rebuild the feeder's curves */
    ReliefTrader(Book book, Trader trader, OrderCloser closer, ReliefQuoter quoter, Runnable requestCurves) {
        this.book = book;
        this.trader = trader;
        this.closer = closer;
        this.quoter = quoter;
        this.requestCurves = requestCurves;
        orders = book.orders;
        horizon = book.horizon;
        boundary = book.boundary;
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
    public void startStep(ReliefCall request) {
        if (request.step() == ReliefStep.SELL) {
            sales.clear();
        }
    }

    @Override
    public List<ReliefLot> pollResult(ReliefCall request) {
        Execution execution = new Execution(request);
        switch (request.step()) {
            case BID -> execution.serveBuyers(true);
            case RECALL -> Arrays.fill(execution.remainingWatts, 0);
            case SELL -> execution.fillSellers();
            case BUY -> {
                execution.serveBuyers(true);
                // If the bids have changed since they were counted, any queued order is better than a curtailment.
                execution.serveBuyers(false);
            }
            case CLOSE -> {
                execution.curtailSales();
                sales.clear();
                quoter.discardQuotes();
            }
        }
        return execution.listExecutedLots();
    }

    /** One step's progress through its lots. */
    private final class Execution {
        private final ReliefCall request;
        /** Whether the feeder runs the round itself. Both sides then trade in one input, and need no headroom. */
        private final boolean local;

        private final List<ReliefLot> lots;
        private final BitSet rows;
        private final long[] remainingWatts;

        Execution(ReliefCall request) {
            this.request = request;
            local = request.depth() == boundary.getDepth();
            lots = ReliefLot.mapWatts(request.lots(), lot -> Math.min(lot.watts(), computeHeadroomWatts(getRow(lot))));
            rows = quoter.toRows(lots.stream().map(ReliefLot::rowId));
            remainingWatts = lots.stream().mapToLong(ReliefLot::watts).toArray();
        }

        private long computeHeadroomWatts(int congestedRow) {
            if (congestedRow < 0 || !(boundary.allowsRelief(congestedRow) || request.step() == ReliefStep.CLOSE)) {
                return 0;
            }
            boolean opposite = request.step() == ReliefStep.RECALL || request.step() == ReliefStep.SELL;
            int row = opposite ? Horizon.toOppositeRow(congestedRow) : congestedRow;
            long limitWatts = request.step() == ReliefStep.BID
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

        void fillSellers() {
            IntList sellers = quoter.listOrders(rows, true);
            sellers.sort((int left, int right) -> Integer.compare(orders.getMaxCost(right), orders.getMaxCost(left)));
            for (int sellerIndex = 0; sellerIndex < sellers.size() && !isComplete(); sellerIndex++) {
                int order = sellers.getInt(sellerIndex);
                quoter.loadOrder(order);
                trader.begin(order);
                for (int index = 0; index < lots.size(); index++) {
                    ReliefLot lot = lots.get(index);
                    long watts = takeWatts(index, quoter.computeOfferedWatts(order, getRow(lot), lot.cost()));
                    if (watts > 0) {
                        tradeLot(order, lot, watts);
                        sales.add(new Sale(orders.getDevice(order), orders.getId(order), lot.rowId(), watts));
                        quoter.setExcessWatts(getRow(lot), quoter.getExcessWatts(getRow(lot)) - watts);
                    }
                }
                trader.commitAndEmitChanges(order, EventType.FILLED);
            }
        }

        void serveBuyers(boolean neededOnly) {
            if (isComplete()) {
                return;
            }
            boolean trading = request.step() == ReliefStep.BUY;
            RankedOrders buyers = book.workspace.rankedOrders;
            buyers.select(book, new IntOpenHashSet(quoter.listOrders(rows, false))::contains);
            for (int buyerIndex = 0; buyerIndex < buyers.size() && !isComplete(); buyerIndex++) {
                int order = buyers.get(buyerIndex);
                quoter.loadOrder(order);
                long neededWh = neededOnly ? quoter.computeNeededWh(order, rows) : orders.getUnfilledWh(order);
                if (trading) {
                    trader.begin(order);
                }
                for (int index = 0; index < lots.size(); index++) {
                    ReliefLot lot = lots.get(index);
                    long watts = takeWatts(index, quoter.computeBidWatts(order, getRow(lot), lot.cost(), neededWh));
                    neededWh -= Units.computeEnergyWh(watts, quoter.getRemainingSeconds(getRow(lot)));
                    if (trading && watts > 0) {
                        tradeLot(order, lot, watts);
                    }
                }
                if (trading) {
                    trader.commitAndEmitChanges(order, EventType.FILLED);
                }
            }
        }

        /** Curtails the dearest sales first. */
        void curtailSales() {
            for (int index = 0; index < lots.size(); index++) {
                for (int saleIndex = sales.size() - 1; saleIndex >= 0; saleIndex--) {
                    if (sales.get(saleIndex).rowId() == lots.get(index).rowId()) {
                        curtailSale(sales.get(saleIndex), index);
                    }
                }
            }
        }

        private void curtailSale(Sale sale, int index) {
            int order = orders.find(sale.device(), sale.orderId());
            if (order != OrderTable.NONE) {
                ReliefLot lot = lots.get(index);
                trader.begin(order);
                long startSecond =
                        horizon.getEndSecond(Horizon.toSlot(getRow(lot))) - quoter.getRemainingSeconds(getRow(lot));
                long watts =
                        takeWatts(index, Math.min(sale.watts(), book.workspace.schedule.getReliefWatts(startSecond)));
                if (watts > 0) {
                    tradeLot(order, lot, -watts);
                }
                trader.commitAndEmitChanges(order, EventType.CURTAILED);
                closer.closeIfReleased(order);
            }
        }

        private long takeWatts(int index, long maxWatts) {
            long watts = Math.min(remainingWatts[index], maxWatts);
            remainingWatts[index] -= watts;
            return watts;
        }

        private void tradeLot(int order, ReliefLot lot, long watts) {
            trader.tradeRelief(order, getRow(lot), (int) watts, lot, request.depth());
            requestCurves.run();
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
        sales = codec.transferList(
                sales,
                new Sale(0, "", 0, 0),
                sale -> new Sale(
                        codec.transfer(sale.device()),
                        codec.transfer(sale.orderId()),
                        codec.transfer(sale.rowId()),
                        codec.transfer(sale.watts())));
    }
}
