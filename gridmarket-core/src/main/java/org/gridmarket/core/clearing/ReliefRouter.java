package org.gridmarket.core.clearing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.BidLimits;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.RecoveryPhase;
import org.gridmarket.core.allowance.ReliefCall;
import org.gridmarket.core.allowance.ReliefLot;
import org.gridmarket.core.allowance.ReliefMessage;
import org.gridmarket.core.allowance.ReliefQuote;
import org.gridmarket.core.allowance.ReliefStep;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.allowance.Update;
import org.gridmarket.core.relief.ReliefExecutor;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;
import org.jspecify.annotations.Nullable;

/**
 * Executes relief steps at a parent: it divides each lot between the children, sends the allowance that they need with the
 * request, and sums their responses. While a round is open, its slots are <i>locked</i> against other grants and releases.
 * Once it is overdue, as in a partition, grants resume for the headroom and the children that its reservations do not need.
 */
final class ReliefRouter implements ReliefExecutor {
    private static final int STEP_TIMEOUT_MILLIS = 3000;

    private final AllowanceState allowanceState;
    private final Horizon horizon;
    private final Clearing clearing;
    private final CurveSums sums;
    private final ChildReliefQuotes quotes;
    private final ReliefQuoteBarrier barrier;
    private final BiConsumer<String, Update> network;

    private final Map<String, ReliefParticipant> participantsById = new LinkedHashMap<>();
    private List<Long> lockedRowIds = new ArrayList<>();
    /** The round's rows in which an exact recall has returned too little, so that further offers must fit what it did return. */
    private List<Long> exhaustedRowIds = new ArrayList<>();
    /** Whether the running {@link ReliefStep#COMMIT_ASK} is still recalling the sellers' allowance. */
    private boolean recalling;

    private long deadlineMillis;

    ReliefRouter(AllowanceState allowanceState, Clearing clearing, CurveSums sums, BiConsumer<String, Update> network) {
        this.allowanceState = allowanceState;
        this.clearing = clearing;
        this.sums = sums;
        this.network = network;
        horizon = allowanceState.getHorizon();
        quotes = new ChildReliefQuotes(horizon.getClock());
        barrier = new ReliefQuoteBarrier(horizon.getClock(), STEP_TIMEOUT_MILLIS);
    }

    ChildReliefQuotes getQuotes() {
        return quotes;
    }

    /** A curtailment never waits for a round. */
    boolean isLocked(int row) {
        return !lockedRowIds.isEmpty()
                && (lockedRowIds.contains(horizon.toRowId(row))
                        || lockedRowIds.contains(horizon.toRowId(Horizon.toOppositeRow(row))))
                && allowanceState.allowsRelief(row, clearing);
    }

    void removeChild(String childId) {
        quotes.removeChild(childId);
        participantsById.remove(childId);
    }

    boolean hasParticipants() {
        return !participantsById.isEmpty();
    }

    /** Returns whether sellers may still pledge in the congested {@code row}. */
    boolean hasOpenRound(int row) {
        return isLocked(row) && lockedRowIds.contains(horizon.toRowId(row));
    }

    boolean blocksGrants(int row) {
        return isLocked(row) && (!isOverdue() || hasUnforwardedTrade());
    }

    /** A move can advance the clock past a running step's timeout, but that step still needs the recalled allowance. */
    private boolean isOverdue() {
        return horizon.getClock().getRealMillis() >= deadlineMillis + STEP_TIMEOUT_MILLIS
                && participantsById.values().stream().noneMatch(ReliefParticipant::hasTimedStep);
    }

    /** Returns whether the market holds allowance that has arrived with a step, and so belongs to the round. */
    private boolean hasUnforwardedTrade() {
        Link link = allowanceState.getLink();
        return link.hasReliefRequest()
                && link.getIncomingRelief().call().step().isTrading()
                && participantsById.values().stream().noneMatch(ReliefParticipant::isAwaited);
    }

