package org.gridmarket.core.supply;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.CurvePeriods;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.PeriodReport;
import org.gridmarket.core.allowance.RecoveryPhase;
import org.gridmarket.core.allowance.SlotValues;
import org.gridmarket.core.allowance.Summary.Header;
import org.gridmarket.core.allowance.SupplyCurves;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.migration.LegacySlices;
import org.gridmarket.core.migration.supply.VersionTwoPayments;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.Posting;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * A root's postings between the supplier and the supply spread. The feeders pay the supplier what their devices pay, which exceeds the
 * merit-order cost where shards have traded in different tranches. The root
 * divides each slot into {@link CurvePeriods}, and settles each of them when the {@link PeriodReport} of every feeder has it.
 */
public final class ClosingCorrections {
    private final String marketId;
    private final AllowanceState allowanceState;
    private final Horizon horizon;
    private final Link link;
    private final Consumer<Posting> onPosting;
    private final Consumer<SettlementRow> onSettled;

    /** The unsettled periods of each slot that has had a tranche edge, oldest first. */
    private final NavigableMap<Long, List<CurvePeriod>> periodsByEpochSlot = new TreeMap<>();

    private long lastPeriodId = CurvePeriods.NO_PERIOD;

    /** By the start second of an open or retained slot, what the supplier got in addition to the feeders' payments. */
    private final NavigableMap<Long, Long> amountsBySlot = new TreeMap<>();

    private long totalAmount;

    /** @param onSettled receives each amount once, and not before its slot has closed */
    public ClosingCorrections(
            String marketId,
            AllowanceState allowanceState,
            Consumer<Posting> onPosting,
            Consumer<SettlementRow> onSettled) {
        this.marketId = marketId;
        this.allowanceState = allowanceState;
        this.onPosting = onPosting;
        this.onSettled = onSettled;
        horizon = allowanceState.getHorizon();
        link = allowanceState.getLink();
    }

    /** Must follow each update of the link's curves at a root that is no feeder. */
    public void updatePeriods(boolean curvesChanged) {
        boolean skippedIds = lastPeriodId != link.getPeriods().lastId();
        if (!curvesChanged && !skippedIds) {
            return;
        }
        startPeriods(++lastPeriodId, skippedIds);
        link.setPeriods(new CurvePeriods(
                lastPeriodId,
                getSettledEpochSlot(),
                collectIds(ClosingCorrections::getLast),
                collectIds(periods -> periods.get(0))));
    }

    /** Starts a period in each slot whose steps have changed, or in all that have had an edge. */
    private void startPeriods(long id, boolean inAllSlots) {
        SupplyCurves curves = link.getCurves();
        for (int slot = 0; slot < horizon.getSlotCount(); slot++) {
            long epochSlot = horizon.toEpochSlot(slot);
            if (curves.countTranches(epochSlot) > 1 || periodsByEpochSlot.containsKey(epochSlot)) {
                List<CurvePeriod> periods = periodsByEpochSlot.computeIfAbsent(epochSlot, key -> new ArrayList<>());
                if (inAllSlots
                        || periods.isEmpty()
                        || !curves.hasSameSteps(getLast(periods).curves(), epochSlot)) {
                    periods.add(new CurvePeriod(id, epochSlot, curves.copySlot(epochSlot), 0));
                }
            }
        }
    }

    /**
     * Starts new periods, with an id above those that lost entries may have used. They start in the entry of the recovery, so that no later
     * recovery keeps that entry and loses them. The market must be no feeder.
     */
    public void beginRecovery() {
        if (allowanceState.isRoot()) {
            lastPeriodId = horizon.getClock().computeRecoveryVersion(lastPeriodId);
            updatePeriods(false);
        }
    }

    private static CurvePeriod getLast(List<CurvePeriod> periods) {
        return periods.get(periods.size() - 1);
    }

    private SlotValues collectIds(Function<List<CurvePeriod>, CurvePeriod> selectPeriod) {
        if (periodsByEpochSlot.isEmpty()) {
            return SlotValues.ZEROS;
        }
        long firstEpochSlot = periodsByEpochSlot.firstKey();
        long[] ids = new long[(int) (periodsByEpochSlot.lastKey() - firstEpochSlot + 1)];
        periodsByEpochSlot.forEach((epochSlot, periods) -> ids[(int) (epochSlot - firstEpochSlot)] =
                selectPeriod.apply(periods).id());
        return SlotValues.copyOf(firstEpochSlot, ids);
    }

