package org.gridmarket.core.migration;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntUnaryOperator;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.Table;

/** Reads the parts of format version 1 that version 2 replaced. */
public final class VersionOneState {
    private VersionOneState() {}

    /** Returns the low and the high series of a load range, each made from its first period and its values. */
    public static <T> List<T> readLoadRange(Codec reader, BiFunction<Long, long[], T> createSeries) {
        long firstPeriod = reader.readOrWriteField(0L);
        return List.of(
                createSeries.apply(firstPeriod, reader.readOrWriteField(new long[0])),
                createSeries.apply(firstPeriod, reader.readOrWriteField(new long[0])));
    }

    /** Skips a start second and one price for each slot. The rows keep those prices until the root sends its curves. */
    public static void skipSupplyPrices(Codec reader) {
        reader.readOrWriteField(0L);
        reader.readOrWriteDeltas(new int[0]);
    }

    /** Skips two estimates of demand, which the policy recomputes. */
    public static void skipDemandEstimates(Codec codec) {
        if (codec.getVersion() == 1) {
            codec.readOrWriteField(new long[0]);
            codec.readOrWriteField(new long[0]);
        }
    }

    /** Skips the times until which a market counted as binding. */
    public static void skipBindingTimes(Codec codec) {
        if (codec.getVersion() == 1) {
            codec.readOrWriteField(new long[0]);
        }
    }

    /** Reads one linked list for each home, newest first, and returns the rows of the live orders, each home's oldest first. */
    public static int[] readOrderLists(Codec reader, IntUnaryOperator getNextOrder, int noOrder) {
        Table firstOrderByHome = new Table(0, 1);
        firstOrderByHome.readOrWriteFields(reader);
        IntArrayList orders = new IntArrayList();
        for (int home = 0; home < firstOrderByHome.getRowCount(); home++) {
            for (int order = firstOrderByHome.get(home, 0); order != noOrder; order = getNextOrder.applyAsInt(order)) {
                orders.add(order);
            }
        }
        return IntArrays.reverse(orders.toIntArray());
    }
}
