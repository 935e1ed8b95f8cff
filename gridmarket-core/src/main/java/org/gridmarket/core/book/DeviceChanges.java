package org.gridmarket.core.book;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.Ownership;
import org.gridmarket.core.order.DeviceTable;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.view.DeviceDetail;
import org.jspecify.annotations.Nullable;

/**
 * Changes the rating, minimum power and owner of an enrolled device. Both can need releases that others rely on, so a change stays
 * pending until the {@link Curtailer} has made room. An owner takes over only a device without orders, so no order has two owners.
 */
public final class DeviceChanges {
    private final Book book;
    private final DeviceTable devices;
    private final OrderTable orders;
    private final ScheduleUpdater scheduleUpdater;
    private final CommandHandler commandHandler;
    private final OrderCloser closer;
    private final Curtailer curtailer;
    private final NavigableMap<Long, String> pendingOwnersByDevice = new TreeMap<>();
    private final NavigableMap<Long, List<Ownership.Transfer>> transfersByDevice = new TreeMap<>();
    private final EnrolmentHistories histories;

    DeviceChanges(
            Book book,
            ScheduleUpdater scheduleUpdater,
            CommandHandler commandHandler,
            OrderCloser closer,
            Curtailer curtailer) {
        this.book = book;
        this.scheduleUpdater = scheduleUpdater;
        this.commandHandler = commandHandler;
        this.closer = closer;
        this.curtailer = curtailer;
        devices = book.devices;
        orders = book.orders;
        histories = new EnrolmentHistories(book);
    }

    public EnrolmentHistories getHistories() {
        return histories;
    }

    /** Returns the device's attributes as they will be once no change is pending. */
    public Device getRequestedAttributes(int device) {
        return devices.getAttributes(device, book.feederId)
                .withAggregatorId(pendingOwnersByDevice.getOrDefault((long) device, devices.getAggregatorId(device)));
    }

    @Nullable
    String findPendingOwner(int device) {
        return pendingOwnersByDevice.get((long) device);
    }

    /** Adds the devices that have changed their owner to {@code result}. */
    public void collectTransferredDevices(BitSet result) {
        transfersByDevice.keySet().forEach(device -> result.set(device.intValue()));
    }

    List<Ownership.Transfer> listTransfers(int device) {
        return transfersByDevice.getOrDefault((long) device, List.of());
    }

    /** Forgets a device that gives up its row. */
    void clearRow(int device) {
        transfersByDevice.remove((long) device);
        histories.clearRow(device);
        setRemovedByOwner(device, false);
    }

    void restoreRow(int device, DeviceDetail detail) {
        if (!detail.transfers().isEmpty()) {
            transfersByDevice.put((long) device, List.copyOf(detail.transfers()));
        }
        histories.restoreRow(device, detail.enrolmentHistory());
    }

    /** Must precede each removal or change of the device, except its restoration. */
    public void setRemovedByOwner(int device, boolean isByOwner) {
        book.forcedReleases.setRemovedByOwner(device, isByOwner);
    }

    /** Gives the device all of {@code attributes} but the ids of the device, its home and its feeder. */
    public void changeDevice(int device, Device attributes) {
        Device previous = getRequestedAttributes(device);
        if (!attributes.aggregatorId().equals(previous.aggregatorId())) {
            pendingOwnersByDevice.put((long) device, attributes.aggregatorId());
            devices.setTransferring(device, true);
            cancelOrders(device);
        }
        if (!attributes.withAggregatorId(previous.aggregatorId()).equals(previous)) {
            int deviceCount = devices.isRemoved(device) ? 0 : 1;
            book.policy.countDevice(device, -deviceCount);
            histories.recordFormerRating(device, previous);
            devices.setEquipment(device, attributes);
            book.policy.countDevice(device, deviceCount);
            book.forcedReleases.setChangingDevice(true);
            int[] sideKeys = reapplyTerms(device, previous);
            book.forcedReleases.setChangingDevice(false);
            for (int sideKey : sideKeys) {
                book.ratingChanges.pendingSides.set(sideKey);
                releaseExcess(sideKey);
            }
        }
        completeTransfer(device);
    }

    /** Cancels the orders of a {@linkplain DeviceTable#isSuspended suspended} device. */
    void cancelOrders(int device) {
        book.unconfirmedSales.markRemoved(device);
        for (int order : listOrders(device)) {
            if (!orders.isCancelled(order)) {
                commandHandler.cancelForRemoval(order);
            }
        }
        if (orders.getReleasePendingCount() > 0) {
            curtailer.requestCheck();
        }
    }

