package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.gridmarket.core.Units;
import org.gridmarket.core.allowance.Allocator;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.BidLimits;
import org.gridmarket.core.allowance.ReliefCall;
import org.gridmarket.core.allowance.ReliefLot;
import org.gridmarket.core.allowance.ReliefQuote;
import org.gridmarket.core.allowance.ReliefSelection;
import org.gridmarket.core.allowance.ReliefStep;
import org.gridmarket.core.book.ReliefReservations.Reservation;
import org.gridmarket.core.book.ReliefReservations.State;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.policy.AllocationPolicy;
import org.gridmarket.core.relief.ReliefExecutor;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/** Executes relief steps on a feeder's orders: sellers by ask, and buyers by rank. */
final class ReliefTrader implements ReliefExecutor {
    /** An order requests no power in a slot's last seconds, which must not begin between a sale and its purchase. */
    private static final int MIN_SALE_SECONDS = 45;

    private final Book book;
    private final Allocator allocator;
    private final OrderTable orders;
    private final Horizon horizon;
    private final AllowanceState allowanceState;
    private final ScheduleUpdater scheduleUpdater;
    private final OrderCloser closer;
    private final Matcher matcher;
    private final ReliefQuoter quoter;
    private final ReliefReservations reservations;
    private final Runnable requestCurves;
    /** Whether the open round has filled an order here. */
    private boolean hasTraded;

