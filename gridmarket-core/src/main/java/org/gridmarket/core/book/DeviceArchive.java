package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongBiFunction;
import java.util.stream.Stream;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.DeviceTable;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.PackedMap;
import org.gridmarket.core.view.DeviceDetail;
import org.jspecify.annotations.Nullable;

/**
 * A feeder's removed devices that have given up their rows. Queries read the records, and a command or an operation first gives its device a
 * row again, so no other rule distinguishes them from removed devices with a row.
 */
public final class DeviceArchive {
    /** Bounds the work of one tick. */
    private static final int MAX_BATCH_SIZE = 512;

    private final Book book;
    private final DeviceTable devices;
    private final DeviceChanges changes;
    private final BookQueries queries;
    private final PackedMap recordsById = new PackedMap();

    // These follow from the records.
    private final Object2LongOpenHashMap<String> countsByOwner = new Object2LongOpenHashMap<>(0);
    private final long[] ratingWatts = new long[Direction.BOTH.size()];
    private int count;
    private long eventCount;

    /** No record has a higher last position. */
    private long maxPosition = DeviceEvent.NO_POSITION;

    /** The homes' rows. It is derived, and lasts until the end of an enrolment or the next call of {@link #archiveRows}. */
    private @Nullable Map<String, Integer> homesById;

    DeviceArchive(Book book, DeviceChanges changes, BookQueries queries) {
        this.book = book;
        this.changes = changes;
        this.queries = queries;
        devices = book.devices;
    }

    public int getCount() {
        return count;
    }

    public long countDevices(String aggregatorId) {
        return countsByOwner.getLong(aggregatorId);
    }

    public long getEventCount() {
        return eventCount;
    }

    public long getRatingWatts(Direction direction) {
        return ratingWatts[direction.getIndex()];
    }

    public long getAllocatedBytes() {
        return recordsById.getAllocatedBytes()
                + book.policy.getArchivedBytes()
                + changes.getHistories().getAllocatedBytes();
    }

    public @Nullable ArchivedDevice find(String deviceId) {
        byte[] bytes = recordsById.find(deviceId);
        return bytes == null ? null : ArchivedDevice.decode(deviceId, book.feederId, bytes);
    }

    public void forEachId(Consumer<String> action) {
        recordsById.forEach((deviceId, bytes) -> action.accept(deviceId));
    }

    /** Passes each device whose last event has at least {@code minPosition} to {@code action}. */
    public void forEachDevice(long minPosition, Consumer<ArchivedDevice> action) {
        if (maxPosition >= minPosition) {
            recordsById.forEach((deviceId, bytes) -> {
                ArchivedDevice device = ArchivedDevice.decode(deviceId, book.feederId, bytes);
                if (device.detail().lastPosition() >= minPosition) {
                    action.accept(device);
                }
            });
        }
    }

    /** Replaces each last position with a function of the device's id and its last event sequence. */
    public void relinkEvents(ToLongBiFunction<String, Long> positionFunction) {
        maxPosition = DeviceEvent.NO_POSITION;
        recordsById.replaceAll((deviceId, bytes) -> {
            ArchivedDevice device = ArchivedDevice.decode(deviceId, book.feederId, bytes);
            long position =
                    positionFunction.applyAsLong(deviceId, device.detail().lastEventSequence());
            maxPosition = Math.max(maxPosition, position);
            return device.withLastPosition(position).encode();
        });
    }

    /** Returns the highest rows of removed devices to which no other state refers. */
    public BitSet findUnusedRows() {
        BitSet rows = devices.findRemovedRows();
        if (rows.isEmpty() || !book.depthRequests.isEmpty()) {
            return new BitSet();
        }
        book.unsettledIds.forEachDevice(rows::clear);
        book.policy.forEachRememberedDevice(rows::clear);
        book.ratingChanges.pendingSides.stream().forEach(sideKey -> rows.clear(sideKey / Direction.BOTH.size()));
        Stream.of(true, false)
                .flatMap(selling -> book.reliefReservations.getReservations(selling).stream())
                .forEach(reservation -> rows.clear(reservation.device()));
        long nowMillis = book.horizon.getClock().getMarketMillis();
        BitSet unusedRows = new BitSet();
        for (int row = rows.length() - 1, unusedCount = 0;
                row >= 0 && unusedCount < MAX_BATCH_SIZE;
                row = rows.previousSetBit(row - 1)) {
            if (book.orders.getFirstOfDevice(row) == OrderTable.NONE
                    && changes.findPendingOwner(row) == null
                    && book.trimmedFills.listFills(row, nowMillis).isEmpty()) {
                unusedRows.set(row);
                unusedCount++;
            }
        }
        return unusedRows;
    }

    /** Frees {@code rows} from {@link #findUnusedRows}, and the rows of the homes that had no other device. Returns those homes' ids. */
    public List<String> archiveRows(BitSet rows) {
        for (int row : rows.stream().toArray()) {
            ArchivedDevice device = new ArchivedDevice(
                    queries.describeDeviceWithoutOrders(row), devices.getOrdinal(row), devices.getRestrictions(row));
            recordsById.put(devices.getId(row), device.encode());
            countDevice(device, 1);
            changes.clearRow(row);
            devices.freeDevice(row);
        }
        dropHomeIndex();
        List<String> homeIds = new ArrayList<>();
        for (int home : devices.findEmptyHomes().stream().toArray()) {
            homeIds.add(devices.getHomeId(home));
            book.policy.archiveHome(home);
            devices.freeHome(home);
        }
        devices.trimFreeRows();
        book.orders.getIndex().relinkDevices(devices);
        return homeIds;
    }

    /** Gives an archived device a row, in which it is still removed, and returns that row. */
    public int unarchiveDevice(String deviceId) {
        ArchivedDevice archived =
                ArchivedDevice.decode(deviceId, book.feederId, Objects.requireNonNull(recordsById.remove(deviceId)));
        countDevice(archived, -1);
        DeviceDetail detail = archived.detail();
        Device device = detail.device();
        int row = book.addDevice(device, requireHome(device.homeId()), archived.ordinal());
        devices.setRemoved(row, true);
        devices.setRestrictions(row, archived.restrictions());
        devices.setSequences(row, detail.nextSequence(), detail.lastEventSequence());
        devices.setLastPosition(row, detail.lastPosition());
        changes.restoreRow(row, detail);
        return row;
    }

    /** Returns the row of {@code homeId}, which it adds if there is none. Only the first call of a series reads all homes. */
    int requireHome(String homeId) {
        if (homesById == null) {
            Map<String, Integer> homes = new HashMap<>();
            devices.streamHomes().forEach(home -> homes.put(devices.getHomeId(home), home));
            homesById = homes;
        }
        return homesById.computeIfAbsent(homeId, book::addHome);
    }

    void dropHomeIndex() {
        homesById = null;
    }

    private void countDevice(ArchivedDevice archived, int sign) {
        DeviceDetail detail = archived.detail();
        count += sign;
        eventCount += sign * detail.lastEventSequence();
        maxPosition = Math.max(maxPosition, detail.lastPosition());
        countsByOwner.addTo(detail.device().aggregatorId(), sign);
        for (Direction direction : Direction.BOTH) {
            ratingWatts[direction.getIndex()] += sign * detail.device().getRatingWatts(direction);
        }
    }

    void readOrWriteFields(Codec codec) {
        if (codec.hasFieldsOf(5)) {
            recordsById.readOrWriteFields(codec);
        }
        if (codec.isReading()) {
            forEachDevice(DeviceEvent.NO_POSITION, device -> countDevice(device, 1));
        }
    }
}
