package org.gridmarket.core.book;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.CurtailmentCauses;
import org.gridmarket.core.order.CauseKind;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * Decides who pays for the releases that the removal or the change of a device forces. After an operator's, the device is refunded what it
 * paid. After its owner's, it is released at a cancel's price, and also pays what the feeder's dependent fills are refunded above their value.
 */
final class ForcedReleases {
    /** A fill that its owner has forced out, on which the fills in {@code dependentRow} may rely. */
    private record LiableFill(int order, int dependentRow, int watts) {}

    private final Book book;

    /** The devices whose latest removal or change was a removal by their owner. */
    private final BitSet ownerRemovedDevices = new BitSet();

    private boolean isChangingDevice;

    /** Empty outside a pass of the {@link Curtailer}. */
    private final List<LiableFill> liableFills = new ArrayList<>();

    /** By dependent row, the release margin of that pass, from the dependent and the liable fills. */
    private long[] margins = {};

    ForcedReleases(Book book) {
        this.book = book;
    }

    void setRemovedByOwner(int device, boolean isByOwner) {
        ownerRemovedDevices.set(device, isByOwner);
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

    void beginCurtailment() {
        OrderTable orders = book.orders;
        if (ownerRemovedDevices.isEmpty() || orders.getReleasePendingCount() == 0) {
            return;
        }
        for (int order = 0; order < orders.getRowCount(); order++) {
            if (orders.isReleasePending(order) && ownerRemovedDevices.get(orders.getDevice(order))) {
                Schedule schedule = book.readSchedule(order);
                for (int fill = 0; fill < schedule.size(); fill++) {
                    if (schedule.givesRelief(fill) && book.ratingChanges.isForcedRelease(order, fill)) {
                        int row = Horizon.toRow(
                                book.horizon.getSlot(schedule.getStart(fill)),
                                orders.getDirection(order).getOpposite());
                        liableFills.add(new LiableFill(order, row, schedule.getWatts(fill)));
                    }
                }
            }
        }
        margins = new long[book.horizon.getRowCount()];
    }

    /** Records the release margin of a release or a curtailment of {@code order} in {@code slot}. */
    void recordMargin(int order, int slot, FillKind kind, long margin) {
        if (liableFills.isEmpty()) {
            return;
        }
        int row = Horizon.toRow(slot, book.orders.getDirection(order));
        if (kind == FillKind.RELEASE && ownerRemovedDevices.get(book.orders.getDevice(order))) {
            margins[Horizon.toOppositeRow(row)] += margin;
        } else if (kind == FillKind.CURTAILMENT
                && CurtailmentCauses.getKind(book.causes.findCurtailmentCause(order, row, 0))
                        == CauseKind.LOST_OFFSET) {
            margins[row] += margin;
        }
    }

    /** Divides each row's negative margin among its liable fills by their power, and charges their orders. */
    void finishCurtailment(ScheduleUpdater scheduleUpdater) {
        if (liableFills.isEmpty()) {
            return;
        }
        long[] liableWatts = new long[margins.length];
        liableFills.forEach(fill -> liableWatts[fill.dependentRow] += fill.watts);
        for (LiableFill fill : liableFills) {
            int row = fill.dependentRow;
            long amount = IntegerMath.scale(Math.max(0, -margins[row]), fill.watts, liableWatts[row]);
            margins[row] += amount;
            liableWatts[row] -= fill.watts;
            if (amount > 0) {
                scheduleUpdater.begin(fill.order);
                scheduleUpdater.chargeReleaseMargin(fill.order, Horizon.toSlot(row), amount);
                scheduleUpdater.commitAndEmitChanges(fill.order, EventType.RELEASED);
            }
        }
        liableFills.clear();
    }

    void collectHotObjects(List<Object> objects) {
        Collections.addAll(objects, this, liableFills);
    }

    void readOrWriteFields(Codec codec) {
        if (codec.hasFieldsOf(5)) {
            codec.readOrWriteBits(ownerRemovedDevices);
        }
    }
}
