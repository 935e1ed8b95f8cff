package org.gridmarket.core.market;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ObjIntConsumer;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.book.ArchivedDevice;
import org.gridmarket.core.book.BookQueries;
import org.gridmarket.core.book.CommandPrefetcher;
import org.gridmarket.core.book.DeviceArchive;
import org.gridmarket.core.book.Feeder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceTable;
import org.gridmarket.core.view.DeviceDetail;
import org.jspecify.annotations.Nullable;

/**
 * Finds a device's feeder and row from its id. It stores a 64-bit hash of each id and no text, and is rebuilt from the
 * feeders, so it is not part of the replicated state. A <i>location</i> packs a feeder number and a row into an int.
 */
final class DeviceIndex {
    static final int ABSENT = -1;

    /** The row in the location of a device that is in its feeder's {@link DeviceArchive}. */
    static final int ARCHIVED_ROW = DeviceTable.MAX_ROW_COUNT;

    private static final int ROW_BITS = Integer.SIZE - Integer.numberOfLeadingZeros(ARCHIVED_ROW);

    private final Long2IntOpenHashMap locationsByHash = new Long2IntOpenHashMap();
    private final List<@Nullable Market> feeders = new ArrayList<>();

    // The result of the last locateAll, which find tries first, in the same order.
    private final long[] hashes = new long[CommandPrefetcher.WINDOW_SIZE];
    private final int[] locations = new int[CommandPrefetcher.WINDOW_SIZE];
    private int locatedCount;
    private int nextLocatedIndex;

    DeviceIndex() {
        locationsByHash.defaultReturnValue(ABSENT);
    }

    /** Returns the location of {@code deviceId}, or {@link #ABSENT}. */
    int find(String deviceId) {
        int location = nextLocatedIndex < locatedCount ? locations[nextLocatedIndex++] : ABSENT;
        if (holdsDevice(location, deviceId)) {
            return location;
        }
        location = locationsByHash.get(Hashing.hashText(deviceId));
        return holdsDevice(location, deviceId) || findArchivedDevice(location, deviceId) != null ? location : ABSENT;
    }

    private boolean holdsDevice(int location, String deviceId) {
        return hasRow(location) && getFeeder(location).getDevices().hasId(getRow(location), deviceId);
    }

    /** Returns false for {@link #ABSENT} and for an archived device. */
    static boolean hasRow(int location) {
        return getRow(location) < ARCHIVED_ROW;
    }

    private @Nullable ArchivedDevice findArchivedDevice(int location, String deviceId) {
        return getRow(location) == ARCHIVED_ROW
                ? getFeeder(location).getArchive().find(deviceId)
                : null;
    }

    /** Without orders, it takes constant time. */
    @Nullable
    DeviceDetail findDetail(String deviceId, boolean includesOrders) {
        int location = find(deviceId);
        if (!hasRow(location)) {
            ArchivedDevice archived = findArchivedDevice(location, deviceId);
            return archived == null ? null : archived.detail();
        }
        BookQueries queries = getFeeder(location).getQueries();
        return includesOrders
                ? queries.describeDevice(getRow(location))
                : queries.describeDeviceWithoutOrders(getRow(location));
    }

    /** Returns the device's attributes as they will be once no change is pending. */
    Optional<Device> findRequestedAttributes(String deviceId) {
        int location = find(deviceId);
        return hasRow(location)
                ? Optional.of(getFeeder(location).getDeviceChanges().getRequestedAttributes(getRow(location)))
                : Optional.ofNullable(findArchivedDevice(location, deviceId))
                        .map(archived -> archived.detail().device());
    }

    boolean isEnrolled(String deviceId) {
        int location = find(deviceId);
        return hasRow(location) && !getFeeder(location).getDevices().isRemoved(getRow(location));
    }

    /** See {@link DeviceTable#isRestricted}. */
    boolean isRestricted(String deviceId) {
        int location = find(deviceId);
        ArchivedDevice archived = findArchivedDevice(location, deviceId);
        return hasRow(location)
                ? getFeeder(location).getDevices().isRestricted(getRow(location))
                : archived != null && archived.restrictions() != 0;
    }

    /** Adds the likely device of each command to {@code prefetcher}. The loops are short, so their cache misses overlap. */
    void locateAll(List<Command> commands, CommandPrefetcher prefetcher) {
        locatedCount = commands.size();
        nextLocatedIndex = 0;
        for (int index = 0; index < locatedCount; index++) {
            hashes[index] = Hashing.hashText(commands.get(index).deviceId());
        }
        for (int index = 0; index < locatedCount; index++) {
            locations[index] = locationsByHash.get(hashes[index]);
        }
        for (int index = 0; index < locatedCount; index++) {
            if (hasRow(locations[index])) {
                prefetcher.add(getMarket(locations[index]).hotObjects, getRow(locations[index]), commands.get(index));
            }
        }
    }

    boolean containsHash(long hash) {
        return locationsByHash.containsKey(hash);
    }

    Market getMarket(int location) {
        return Objects.requireNonNull(feeders.get(location >>> ROW_BITS));
    }

    Feeder getFeeder(int location) {
        return (Feeder) getMarket(location).getAllocator();
    }

    static int getRow(int location) {
        return location & ((1 << ROW_BITS) - 1);
    }

    void addFeeder(Market market, Feeder feeder) {
        if (!feeders.contains(null)) {
            feeders.add(null);
        }
        feeders.set(feeders.indexOf(null), market);
        forEachDevice(feeder, createUpdater(market));
    }

    /** Returns a function that records the row of a device of {@code market}. */
    ObjIntConsumer<String> createUpdater(Market market) {
        locatedCount = 0;
        int firstLocation = feeders.indexOf(market) << ROW_BITS;
        return (deviceId, row) -> locationsByHash.put(Hashing.hashText(deviceId), firstLocation + row);
    }

    void removeFeeder(Market market, Feeder feeder) {
        locatedCount = 0;
        feeders.set(feeders.indexOf(market), null);
        forEachDevice(feeder, (deviceId, row) -> locationsByHash.remove(Hashing.hashText(deviceId)));
    }

    /** Passes the id and the row of each device to {@code action}, also of the archived ones. */
    static void forEachDevice(Feeder feeder, ObjIntConsumer<String> action) {
        DeviceTable devices = feeder.getDevices();
        devices.streamRows().forEach(row -> action.accept(devices.getId(row), row));
        feeder.getArchive().forEachId(deviceId -> action.accept(deviceId, ARCHIVED_ROW));
    }
}
