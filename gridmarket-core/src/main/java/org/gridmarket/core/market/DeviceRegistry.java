package org.gridmarket.core.market;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.book.Feeder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceBound;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.DeviceTable;

/** Checks and applies the enrolment, change and removal of a shard's devices. */
final class DeviceRegistry {
    private final MarketRegistry markets;
    private final DeviceIndex deviceIndex;

    DeviceRegistry(MarketRegistry markets) {
        this.markets = markets;
        deviceIndex = markets.getDeviceIndex();
    }

    /** Returns the devices whose ids are new, or throws {@link InvalidInputException}. It changes nothing. */
    List<Device> checkEnrolment(Market market, List<Device> devices) {
        NetworkChanges.requireActive(market);
        Feeder feeder = requireFeeder(market);
        List<Device> newDevices = new ArrayList<>();
        Map<String, Device> restoredDevicesById = new LinkedHashMap<>();
        Set<Long> hashes = new HashSet<>();
        for (Device device : devices) {
            int location = deviceIndex.find(device.id());
            long hash = Hashing.hashText(device.id());
            if (location != DeviceIndex.ABSENT) {
                checkRepeatedEnrolment(device);
                if (!deviceIndex.isEnrolled(device.id())) {
                    restoredDevicesById.put(device.id(), device);
                }
            } else if (deviceIndex.containsHash(hash) || !hashes.add(hash)) {
                throw new InvalidInputException(
                        "device id '" + device.id() + "' is listed twice, or has the same hash as another id");
            } else {
                newDevices.add(device);
            }
        }
        checkHomes(market.getNode().id(), devices);
        feeder.getEnrolment().checkLimits(newDevices, restoredDevicesById.values());
        checkBound(
                market,
                Stream.concat(newDevices.stream(), restoredDevicesById.values().stream())
                        .toList());
        return newDevices;
    }

    /** Checks the ratings that the feeder would have with {@code changedDevices}. A removed device counts, since its bus is unknown. */
    private void checkBound(Market market, List<Device> changedDevices) {
        DeviceBound bound = market.getNode().deviceBound();
        for (Direction direction : bound.equals(DeviceBound.NONE) ? new Direction[0] : Direction.values()) {
            long totalWatts = sumRatingWatts(requireFeeder(market), direction);
            for (Device device : changedDevices) {
                totalWatts += device.getRatingWatts(direction)
                        - deviceIndex
                                .findRequestedAttributes(device.id())
                                .map(old -> old.getRatingWatts(direction))
                                .orElse(0L);
            }
            if (totalWatts > bound.getWatts(direction)) {
                throw new InvalidInputException(
                        "feeder '" + market.getNode().id() + "': " + bound.describeExcess(direction));
            }
        }
    }

    static void checkNewBound(Market market, DeviceBound bound) {
        for (Direction direction : Direction.BOTH) {
            bound.checkEnrolledRatings(
                    market.getNode().id(), direction, sumRatingWatts(requireFeeder(market), direction));
        }
    }

    private static long sumRatingWatts(Feeder feeder, Direction direction) {
        DeviceTable table = feeder.getDevices();
        return feeder.getArchive().getRatingWatts(direction)
                + table.streamRows()
                        .mapToLong(row -> table.getRatingWatts(row, direction))
                        .sum();
    }

    void enrolDevices(Market market, List<Device> devices) {
        List<Device> newDevices = checkEnrolment(market, devices);
        Feeder feeder = requireFeeder(market);
        indexRows(market, feeder.getEnrolment().enrol(newDevices, market.isOpen()));
        for (Device device : newDevices.size() < devices.size() ? devices : List.<Device>of()) {
            if (!deviceIndex.isEnrolled(device.id())) {
                int row = requireRow(market, device.id());
                // Only an operator can restore a restricted device.
                if (feeder.getDevices().isRestricted(row)) {
                    markIfDerated(feeder, row, device);
                }
                feeder.getDeviceChanges().changeDevice(row, device);
                feeder.getEnrolment().setRemoved(row, false);
                feeder.getDevices().setRemovedByOperator(row, false);
            }
        }
        feeder.getEnrolment().relinkDevices();
    }

    private void indexRows(Market market, int... rows) {
        DeviceTable devices = requireFeeder(market).getDevices();
        ObjIntConsumer<String> updater = deviceIndex.createUpdater(market);
        Arrays.stream(rows).forEach(row -> updater.accept(devices.getId(row), row));
        markets.getHomeIndex().addHomes(market, Arrays.stream(rows).map(devices::getHome));
    }

    /** Frees the rows of the removed devices to which no other state refers. */
    void archiveRemovedDevices(Market market) {
        if (market.getAllocator() instanceof Feeder feeder
                && feeder.getDevices().getEnrolledCount() < feeder.getDevices().getDeviceCount()) {
            BitSet rows = feeder.getArchive().findUnusedRows();
            if (rows.isEmpty()) {
                return;
            }
            market.saveForSnapshot();
            ObjIntConsumer<String> updater = deviceIndex.createUpdater(market);
            rows.stream().forEach(row -> updater.accept(feeder.getDevices().getId(row), DeviceIndex.ARCHIVED_ROW));
            feeder.getArchive()
                    .archiveRows(rows)
                    .forEach(homeId -> markets.getHomeIndex().removeHome(market, homeId));
        }
    }

