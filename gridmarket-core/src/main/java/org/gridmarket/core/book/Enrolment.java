package org.gridmarket.core.book;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.migration.VersionOneState;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.order.DeviceTable;
import org.gridmarket.core.state.Codec;

/** Adds devices to a feeder and removes them. */
public final class Enrolment {

    private final Book book;
    private final DeviceTable devices;
    private final DeviceChanges changes;
    private final Curtailer curtailer;
    private final DeviceArchive archive;

    /** Whether a removed device has an order that is not cancelled, as releases before 0.3.0 left them. It follows from the orders. */
    private boolean hasUncancelledOrders;

    Enrolment(Book book, DeviceChanges changes, Curtailer curtailer, DeviceArchive archive) {
        this.archive = archive;
        this.changes = changes;
        this.curtailer = curtailer;
        this.book = book;
        devices = book.devices;
    }

    /** Returns how many devices the feeder can still enrol or restore. One row stays free, for a command of an archived device. */
    public int getRemainingCount() {
        return Math.max(
                0,
                Math.min(
                        InputBounds.MAX_DEVICES_PER_FEEDER - devices.getEnrolledCount(),
                        DeviceTable.MAX_ROW_COUNT - 1 - devices.getDeviceCount()));
    }

    /** Throws {@link InvalidInputException} if the feeder or a home has no room for {@code newDevices} and {@code restoredDevices}. */
    public void checkLimits(List<Device> newDevices, Collection<Device> restoredDevices) {
        InputBounds.checkRange(
                "device count of feeder '" + book.feederId + "'",
                devices.getEnrolledCount() + newDevices.size() + restoredDevices.size(),
                0,
                devices.getEnrolledCount() + getRemainingCount());
        Map<String, Integer> deviceCountsByHomeId = new HashMap<>();
        devices.streamRows()
                .filter(device -> !devices.isRemoved(device))
                .forEach(device ->
                        deviceCountsByHomeId.merge(devices.getHomeId(devices.getHome(device)), 1, Integer::sum));
        Stream.concat(newDevices.stream(), restoredDevices.stream()).forEach(device -> {
            if (deviceCountsByHomeId.merge(device.homeId(), 1, Integer::sum) > InputBounds.MAX_DEVICES_PER_HOME) {
                throw new InvalidInputException("home '" + device.homeId() + "' has more than "
                        + InputBounds.MAX_DEVICES_PER_HOME + " devices");
            }
        });
    }

    /**
     * Adds {@code newDevices}, whose ids must be new and which must pass {@link #checkLimits}, and returns their rows.
     *
     * @param isAfterLoad whether they count as absent until now
     */
    public int[] enrol(List<Device> newDevices, boolean isAfterLoad) {
        int firstOrdinal = devices.getDeviceCount() + archive.getCount();
        if (isAfterLoad && !newDevices.isEmpty()) {
            changes.getHistories().recordEnrolment(firstOrdinal);
        }
        int[] rows = new int[newDevices.size()];
        for (int index = 0; index < rows.length; index++) {
            Device device = newDevices.get(index);
            rows[index] = book.addDevice(device, archive.requireHome(device.homeId()), firstOrdinal + index);
            book.policy.countDevice(rows[index], 1);
        }
        return rows;
    }

    /**
     * Removes a device, which cancels its orders, or restores it. The fills that others rely on are released once the {@link Curtailer}
     * has made room.
     */
    public void setRemoved(int device, boolean removed) {
        if (devices.isRemoved(device) != removed) {
            devices.setRemoved(device, removed);
            book.policy.countDevice(device, removed ? -1 : 1);
            if (removed) {
                changes.getHistories().recordRemoval(device);
            } else {
                changes.getHistories().recordRestoration(device);
            }
        } else if (!removed) {
            return;
        }
        if (removed) {
            changes.cancelOrders(device);
        } else {
            Arrays.stream(changes.listOrders(device)).forEach(this::requeueOrder);
            if (book.orders.getReleasePendingCount() > 0) {
                curtailer.requestCheck();
            }
        }
    }

    boolean hasUncancelledOrders() {
        return hasUncancelledOrders;
    }

    /** Completes the removals that an earlier release has made. */
    void cancelOrdersOfRemovedDevices() {
        if (hasUncancelledOrders) {
            hasUncancelledOrders = false;
            streamUncancelledOrders()
                    .map(book.orders::getDevice)
                    .distinct()
                    .boxed()
                    .toList()
                    .forEach(changes::cancelOrders);
        }
    }

    private IntStream streamUncancelledOrders() {
        return IntStream.range(0, book.orders.getRowCount())
                .filter(order -> book.orders.isLive(order)
                        && !book.orders.isCancelled(order)
                        && devices.isRemoved(book.orders.getDevice(order)));
    }

    /** Must end each enrolment, which can restore devices, and can add one to a home for each that it has removed. */
    public void relinkDevices() {
        book.orders.getIndex().relinkDevices(devices);
        archive.dropHomeIndex();
    }

    public int getLiveOrderCount() {
        return book.orders.getLiveCount();
    }

    private void requeueOrder(int order) {
        book.forcedReleases.recordRestoration(order);
        ScheduleUpdater scheduleUpdater = new ScheduleUpdater(book);
        scheduleUpdater.begin(order);
        scheduleUpdater.commit(order);
        book.markWindowImproved(order, ScanPriority.PROMPT);
    }

    void report(Link link) {
        link.setOutgoingHeader(Summary.Header.DEVICE_COUNT, devices.getEnrolledCount());
    }

    void readOrWriteFields(Codec codec) {
        if (!codec.hasFieldsOf(5)) {
            codec.readOrWriteField(devices.getEnrolledCount());
        }
        VersionOneState.skipDemandEstimates(codec);
        if (codec.isReading()) {
            hasUncancelledOrders = devices.getEnrolledCount() < devices.getDeviceCount()
                    && streamUncancelledOrders().findAny().isPresent();
        }
    }
}
