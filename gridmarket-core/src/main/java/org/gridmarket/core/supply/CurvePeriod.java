package org.gridmarket.core.supply;

import static org.gridmarket.core.allowance.SupplyCurves.WHOLE_SHARE;

import java.util.List;
import org.gridmarket.core.allowance.BalancingRound;
import org.gridmarket.core.allowance.PeriodReport.Account;
import org.gridmarket.core.allowance.SupplyCurves;
import org.gridmarket.core.state.Codec;

/** A root's record of one of the {@link org.gridmarket.core.allowance.CurvePeriods}, from which it computes the cost of its trades. */
final class CurvePeriod {
    private final long id;
    private final long epochSlot;
    private SupplyCurves curves = SupplyCurves.EMPTY;

    /** The slot's marks in the latest round. */
    private boolean republished;

    private boolean measuring;

    /** The announced import at the period's start. */
    private long announcedStartWh;

    /** What the energy that was traded before minor shifts of the edges has cost more than it does on {@link #curves}. */
    private long shiftAmount;

    CurvePeriod(long id, long epochSlot) {
        this.id = id;
        this.epochSlot = epochSlot;
    }

    long getId() {
        return id;
    }

    /** A period ends with its curve, and when a round has measured the import on a new curve. */
    boolean isEndedBy(SupplyCurves newCurves, BalancingRound round) {
        return !newCurves.hasSimilarSteps(curves, epochSlot, round.importsWh().get(epochSlot))
                || (republished && !round.isRepublished(epochSlot))
                || (measuring && !round.isSuspended(epochSlot));
    }

    /** Adopts the first curves and round, or later ones that do not end the period. */
    void applySignal(SupplyCurves newCurves, BalancingRound round) {
        republished = round.isRepublished(epochSlot);
        measuring = republished && round.isSuspended(epochSlot);
        if (newCurves.hasSameSteps(curves, epochSlot)) {
            return;
        }
        long announcedWh = round.importsWh().get(epochSlot);
        if (curves.countTranches(epochSlot) == 0) {
            announcedStartWh = announcedWh;
        } else {
            shiftAmount += curves.computeCost(epochSlot, WHOLE_SHARE, announcedStartWh, announcedWh)
                    - newCurves.computeCost(epochSlot, WHOLE_SHARE, announcedStartWh, announcedWh);
        }
        curves = newCurves.copySlot(epochSlot);
    }

    /**
     * Returns what the supplier lacks for the period, or 0 if the feeders' rounded edges explain the difference.
     *
     * @param accounts those of the slot, after the period has ended at every feeder
     */
    long computeCorrection(List<Account> accounts, int feederCount) {
        long priceRange = (long) curves.findPrice(epochSlot, WHOLE_SHARE, SupplyCurves.UNBOUNDED_WH)
                - curves.findPrice(epochSlot, WHOLE_SHARE, -SupplyCurves.UNBOUNDED_WH);
        long startWh = 0;
        for (Account account : accounts) {
            // Without an edge the payments are exact, and a new price does not end the period.
            if (account.periodId() == id && curves.countTranches(epochSlot) > 1) {
                long cost = curves.computeCost(epochSlot, WHOLE_SHARE, startWh, startWh + account.importWh());
                long amount = cost + shiftAmount - account.supplyAmount();
                return Math.abs(amount) > feederCount * priceRange ? amount : 0;
            }
            startWh += account.importWh();
        }
        return 0;
    }

    CurvePeriod transfer(Codec codec) {
        CurvePeriod result = new CurvePeriod(codec.transfer(id), codec.transfer(epochSlot));
        result.curves = curves.transfer(codec);
        result.republished = codec.transfer(republished);
        result.measuring = codec.transfer(measuring);
        result.announcedStartWh = codec.transfer(announcedStartWh);
        result.shiftAmount = codec.transfer(shiftAmount);
        return result;
    }
}
