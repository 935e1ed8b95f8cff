package org.gridmarket.core.market;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.book.CommandPrefetcher;
import org.gridmarket.core.book.Feeder;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceTable;
import org.jspecify.annotations.Nullable;

/**
 * Finds a device's feeder and row from its id. It stores a 64-bit hash of each id and no text, and is rebuilt from the
 * feeders, so it is not part of the replicated state. A <i>location</i> packs a feeder number and a row into an int.
 */
final class DeviceIndex {
    static final int ABSENT = -1;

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
        return holdsDevice(location, deviceId) ? location : ABSENT;
    }

    private boolean holdsDevice(int location, String deviceId) {
        return location != ABSENT && getFeeder(location).getDevices().hasId(getRow(location), deviceId);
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
            if (locations[index] != ABSENT) {
                prefetcher.add(getMarket(locations[index]).hotObjects, getRow(locations[index]), commands.get(index));
            }
        }
    }

    boolean containsHash(long hash) {
        return locationsByHash.containsKey(hash);
    }

    Market getMarket(int location) {
        return Objects.requireNonNull(feeders.get(location / InputBounds.MAX_DEVICES_PER_FEEDER));
    }

    Feeder getFeeder(int location) {
        return (Feeder) getMarket(location).getAllocator();
    }

    static int getRow(int location) {
        return location % InputBounds.MAX_DEVICES_PER_FEEDER;
    }

    /** Indexes the devices of {@code market} from {@code firstRow} on. */
    void addDevices(Market market, DeviceTable devices, int firstRow) {
        if (!feeders.contains(market)) {
            if (!feeders.contains(null)) {
                feeders.add(null);
            }
            feeders.set(feeders.indexOf(null), market);
        }
        int firstLocation = feeders.indexOf(market) * InputBounds.MAX_DEVICES_PER_FEEDER;
        for (int row = firstRow; row < devices.getDeviceCount(); row++) {
            locationsByHash.put(Hashing.hashText(devices.getId(row)), firstLocation + row);
        }
    }

    void removeDevices(Market market, DeviceTable devices) {
        locatedCount = 0;
        feeders.set(feeders.indexOf(market), null);
        for (int row = 0; row < devices.getDeviceCount(); row++) {
            locationsByHash.remove(Hashing.hashText(devices.getId(row)));
        }
    }
}
