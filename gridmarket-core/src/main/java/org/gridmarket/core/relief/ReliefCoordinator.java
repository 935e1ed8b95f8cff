package org.gridmarket.core.relief;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.Allocator;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.ReliefCall;
import org.gridmarket.core.allowance.ReliefLot;
import org.gridmarket.core.allowance.ReliefMessage;
import org.gridmarket.core.allowance.ReliefQuote;
import org.gridmarket.core.allowance.ReliefStep;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;
import org.gridmarket.core.time.ShardClock;
import org.gridmarket.core.time.TickPace;

/**
 * One market's part in relief rounds. It runs a round when its own limit binds and a bid below it meets an ask, and
 * executes the {@linkplain ReliefStep steps} that its parent requests. It takes part in one round at a time.
 *
 * <p>Both sides of a round trade the same power at the same price, so no other order's price moves.
 * Allowance moves as ordinary grants and releases, so no limit depends on a round's completion.
 *
 * <p>A market with committed offers or bids cannot tell whether a seller has filled, so it waits for the outcome without a
 * timeout. Its orders can change meanwhile.
 */
public final class ReliefCoordinator {
    private static final int MAX_ROUNDS_PER_TICK = 16;
    private static final int MIN_RETRY_DELAY_MILLIS = 500;
    private static final int BUSY_RETRY_DELAY_MILLIS = 4000;
    private static final int MAX_RETRY_DELAY_MILLIS = 64_000;
    /** The time for new curves to arrive after a {@link DemandShift}. */
    private static final int CURVE_DELAY_MILLIS = 1000;

    /** It outlasts a supply round, for which a switch waits too. */
    private static final int PAUSE_MILLIS = 2000;

    /** How long a market without commitments waits for its parent's next step before it leaves the round. */
    private static final int ROUND_TIMEOUT_MILLIS = 10_000;

    private final AllowanceState allowanceState;
    private final Horizon horizon;
    private final ShardClock clock;
    private final TickPace pace;
    private final Allocator allocator;
    private final ReliefExecutor executor;
    private final ReliefPlanner planner;

    /** The running or latest step. */
    private ReliefCall request = ReliefCall.NONE;

    private boolean running;
    /** The real time at which the parent's open round times out. */
    private long dueMillis;

    /** The congested direction of the latest own round. */
    private Direction direction = Direction.IMPORT;

    /**
     * By direction, the inputs of its last round. A round without a trade is repeated on the same inputs with exponential backoff. Each
     * round can move the netting to its own direction, which changes the inputs of the next.
     */
    private final long[] inputHashes = new long[Direction.BOTH.size()];

    /** The real time from which such a round may be repeated, or 0 after a trade. */
    private long retryMillis;

    private int retryDelayMillis;

    /** No own round starts before this real time. */
    private long curvesDueMillis;

    /** Until this real time the market starts no round and quotes nothing to its parent. */
    private long pauseEndMillis;

    private int roundCountInTick;
    private boolean hasCrossedQuotes;

    public ReliefCoordinator(
            AllowanceState allowanceState, Allocator allocator, ReliefExecutor executor, TickPace pace) {
        this.pace = pace;
        this.allowanceState = allowanceState;
        this.allocator = allocator;
        this.executor = executor;
        horizon = allowanceState.getHorizon();
        clock = horizon.getClock();
        planner = new ReliefPlanner(allowanceState);
    }

    /** Renews the tick's limit on rounds, and returns whether the tick must call {@link #advanceRounds}. */
    public boolean startTick() {
        roundCountInTick = 0;
        return isBusy()
                || executor.hasQuotes()
                || !listConfirmedRowIds()
                        .equals(allowanceState.getLink().getOutgoingRelief().offeredRowIds());
    }

    public boolean hasOutdatedQuotes() {
        return executor.hasOutdatedQuotes();
    }

    /** Returns whether the market takes part in a round, or has been asked to. */
    public boolean isInRound() {
        return running || isRoundOpen() || allowanceState.getLink().hasReliefRequest();
    }

    /** Lets the running round end, and joins no other for {@link #PAUSE_MILLIS}. */
    public void pauseRounds() {
        pauseEndMillis = clock.getRealMillis() + PAUSE_MILLIS;
    }

