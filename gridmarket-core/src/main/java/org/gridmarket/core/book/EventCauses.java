package org.gridmarket.core.book;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.gridmarket.core.Units;
import org.gridmarket.core.allowance.Capacity;
import org.gridmarket.core.allowance.CurtailmentCauses;
import org.gridmarket.core.order.CauseKind;
import org.gridmarket.core.order.EventCause;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;
import org.jspecify.annotations.Nullable;

/** Names the causes of a feeder's curtailments and expiries. */
final class EventCauses {
    private final Book book;
    private final List<String> pathIds;
    private final BitSet excessRows = new BitSet(0);

    /** By direction, the depth of the market that last denied a queued order. */
    private final long[] denialDepths;

    EventCauses(Book book, List<String> pathIds) {
        this.book = book;
        this.pathIds = pathIds;
        denialDepths = new long[] {pathIds.size() - 1, pathIds.size() - 1};
    }

    /** The feeder's own outage takes precedence over an overloaded ancestor, whose allowance can be below 0. */
    void recordDenial(int row) {
        int depth = book.maker.getBindingDepth(row);
        int ownDepth = book.allowanceState.getDepth();
        denialDepths[Horizon.toDirection(row).getIndex()] = depth != ownDepth && isOutage(row) ? ownDepth : depth;
    }

    /** Most commands ask, so it searches the limits only if a capacity of the slot is negative. */
    private boolean isOutage(int row) {
        Capacity capacity = book.allowanceState.getCapacity();
        return (capacity.getWatts(row) < 0 || !capacity.getPartSlotLimits(row).isEmpty()) && capacity.isOutage(row);
    }

    /** Notes the rows that exceed their capacity before a pass, in which one side of a crossed cut exceeds it until the other follows. */
    void beginCurtailment() {
        for (int row = 0; row < book.horizon.getRowCount(); row++) {
            excessRows.set(
                    row,
                    book.positions.getWatts(row)
                                    > book.allowanceState.getCapacity().getWatts(row)
                            || book.partSlotLimits.getExcessWatts(
                                            row, book.horizon.getTradingSecond(), Long.MAX_VALUE, 0)
                                    > 0);
        }
    }

    /** Returns the packed cause of curtailing the order's fill of {@code watts} in {@code row}. */
    int findCurtailmentCause(int order, int row, int watts) {
        int cause =
                book.allowanceState.getCapacity().getCauses().findCause(book.allowanceState, row, excessRows.get(row));
        if (cause != CurtailmentCauses.NONE) {
            return cause;
        }
        return CurtailmentCauses.pack(
                book.orders.isBelowMinimum(order, watts) ? CauseKind.MINIMUM_POWER : CauseKind.LOST_OFFSET,
                book.allowanceState.getDepth());
    }

    EventCause describeCurtailment(int order, int cause) {
        CauseKind kind = CurtailmentCauses.getKind(cause);
        return describeCause(
                order, kind, kind == CauseKind.MINIMUM_POWER ? null : getMarketId(CurtailmentCauses.getDepth(cause)));
    }

    /** Headroom is the cause if it accounts for half of the unfilled energy, or for some where nothing else does. */
    EventCause describeExpiry(int order) {
        OrderTable orders = book.orders;
        long windowWh = Units.computeEnergyWh(
                orders.getUsableWatts(order), Math.max(0, orders.getDeadline(order) - orders.getEarliestStart(order)));
        CauseKind otherKind = null;
        if (windowWh < orders.getEnergyWh(order)) {
            otherKind = CauseKind.TERMS;
        } else if (!book.allowanceState.isOpen(Horizon.toRow(0, orders.getDirection(order)))) {
            otherKind = CauseKind.NO_SUPPLY;
        } else if (orders.getTerms(order).hasLimitPrice()) {
            otherKind = CauseKind.LIMIT_PRICE;
        }
        long deniedWh = orders.getDeniedWh(order);
        if (otherKind == null ? deniedWh > 0 : 2 * deniedWh >= orders.getUnfilledWh(order)) {
            return describeCause(
                    order,
                    CauseKind.NO_HEADROOM,
                    getMarketId(denialDepths[orders.getDirection(order).getIndex()]));
        }
        return describeCause(order, otherKind == null ? CauseKind.TERMS : otherKind, null);
    }

    private String getMarketId(long depth) {
        return pathIds.get((int) Math.min(depth, pathIds.size() - 1));
    }

    private EventCause describeCause(int order, CauseKind kind, @Nullable String bindingMarketId) {
        return new EventCause(
                kind,
                bindingMarketId,
                book.policy.computeHomeShortfallPpm(order),
                book.policy.getLevelShortfallPpm(order));
    }

    void readOrWriteFields(Codec codec) {
        if (codec.hasFieldsOf(4)) {
            Arrays.setAll(denialDepths, index -> codec.readOrWriteField(denialDepths[index]));
        }
    }

    void collectHotObjects(List<Object> objects) {
        Collections.addAll(objects, this, denialDepths);
    }
}