    /** @param requestCurves makes the next tick rebuild the feeder's curves */
    ReliefTrader(
            Book book,
            Allocator allocator,
            ScheduleUpdater scheduleUpdater,
            OrderCloser closer,
            Matcher matcher,
            ReliefQuoter quoter,
            Runnable requestCurves) {
        this.closer = closer;
        this.matcher = matcher;
        this.book = book;
        this.allocator = allocator;
        this.scheduleUpdater = scheduleUpdater;
        this.quoter = quoter;
        this.requestCurves = requestCurves;
        orders = book.orders;
        horizon = book.horizon;
        allowanceState = book.allowanceState;
        reservations = book.reliefReservations;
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
    public boolean hasCompleteQuotes() {
        return quoter.hasCompleteQuotes();
    }

    @Override
    public long getExcessWatts(int row) {
        return quoter.getExcessWatts(row);
    }

    @Override
    public BidLimits getBidLimits(int row) {
        return quoter.getBidLimits(row);
    }

    @Override
    public void startStep(ReliefCall request) {}

    @Override
    public boolean hasCommitments() {
        return reservations.hasCommitments();
    }

    @Override
    public List<ReliefLot> pollResult(ReliefCall request) {
        List<Reservation> withdrawnOffers = listWithdrawnOffers(request);
        // A part of the sale could be below a buyer's minimum power, so a row with a withdrawn offer sells nothing.
        Execution execution = new Execution(request.withLots(
                request.step(),
                ReliefLot.mapWatts(
                        request.lots(), lot -> filterRow(withdrawnOffers, lot).isEmpty() ? lot.watts() : 0)));
        switch (request.step()) {
            case ASK -> execution.serveSellers();
            case BID -> execution.serveBuyers();
            case RECALL -> Arrays.fill(execution.remainingWatts, 0);
            case COMMIT_ASK, COMMIT_BID, SELL -> execution.serveReservations();
            case BUY -> {
                execution.serveReservations();
                execution.serveBuyers();
                List<ReliefLot> chargedLots = execution.chargeWithdrawnBids();
                request.unusableLots().forEach(lot -> chargedLots.addAll(chargeWithdrawnOffers(lot, request)));
                reverseUnfundedRelief(request, chargedLots, execution.listExecutedLots());
            }
            case CLOSE -> {
                replaceReservations(true, List.of());
                replaceReservations(false, List.of());
                book.unconfirmedSales.closeRound(request.lots());
                if (hasTraded) {
                    quoter.discardQuotes();
                }
                hasTraded = false;
            }
        }
        if (execution.listsCandidates) {
            execution.selectCandidates();
        }
        if (request.step().isReserving() || request.step().isTrading()) {
            replaceReservations(
                    execution.selling, request.step().isReserving() ? execution.newReservations : withdrawnOffers);
        }
        return request.step().isReserving() ? List.copyOf(execution.reservedLots) : execution.listExecutedLots();
    }

    /** Returns the changed offers that can no longer fill, if {@code request} is a sale. */
    private List<Reservation> listWithdrawnOffers(ReliefCall request) {
        List<Reservation> offers = reservations.getReservations(true);
        if (request.step() != ReliefStep.SELL || offers.stream().noneMatch(Reservation::isChanged)) {
            return List.of();
        }
        Execution trial = new Execution(request.withLots(ReliefStep.COMMIT_ASK, request.lots()));
        trial.serveReservations();
        return offers.stream()
                .filter(offer -> offer.isChanged()
                        && trial.newReservations.stream()
                                .noneMatch(kept -> kept.hasOrderAndRowOf(offer) && kept.watts() == offer.watts()))
                .toList();
    }

    private static List<Reservation> filterRow(List<Reservation> candidates, ReliefLot lot) {
        return candidates.stream()
                .filter(reservation -> reservation.rowId() == lot.rowId())
                .toList();
    }

    /** Returns the charged part of {@code unusableLot}, which is all of it if the feeder has a withdrawn offer in its row. */
    private List<ReliefLot> chargeWithdrawnOffers(ReliefLot unusableLot, ReliefCall request) {
        List<Reservation> offers = filterRow(reservations.getReservations(true), unusableLot);
        long[] watts = unusableLot.divideWatts(offers.stream().mapToLong(Reservation::watts));
        for (int index = 0; index < watts.length; index++) {
            chargePremium(offers.get(index), unusableLot.withWatts(watts[index]), request);
        }
        return offers.isEmpty() ? List.of() : List.of(unusableLot);
    }

    /** Charges the order of {@code reservation} what the sellers of {@code lot} have received above the energy price. */
    private void chargePremium(Reservation reservation, ReliefLot lot, ReliefCall request) {
        int row = horizon.findTradingRow(lot.rowId());
        if (row < 0) {
            return;
        }
        int order = findOrder(reservation);
        scheduleUpdater.begin(order);
        scheduleUpdater.chargePremium(order, row, computeSoldWh(lot, row), lot, request, reservation.maxCharge());
        scheduleUpdater.commitAndEmitChanges(order, EventType.RELEASED);
    }

    /** Leaves to the rent account the sold energy that no order has paid for, including the seconds before a late purchase. */
    private void reverseUnfundedRelief(ReliefCall request, List<ReliefLot> chargedLots, List<ReliefLot> boughtLots) {
        for (ReliefLot lot : ReliefLot.subtractLots(request.sumSoldLots(), chargedLots)) {
            int row = horizon.findTradingRow(lot.rowId());
            if (row >= 0) {
                long boughtWh = Units.computeEnergyWh(
                        ReliefLot.findWatts(boughtLots, lot.rowId()), quoter.getRemainingSeconds(row));
                long unfundedWh = computeSoldWh(lot, row) - boughtWh;
                if (unfundedWh > 0) {
                    scheduleUpdater.postUnboughtRelief(row, unfundedWh, lot, request, 0);
                }
            }
        }
    }

    private long computeSoldWh(ReliefLot lot, int row) {
        long seconds = horizon.getEndSecond(Horizon.toSlot(row)) - lot.saleSecond();
        return Units.computeEnergyWh(lot.watts(), Math.max(quoter.getRemainingSeconds(row), seconds));
    }

    private int findOrder(Reservation reservation) {
        return orders.find(reservation.device(), reservation.orderId());
    }

    /** Also ends the orders that were live only for a premium. */
    private void replaceReservations(boolean selling, List<Reservation> newReservations) {
        List<Reservation> oldReservations = reservations.getReservations(selling);
        reservations.setReservations(selling, newReservations);
        oldReservations.stream()
                .filter(Reservation::isChanged)
                .mapToInt(this::findOrder)
                .filter(order -> order != OrderTable.NONE)
                .forEach(closer::closeIfReleased);
    }

    /** Ends the reservations of the slot that closes. */
    void closeSlot() {
        long firstRowId = horizon.toRowId(Horizon.ROWS_PER_SLOT);
        book.unconfirmedSales.closeSlot(firstRowId);
        for (boolean selling : new boolean[] {true, false}) {
            List<Reservation> all = reservations.getReservations(selling);
            if (all.stream().anyMatch(reservation -> reservation.rowId() < firstRowId)) {
                replaceReservations(
                        selling,
                        all.stream()
                                .filter(reservation -> reservation.rowId() >= firstRowId)
                                .toList());
            }
        }
    }

    /** One step's progress through its lots. */
    private final class Execution {
        private final ReliefCall request;
        /** Whether the feeder runs the round itself. Both sides then fill their equal reservations in one input, so the position does not change. */
        private final boolean local;

        private final boolean selling;
        /** Whether each order may reserve all of the step's only lot, until {@link #selectCandidates}. */
        private final boolean listsCandidates;
        /** A step that reserves takes one order of each device, because they share its rating. */
        private final IntOpenHashSet countedDevices = new IntOpenHashSet();

        /** What the step has reserved or filled. */
        private final List<Reservation> newReservations = new ArrayList<>();

        private final List<ReliefLot> reservedLots = new ArrayList<>();
        private final AllocationPolicy.Ranker ranker = book.policy.createRanker();
        private final List<ReliefLot> lots;
        private final BitSet rows;
        private final long[] remainingWatts;
        private final BidLimits[] remainingLimits;

        Execution(ReliefCall request) {
            this.request = request;
            local = request.depth() == allowanceState.getDepth();
            selling = request.step().isSellerStep();
            listsCandidates = request.exact() && request.step().isReserving();
            lots = ReliefLot.mapWatts(request.lots(), this::limitByHeadroom).stream()
                    .map(lot -> selling ? lot.withSaleSecond(getSaleSecond(lot)) : lot)
                    .sorted(Comparator.comparingInt(lot -> selling ? 0 : lot.cost()))
                    .toList();
            rows = quoter.toRows(lots.stream().map(ReliefLot::rowId));
            remainingWatts = lots.stream().mapToLong(ReliefLot::watts).toArray();
            remainingLimits = lots.stream()
                    .map(lot -> !selling && request.step().isReserving() ? lot.bidLimits() : BidLimits.NONE)
                    .toArray(BidLimits[]::new);
        }

        /** Other homes may have taken the headroom of a committed sale. A part of that could be below a buyer's minimum power. */
        private long limitByHeadroom(ReliefLot lot) {
            long watts = Math.min(lot.watts(), computeHeadroomWatts(getRow(lot)));
            return request.step() == ReliefStep.SELL && watts < lot.watts() ? 0 : watts;
        }

        private long getSaleSecond(ReliefLot lot) {
            return request.step().isReserving() ? horizon.getTradingSecond() : getFillSecond(lot);
        }

        private long getFillSecond(ReliefLot lot) {
            return Math.max(horizon.getStartSecond(Horizon.toSlot(getRow(lot))), horizon.getTradingSecond());
        }

        /** Returns the cost at which a buyer also funds the sellers' premium for the seconds by which its fill starts later. */
        private long computeFundingCost(ReliefLot lot) {
            long missedPremium = lot.computePremium(getRow(lot)) * computeMissedSeconds(lot);
            return lot.cost() - Math.floorDiv(-missedPremium, quoter.getRemainingSeconds(getRow(lot)));
        }

        /** Before the sale, the offers' delay is the estimate. The purchase arrives one round trip after the bid. */
        private long computeMissedSeconds(ReliefLot lot) {
            if (!request.step().isReserving()) {
                return Math.max(0, getFillSecond(lot) - lot.saleSecond());
            }
            long delaySeconds = Math.max(0, horizon.getTradingSecond() - lot.saleSecond());
            return horizon.getTradingSecond() + 2 * delaySeconds > getFillSecond(lot) ? delaySeconds : 0;
        }

        /** Returns the funding cost, up to the buyer's limit price and the operator's cap. */
        private int computeBuyerCost(int order, ReliefLot lot) {
            int maxCost = Math.min(orders.getMaxCost(order), quoter.computeMaxCost(getRow(lot)));
            return (int) Math.max(lot.cost(), Math.min(computeFundingCost(lot), maxCost));
        }

        private long computeHeadroomWatts(int congestedRow) {
            if (local && request.step().isTrading()) {
                // The sale alone can exceed a limit, so nothing may decline the purchase that follows in the same
                // input.
                return Long.MAX_VALUE;
            }
            if (congestedRow < 0 || !allowanceState.allowsReliefStep(request.step(), congestedRow, allocator)) {
                return 0;
            }
            if (selling && !local && quoter.getRemainingSeconds(congestedRow) < MIN_SALE_SECONDS) {
                return 0;
            }
            int slot = Horizon.toSlot(congestedRow);
            if (request.step().isReserving() && book.positions.hasWaitingCurtailment(slot)) {
                return 0;
            }
            boolean opposite = selling || request.step() == ReliefStep.RECALL;
            int row = opposite ? Horizon.toOppositeRow(congestedRow) : congestedRow;
            if (request.step() != ReliefStep.RECALL && book.isOverloaded(row)) {
                return 0;
            }
            if (local) {
                return Long.MAX_VALUE;
            }
            // Other homes may book the unsold allowance before the buyers fill.
            long usedWatts = request.step().isReserving() && !selling
                    ? Math.max(book.positions.getFloor(row), allowanceState.getAllowance(row))
                    : book.positions.getFloor(row);
            long spareWatts =
                    Math.min(allowanceState.getCapacity().getWatts(row), book.partSlotLimits.getCapacityWatts(row))
                            - usedWatts;
            // The allowance that arrives with a step is the round's, even if a curtailment waits for some.
            return request.step().isReserving()
                    ? spareWatts
                    : Math.min(spareWatts, allowanceState.getSafeLimit(row) - book.positions.getWatts(row));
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
                if (isEligible(order)) {
                    quoter.loadOrder(order);
                    serveOrder(order, orders.getUnfilledWh(order), ReliefLot::watts);
                }
            }
        }

        void serveBuyers() {
            if (isComplete()) {
                return;
            }
            RankedOrders buyers = book.scratch.rankedOrders;
            buyers.select(book, new IntOpenHashSet(quoter.listOrders(rows, false))::contains);
            for (int index = 0; index < buyers.size() && !isComplete(); index++) {
                int order = buyers.get(index);
                if (isEligible(order)) {
                    quoter.loadOrder(order);
                    serveOrder(order, quoter.computeNeededWh(order, rows), ReliefLot::watts);
                }
            }
        }

        /** Gives each reserved order up to its reservation. */
        void serveReservations() {
            Map<Integer, Map<Long, Long>> wattsByOrder = new LinkedHashMap<>();
            for (Reservation reservation : reservations.getReservations(selling)) {
                wattsByOrder
                        .computeIfAbsent(findOrder(reservation), order -> new HashMap<>())
                        .put(reservation.rowId(), reservation.watts());
            }
            wattsByOrder.forEach((order, wattsByRowId) -> {
                if (order != OrderTable.NONE && orders.isQueued(order) && !isComplete() && isEligible(order)) {
                    quoter.loadOrder(order);
                    serveOrder(order, orders.getUnfilledWh(order), lot -> wattsByRowId.getOrDefault(lot.rowId(), 0L));
                }
            });
        }

        /** A pending release could leave the order needing more than its reservation to reach its minimum power. */
        private boolean isEligible(int order) {
            return !request.step().isReserving()
                    || (!countedDevices.contains(orders.getDevice(order)) && !orders.isReleasePending(order));
        }

        /** Gives the loaded order up to {@code maxWh} of the lots, and up to {@code maxWatts} of each. */
        private void serveOrder(int order, long maxWh, ToLongFunction<ReliefLot> maxWatts) {
            boolean trading = !request.step().isReserving();
            if (trading) {
                scheduleUpdater.begin(order);
            }
            long remainingWh = maxWh;
            int freeFillCount = trading ? Schedule.MAX_SIZE - book.scratch.schedule.size() : book.countFreeFills(order);
            for (int index = 0; index < lots.size() && freeFillCount > 0; index++) {
                ReliefLot lot = lots.get(index);
                int row = selling ? Horizon.toOppositeRow(getRow(lot)) : getRow(lot);
                long watts = Math.min(remainingWatts[index], maxWatts.applyAsLong(lot));
                // A second evaluation could decline one side of a local round after the other has filled.
                if (watts > 0 && !(local && trading)) {
                    watts = quoter.computeWatts(order, row, getOrderCost(lot), remainingWh, watts);
                }
                if (!selling && !trading && quoter.fitsWithoutRelief(order, row)) {
                    continue;
                }
                int minWatts = matcher.computeMinIncreaseWatts(order, Horizon.toSlot(row));
                watts = Math.min(watts, remainingLimits[index].getMaxWatts(minWatts));
                if (watts >= minWatts
                        && (selling || trading || computeBuyerCost(order, lot) == computeFundingCost(lot))) {
                    remainingWatts[index] -= listsCandidates ? 0 : watts;
                    remainingLimits[index] = remainingLimits[index].subtractBid(minWatts, watts);
                    remainingWh -= quoter.computeAddedWh(row, watts);
                    freeFillCount--;
                    if (trading) {
                        fillOrder(order, lot, watts);
                    } else {
                        reserveOrder(order, lot, watts, minWatts);
                    }
                    newReservations.add(new Reservation(
                            orders.getDevice(order),
                            orders.getId(order),
                            lot.rowId(),
                            watts,
                            request.step().isCommitting() ? State.COMMITTED : State.LISTED,
                            request.step().isCommitting() ? computeMaxCharge(lot, watts) : 0));
                }
            }
            if (trading) {
                scheduleUpdater.commitAndEmitChanges(order, EventType.FILLED);
            }
        }

        /**
         * Returns the most that the withdrawal of {@code watts} can cost on the present supply curve. A seller can make the sales of all other
         * feeders unusable.
         */
        private long computeMaxCharge(ReliefLot lot, long watts) {
            int row = getRow(lot);
            long unboughtWatts = selling ? Math.max(0, lot.minWatts() - lot.watts()) : watts;
            long worstPrice = book.energy.computePrice(Horizon.toOppositeRow(row), Integer.MAX_VALUE);
            long maxLoss = Math.max(0, Horizon.toDirection(row).getSign() * (lot.energyPrice() - worstPrice));
            long startSecond = Math.max(lot.saleSecond(), horizon.getStartSecond(Horizon.toSlot(row)));
            return computeSoldWh(lot.withWatts(unboughtWatts).withSaleSecond(startSecond), row)
                    * (lot.computePremium(row) + maxLoss);
        }

        /** Returns the cost of {@code lot} to the step's orders. Until the offers are listed, it is only the highest bid. */
        private int getOrderCost(ReliefLot lot) {
            if (request.step() == ReliefStep.ASK) {
                return -Math.min(lot.cost(), quoter.computeMaxCost(getRow(lot)));
            }
            return selling ? -lot.cost() : lot.cost();
        }

        private void reserveOrder(int order, ReliefLot lot, long watts, int minWatts) {
            countedDevices.add(orders.getDevice(order));
            int limitCost = selling ? quoter.getAskCost(order, getRow(lot)) : orders.getMaxCost(order);
            reservedLots.add(
                    lot.createPart(limitCost, watts, selling ? -limitCost : ranker.computeRank(order), minWatts));
        }

        /** Charges the changed bids for the relief that was sold for them, and that no order has bought, and returns that relief. */
        List<ReliefLot> chargeWithdrawnBids() {
            List<ReliefLot> chargedLots = new ArrayList<>();
            for (int index = 0; index < lots.size(); index++) {
                long unboughtWatts = remainingWatts[index];
                for (Reservation bid : filterRow(reservations.getReservations(false), lots.get(index))) {
                    long watts = bid.isChanged() ? Math.min(unboughtWatts, bid.watts() - sumFilledWatts(bid)) : 0;
                    if (watts > 0) {
                        chargePremium(bid, lots.get(index).withWatts(watts), request);
                        chargedLots.add(lots.get(index).withWatts(watts));
                        unboughtWatts -= watts;
                    }
                }
            }
            return chargedLots;
        }

        private long sumFilledWatts(Reservation bid) {
            return newReservations.stream()
                    .filter(bid::hasOrderAndRowOf)
                    .mapToLong(Reservation::watts)
                    .sum();
        }

        void selectCandidates() {
            long[] watts = ReliefSelection.selectWatts(
                    request.step(), reservedLots, Arrays.stream(remainingWatts).sum());
            for (int index = 0; index < watts.length; index++) {
                reservedLots.set(index, reservedLots.get(index).withWatts(watts[index]));
                newReservations.set(index, newReservations.get(index).withWatts(watts[index]));
            }
            reservedLots.removeIf(lot -> lot.watts() == 0);
            newReservations.removeIf(reservation -> reservation.watts() == 0);
        }

        private void fillOrder(int order, ReliefLot lot, long watts) {
            scheduleUpdater.tradeRelief(
                    order,
                    getRow(lot),
                    (int) watts,
                    selling ? lot : lot.withCost(computeBuyerCost(order, lot)),
                    request);
            hasTraded = true;
            requestCurves.run();
            if (selling) {
                quoter.setExcessWatts(getRow(lot), quoter.getExcessWatts(getRow(lot)) - watts);
                // The response shifts the reported curve, which is only an estimate where the capacity caps it.
                int slot = Horizon.toSlot(getRow(lot));
                book.queueChanges[Horizon.toDirection(getRow(lot)).getIndex()].record(slot, slot + 1, 0);
            }
        }

        List<ReliefLot> listExecutedLots() {
            return IntStream.range(0, lots.size())
                    .mapToObj(index -> lots.get(index).withWatts(lots.get(index).watts() - remainingWatts[index]))
                    .filter(lot -> lot.watts() > 0)
                    .toList();
        }
    }

    void readOrWriteFields(Codec codec) {
        quoter.readOrWriteFields(codec);
        if (codec.hasFieldsOf(3)) {
            reservations.readOrWriteFields(codec);
        }
        hasTraded = codec.readOrWriteField(hasTraded);
        if (codec.hasFieldsOf(4)) {
            book.unconfirmedSales.readOrWriteFields(codec);
        }
    }
}