    /** Returns whether {@code child} needs its unused capacity in {@code row} for the round. */
    boolean hasReservation(Child child, int row) {
        ReliefParticipant participant = lockedRowIds.isEmpty()
                ? null
                : participantsById.get(child.getLink().getPeerId());
        return participant != null && sumReservedWatts(participant, row) > 0 && isLocked(row);
    }

    /** Returns the part of {@code limitWatts} that the round leaves to other grants in {@code row}. */
    long limitGrants(int row, long limitWatts) {
        if (!isLocked(row)) {
            return limitWatts;
        }
        long unsoldWatts = limitWatts;
        long unreservedWatts = allowanceState.getCapacity().getWatts(row);
        for (ReliefParticipant participant : participantsById.values()) {
            unsoldWatts -= participant.getSoldWatts(horizon.toRowId(row));
            // In its own round, the market's sellers and buyers make room for each other.
            unreservedWatts -=
                    participant.getRoundDepth() == allowanceState.getDepth() ? 0 : sumReservedWatts(participant, row);
        }
        return Math.min(unsoldWatts, unreservedWatts);
    }

    private long sumReservedWatts(ReliefParticipant participant, int row) {
        return participant.sumReservedWatts(horizon.toRowId(row), horizon.toRowId(Horizon.toOppositeRow(row)));
    }

    @Override
    public boolean tradesInOneInput() {
        return clearing.getBalancer().isTreeLocal();
    }

    @Override
    public void checkTimeout() {
        if (isOverdue()) {
            invalidateLockedRows();
        }
    }

    @Override
    public List<ReliefQuote> refreshQuotes() {
        closeLatePurchases();
        boolean wasOutdated = quotes.isOutdated();
        List<ReliefQuote> mergedQuotes = quotes.mergeQuotes();
        SortedSet<Long> rowIds =
                new TreeSet<>(allowanceState.getLink().getIncomingRelief().offeredRowIds());
        for (ReliefQuote quote : mergedQuotes) {
            int row = horizon.findTradingRow(quote.rowId());
            if (row >= 0 && quote.askWatts() > 0 && getExcessWatts(row) > 0) {
                rowIds.add(quote.rowId());
            }
        }
        announceOffers(List.copyOf(rowIds));
        if ((barrier.isWaiting() || wasOutdated) && !quotes.isMergeDeferred()) {
            barrier.checkConfirmations(
                    clearing.getChildren(),
                    rowIds.stream().filter(this::isCongested).toList());
        }
        return mergedQuotes;
    }

    /** An ancestor's announcement can outlast the congestion, because it is not renewed during a round. */
    private boolean isCongested(long rowId) {
        int row = horizon.findTradingRow(rowId);
        return row >= 0 && (getExcessWatts(row) > 0 || allowanceState.isAncestorBinding(row));
    }

    /** Closes the round at the children that have answered its purchase only after it closed here. No round may be open. */
    private void closeLatePurchases() {
        participantsById.values().forEach(participant -> participant.sendRequest(ReliefCall.NONE, network));
        removeClosedParticipants();
    }

    private void removeClosedParticipants() {
        participantsById.values().removeIf(participant -> !participant.hasUnansweredPurchase());
    }

    private void announceOffers(List<Long> rowIds) {
        if (!rowIds.equals(getAnnouncedRowIds())) {
            barrier.startWait();
            for (Child child : clearing.getChildren()) {
                Link link = child.getLink();
                link.setOutgoingRelief(
                        new ReliefMessage(link.getOutgoingRelief().call(), List.of(), rowIds));
                link.flushRelief(network);
            }
        }
    }

    /** The last child is the newest, so it has an announcement only if all have. */
    List<Long> getAnnouncedRowIds() {
        Child[] children = clearing.getChildren();
        return children.length == 0
                ? List.of()
                : children[children.length - 1].getLink().getOutgoingRelief().offeredRowIds();
    }

