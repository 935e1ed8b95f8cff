package org.gridmarket.core.migration;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.allowance.Boundary;
import org.gridmarket.core.allowance.CurvePeriods;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.PeriodReport;
import org.gridmarket.core.allowance.PeriodReport.Account;
import org.gridmarket.core.allowance.SlotValues;
import org.gridmarket.core.allowance.SupplyCurves;
import org.gridmarket.core.allowance.SupplyReport;
import org.gridmarket.core.allowance.SupplySignal;
import org.gridmarket.core.settlement.Ledger;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.supply.CurvePeriod;

/**
 * Reads the supply state of format versions 2 and 3, in which each feeder had a slice of the curves and trades waited for depth. Shares,
 * committed transfers and the supplier's periods carry over. Open rounds, the offsets of single edges and all waits are discarded.
 */
public final class LegacySlices {
    /** Stands in until a child of format version 1, which had no weights, sends its first report. */
    public static final SupplyReport VERSION_1_REPORT =
            new SupplyReport(1_000_000, 0, 0, SlotValues.ZEROS, 0, SlotValues.ZEROS, true);

    /** The period of all trades of format version 2, which had no periods. */
    private static final long VERSION_2_PERIOD_ID = 1;

    private LegacySlices() {}

    /** Returns how many columns at the end of a market's own table belong to its slices. */
    public static int countRowColumns(Codec codec) {
        return codec.getVersion() == 2 || codec.getVersion() == 3 ? 1 : 0;
    }

    public static SupplySignal readSignal(Codec reader) {
        int share = reader.transfer(0);
        skipNumbers(reader, 2);
        skipSlotValues(reader, 1);
        SlotValues levelsWh = SlotValues.ZEROS.transfer(reader);
        skipSlotValues(reader, reader.getVersion() > 2 ? 5 : 1);
        skipNumbers(reader, reader.getVersion() > 2 ? 1 : 0);
        SlotValues transferredWh = SlotValues.ZEROS.transfer(reader);
        skipEdgeValues(reader);
        return new SupplySignal(
                share, new SupplySignal.Round(0, false, levelsWh), transferredWh, reader.transfer(false));
    }

    public static SupplyReport readReport(Codec reader) {
        long weight = reader.transfer(0L);
        int heldShare = reader.transfer(0);
        skipNumbers(reader, 3);
        skipSlotValues(reader, 1);
        SlotValues importsWh = SlotValues.ZEROS.transfer(reader);
        skipSlotValues(reader, reader.getVersion() > 2 ? 7 : 3);
        skipNumbers(reader, reader.getVersion() > 2 ? 1 : 0);
        skipEdgeValues(reader);
        return new SupplyReport(weight, heldShare, 0, importsWh, 0, SlotValues.ZEROS, true);
    }

    public static CurvePeriod readPeriod(Codec reader) {
        long id = reader.transfer(0L);
        long epochSlot = reader.transfer(0L);
        SupplyCurves curves = SupplyCurves.EMPTY.transfer(reader);
        skipNumbers(reader, 3);
        return new CurvePeriod(id, epochSlot, curves, reader.transfer(0L));
    }

    public static void skipBalancer(Codec reader) {
        if (reader.getVersion() > 1) {
            reader.transfer(new long[0]);
            skipNumbers(reader, reader.getVersion() > 2 ? 3 : 2);
        }
    }

    /** Reads a feeder's slices and waits, and returns the periods of its trades. */
    public static CurvePeriods readFeederSlices(Codec reader, Boundary boundary, Ledger ledger) {
        if (reader.getVersion() == 1) {
            return CurvePeriods.NONE;
        }
        skipNumbers(reader, 1);
        skipSlotValues(reader, reader.getVersion() == 2 ? 1 : 0);
        List<BitSet> slotSets = IntStream.range(0, 5)
                .mapToObj(index -> BitSet.valueOf(reader.transfer(new long[0])))
                .toList();
        skipNumbers(reader, 1);
        reader.transfer(new long[0]);
        if (reader.getVersion() == 2) {
            skipNumbers(reader, 2);
            return openVersionTwoPeriods(boundary, ledger, slotSets.get(2));
        }
        reader.transfer(new long[0]);
        reader.transferDeltas(new int[0]);
        skipMap(reader, 2);
        skipMap(reader, 2);
        skipSlotValues(reader, 3);
        // The waits of fills and of releases, and the credits of releases.
        for (int wait = 0; wait < 2; wait++) {
            reader.transfer(new long[0]);
            skipMap(reader, 3);
            skipMap(reader, 1);
            skipNumbers(reader, 1);
        }
        skipMap(reader, 1);
        return boundary.getLink().getPeriods();
    }

