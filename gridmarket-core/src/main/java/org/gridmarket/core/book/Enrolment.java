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
    private long activeDeviceCount;

    /** Whether a removed device has an order that is not cancelled, as releases before 0.3.0 left them. It follows from the orders. */
    private boolean hasUncancelledOrders;

    Enrolment(Book book, DeviceChanges changes, Curtailer curtailer) {
        this.changes = changes;
        this.curtailer = curtailer;
        this.book = book;
        devices = book.devices;
    }

    /**
     * Throws {@link InvalidInputException} if the feeder has no rows for {@code newDevices}, or a home has no room for them and {@code
     * restoredDevices}. A removed device keeps its row, but leaves its home.
     */
    public void checkLimits(List<Device> newDevices, Collection<Device> restoredDevices) {
        InputBounds.checkRange(
                "device count of feeder '" + book.feederId + "'",
                (long) devices.getDeviceCount() + newDevices.size(),
                0,
                InputBounds.MAX_DEVICES_PER_FEEDER);
        Map<String, Integer> deviceCountsByHomeId = new HashMap<>();
        for (int device = 0; device < devices.getDeviceCount(); device++) {
            deviceCountsByHomeId.merge(
                    devices.getHomeId(devices.getHome(device)), devices.isRemoved(device) ? 0 : 1, Integer::sum);
        }
        Stream.concat(newDevices.stream(), restoredDevices.stream()).forEach(device -> {
            if (deviceCountsByHomeId.merge(device.homeId(), 1, Integer::sum) > InputBounds.MAX_DEVICES_PER_HOME) {
                throw new InvalidInputException("home '" + device.homeId() + "' has more than "
                        + InputBounds.MAX_DEVICES_PER_HOME + " devices");
            }
        });
    }

    /** Appends {@code newDevices}, whose ids must be new and which must pass {@link #checkLimits}, to the device table. */
    public void enrol(List<Device> newDevices) {
        Map<String, Integer> homesById = new HashMap<>();
        for (int home = 0; home < devices.getHomeCount(); home++) {
            homesById.put(devices.getHomeId(home), home);
        }
        for (Device device : newDevices) {
            int home = homesById.computeIfAbsent(device.homeId(), devices::addHome);
            book.orders.getIndex().addDevice(home);
            countDevice(devices.addDevice(device, home), 1);
        }
    }

    /**
     * Removes a device, which cancels its orders, or restores it. The fills that others rely on are released once the {@link Curtailer}
     * has made room.
     */
    public void setRemoved(int device, boolean removed) {
        if (devices.isRemoved(device) != removed) {
            devices.setRemoved(device, removed);
            countDevice(device, removed ? -1 : 1);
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
    }

    public int getLiveOrderCount() {
        return book.orders.getLiveCount();
    }

    private void requeueOrder(int order) {
        ScheduleUpdater scheduleUpdater = new ScheduleUpdater(book);
        scheduleUpdater.begin(order);
        scheduleUpdater.commit(order);
        book.markWindowImproved(order, ScanPriority.PROMPT);
    }

    private void countDevice(int device, int sign) {
        activeDeviceCount += sign;
        book.policy.countDevice(device, sign);
    }

    void report(Link link) {
        link.setOutgoingHeader(Summary.Header.DEVICE_COUNT, activeDeviceCount);
    }

    void readOrWriteFields(Codec codec) {
        activeDeviceCount = codec.readOrWriteField(activeDeviceCount);
        VersionOneState.skipDemandEstimates(codec);
        if (codec.isReading()) {
            hasUncancelledOrders = activeDeviceCount < devices.getDeviceCount()
                    && streamUncancelledOrders().findAny().isPresent();
        }
    }
}
