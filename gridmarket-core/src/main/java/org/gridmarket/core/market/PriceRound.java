package org.gridmarket.core.market;

import java.util.Arrays;
import java.util.function.Predicate;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.book.Feeder;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.ShardClock;
import org.gridmarket.core.time.TickPace;

/**
 * The periodic work of a shard's markets. A tick runs the reviews that are due, then sends summaries upward and signals
 * downward. Commands wait for it, so the work that reads whole books is spread in two ways:
 *
 * <ul>
 *   <li>Reviews fall due in all markets at once, and are delayed by the market's index.
 *   <li>The interval between ticks is cut into <i>phases</i>, and each feeder belongs to one. A shard with traffic runs
 *       the reviews and scans of a phase when it ends. The tick runs the phases that are left.
 * </ul>
 *
 * <p>While the shard {@linkplain TickPace defers} work, a tick visits only the parents, and records the feeders' quotes. A feeder has one
 * <i>turn</i> a second instead, in its phase, or one in each tick interval if it is urgent and the prompt budget lasts.
 */
final class PriceRound {
    private static final int PHASE_COUNT = 10;
    private static final int PHASE_MILLIS = ShardClock.TICK_MILLIS / PHASE_COUNT;
    private static final int UNDELAYED_REVIEW_COUNT = 16;
    private static final int REVIEW_INTERVAL_MILLIS = 80;

    private final ShardContext context;
    private final ShardClock clock;
    private final MarketRegistry markets;
    private final DeviceRegistry devices;
    private final RetiredFeeders retiredFeeders;
    private int finishedPhaseCount;
    private long lastTickMarketMillis;

    /** The feeder at which the visits start. It changes each time, so that all get a share of the budget. */
    private int rotation;

    PriceRound(ShardContext context, MarketRegistry markets) {
        this.context = context;
        this.markets = markets;
        clock = context.clock;
        devices = new DeviceRegistry(markets);
        retiredFeeders = new RetiredFeeders(context, markets);
    }

    void runTick() {
        long elapsedMillis = clock.getMarketMillis() - lastTickMarketMillis;
        lastTickMarketMillis = clock.getMarketMillis();
        long budgetMillis = context.pace.computeBudgetMillis(elapsedMillis, clock.getQuoteAgeMillis());
        clock.issueQuoteVersion();
        context.pace.startTick(markets.listParentsFirst().length - markets.getParentCount());
        if (elapsedMillis == 0) {
            reviewWithoutDelay();
        }
        Market[] parentsFirst = markets.listParentsFirst();
        for (int index = 0; index < markets.getParentCount(); index++) {
            reviewIfDue(index);
        }
        for (Market market : parentsFirst) {
            market.refreshPrices();
        }
        startPhases(PHASE_COUNT, budgetMillis);
        int visitedCount = parentsFirst.length;
        if (context.pace.isDeferring()) {
            visitedCount = markets.getParentCount();
            runTurns(PHASE_COUNT, clock.getQuoteVersion() - 1);
        }
        for (int index = visitedCount; index < parentsFirst.length; index++) {
            parentsFirst[index].answerSupplyRound();
            parentsFirst[index].sendHeartbeat();
        }
        for (int position = visitedCount - 1; position >= 0; position--) {
            int index = toIndex(position);
            Market market = parentsFirst[index];
            if (needsVisit(index, Feeder::canBuildCurves)) {
                answerReliefRequest(market);
                market.report();
            } else {
                market.sendHeartbeat();
            }
        }
        SwitchMeters.updateMeters(markets);
        SwitchReservations.lowerReservations(markets);
        for (int position = 0; position < visitedCount; position++) {
            int index = toIndex(position);
            Market market = parentsFirst[index];
            if (needsVisit(index, Feeder::canServeQueue)) {
                answerReliefRequest(market);
                market.allocate();
            }
        }
        for (int index = visitedCount; index < parentsFirst.length; index++) {
            parentsFirst[index].recordQuote();
        }
        JointCurtailment.curtailSlots(markets);
        FeederSwitches.pauseRelief(markets);
        finishedPhaseCount = 0;
        int feederCount = parentsFirst.length - markets.getParentCount();
        if (feederCount > 0) {
            // No other work waits for this, so one feeder in each tick is enough.
            int index = markets.getParentCount() + Math.floorMod(clock.getQuoteVersion(), feederCount);
            devices.archiveRemovedDevices(parentsFirst[index]);
        }
        for (Market market : parentsFirst) {
            retiredFeeders.advanceRetirement(market);
        }
    }

    private boolean needsVisit(int index, Predicate<Feeder> canStartScan) {
        Market market = markets.listParentsFirst()[index];
        return market.isAwake() || (isInPhases(index, PHASE_COUNT) && market.canScan(canStartScan));
    }

    /** Runs the turns of the unfinished phases before {@code endPhase}, in the interval that {@code tick} has started. */
    private void runTurns(int endPhase, long tick) {
        Market[] parentsFirst = markets.listParentsFirst();
        for (int position = markets.getParentCount(); position < parentsFirst.length; position++) {
            int index = toIndex(position);
            Market market = parentsFirst[index];
            if (isInPhases(index, endPhase)
                    && (TickPace.isTurn(index / PHASE_COUNT, tick)
                            || ((market.isUrgent() || market.canScan(Feeder::canStartPromptScan))
                                    && market.tryChargePromptTurn()))) {
                market.fetchSignal();
                if (market.isAwake() || market.canScan(PriceRound::canStartAnyScan)) {
                    answerReliefRequest(market);
                    market.takeTurn();
                }
            }
        }
    }

