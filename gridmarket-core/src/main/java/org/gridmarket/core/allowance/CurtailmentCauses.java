package org.gridmarket.core.allowance;

import java.util.Arrays;
import java.util.List;
import org.gridmarket.core.order.CauseKind;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * Why a market's rows are curtailed. Nothing that trades reads it. A <i>cause</i> is a {@link CauseKind} and the depth of the binding
 * market in one int, which passes down as {@link Signal#CAUSE}.
 */
public final class CurtailmentCauses {
    public static final int NONE = 0;

    private static final int HAS_EXCESS = Integer.MIN_VALUE;
    private static final List<CauseKind> KINDS = List.of(CauseKind.values());

    /** By row, the kind of the last change that lowered a capacity which the committed flow fitted. */
    private byte[] kinds;

    CurtailmentCauses(int rowCount) {
        kinds = new byte[rowCount];
    }

    public static int pack(CauseKind kind, int depth) {
        return (depth << Byte.SIZE) | (kind.ordinal() + 1);
    }

    public static CauseKind getKind(int cause) {
        return KINDS.get((cause & 0xFF) - 1);
    }

    public static int getDepth(int cause) {
        return cause >> Byte.SIZE;
    }

    /** Runs {@code change}, and makes {@code kind} the cause of the rows that it lowers. A row that already has an excess keeps its cause. */
    public void recordChange(CauseKind kind, int rowCount, Capacity capacity, Allocator allocator, Runnable change) {
        int[] oldWatts = new int[rowCount];
        Arrays.setAll(
                oldWatts,
                row -> Math.min(allocator.getPosition(row), allocator.getExposure(row)) <= capacity.getWatts(row)
                                && allocator.computePartSlotExcessWatts(row) <= 0
                        ? capacity.getWatts(row)
                        : HAS_EXCESS);
        change.run();
        for (int row = 0; row < rowCount; row++) {
            if (oldWatts[row] != HAS_EXCESS
                    && (capacity.getWatts(row) < oldWatts[row] || allocator.computePartSlotExcessWatts(row) > 0)) {
                kinds[row] = (byte) kind.ordinal();
            }
        }
    }

    /** Makes a switched feeder the cause in each row that has no excess yet. */
    public void recordAddedFlow(Capacity capacity, Allocator allocator) {
        for (int row = 0; row < kinds.length; row++) {
            if (allocator.getPosition(row) <= Math.max(0, capacity.getWatts(row))) {
                kinds[row] = (byte) CauseKind.UNRESERVED_FLOW.ordinal();
            }
        }
    }

    /** Returns the cause from the market's own capacity or from an ancestor's order, whichever is lower, or {@link #NONE}. */
    public int findCause(AllowanceState allowanceState, int row, boolean exceedsCapacity) {
        Capacity capacity = allowanceState.getCapacity();
        boolean isOrdered = allowanceState.isTargetMandatory(row) || allowanceState.mustCurtailAll(row);
        if (exceedsCapacity
                && capacity.hasExcess()
                && !(isOrdered && allowanceState.getTarget(row) < capacity.getReportedWatts(row))) {
            return pack(capacity.isOutage(row) ? CauseKind.OUTAGE : KINDS.get(kinds[row]), allowanceState.getDepth());
        }
        return isOrdered ? allowanceState.getLink().getIncoming(row, Signal.CAUSE) : NONE;
    }

    void closeSlot() {
        System.arraycopy(kinds, Horizon.ROWS_PER_SLOT, kinds, 0, kinds.length - Horizon.ROWS_PER_SLOT);
    }

    void readOrWriteFields(Codec codec) {
        kinds = codec.readOrWriteField(kinds);
    }
}
