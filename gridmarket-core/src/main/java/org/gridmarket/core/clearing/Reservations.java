package org.gridmarket.core.clearing;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.gridmarket.core.allowance.Boundary;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * Rebuilds a parent's allowances from committed flows, where the two disagree after lost entries or an upgrade.
 *
 * <p>A child reports its committed flow as its floor, whatever it holds. The parent counts that flow against its capacity at once,
 * grants it from unsold headroom or its own parent's, and curtails the excess as for a derating. The {@link CurtailmentPlanner} cuts the
 * flow that had no allowance first.
 */
final class Reservations {
    /** With less headroom in both rows together, pledges in both would unwind too slowly or never. */
    private static final int MIN_UNWIND_WATTS = 1000;

    private final Boundary boundary;
    private final Clearing clearing;
    private final CurveSums sums;

    /** The real time at which a child last began to report flow above its allowance. */
    private long reportMillis;

    Reservations(Boundary boundary, Clearing clearing, CurveSums sums) {
        this.boundary = boundary;
        this.clearing = clearing;
        this.sums = sums;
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
        boundary.getCapacity().requestCheck();
        if (isNew) {
            reportMillis = boundary.getHorizon().getClock().getRealMillis();
        }
    }

    /** Returns whether every child has reported since. Until then, a sibling may have lost the cancel of a fill that relies on that flow. */
    boolean canCurtailUnreservedFlow() {
        for (Child child : clearing.getChildren()) {
            Link link = child.getLink();
            if (!link.isSynchronized() || !link.hasAnsweredSince(reportMillis)) {
                return false;
            }
        }
        return true;
    }

    /**
     * Ends two-sided netting in the slot of {@code row} if curtailments in both rows wait for each other. Every first step would exceed
     * a limit, so the row that needs less above its capacity is reserved without netting.
     */
    void resolveTwoSidedSlot(int row) {
        int oppositeRow = Horizon.toOppositeRow(row);
        if (sums.get(row, Summary.REQUIRED) > 0
                && sums.get(oppositeRow, Summary.REQUIRED) > 0
                && clearing.getPledges().isTwoSided(row)
                && IntStream.of(row, oppositeRow)
                                .mapToLong(this::computeHeadroomWatts)
                                .sum()
                        < MIN_UNWIND_WATTS) {
            clearing.getPledges()
                    .returnAllPledges(
                            computeGrossExcessWatts(row) <= computeGrossExcessWatts(oppositeRow) ? row : oppositeRow);
            boundary.getCapacity().requestCheck();
        }
    }

    private long computeHeadroomWatts(int row) {
        long limit = boundary.getUnwindLimit(row, clearing.isDrained(row));
        return limit - sums.get(row, Summary.FLOOR) + sums.get(row, Summary.REQUIRED);
    }

    private long computeGrossExcessWatts(int row) {
        return Arrays.stream(clearing.getChildren())
                        .mapToLong(child -> Math.max(0, child.getCommittedWatts(row)))
                        .sum()
                - boundary.getSafeLimit(row);
    }

    void transfer(Codec codec) {
        if (codec.getVersion() > 3) {
            reportMillis = codec.transfer(reportMillis);
        }
    }
}
