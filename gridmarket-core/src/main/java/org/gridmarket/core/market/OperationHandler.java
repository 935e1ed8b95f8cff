package org.gridmarket.core.market;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Units;
import org.gridmarket.core.allowance.Capacity;
import org.gridmarket.core.book.DeviceChanges;
import org.gridmarket.core.book.Feeder;
import org.gridmarket.core.change.Change;
import org.gridmarket.core.change.ChangeLog;
import org.gridmarket.core.clearing.Clearing;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.order.CauseKind;

/** Checks an operator's input against the shard's state, and applies it. */
final class OperationHandler {
    private final ShardContext context;
    private final MarketRegistry markets;
    private final DeviceIndex deviceIndex;

    OperationHandler(ShardContext context, MarketRegistry markets) {
        this.context = context;
        this.markets = markets;
        deviceIndex = markets.getDeviceIndex();
    }

    void apply(Operation operation) {
        if (operation instanceof Operation.Configure configure) {
            configure(configure.parameters());
        } else if (operation instanceof Operation.ReportMeasurement measurement) {
            markets.get(measurement.marketId()).acceptMeasurement(measurement.timeMillis(), measurement.watts());
        } else if (operation instanceof Operation.AddMarket addMarket) {
            addMarket(addMarket);
        } else {
            Market market = markets.get(((Operation.OnMarket) operation).marketId());
            market.saveForSnapshot();
            long addedBytes = MemoryModel.estimateGrowthBytes(market, operation, context.clock.getMarketMillis());
            long oldScheduleBytes = MemoryModel.estimateScheduleBytes(market);
            applyToMarket(market, operation);
            context.admittedForecastBytes +=
                    Math.max(addedBytes, MemoryModel.estimateScheduleBytes(market) - oldScheduleBytes);
            market.wake();
        }
    }

    private void applyToMarket(Market market, Operation operation) {
        if (operation instanceof Operation.OpenMarket opening) {
            if (!market.isOpen()) {
                restrictNewMarket(market, opening);
            }
            market.open();
        } else if (operation instanceof Operation.AddChild addChild) {
            addChildren(market, List.of(addChild.childId()));
            markets.updateLinks(market);
        } else if (operation instanceof Operation.SwitchStep step) {
            FeederSwitches.applyStep(markets, market, step);
            // A trade in this input would post to a path that the history does not have yet.
            context.deferScheduledRelief();
        } else if (operation instanceof Operation.NetworkChange change) {
            NetworkChanges.applyChange(market, change);
        } else if (operation instanceof Operation.EnrolDevices enrol) {
            NetworkChanges.requireActive(market);
            enrolDevices(market, enrol.devices());
        } else if (operation instanceof Operation.RemoveDevices remove) {
            removeDevices(market, remove.deviceIds());
        } else if (operation instanceof Operation.ChangeDevice change) {
            int row = findRow(market, change.deviceId());
            DeviceChanges changes = requireFeeder(market).getDeviceChanges();
            changes.changeDevice(row, change.applyTo(changes.getRequestedAttributes(row)));
        } else if (operation instanceof Operation.Publication || operation instanceof Operation.LimitChange) {
            SettingQueries settings = new SettingQueries(market, deviceIndex);
            Operation current = settings.removeOutdatedValues((Operation.OnMarket) operation);
            if (current instanceof Operation.Publication publication) {
                publish(market, publication);
            } else if (current instanceof Operation.LimitChange change) {
                changeLimits(market, settings, change);
            }
        } else {
            market.getBoundary().getCapacity().setMargin(((Operation.SetMargin) operation).marginWatts());
            market.applyCapacityChange(CauseKind.MARGIN);
        }
    }

    private void restrictNewMarket(Market market, Operation.OpenMarket opening) {
        if (opening.needsForecast()) {
            market.getBoundary().getCapacity().requireForecast();
        }
        // The recovery may have lost this very market, with its limits.
        market.getBoundary()
                .setUnconfirmedEpoch(Arrays.stream(markets.listParentsFirst())
                        .mapToInt(other -> other.getBoundary().getUnconfirmedEpoch())
                        .reduce(opening.unconfirmedEpoch(), Math::max));
    }

    private static void publish(Market market, Operation.Publication publication) {
        if (publication instanceof Operation.SetBaseLoad baseLoad) {
            market.setBaseLoad(baseLoad.loads());
        } else {
            market.publishSupply(((Operation.PublishSupply) publication).slots());
        }
        market.getOperatorState().recordIssueTimes(publication);
    }

    private void changeLimits(Market market, SettingQueries settings, Operation.LimitChange change) {
        if (change instanceof Operation.AddLimit limit) {
            NetworkChanges.requireActive(market);
            checkNewLimit(market.getNode(), settings, limit);
        } else if (change instanceof Operation.RemoveLimit removal && !settings.hasLimit(removal.limitId())) {
            throw new InvalidInputException(removal.describeUnknownId());
        }
        market.getBoundary().getCapacity().editLimits(change.toEdit());
        if (change instanceof Operation.SetLimit row) {
            market.getOperatorState().recordRow(row.row());
        }
        market.applyCapacityChange(CauseKind.LIMIT);
    }