    private boolean isPaused() {
        return clock.getRealMillis() < pauseEndMillis;
    }

    private boolean isBusy() {
        return isInRound() || isPaused() || hasCrossedQuotes || hasOutdatedQuotes();
    }

    /**
     * Runs steps until one waits for another market, and writes the message for the parent.
     *
     * @return whether the next tick has work in this market
     */
    public boolean advanceRounds() {
        executor.checkTimeout();
        boolean finishedStep = false;
        while (clock.isCurrentQuoteValid() && (running || startNextStep())) {
            List<ReliefLot> executedLots = executor.pollResult(request);
            if (executedLots == null) {
                break;
            }
            finishedStep = true;
            running = false;
            if (request.depth() == allowanceState.getDepth()) {
                continueOwnRound(executedLots);
            } else {
                respondToParent(executedLots);
            }
        }
        return finishedStep || isBusy();
    }

    private boolean isRoundOpen() {
        return request.step() != ReliefStep.CLOSE;
    }

    /** Returns whether the round's commitments are complete here, so that a sale may rely on them. */
    private boolean isPrepared() {
        return (request.step().isCommitting() || request.step() == ReliefStep.SELL) && executor.hasCommitments();
    }

    /** An end of the link that has lost entries may have lost the round, and would then never close it. */
    private boolean isLinkRecovering() {
        return allowanceState.getLink().isRecovering()
                || allowanceState.getLink().isPeerRecovering();
    }

    private boolean startNextStep() {
        if (allowanceState.getLink().hasReliefRequest()) {
            startStep(allowanceState.getLink().getIncomingRelief().call());
        } else if (!isRoundOpen()) {
            List<ReliefQuote> refreshedQuotes = executor.refreshQuotes();
            List<ReliefQuote> quotes = isPaused() ? List.of() : refreshedQuotes;
            // With both directions in one round, an order could count as a seller and as a buyer.
            List<ReliefLot> oppositeLots = selectLots(quotes, direction.getOpposite());
            List<ReliefLot> sameLots = selectLots(quotes, direction);
            Direction nextDirection = oppositeLots.isEmpty() ? direction : direction.getOpposite();
            List<ReliefLot> lots = oppositeLots.isEmpty() ? sameLots : oppositeLots;
            hasCrossedQuotes = !lots.isEmpty();
            // Rounds alternate between the directions, so the inputs of both decide whether one is a repeat.
            long inputHash = hashInputs(quotes, oppositeLots) + hashInputs(quotes, sameLots);
            boolean repeated = retryMillis != 0 && inputHash == inputHashes[nextDirection.getIndex()];
            boolean due = clock.getRealMillis() >= retryMillis;
            if (hasCrossedQuotes
                    && executor.hasCompleteQuotes()
                    && (due || !repeated)
                    && !isDeferred()
                    && roundCountInTick < MAX_ROUNDS_PER_TICK
                    && clock.getRealMillis() >= curvesDueMillis) {
                inputHashes[nextDirection.getIndex()] = inputHash;
                retryDelayMillis =
                        repeated ? Math.min(MAX_RETRY_DELAY_MILLIS, 2 * retryDelayMillis) : MIN_RETRY_DELAY_MILLIS;
                roundCountInTick++;
                direction = nextDirection;
                startStep(planner.startRound(allowanceState.getDepth(), lots, quotes));
            } else {
                publishQuotes(quotes);
            }
        } else if ((clock.getRealMillis() >= dueMillis && !isPrepared()) || isLinkRecovering()) {
            startStep(new ReliefCall(0, ReliefStep.CLOSE, allowanceState.getDepth(), List.of()));
        }
        return running;
    }

    /** Under load the inputs always differ, so a round without a trade delays the next one whatever they are. */
    private boolean isDeferred() {
        return pace.isDeferring()
                && retryMillis != 0
                && clock.getRealMillis() < retryMillis - retryDelayMillis + BUSY_RETRY_DELAY_MILLIS;
    }