    /** Returns the keys of the sides on which the change restricts an order. Another side has no forced release, even one that an amendment has requested. */
    private int[] reapplyTerms(int device, Device previous) {
        IntStream.Builder sideKeys = IntStream.builder();
        for (int order : listOrders(device)) {
            Direction direction = orders.getDirection(order);
            int ratingWatts = devices.getRatingWatts(device, direction);
            long oldRatingWatts = direction == Direction.IMPORT ? previous.maxImportWatts() : previous.maxExportWatts();
            if (ratingWatts < oldRatingWatts) {
                sideKeys.add(book.ratingChanges.toKey(order));
            }
            if (orders.isCancelled(order) || orders.getDeadline(order) <= book.horizon.getTradingSecond()) {
                continue;
            }
            int oldMinWatts = orders.getMinWatts(order);
            if (ratingWatts == 0) {
                commandHandler.cancelForRemoval(order);
            } else {
                commandHandler.reapplyTerms(order);
                if (orders.getMinWatts(order) > oldMinWatts) {
                    sideKeys.add(book.ratingChanges.toKey(order));
                }
                if (ratingWatts < oldRatingWatts || orders.getMinWatts(order) > oldMinWatts) {
                    book.reliefReservations.markChanged(order);
                }
                commitReleases(order);
            }
        }
        return sideKeys.build().distinct().toArray();
    }

    /** Releases what exceeds the rating together with the device's other orders, and what a release has had to leave so far. */
    private void releaseExcess(int sideKey) {
        if (!book.horizon.getClock().isCurrentQuoteValid()) {
            return;
        }
        boolean blocked = false;
        for (int order : listOrders(sideKey / Direction.BOTH.size())) {
            blocked |= book.ratingChanges.toKey(order) == sideKey && !releaseExcessOfOrder(order);
        }
        book.ratingChanges.pendingSides.set(sideKey, blocked);
        if (blocked != book.ratingChanges.blockedSides.get(sideKey)) {
            book.ratingChanges.blockedSides.set(sideKey, blocked);
            curtailer.requestCheck();
        }
    }

    /** Returns whether the headroom allowed the whole release. */
    private boolean releaseExcessOfOrder(int order) {
        Schedule schedule = book.readSchedule(order);
        if (IntStream.range(0, schedule.size())
                .allMatch(fill -> book.ratingChanges.computeExcessWatts(order, fill) <= 0)) {
            return true;
        }
        book.reliefReservations.markChanged(order);
        scheduleUpdater.begin(order);
        boolean complete = true;
        for (int fill = schedule.size() - 1; fill >= 0; fill--) {
            long excessWatts = book.ratingChanges.computeExcessWatts(order, fill);
            complete &= excessWatts <= 0
                    || scheduleUpdater.reduce(order, fill, excessWatts, FillKind.RELEASE) >= excessWatts;
        }
        commitReleases(order);
        return complete;
    }

    private void commitReleases(int order) {
        scheduleUpdater.commitAndEmitChanges(order, EventType.RELEASED);
        book.markWindowImproved(order, ScanPriority.PROMPT);
        closer.closeIfReleased(order);
    }

    private void completeTransfer(int device) {
        String nextOwner = findPendingOwner(device);
        if (nextOwner == null || orders.getFirstOfDevice(device) != OrderTable.NONE) {
            return;
        }
        pendingOwnersByDevice.remove((long) device);
        devices.setTransferring(device, false);
        if (!nextOwner.equals(devices.getAggregatorId(device))) {
            List<Ownership.Transfer> transfers = new ArrayList<>(listTransfers(device));
            transfers.add(new Ownership.Transfer(
                    devices.getAggregatorId(device),
                    devices.getLastEventSequence(device),
                    book.horizon.getClock().getMarketMillis()));
            transfersByDevice.put((long) device, List.copyOf(transfers));
            devices.setAggregatorId(device, nextOwner);
        }
    }

    boolean isPending() {
        return !pendingOwnersByDevice.isEmpty() || !book.ratingChanges.pendingSides.isEmpty();
    }

    void continueChanges() {
        if (isPending()) {
            ((BitSet) book.ratingChanges.pendingSides.clone()).stream().forEach(this::releaseExcess);
            List.copyOf(pendingOwnersByDevice.keySet()).forEach(device -> completeTransfer(device.intValue()));
        }
    }

    int[] listOrders(int device) {
        return IntStream.iterate(
                        orders.getFirstOfDevice(device), order -> order != OrderTable.NONE, orders::getNextOfDevice)
                .toArray();
    }

    void readOrWriteFields(Codec codec) {
        histories.readOrWriteFields(codec);
        book.forcedReleases.readOrWriteFields(codec);
        if (codec.hasFieldsOf(4)) {
            book.ratingChanges.readOrWriteFields(codec);
            codec.readOrWriteMap(pendingOwnersByDevice, "", codec::readOrWriteField);
            codec.readOrWriteMap(transfersByDevice, List.of(), transfers -> readOrWriteTransfers(codec, transfers));
        }
    }

    static List<Ownership.Transfer> readOrWriteTransfers(Codec codec, List<Ownership.Transfer> transfers) {
        return codec.readOrWriteList(
                transfers,
                new Ownership.Transfer("", 0, 0),
                transfer -> new Ownership.Transfer(
                        codec.readOrWriteField(transfer.fromAggregatorId()),
                        codec.readOrWriteField(transfer.lastEventSequence()),
                        codec.readOrWriteField(transfer.timeMillis())));
    }
}
