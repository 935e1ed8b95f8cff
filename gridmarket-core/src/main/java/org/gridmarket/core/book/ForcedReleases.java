package org.gridmarket.core.book;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.CurtailmentCauses;
import org.gridmarket.core.allowance.OffsetMargins;
import org.gridmarket.core.order.CauseKind;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * Decides who pays for the releases that the removal or the change of a device forces. After an operator's, the device is refunded what it
 * paid. After its owner's, it is released at a cancel's price, and also pays what the dependent fills are refunded above their value.
 * Those of other feeders arrive as {@link OffsetMargins}, no later than the headroom for the release.
 */
final class ForcedReleases {
    /** A fill that its owner has forced out, on which the fills in {@code dependentRow} may rely. */
    private record LiableFill(int order, int dependentRow, int watts) {}

    private record OrderKey(int device, String orderId) {}

    private final Book book;

    /** The devices whose latest removal or change was a removal by their owner. */
    private final BitSet ownerRemovedDevices = new BitSet();

    /** The orders whose release was pending when their device returned from a removal by its owner. */
    private List<OrderKey> restoredOrders = List.of();

    private boolean isChangingDevice;

    /** Empty outside a pass of the {@link Curtailer}. */
    private List<LiableFill> liableFills = List.of();

    /** Their power by dependent row. */
    private long[] liableWatts = {};

    /** By the id of a dependent row, the uncharged release margin of the dependent and the liable fills. */
    private final NavigableMap<Long, Long> marginsByRowId = new TreeMap<>();

    ForcedReleases(Book book) {
        this.book = book;
    }

    void setRemovedByOwner(int device, boolean isByOwner) {
        ownerRemovedDevices.set(device, isByOwner);
    }

    /** Keeps the release of a restored device's order forced, because the cuts for which it pays may already have been ordered. */
    void recordRestoration(int order) {
        if (book.orders.isReleasePending(order)
                && ownerRemovedDevices.get(book.orders.getDevice(order))
                && !isOfRestoredDevice(order)) {
            restoredOrders = Stream.concat(restoredOrders.stream(), Stream.of(toKey(order)))
                    .toList();
        }
    }

    boolean isOfRestoredDevice(int order) {
        return !restoredOrders.isEmpty() && restoredOrders.contains(toKey(order));
    }

    /** Must precede the removal of {@code order} from the table. */
    void removeOrder(int order) {
        if (isOfRestoredDevice(order)) {
            restoredOrders = restoredOrders.stream()
                    .filter(key -> !key.equals(toKey(order)))
                    .toList();
        }
    }

    private OrderKey toKey(int order) {
        return new OrderKey(book.orders.getDevice(order), book.orders.getId(order));
    }

    /** While this is set, each release is one that the change of its device forces. */
    void setChangingDevice(boolean isChanging) {
        isChangingDevice = isChanging;
    }

    /** Returns whether an operator has forced the release of a fill in the scratch schedule. */
    boolean isForcedByOperator(int order, int fill) {
        boolean isForced = isChangingDevice
                || book.isOfRemovedDevice(order)
                || (book.ratingChanges.isPending(order) && book.ratingChanges.computeExcessWatts(order, fill) > 0);
        return isForced && !ownerRemovedDevices.get(book.orders.getDevice(order));
    }

    private List<LiableFill> listLiableFills() {
        OrderTable orders = book.orders;
        if (ownerRemovedDevices.isEmpty() || orders.getReleasePendingCount() == 0) {
            return List.of();
        }
        List<LiableFill> fills = new ArrayList<>();
        for (int order = 0; order < orders.getRowCount(); order++) {
            if (orders.isReleasePending(order) && ownerRemovedDevices.get(orders.getDevice(order))) {
                Schedule schedule = book.readSchedule(order);
                for (int fill = 0; fill < schedule.size(); fill++) {
                    if (schedule.givesRelief(fill) && book.ratingChanges.isForcedRelease(order, fill)) {
                        int row = Horizon.toRow(
                                book.horizon.getSlot(schedule.getStart(fill)),
                                orders.getDirection(order).getOpposite());
                        fills.add(new LiableFill(order, row, schedule.getWatts(fill)));
                    }
                }
            }
        }
        return fills;
    }

    private long[] sumWattsByRow(List<LiableFill> fills) {
        long[] watts = new long[book.horizon.getRowCount()];
        fills.forEach(fill -> watts[fill.dependentRow] += fill.watts);
        return watts;
    }

    private void addMargin(int row, long amount) {
        marginsByRowId.merge(book.horizon.toRowId(row), amount, Long::sum);
    }