    @Override
    public boolean hasQuotes() {
        return !quotes.isEmpty()
                || !participantsById.isEmpty()
                || !getAnnouncedRowIds()
                        .equals(allowanceState.getLink().getIncomingRelief().offeredRowIds());
    }

    @Override
    public boolean hasOutdatedQuotes() {
        return quotes.isOutdated() || barrier.isWaiting();
    }

    @Override
    public boolean hasCompleteQuotes() {
        return !barrier.isWaiting();
    }

    @Override
    public long getExcessWatts(int row) {
        return sums.get(row, Summary.BAND_POINTS) - allowanceState.getOwnLimit(row);
    }

    @Override
    public BidLimits getBidLimits(int row) {
        return BidLimits.of(
                allowanceState.getMaxFlow(row) - sums.get(row, Summary.FLOOR),
                getExcessWatts(row),
                sums.get(row, Summary.OVERSIZED),
                sums.get(row, Summary.UNSTARTED));
    }

    @Override
    public void startStep(ReliefCall request) {
        for (ReliefLot lot : request.lots()) {
            if (!lockedRowIds.contains(lot.rowId())) {
                lockedRowIds.add(lot.rowId());
            }
            int row = horizon.findTradingRow(lot.rowId());
            if (row >= 0 && request.step().isSellerStep()) {
                clearing.getPledges().selectRow(row);
            }
        }
        recalling = request.step() == ReliefStep.COMMIT_ASK;
        if (recalling || request.step() == ReliefStep.RECALL) {
            sendRequests(request.withLots(
                    ReliefStep.RECALL, ReliefLot.mapWatts(request.lots(), lot -> computeRecallWatts(request, lot))));
        } else {
            sendRequests(request);
        }
    }

    private long computeRecallWatts(ReliefCall request, ReliefLot lot) {
        int row = horizon.findTradingRow(lot.rowId());
        if (row < 0) {
            return 0;
        }
        int oppositeRow = Horizon.toOppositeRow(row);
        return lot.watts() - (recalling ? getGrantableWatts(request, oppositeRow) : getFreeWatts(oppositeRow));
    }

    /** Returns what a later step of the round can grant. Below the round's own market, the allowance arrives with that step. */
    private long getGrantableWatts(ReliefCall request, int row) {
        return request.depth() == allowanceState.getDepth()
                ? getFreeWatts(row)
                : allowanceState.getCapacity().getWatts(row) - clearing.getExposure(row);
    }

    private void sendRequests(ReliefCall request) {
        Map<String, List<ReliefLot>> lotsByChildId = new LinkedHashMap<>();
        if (request.step() == ReliefStep.CLOSE) {
            participantsById.keySet().forEach(childId -> lotsByChildId.put(childId, request.lots()));
        }
        for (ReliefLot lot : request.lots()) {
            int row = horizon.findTradingRow(lot.rowId());
            if (row >= 0 && allowanceState.allowsReliefStep(request.step(), row, clearing)) {
                divideLot(request, lot, row, lotsByChildId);
            }
        }
        Map<String, List<ReliefLot>> unusableLotsByChildId = divideUnusableLots(request);
        Map<String, List<ReliefLot>> unfundedLotsByChildId = assignUnfundedLots(
                request, Stream.concat(lotsByChildId.values().stream(), unusableLotsByChildId.values().stream()));
        Stream.concat(unusableLotsByChildId.keySet().stream(), unfundedLotsByChildId.keySet().stream())
                .forEach(childId -> lotsByChildId.putIfAbsent(childId, List.of()));
        deadlineMillis = horizon.getClock().getRealMillis() + STEP_TIMEOUT_MILLIS;
        lotsByChildId.forEach((childId, lots) -> addParticipant(childId)
                .sendRequest(
                        request.withLots(request.step(), lots)
                                .withUnboughtLots(
                                        unusableLotsByChildId.getOrDefault(childId, List.of()),
                                        unfundedLotsByChildId.getOrDefault(childId, List.of())),
                        network));
    }