    /** Returns the epoch slot before which the whole tree has closed all slots. */
    private long getFinalEpochSlot() {
        return link.getOutgoingHeader(Header.FINAL_SECOND) / horizon.getSlotSeconds();
    }

    private long getSettledEpochSlot() {
        return Math.min(
                getFinalEpochSlot(), periodsByEpochSlot.isEmpty() ? Long.MAX_VALUE : periodsByEpochSlot.firstKey());
    }

    public void closeSlot() {
        if (!allowanceState.isRoot()) {
            return;
        }
        long startSecond = horizon.getStartSecond(0);
        if (amountsBySlot.containsKey(startSecond)) {
            onSettled.accept(createRow(startSecond, amountsBySlot.get(startSecond)));
        }
        long firstDay =
                startSecond / Horizon.SECONDS_PER_DAY - horizon.getRules().get(Parameter.SETTLEMENT_RETENTION_DAYS);
        amountsBySlot.headMap(firstDay * Horizon.SECONDS_PER_DAY).clear();
        // The feeders must also discard the accounts of final slots while no period starts.
        link.setPeriods(link.getPeriods().withFirstEpochSlot(getSettledEpochSlot()));
    }

    /** Posts the corrections of the periods that have ended at every feeder. It must follow each change of the market's summary. */
    public void settleEndedPeriods() {
        if (allowanceState.getRecoveryPhase() != RecoveryPhase.NONE) {
            // A summary can show a slot as final before the child has sent the lost accounts again.
            return;
        }
        PeriodReport report = link.getPeriodReport();
        periodsByEpochSlot.forEach((epochSlot, periods) -> {
            while (hasFirstPeriodEnded(epochSlot, periods)) {
                long amount = periods.remove(0).computeCorrection(report.listAccounts(epochSlot));
                // Only a root that has lost entries can have a slot whose accounts are discarded.
                if (amount != 0 && epochSlot >= report.firstEpochSlot()) {
                    postCorrection(epochSlot * horizon.getSlotSeconds(), amount);
                }
            }
        });
        periodsByEpochSlot.values().removeIf(List::isEmpty);
    }

    private boolean hasFirstPeriodEnded(long epochSlot, List<CurvePeriod> periods) {
        return epochSlot < getFinalEpochSlot()
                ? !periods.isEmpty()
                : periods.size() > 1
                        && periods.get(1).id() <= link.getPeriodReport().lastPeriodId();
    }

    private void postCorrection(long startSecond, long amount) {
        amountsBySlot.merge(startSecond, amount, Long::sum);
        amountsBySlot.remove(startSecond, 0L);
        totalAmount += amount;
        onPosting.accept(new Posting(marketId, startSecond * 1000, 0, 0, amount, List.of(-amount), -amount, false));
        if (startSecond < horizon.getStartSecond(0)) {
            onSettled.accept(createRow(startSecond, amount));
        }
    }

    /** Passes the rows of the open and retained slots that start in {@code [fromMillis, toMillis)} to {@code consumer}. */
    public void forEachRow(long fromMillis, long toMillis, Consumer<SettlementRow> consumer) {
        amountsBySlot.forEach((startSecond, amount) -> {
            if (startSecond * 1000 >= fromMillis && startSecond * 1000 < toMillis) {
                consumer.accept(createRow(startSecond, amount));
            }
        });
    }

    /** Returns the sum of all slots so far. */
    public Money getTotals() {
        return toMoney(totalAmount);
    }

    private SettlementRow createRow(long startSecond, long amount) {
        return new SettlementRow(startSecond * 1000, marketId, toMoney(amount));
    }

    private static Money toMoney(long amount) {
        return new Money(0, 0, amount, -amount, 0, -amount);
    }

    public void readOrWriteFields(Codec codec) {
        if (codec.hasFieldsOf(3) && allowanceState.isRoot()) {
            codec.readOrWriteMap(
                    periodsByEpochSlot,
                    List.of(),
                    periods -> codec.readOrWriteList(
                            periods, CurvePeriod.BLANK, period -> period.readOrWriteFields(codec)));
            lastPeriodId = codec.readOrWriteField(lastPeriodId);
            codec.readOrWriteMap(amountsBySlot, 0L, amount -> codec.readOrWriteField((long) amount));
            totalAmount = codec.readOrWriteField(totalAmount);
        }
        if (VersionTwoPayments.appliesTo(codec) && allowanceState.isRoot()) {
            startPeriods(VersionTwoPayments.PERIOD_ID, true);
        }
        lastPeriodId += allowanceState.isRoot() ? LegacySlices.countUnusedPeriodIds(codec) : 0;
    }
}