    /**
     * Version 2 paid the supplier the cost of the load on the slice, and valued each transfer at the level's price. The root corrects that
     * part of the payment, and an account of no period holds the rest. Nobody has paid for the imbalance of {@code republishedSlots}.
     */
    private static CurvePeriods openVersionTwoPeriods(Boundary boundary, Ledger ledger, BitSet republishedSlots) {
        Link link = boundary.getLink();
        SupplyCurves curves = link.getCurves();
        SupplySignal signal = link.getSupplySignal();
        SlotValues periodIds = SlotValues.ZEROS;
        List<Account> accounts = new ArrayList<>();
        for (int slot = 0; slot < boundary.getHorizon().getSlotCount() && !boundary.isRoot(); slot++) {
            long epochSlot = boundary.getHorizon().toEpochSlot(slot);
            if (curves.countTranches(epochSlot) > 1 && !republishedSlots.get(slot)) {
                long transferredWh = signal.transferredWh().get(epochSlot);
                long loadWh = boundary.getNetImportWh(slot) - transferredWh;
                long levelWh = signal.round().levelsWh().get(epochSlot);
                long amount = curves.computeCost(epochSlot, signal.share(), 0, loadWh)
                        + transferredWh * curves.findPrice(epochSlot, SupplyCurves.WHOLE_SHARE, levelWh);
                accounts.add(new Account(epochSlot, CurvePeriods.NO_PERIOD, 0, ledger.getPaidToSupply(slot) - amount));
                periodIds = periodIds.withValue(epochSlot, VERSION_2_PERIOD_ID);
            }
        }
        link.setPeriodReport(new PeriodReport(CurvePeriods.NO_PERIOD, 0, List.copyOf(accounts)));
        return new CurvePeriods(CurvePeriods.NO_PERIOD, 0, periodIds, periodIds);
    }

    /** Returns the periods in which a root corrects the payments of version 2. */
    public static List<CurvePeriod> listVersionTwoPeriods(Boundary boundary) {
        SupplyCurves curves = boundary.getLink().getCurves();
        return IntStream.range(0, boundary.getHorizon().getSlotCount())
                .mapToLong(boundary.getHorizon()::toEpochSlot)
                .filter(epochSlot -> curves.countTranches(epochSlot) > 1)
                .mapToObj(epochSlot -> new CurvePeriod(VERSION_2_PERIOD_ID, epochSlot, curves.copySlot(epochSlot), 0))
                .toList();
    }

    /** Skips what version 3 still owed the supplier for version 2. The root's correction of the period includes it. */
    public static void skipUpgradeCorrections(Codec reader) {
        if (reader.getVersion() == 3) {
            skipMap(reader, 1);
        }
    }

    /** Skips the deadlines or the targets of deferred recalls. */
    public static void skipDeferredRecalls(Codec reader) {
        if (reader.getVersion() == 3) {
            reader.transfer(new long[0]);
        }
    }

    private static void skipNumbers(Codec reader, int count) {
        for (int index = 0; index < count; index++) {
            reader.transfer(0L);
        }
    }

    private static void skipSlotValues(Codec reader, int count) {
        for (int index = 0; index < count; index++) {
            SlotValues.ZEROS.transfer(reader);
        }
    }

    private static void skipEdgeValues(Codec reader) {
        if (reader.getVersion() > 2) {
            skipNumbers(reader, 1);
            reader.transferList(List.of(), new long[0], reader::transfer);
        }
    }

    private static void skipMap(Codec reader, int numbersPerValue) {
        reader.transfer(new long[0]);
        skipNumbers(reader, reader.transfer(0) * numbersPerValue);
    }
}