    /** Gives one child the sold relief that is not in {@code assignedLots}, because only a feeder can reverse it on the supply curve. */
    private Map<String, List<ReliefLot>> assignUnfundedLots(ReliefCall request, Stream<List<ReliefLot>> assignedLots) {
        List<ReliefLot> lots = request.step() == ReliefStep.BUY
                ? ReliefLot.subtractLots(
                        request.sumSoldLots(),
                        assignedLots.flatMap(List::stream).toList())
                : List.of();
        return participantsById.values().stream()
                .filter(participant -> !lots.isEmpty()
                        && participant.streamOpenLots().findAny().isPresent())
                .map(ReliefParticipant::getLink)
                .max(Comparator.comparing(Link::isFresh))
                .map(link -> Map.of(link.getPeerId(), lots))
                .orElse(Map.of());
    }

    /** Divides the sold relief that no bid can use between the children, in proportion to the offers that they have not sold. */
    private Map<String, List<ReliefLot>> divideUnusableLots(ReliefCall request) {
        List<ReliefLot> lots = request.step() == ReliefStep.BUY && request.depth() == allowanceState.getDepth()
                ? ReliefLot.mapWatts(request.lots(), lot -> lot.watts() - sumUsableWatts(request, lot))
                : request.unusableLots();
        Map<String, List<ReliefLot>> lotsByChildId = new LinkedHashMap<>();
        for (ReliefLot lot : lots) {
            List<String> childIds = List.copyOf(participantsById.keySet());
            long[] watts = lot.divideWatts(participantsById.values().stream()
                    .mapToLong(participant -> ReliefLot.findWatts(participant.listUnsoldLots(), lot.rowId())));
            for (int index = 0; index < watts.length; index++) {
                if (watts[index] > 0) {
                    lotsByChildId
                            .computeIfAbsent(childIds.get(index), id -> new ArrayList<>())
                            .add(lot.withWatts(watts[index]));
                }
            }
        }
        return lotsByChildId;
    }

    private long sumUsableWatts(ReliefCall request, ReliefLot lot) {
        return ReliefShare.selectShares(request, lot, listReservedShares(lot, ReliefStep.BUY)).stream()
                .mapToLong(ReliefShare::maxWatts)
                .sum();
    }

    private ReliefParticipant addParticipant(String childId) {
        return participantsById.computeIfAbsent(childId, id -> new ReliefParticipant(clearing.getChild(id)));
    }

    private void divideLot(ReliefCall request, ReliefLot lot, int row, Map<String, List<ReliefLot>> lotsByChildId) {
        ReliefStep step = request.step();
        long maxWatts = computeMaxWatts(request, lot, row);
        if (maxWatts <= 0) {
            return;
        }
        List<ReliefShare> shares = listShares(step, lot, row);
        Map<Child, Long> wattsByChild = new LinkedHashMap<>();
        if (step == ReliefStep.ASK || step == ReliefStep.BID) {
            // A quote shows no minimum power and no rank at a given cost, so any child may have the best orders.
            shares.forEach(share -> wattsByChild.put(share.child(), maxWatts));
        } else if (step == ReliefStep.RECALL && request.exact()) {
            // The summaries may predate the last round's trades, and a shortfall here makes the search skip an offer.
            Arrays.stream(clearing.getChildren())
                    .filter(child -> child.getLink().isResponsive())
                    .forEach(child -> wattsByChild.put(child, maxWatts));
        } else {
            ReliefShare.selectShares(request, lot.withWatts(maxWatts), shares)
                    .forEach(share -> wattsByChild.merge(share.child(), share.maxWatts(), Long::sum));
        }
        Map<Child, BidLimits> limitsByChild =
                step == ReliefStep.COMMIT_BID ? ReliefShare.divideLimits(lot.bidLimits(), shares) : Map.of();
        wattsByChild.forEach((child, watts) -> lotsByChildId
                .computeIfAbsent(child.getLink().getPeerId(), id -> new ArrayList<>())
                .add(lot.withWatts(watts).withBidLimits(limitsByChild.getOrDefault(child, lot.bidLimits()))));
        if (step.isTrading()) {
            clearing.getEscrow().grantWatts(step == ReliefStep.SELL ? Horizon.toOppositeRow(row) : row, wattsByChild);
        }
    }

