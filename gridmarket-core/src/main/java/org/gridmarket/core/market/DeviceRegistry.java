package org.gridmarket.core.market;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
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
                checkRepeatedEnrolment(device, location);
                if (deviceIndex.getFeeder(location).getDevices().isRemoved(DeviceIndex.getRow(location))) {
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
        DeviceTable table = requireFeeder(market).getDevices();
        for (Direction direction : bound.equals(DeviceBound.NONE) ? new Direction[0] : Direction.values()) {
            long totalWatts = sumRatingWatts(table, direction);
            for (Device device : changedDevices) {
                int location = deviceIndex.find(device.id());
                totalWatts += device.getRatingWatts(direction)
                        - (location == DeviceIndex.ABSENT
                                ? 0
                                : table.getRatingWatts(DeviceIndex.getRow(location), direction));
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
                    market.getNode().id(),
                    direction,
                    sumRatingWatts(requireFeeder(market).getDevices(), direction));
        }
    }

    private static long sumRatingWatts(DeviceTable table, Direction direction) {
        return IntStream.range(0, table.getDeviceCount())
                .mapToLong(row -> table.getRatingWatts(row, direction))
                .sum();
    }

    void enrolDevices(Market market, List<Device> devices) {
        List<Device> newDevices = checkEnrolment(market, devices);
        Feeder feeder = requireFeeder(market);
        int firstHome = feeder.getDevices().getHomeCount();
        int firstRow = feeder.getDevices().getDeviceCount();
        feeder.getEnrolment().enrol(newDevices);
        if (market.isOpen()) {
            feeder.getDeviceChanges().getHistories().recordEnrolment(firstRow);
        }
        deviceIndex.addDevices(market, feeder.getDevices(), firstRow);
        markets.getHomeIndex().addHomes(market, firstHome);
        for (Device device : newDevices.size() < devices.size() ? devices : List.<Device>of()) {
            int row = findRow(market, device.id());
            if (feeder.getDevices().isRemoved(row)) {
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

    void changeDevice(Market market, Operation.ChangeDevice change) {
        int row = findRow(market, change.deviceId());
        Feeder feeder = requireFeeder(market);
        Device next = change.applyTo(feeder.getDeviceChanges().getRequestedAttributes(row));
        checkBound(market, List.of(next));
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

    /** Includes the removed devices. */
    long countDevices(String aggregatorId) {
        return Arrays.stream(markets.listParentsFirst())
                .mapToLong(market -> market.getAllocator() instanceof Feeder feeder
                        ? feeder.getDevices().countDevices(aggregatorId)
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
    private void checkRepeatedEnrolment(Device device, int location) {
        Feeder feeder = deviceIndex.getFeeder(location);
        Device enrolled = feeder.getDeviceChanges().getRequestedAttributes(DeviceIndex.getRow(location));
        if (!enrolled.equals(device) && !feeder.getDevices().isRemoved(DeviceIndex.getRow(location))) {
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
        for (int row : removal.deviceIds().stream()
                .mapToInt(deviceId -> findRow(market, deviceId))
                .toArray()) {
            feeder.getDeviceChanges().setRemovedByOwner(row, removal.isByOwner());
            feeder.getEnrolment().setRemoved(row, true);
            if (!removal.isByOwner()) {
                feeder.getDevices().setRemovedByOperator(row, true);
            }
        }
    }

    private int findRow(Market market, String deviceId) {
        int location = deviceIndex.find(deviceId);
        if (location == DeviceIndex.ABSENT || deviceIndex.getMarket(location) != market) {
            throw new InvalidInputException("device '" + deviceId + "' is not enrolled on feeder '"
                    + market.getNode().id() + "'");
        }
        return DeviceIndex.getRow(location);
    }

    private static Feeder requireFeeder(Market market) {
        if (market.getAllocator() instanceof Feeder feeder) {
            return feeder;
        }
        throw new InvalidInputException(
                "node '" + market.getNode().id() + "' is not a feeder; only feeders hold devices");
    }
}