    private void checkNewLimit(NetworkNode node, SettingQueries settings, Operation.AddLimit limit) {
        long marketMillis = context.clock.getMarketMillis();
        if (limit.endMillis() <= marketMillis) {
            throw new InvalidInputException("end " + Instant.ofEpochMilli(limit.endMillis())
                    + " is not after the market time " + Instant.ofEpochMilli(marketMillis));
        }
        if (settings.hasLimit(limit.limitId())) {
            throw new InvalidInputException("market '" + node.id() + "' already has a limit '" + limit.limitId() + "'");
        }
        for (Direction direction : Direction.values()) {
            long ratingWatts = node.getRatingWatts(direction);
            if (limit.getWatts(direction) > ratingWatts && !limit.aboveRating()) {
                throw new InvalidInputException(direction.name().toLowerCase(Locale.ROOT) + " limit "
                        + Units.toKilo(limit.getWatts(direction)).toPlainString()
                        + " kW is above the rating of market '"
                        + node.id() + "', " + Units.toKilo(ratingWatts).toPlainString()
                        + " kW; to confirm it, send aboveRating (--above-rating)");
            }
        }
    }

    /** See {@link MarketShard#recordChange}. */
    void recordChange(String marketId, Change change, long previousVersion, byte[] description) {
        Market market = markets.get(marketId);
        market.saveForSnapshot();
        Capacity capacity = market.getBoundary().getCapacity();
        capacity.raiseVersion(previousVersion + 1);
        ChangeLog log = market.getOperatorState().getChangeLog();
        long oldBytes = log.getAllocatedBytes();
        log.addEntry(new ChangeLog.Entry(
                change, capacity.getRequestedVersion(), context.clock.getMarketMillis(), description));
        context.admittedForecastBytes += Math.max(0, log.getAllocatedBytes() - oldBytes);
    }

    private void configure(MarketParameters parameters) {
        for (Parameter fixed : List.of(Parameter.SLOT_MINUTES, Parameter.HORIZON_HOURS)) {
            if (markets.listParentsFirst().length > 0 && parameters.get(fixed) != context.rules.get(fixed)) {
                throw new InvalidInputException(fixed.getKey() + " cannot change from " + context.rules.get(fixed)
                        + " to " + parameters.get(fixed) + " once a market exists");
            }
        }
        for (Market market : markets.listParentsFirst()) {
            market.prepareForChange();
        }
        context.rules.setParameters(parameters);
        for (Market market : markets.listParentsFirst()) {
            market.review();
        }
    }

    private void addMarket(Operation.AddMarket operation) {
        Market existing = markets.find(operation.marketId());
        if (existing == null || !existing.getNode().equals(operation.node())) {
            Market market = new Market(operation.node(), operation.ancestorIds(), context);
            if (!operation.childIds().isEmpty()) {
                addChildren(market, operation.childIds());
            }
            markets.add(market);
        }
    }

    private static void addChildren(Market market, List<String> childIds) {
        NetworkNode node = market.getNode();
        if (!(market.getAllocator() instanceof Clearing clearing)) {
            throw new InvalidInputException("node '" + node.id() + "' is a feeder and cannot have children");
        }
        for (String childId : childIds) {
            if (childId.equals(node.id()) || childId.equals(node.parentId())) {
                throw new InvalidInputException(
                        "child '" + childId + "' of node '" + node.id() + "' would form a cycle");
            }
        }
        clearing.addChildren(childIds);
    }

    private void enrolDevices(Market market, List<Device> devices) {
        Feeder feeder = requireFeeder(market);
        List<Device> newDevices = new ArrayList<>();
        Map<Integer, Device> knownDevicesByRow = new TreeMap<>();
        Set<Long> newHashes = new HashSet<>();
        for (Device device : devices) {
            int location = deviceIndex.find(device.id());
            long hash = Hashing.hashText(device.id());
            if (location != DeviceIndex.ABSENT) {
                checkRepeatedEnrolment(device, location);
                knownDevicesByRow.put(DeviceIndex.getRow(location), device);
            } else if (deviceIndex.containsHash(hash) || !newHashes.add(hash)) {
                throw new InvalidInputException(
                        "device id '" + device.id() + "' is listed twice, or has the same hash as another id");
            } else {
                newDevices.add(device);
            }
        }
        checkHomes(market.getNode().id(), devices);
        int firstHome = feeder.getDevices().getHomeCount();
        int firstRow = feeder.getDevices().getDeviceCount();
        feeder.getEnrolment().enrol(newDevices);
        deviceIndex.addDevices(market, feeder.getDevices(), firstRow);
        markets.getHomeIndex().addHomes(market, firstHome);
        knownDevicesByRow.forEach((row, device) -> {
            if (feeder.getDevices().isRemoved(row)) {
                feeder.getDeviceChanges().changeDevice(row, device);
                feeder.getEnrolment().setRemoved(row, false);
            }
        });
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

    private void removeDevices(Market market, List<String> deviceIds) {
        Feeder feeder = requireFeeder(market);
        for (int row : deviceIds.stream()
                .mapToInt(deviceId -> findRow(market, deviceId))
                .toArray()) {
            feeder.getEnrolment().setRemoved(row, true);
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
