package org.gridmarket.core.market;

import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.Capacity;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.RecoveryPhase;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.clearing.Clearing;
import org.gridmarket.core.time.Horizon;

/**
 * Returns a market to trading after its shard lost committed entries, by a restore or a forced recovery.
 *
 * <p>A parent first waits to be told of every child, because the lost entries may have added one. The market then learns the granted
 * and released totals from its parent and every child. Its summaries report its committed flow, which its parent reserves or
 * curtails as in any derating. It resumes only after its parent has: if both lost the same release, only an ancestor can see that
 * the headroom is now held twice. It also waits until every descendant has reported, whose grants it may have lost.
 */
final class MarketRecovery {
    private MarketRecovery() {}

    static void beginRecovery(Market market) {
        market.prepareForChange();
        if (market.isDetached()) {
            market.getOperatorState().skipVersions(market.getAllowanceState().getCapacity());
            return;
        }
        market.mayLackChildren = market.isOpen() && !market.isFeeder();
        market.listLinks().forEach(Link::beginRecovery);
        market.getAllowanceState().getCapacity().skipForecastVersions();
        market.getOperatorState().skipVersions(market.getAllowanceState().getCapacity());
        if (!market.isFeeder()) {
            market.getCorrections().beginRecovery();
        }
        enterPhase(market, RecoveryPhase.SYNCHRONIZING);
    }

    /** Runs on each tick of a recovering market, just before it sends its summary. */
    static void continueRecovery(Market market) {
        AllowanceState allowanceState = market.getAllowanceState();
        List<Link> links = market.listLinks();
        for (Link link : links) {
            if (!link.isRecovering()) {
                // The child has joined during the recovery, and may already hold an allowance.
                link.beginRecovery();
                enterPhase(market, RecoveryPhase.SYNCHRONIZING);
            }
        }
        if (market.mayLackChildren || !links.stream().allMatch(Link::isSynchronized)) {
            return;
        }
        if (allowanceState.getRecoveryPhase() == RecoveryPhase.SYNCHRONIZING) {
            // The children's totals can exceed a capacity that has not fallen, if the lost entries had raised it.
            allowanceState.getCapacity().requestCheck();
            enterPhase(market, RecoveryPhase.RECONCILING);
        } else if (!allowanceState.getLink().isPeerRecovering()
                && !(market.getAllocator() instanceof Clearing clearing && clearing.hasUnreportedFlow())
                && isWithinSafeLimits(market)) {
            links.forEach(Link::finishRecovery);
            enterPhase(market, RecoveryPhase.NONE);
        }
    }

    /** Tells the parent whether this market or a descendant awaits a confirmation. */
    static void reportUnconfirmed(Market market) {
        AllowanceState allowanceState = market.getAllowanceState();
        int value = allowanceState.getUnconfirmedEpoch() != 0
                ? Summary.Header.UNCONFIRMED_SELF
                : market.getAllocator() instanceof Clearing clearing && clearing.hasUnconfirmedBelow() ? 1 : 0;
        if (allowanceState.getLink().reportUnconfirmed(value)) {
            market.getAllocator().recomputeAllSlots();
        }
    }

    private static void enterPhase(Market market, RecoveryPhase phase) {
        market.getAllowanceState().setRecoveryPhase(phase);
        market.getAllocator().recomputeAllSlots();
    }

    private static boolean isWithinSafeLimits(Market market) {
        Horizon horizon = market.getAllowanceState().getHorizon();
        return IntStream.range(horizon.getFirstTradingRow(), horizon.getRowCount())
                .allMatch(row -> market.getAllocator().getExposure(row)
                                <= market.getAllowanceState().getAllowance(row)
                        && (market.computeExcessWatts(row) <= 0 || awaitsSwitch(market, row)));
    }

    /** Such an excess ends only with the switch, and an abandoned switch ends only after the recovery. */
    private static boolean awaitsSwitch(Market market, int row) {
        Capacity capacity = market.getAllowanceState().getCapacity();
        return market.getSwitches().hasExcessFills(row, capacity)
                || market.getSwitches().hasExcessFills(Horizon.toOppositeRow(row), capacity);
    }
}