    /** Returns the part of {@code lot} that this market can carry in the step of {@code request}. */
    private long computeMaxWatts(ReliefCall request, ReliefLot lot, int row) {
        if (request.step().isSellerStep() && !clearing.getPledges().canNet(row)) {
            return 0;
        }
        int oppositeRow = Horizon.toOppositeRow(row);
        // In its own round, the market's sellers and buyers make room for each other.
        boolean ownRound = request.depth() == allowanceState.getDepth();
        return Math.min(
                lot.watts(),
                switch (request.step()) {
                    case RECALL -> lot.watts();
                    case ASK -> {
                        if (exhaustedRowIds.contains(lot.rowId())) {
                            yield getGrantableWatts(request, oppositeRow);
                        }
                        yield ownRound
                                ? lot.watts()
                                : (long) allowanceState.getCapacity().getWatts(oppositeRow)
                                        - sums.get(oppositeRow, Summary.FLOOR);
                    }
                    case BID, COMMIT_BID -> ownRound ? lot.watts() : getGrantableWatts(request, row);
                    case COMMIT_ASK -> getGrantableWatts(request, oppositeRow);
                    case SELL -> getFreeWatts(oppositeRow);
                    case BUY, CLOSE -> getFreeWatts(row);
                });
    }

    private List<ReliefShare> listShares(ReliefStep step, ReliefLot lot, int row) {
        return switch (step) {
            case ASK -> quotes.listSellers(lot);
            case BID -> quotes.listBidders(lot);
            case RECALL ->
                ReliefShare.sortShares(
                        Arrays.stream(clearing.getChildren()).map(child -> computeRecallShare(child, row)));
            case COMMIT_ASK, COMMIT_BID, SELL, BUY -> listReservedShares(lot, step);
            case CLOSE -> List.of();
        };
    }

    /** The other side may rely on a reservation, so a child keeps its shares even if it has become unreachable. */
    private List<ReliefShare> listReservedShares(ReliefLot lot, ReliefStep step) {
        List<ReliefShare> shares = ReliefShare.sortAllShares(participantsById.values().stream()
                .flatMap(participant -> participant.streamReservedShares(lot, step.isSellerStep())));
        return step.isReserving() && !step.isSellerStep() ? ReliefShare.limitBids(lot, shares) : shares;
    }

    /** Returns the best of the children's reservations that together fit {@code lot}. */
    private Stream<ReliefLot> mergeReservations(ReliefCall request, ReliefLot lot) {
        int row = horizon.findTradingRow(lot.rowId());
        List<ReliefShare> shares = listReservedShares(lot, request.step());
        long maxWatts = row < 0 ? 0 : computeMaxWatts(request, lot, row);
        return ReliefShare.selectShares(request, lot.withWatts(maxWatts), shares).stream()
                .map(share -> share.toPart(lot));
    }

    /** A child reports no negative floor that nobody needs, so its flow in the congested row stands in for that. */
    private static ReliefShare computeRecallShare(Child child, int congestedRow) {
        int row = Horizon.toOppositeRow(congestedRow);
        long floor = child.getSummary(row, Summary.FLOOR);
        long estimatedFloor = floor > 0 ? floor : Math.min(0, -child.getSummary(congestedRow, Summary.POSITION));
        return new ReliefShare(child, child.getAllowance(row) - estimatedFloor, child.getAllowance(row) - floor);
    }

