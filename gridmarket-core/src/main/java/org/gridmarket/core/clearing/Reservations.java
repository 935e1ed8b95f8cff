package org.gridmarket.core.clearing;

import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.state.Codec;

/**
 * Rebuilds a parent's allowances from committed flows, where the two disagree after lost entries.
 *
 * <p>A child reports its committed flow as its floor, whatever it holds. The parent counts that flow against its capacity at once,
 * grants it from unsold headroom or its own parent's, and curtails the excess as for a derating. The {@link CurtailmentPlanner} cuts the
 * flow that had no allowance first.
 */
final class Reservations {

    private final AllowanceState allowanceState;
    private final Clearing clearing;

    /** The real time at which a child last began to report flow above its allowance. */
    private long reportMillis;

    Reservations(AllowanceState allowanceState, Clearing clearing) {
        this.allowanceState = allowanceState;
        this.clearing = clearing;
    }

    /** Returns the sum of the children's allowances, each raised to the child's committed flow. */
    long sumReservedWatts(int row) {
        long watts = 0;
        for (Child child : clearing.getChildren()) {
            watts += Math.max(child.getAllowance(row), child.getCommittedWatts(row));
        }
        return watts;
    }

    /** Notes a summary with flow above the child's allowance, which {@code isNew} if the last one had none in that row. */
    void receiveUnreservedFlow(boolean isNew) {
        allowanceState.getCapacity().requestCheck();
        if (isNew) {
            reportMillis = allowanceState.getHorizon().getClock().getRealMillis();
        }
    }

    /** Returns whether every child has reported since. Until then, a sibling may have lost the cancel of a fill that relies on that flow. */
    boolean canCurtailUnreservedFlow() {
        for (Child child : clearing.getChildren()) {
            Link link = child.getLink();
            if (!link.isSynchronized() || (link.hasReceived() && !link.hasAnsweredSince(reportMillis))) {
                return false;
            }
        }
        return true;
    }

    void readOrWriteFields(Codec codec) {
        if (codec.hasFieldsOf(4)) {
            reportMillis = codec.readOrWriteField(reportMillis);
        }
    }
}