    /** A lot follows the excess, which drifts, so only its order of magnitude counts. */
    private static long hashInputs(List<ReliefQuote> quotes, List<ReliefLot> lots) {
        long hash = 0;
        for (ReliefQuote quote : quotes) {
            long watts = ReliefLot.findWatts(lots, quote.rowId());
            if (watts > 0) {
                for (long value : new long[] {
                    quote.rowId(),
                    quote.askCost(),
                    quote.askWatts(),
                    quote.bidCost(),
                    quote.bidWatts(),
                    Long.highestOneBit(watts)
                }) {
                    hash = Hashing.combine(hash, value);
                }
            }
        }
        for (ReliefLot lot : lots) {
            hash = Hashing.combine(hash, Long.highestOneBit(lot.bidLimits().fittingWatts()));
            hash = Hashing.combine(hash, Long.highestOneBit(lot.bidLimits().startedWatts()));
        }
        return hash;
    }

    private void startStep(ReliefCall newRequest) {
        request = newRequest;
        running = true;
        executor.startStep(newRequest);
    }

    private List<ReliefLot> selectLots(List<ReliefQuote> quotes, Direction congestedDirection) {
        List<ReliefLot> lots = new ArrayList<>();
        for (ReliefQuote quote : quotes) {
            int row = horizon.findTradingRow(quote.rowId());
            if (row >= 0
                    && Horizon.toDirection(row) == congestedDirection
                    && quote.isCrossed()
                    && allowanceState.allowsRelief(row, allocator)) {
                long excessWatts = executor.getExcessWatts(row);
                if (excessWatts > 0
                        && allocator.getExposure(row)
                                <= allowanceState.getCapacity().getWatts(row)) {
                    long watts = Math.max(ReliefLot.MIN_WATTS, excessWatts);
                    lots.add(new ReliefLot(quote.rowId(), quote.bidCost(), allowanceState.getEnergyPrice(row), watts)
                            .withBidLimits(executor.getBidLimits(row)));
                }
            }
        }
        return lots;
    }

    /** The parent sees only the power that this market's capacity can carry. */
    private void publishQuotes(List<ReliefQuote> quotes) {
        List<ReliefQuote> publishedQuotes = new ArrayList<>();
        for (ReliefQuote quote : quotes) {
            int row = horizon.findTradingRow(quote.rowId());
            if (row >= 0 && allowanceState.isAncestorBinding(row) && allowanceState.allowsRelief(row, allocator)) {
                publishedQuotes.add(quote.limitWatts(getSpareWatts(Horizon.toOppositeRow(row)), getSpareWatts(row)));
            }
        }
        Link link = allowanceState.getLink();
        link.setOutgoingRelief(
                new ReliefMessage(link.getOutgoingRelief().call(), publishedQuotes, listConfirmedRowIds()));
    }

    /** Returns the announced rows for which the parent need not wait. An announcement can overtake the signal that a limit binds. */
    private List<Long> listConfirmedRowIds() {
        List<Long> rowIds = allowanceState.getLink().getIncomingRelief().offeredRowIds();
        if (rowIds.isEmpty() || !executor.hasCompleteQuotes()) {
            return List.of();
        }
        return rowIds.stream()
                .filter(rowId -> {
                    int row = horizon.findTradingRow(rowId);
                    return row < 0 || allowanceState.isAncestorBinding(row);
                })
                .toList();
    }

    private long getSpareWatts(int row) {
        long watts = (long) allowanceState.getCapacity().getWatts(row) - allocator.getPosition(row);
        return watts < ReliefLot.MIN_WATTS ? 0 : watts;
    }

    private void continueOwnRound(List<ReliefLot> executedLots) {
        switch (request.step()) {
            case ASK, BID, COMMIT_ASK, COMMIT_BID -> {
                ReliefCall next = planner.planNextStep(request, executedLots);
                if (next.step() == ReliefStep.COMMIT_ASK) {
                    next = next.withLots(
                            next.step(),
                            next.lots().stream()
                                    .map(lot -> lot.withMinWatts(IntegerMath.saturate(lot.watts())))
                                    .toList());
                }
                startStep(next.step() == ReliefStep.SELL && executor.tradesInOneInput() ? next.withMovedLoad() : next);
            }
            case SELL -> startStep(request.withLots(ReliefStep.BUY, executedLots));
            case BUY -> {
                retryMillis = executedLots.isEmpty() ? clock.getRealMillis() + retryDelayMillis : 0;
                curvesDueMillis = planner.hasMovedDemand() ? clock.getRealMillis() + CURVE_DELAY_MILLIS : 0;
                startStep(request.withLots(
                        ReliefStep.CLOSE,
                        request.lots().stream()
                                .filter(lot -> ReliefLot.findWatts(executedLots, lot.rowId()) == lot.watts())
                                .toList()));
            }
            case RECALL, CLOSE -> {}
        }
    }