    /** Returns the row of a device of {@code market}. An archived one gets a row until its feeder's next turn to archive, or the next call. */
    int requireRow(Market market, String deviceId) {
        int location = findLocation(market, deviceId);
        if (DeviceIndex.hasRow(location)) {
            return DeviceIndex.getRow(location);
        }
        market.saveForSnapshot();
        Feeder feeder = requireFeeder(market);
        if (feeder.getDevices().getDeviceCount() == DeviceTable.MAX_ROW_COUNT) {
            archiveRemovedDevices(market);
        }
        int row = feeder.getArchive().unarchiveDevice(deviceId);
        indexRows(market, row);
        return row;
    }

    void changeDevice(Market market, Operation.ChangeDevice change) {
        findLocation(market, change.deviceId());
        Feeder feeder = requireFeeder(market);
        Device next = change.applyTo(
                deviceIndex.findRequestedAttributes(change.deviceId()).orElseThrow());
        checkBound(market, List.of(next));
        int row = requireRow(market, change.deviceId());
        markIfDerated(feeder, row, next);
        if (!next.equals(feeder.getDeviceChanges().getRequestedAttributes(row))) {
            feeder.getDeviceChanges().setRemovedByOwner(row, false);
        }
        feeder.getDeviceChanges().changeDevice(row, next);
    }

    private static void markIfDerated(Feeder feeder, int row, Device next) {
        Device previous = feeder.getDeviceChanges().getRequestedAttributes(row);
        if (next.hasLowerRatingThan(previous) || next.minPowerWatts() > previous.minPowerWatts()) {
            feeder.getDevices().markDerated(row);
        }
    }

    /** Counts either the enrolled or the removed devices of {@code aggregatorId}. */
    long countDevices(String aggregatorId, boolean isRemoved) {
        return Arrays.stream(markets.listParentsFirst())
                .mapToLong(market -> market.getAllocator() instanceof Feeder feeder
                        ? feeder.getDevices().countDevices(aggregatorId, isRemoved)
                                + (isRemoved ? feeder.getArchive().countDevices(aggregatorId) : 0)
                        : 0)
                .sum();
    }

    /** Stored data of earlier releases may have a home on several feeders. Each of those can still enrol its devices. */
    private void checkHomes(String feederId, List<Device> devices) {
        List<String> homeIds = devices.stream().map(Device::homeId).toList();
        markets.getHomeIndex().findActiveFeederIds(homeIds).forEach((homeId, feederIds) -> {
            if (!feederIds.contains(feederId)) {
                throw new InvalidInputException(
                        Operation.EnrolDevices.describeDuplicate("home", homeId, feederIds.first()));
            }
        });
    }

    /** A removed device returns with any attributes, but to its own home and feeder, which hold its history. */
    private void checkRepeatedEnrolment(Device device) {
        Device enrolled = deviceIndex.findRequestedAttributes(device.id()).orElseThrow();
        if (!enrolled.equals(device) && deviceIndex.isEnrolled(device.id())) {
            throw new InvalidInputException(
                    "device '" + device.id() + "' is already enrolled with other attributes: " + enrolled);
        }
        if (!enrolled.homeId().equals(device.homeId()) || !enrolled.feederId().equals(device.feederId())) {
            throw new InvalidInputException("removed device '" + device.id() + "' can be enrolled again only in home '"
                    + enrolled.homeId() + "' on feeder '" + enrolled.feederId() + "'");
        }
    }

    void removeDevices(Market market, Operation.RemoveDevices removal) {
        Feeder feeder = requireFeeder(market);
        removal.deviceIds().forEach(deviceId -> findLocation(market, deviceId));
        for (String deviceId : removal.deviceIds()) {
            int row = requireRow(market, deviceId);
            feeder.getDeviceChanges().setRemovedByOwner(row, removal.isByOwner());
            feeder.getEnrolment().setRemoved(row, true);
            if (!removal.isByOwner()) {
                feeder.getDevices().setRemovedByOperator(row, true);
            }
        }
    }

    private int findLocation(Market market, String deviceId) {
        int location = deviceIndex.find(deviceId);
        if (location == DeviceIndex.ABSENT || deviceIndex.getMarket(location) != market) {
            throw new InvalidInputException("device '" + deviceId + "' is not enrolled on feeder '"
                    + market.getNode().id() + "'");
        }
        return location;
    }

    private static Feeder requireFeeder(Market market) {
        if (market.getAllocator() instanceof Feeder feeder) {
            return feeder;
        }
        throw new InvalidInputException(
                "node '" + market.getNode().id() + "' is not a feeder; only feeders hold devices");
    }
}