    private static boolean canStartAnyScan(Feeder feeder) {
        return feeder.canBuildCurves() || feeder.canServeQueue();
    }

    /**
     * Runs a step that has waited for a valid quote or has arrived in this tick, before the feeder can return or sell the allowance
     * that came with it.
     */
    private static void answerReliefRequest(Market market) {
        if (market.isFeeder() && market.getAllowanceState().getLink().hasReliefRequest()) {
            market.advanceRelief();
        }
    }

    /** Runs the phases that have ended since the last tick. The last phase always belongs to the next tick. */
    void runEndedPhases() {
        int endPhase = (int) Math.min(PHASE_COUNT - 1, clock.getQuoteAgeMillis() / PHASE_MILLIS);
        if (endPhase <= finishedPhaseCount || !clock.isCurrentQuoteValid()) {
            return;
        }
        startPhases(endPhase, (long) endPhase * PHASE_MILLIS);
        if (context.pace.isDeferring()) {
            runTurns(endPhase, clock.getQuoteVersion());
        } else {
            runScans(endPhase);
        }
        finishedPhaseCount = endPhase;
    }

    private void runScans(int endPhase) {
        Market[] parentsFirst = markets.listParentsFirst();
        for (int position = markets.getParentCount(); position < parentsFirst.length; position++) {
            int index = toIndex(position);
            if (isInPhases(index, endPhase) && parentsFirst[index].canScan(PriceRound::canStartAnyScan)) {
                parentsFirst[index].runScans();
            }
        }
    }

    /** Prepares the unfinished phases before {@code endPhase}, which end {@code endMillis} after the last tick. */
    private void startPhases(int endPhase, long endMillis) {
        int marketCount = markets.listParentsFirst().length;
        long elapsedMillis = endMillis - (long) finishedPhaseCount * PHASE_MILLIS;
        context.scratch.renewBudgets(marketCount, elapsedMillis);
        context.pace.getPromptBudget().renew(elapsedMillis);
        rotation = Math.floorMod(
                Hashing.combine(0, clock.getSteadyMillis()), Math.max(1, marketCount - markets.getParentCount()));
        for (int index = markets.getParentCount(); index < marketCount; index++) {
            if (isInPhases(index, endPhase)) {
                reviewIfDue(index);
            }
        }
    }

    /** Siblings are adjacent and get their work at once, so they belong to different phases. */
    private boolean isInPhases(int index, int endPhase) {
        return index % PHASE_COUNT >= finishedPhaseCount && index % PHASE_COUNT < endPhase;
    }

    /** Maps a position in the order of visits to the market's index. */
    private int toIndex(int position) {
        if (position < markets.getParentCount()) {
            return position;
        }
        int excess = position + rotation - markets.listParentsFirst().length;
        return excess < 0 ? position + rotation : markets.getParentCount() + excess;
    }

    private void reviewIfDue(int index) {
        Market market = markets.listParentsFirst()[index];
        long nowMillis = clock.getMarketMillis();
        if (market.getNextReviewMillis() <= nowMillis && computeReviewMillis(index) <= nowMillis) {
            market.review();
        }
    }

    /** Runs some of the reviews that are due. Their delays would never end while market time stands still. */
    private void reviewWithoutDelay() {
        Arrays.stream(markets.listParentsFirst())
                .filter(market -> market.getNextReviewMillis() <= clock.getMarketMillis())
                .limit(UNDELAYED_REVIEW_COUNT)
                .forEach(Market::review);
    }

    /** The last review is at most half of the gate late, however many markets there are. */
    private long computeReviewMillis(int index) {
        Market[] parentsFirst = markets.listParentsFirst();
        long maxDelayMillis = context.rules.get(Parameter.GATE_SECONDS) * 1000L / 2;
        long delayMillis = Math.min(
                Math.max(0L, index - UNDELAYED_REVIEW_COUNT) * REVIEW_INTERVAL_MILLIS,
                index * maxDelayMillis / parentsFirst.length);
        return parentsFirst[index].getNextReviewMillis() + delayMillis;
    }

    /** Returns the earliest market time, from now on, at which a tick has work. */
    long findIdleUntilMillis() {
        Market[] parentsFirst = markets.listParentsFirst();
        long nowMillis = clock.getMarketMillis();
        long idleUntilMillis = Long.MAX_VALUE;
        for (int index = 0; index < parentsFirst.length && idleUntilMillis > nowMillis; index++) {
            idleUntilMillis = Math.min(idleUntilMillis, parentsFirst[index].getIdleUntilMillis());
            idleUntilMillis = Math.min(idleUntilMillis, computeReviewMillis(index));
        }
        return Math.max(idleUntilMillis, nowMillis);
    }

    void readOrWriteFields(Codec codec) {
        finishedPhaseCount = codec.readOrWriteField(finishedPhaseCount);
        lastTickMarketMillis = codec.readOrWriteField(lastTickMarketMillis);
        context.scratch.readOrWriteFields(codec);
        context.pace.readOrWriteFields(codec);
    }
}