    private void respondToParent(List<ReliefLot> executedLots) {
        List<ReliefLot> releasedLots = switch (request.step()) {
            case RECALL, SELL -> executedLots;
            case BUY -> ReliefLot.subtractLots(request.lots(), executedLots);
            case ASK, BID, COMMIT_ASK, COMMIT_BID, CLOSE -> List.of();
        };
        for (ReliefLot lot : releasedLots) {
            int congestedRow = horizon.findTradingRow(lot.rowId());
            if (congestedRow >= 0) {
                int row = request.step() == ReliefStep.RECALL ? Horizon.toOppositeRow(congestedRow) : congestedRow;
                if (request.step() == ReliefStep.SELL) {
                    lowerReportedDemand(row, lot.watts());
                }
                // The round nets in the congested row, so a pledge in the opposite one would be of no use.
                long minWatts =
                        Math.max(allocator.getExposure(row), request.step() == ReliefStep.RECALL ? 0 : Long.MIN_VALUE);
                allowanceState.releaseDownTo(row, Math.max(minWatts, allowanceState.getAllowance(row) - lot.watts()));
                allocator.invalidate(row);
            }
        }
        if (request.step() == ReliefStep.COMMIT_ASK) {
            reserveCapacity(ReliefLot.sumParts(request.lots(), executedLots));
        }
        Link link = allowanceState.getLink();
        link.setOutgoingRelief(link.getOutgoingRelief().withCall(request.withLots(request.step(), executedLots)));
        dueMillis = clock.getRealMillis() + ROUND_TIMEOUT_MILLIS;
    }

    /** Returns the allowance with which other orders could take the capacity that the committed {@code offers} need. */
    private void reserveCapacity(List<ReliefLot> offers) {
        for (ReliefLot offer : offers) {
            int row = Horizon.toOppositeRow(horizon.findTradingRow(offer.rowId()));
            allowanceState.releaseDownTo(
                    row,
                    Math.max(
                            allocator.getExposure(row),
                            allowanceState.getCapacity().getWatts(row) - offer.watts()));
            allocator.invalidate(row);
        }
    }

    /** The next round can start before the curves are rebuilt, and must not buy relief for the same excess again. */
    private void lowerReportedDemand(int row, long watts) {
        Link link = allowanceState.getLink();
        for (int column = Summary.RENT_POINTS; column <= Summary.FLOOR; column++) {
            link.setOutgoing(row, column, IntegerMath.saturate(link.getOutgoing(row, column) - watts));
        }
        link.setOutgoing(row, Summary.POSITION, IntegerMath.saturate(link.getOutgoing(row, Summary.POSITION) - watts));
    }

    public void readOrWriteFields(Codec codec) {
        request = request.readOrWriteFields(codec);
        running = codec.readOrWriteField(running);
        dueMillis = codec.readOrWriteField(dueMillis);
        direction = Direction.values()[codec.readOrWriteField(direction.ordinal())];
        inputHashes[0] = codec.readOrWriteField(inputHashes[0]);
        inputHashes[1] = codec.hasFieldsOf(4) ? codec.readOrWriteField(inputHashes[1]) : inputHashes[0];
        retryDelayMillis = codec.readOrWriteField(retryDelayMillis);
        roundCountInTick = codec.readOrWriteField(roundCountInTick);
        hasCrossedQuotes = codec.readOrWriteField(hasCrossedQuotes);
        if (codec.hasFieldsOf(3)) {
            planner.readOrWriteFields(codec);
            retryMillis = codec.readOrWriteField(retryMillis);
            curvesDueMillis = codec.readOrWriteField(curvesDueMillis);
        }
        if (codec.hasFieldsOf(5)) {
            pauseEndMillis = codec.readOrWriteField(pauseEndMillis);
        }
    }
}