    /** Takes the liable fills' part of the margin of other feeders' fills in {@code row}, which is -1 if it has closed. */
    void receiveMargin(int row, long amount) {
        long requiredWatts = row < 0 ? 0 : book.positions.getRequiredWatts(row);
        long watts = requiredWatts == 0 ? 0 : Math.min(requiredWatts, sumWattsByRow(listLiableFills())[row]);
        if (watts > 0) {
            addMargin(row, IntegerMath.scale(amount, watts, requiredWatts));
        } else if (requiredWatts > 0) {
            // Those fills have made room for a cut here, so whoever pays for that cut pays for them too.
            forwardMargin(Horizon.toOppositeRow(row), amount);
        }
    }

    /** Sends {@code margin} towards the ancestor that has ordered a cut in {@code row}, if it has done so to return a pledge. */
    private void forwardMargin(int row, long margin) {
        int cause = book.allowanceState.getCapacity().getCauses().findCause(book.allowanceState, row, false);
        if (cause != CurtailmentCauses.NONE && CurtailmentCauses.getKind(cause) == CauseKind.LOST_OFFSET) {
            book.allowanceState
                    .getLink()
                    .sendMargin(new OffsetMargins.Entry(
                            book.horizon.toRowId(row), CurtailmentCauses.getDepth(cause), margin));
        }
    }

    /** Returns whether only a pass of the {@link Curtailer} may release the order's fill on which {@code dependentRow} has relied. */
    boolean awaitsCharge(int order, int dependentRow) {
        return !marginsByRowId.isEmpty()
                && marginsByRowId.containsKey(book.horizon.toRowId(dependentRow))
                && ownerRemovedDevices.get(book.orders.getDevice(order));
    }

    void beginCurtailment() {
        liableFills = listLiableFills();
        if (!liableFills.isEmpty()) {
            liableWatts = sumWattsByRow(liableFills);
        }
        marginsByRowId.keySet().removeIf(rowId -> !hasLiableFill(book.horizon.findTradingRow(rowId)));
    }

    private boolean hasLiableFill(int row) {
        return !liableFills.isEmpty() && row >= 0 && liableWatts[row] > 0;
    }

    /** Records the release margin of a release or a curtailment of {@code order} in {@code slot}. */
    void recordMargin(int order, int slot, FillKind kind, long margin) {
        if (margin == 0 || (kind == FillKind.RELEASE && liableFills.isEmpty())) {
            return;
        }
        int row = Horizon.toRow(slot, book.orders.getDirection(order));
        if (kind == FillKind.RELEASE) {
            if (ownerRemovedDevices.get(book.orders.getDevice(order))) {
                addMargin(Horizon.toOppositeRow(row), margin);
            }
            return;
        }
        int cause = book.causes.findCurtailmentCause(order, row, 0);
        if (CurtailmentCauses.getKind(cause) != CauseKind.LOST_OFFSET) {
            return;
        }
        if (hasLiableFill(row)) {
            addMargin(row, margin);
        } else {
            // A cut that no ancestor has ordered makes room for one in the opposite row.
            boolean isOrdered = CurtailmentCauses.getDepth(cause) < book.allowanceState.getDepth();
            forwardMargin(isOrdered ? row : Horizon.toOppositeRow(row), margin);
        }
    }

    /** Divides each row's negative margin among its liable fills by their power. A fill is charged once it has been released, with its own margin. */
    void finishCurtailment(ScheduleUpdater scheduleUpdater) {
        List<LiableFill> fills = marginsByRowId.isEmpty() ? List.of() : liableFills;
        liableFills = List.of();
        if (fills.isEmpty()) {
            return;
        }
        Set<LiableFill> remainingFills = Set.copyOf(listLiableFills());
        for (LiableFill fill : fills) {
            int row = fill.dependentRow;
            long margin = marginsByRowId.getOrDefault(book.horizon.toRowId(row), 0L);
            long amount = IntegerMath.scale(Math.max(0, -margin), fill.watts, liableWatts[row]);
            if (amount > 0 && !remainingFills.contains(fill)) {
                liableWatts[row] -= fill.watts;
                addMargin(row, amount);
                scheduleUpdater.begin(fill.order);
                scheduleUpdater.chargeReleaseMargin(fill.order, Horizon.toSlot(row), amount);
                scheduleUpdater.commitAndEmitChanges(fill.order, EventType.RELEASED);
            }
        }
        long[] remainingWatts = sumWattsByRow(List.copyOf(remainingFills));
        marginsByRowId.keySet().removeIf(rowId -> remainingWatts[(int) (rowId - book.horizon.toRowId(0))] == 0);
    }

    void collectHotObjects(List<Object> objects) {
        Collections.addAll(objects, this, marginsByRowId);
    }

    void readOrWriteFields(Codec codec) {
        if (codec.hasFieldsOf(5)) {
            codec.readOrWriteBits(ownerRemovedDevices);
            codec.readOrWriteMap(marginsByRowId, 0L, amount -> codec.readOrWriteField((long) amount));
            restoredOrders = codec.readOrWriteList(
                    restoredOrders,
                    new OrderKey(0, ""),
                    key -> new OrderKey(codec.readOrWriteField(key.device), codec.readOrWriteField(key.orderId)));
        }
    }
}