    private long getFreeWatts(int row) {
        return Math.max(0, allowanceState.getSafeLimit(row) - clearing.getExposure(row));
    }

    @Override
    public boolean hasCommitments() {
        return participantsById.values().stream()
                .flatMap(ReliefParticipant::streamOpenLots)
                .anyMatch(lot -> horizon.findTradingRow(lot.rowId()) >= 0);
    }

    /** A child that has not answered a sale may have filled, so that step times out only with its slots, or if a recovery may have lost it. */
    private boolean hasTimedOut(ReliefCall request) {
        return horizon.getClock().getRealMillis() >= deadlineMillis
                && (request.step() != ReliefStep.SELL
                        || allowanceState.isHeld()
                        || allowanceState.getRecoveryPhase() != RecoveryPhase.NONE
                        || request.lots().stream().allMatch(lot -> horizon.findTradingRow(lot.rowId()) < 0));
    }

    @Override
    public @Nullable List<ReliefLot> pollResult(ReliefCall request) {
        if (!hasTimedOut(request) && participantsById.values().stream().anyMatch(ReliefParticipant::isAwaited)) {
            return null;
        }
        List<ReliefLot> executedLots = new ArrayList<>();
        for (ReliefParticipant participant : participantsById.values()) {
            executedLots.addAll(participant.takeResult(recalling ? ReliefStep.RECALL : request.step()));
        }
        if (recalling) {
            request.lots().stream()
                    .filter(lot -> request.exact() && computeRecallWatts(request, lot) > 0)
                    .forEach(lot -> exhaustedRowIds.add(lot.rowId()));
            recalling = false;
            sendRequests(request);
            return pollResult(request);
        }
        if (request.step() == ReliefStep.CLOSE) {
            closeRound();
        }
        if (request.step().isReserving()) {
            return request.sumResponses(executedLots).stream()
                    .map(lot -> lot.withWatts(ReliefLot.findWatts(request.lots(), lot.rowId())))
                    .flatMap(lot -> mergeReservations(request, lot))
                    .toList();
        }
        // A recall also returns the allowance that no child held.
        return request.step() == ReliefStep.RECALL ? request.lots() : request.sumResponses(executedLots);
    }

    private void invalidateLockedRows() {
        for (long rowId : lockedRowIds) {
            int row = horizon.findTradingRow(rowId);
            if (row >= 0) {
                clearing.requestRow(row);
                clearing.requestRow(Horizon.toOppositeRow(row));
            }
        }
    }

    private void closeRound() {
        invalidateLockedRows();
        int[] rows = lockedRowIds.stream()
                .mapToInt(horizon::findTradingRow)
                .filter(row -> row >= 0)
                .toArray();
        lockedRowIds.clear();
        for (int row : rows) {
            clearing.serveCurtailments(row);
            clearing.serveCurtailments(Horizon.toOppositeRow(row));
        }
        exhaustedRowIds.clear();
        removeClosedParticipants();
        quotes.invalidate();
    }

    void readOrWriteFields(Codec codec) {
        quotes.readOrWriteFields(codec, clearing.getChildren());
        for (String childId :
                codec.readOrWriteList(List.copyOf(participantsById.keySet()), "", codec::readOrWriteField)) {
            addParticipant(childId).readOrWriteFields(codec);
        }
        lockedRowIds = codec.readOrWriteList(lockedRowIds, 0L, rowId -> codec.readOrWriteField((long) rowId));
        recalling = codec.readOrWriteField(recalling);
        deadlineMillis = codec.readOrWriteField(deadlineMillis);
        if (codec.hasFieldsOf(3)) {
            barrier.readOrWriteFields(codec);
            exhaustedRowIds = codec.readOrWriteList(exhaustedRowIds, 0L, rowId -> codec.readOrWriteField((long) rowId));
        }
    }
}
