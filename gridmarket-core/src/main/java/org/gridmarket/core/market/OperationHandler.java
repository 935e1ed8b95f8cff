package org.gridmarket.core.market;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Units;
import org.gridmarket.core.allowance.Capacity;
import org.gridmarket.core.change.Change;
import org.gridmarket.core.change.ChangeLog;
import org.gridmarket.core.clearing.Clearing;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.order.CauseKind;

/** Checks an operator's input against the shard's state, and applies it. */
final class OperationHandler {
    private final ShardContext context;
    private final MarketRegistry markets;
    private final DeviceIndex deviceIndex;
    private final DeviceRegistry devices;

    OperationHandler(ShardContext context, MarketRegistry markets) {
        this.context = context;
        this.markets = markets;
        deviceIndex = markets.getDeviceIndex();
        devices = new DeviceRegistry(markets);
    }

    void apply(Operation operation) {
        if (operation instanceof Operation.Configure configure) {
            configure(configure.parameters());
        } else if (operation instanceof Operation.ReportMeasurement measurement) {
            markets.get(measurement.marketId())
                    .acceptMeasurement(measurement.timeMillis(), measurement.watts(), measurement.isUnconfirmed());
        } else if (operation instanceof Operation.AddMarket addMarket) {
            long addedBytes = MemoryModel.estimateAddedBytes(context, markets, operation);
            addMarket(addMarket);
            context.admittedForecastBytes += addedBytes;
        } else {
            Market market = markets.get(((Operation.OnMarket) operation).marketId());
            market.saveForSnapshot();
            long addedBytes = MemoryModel.estimateAddedBytes(context, markets, operation);
            long oldScheduleBytes = MemoryModel.estimateScheduleBytes(market);
            applyToMarket(market, operation);
            if (operation instanceof Operation.Publication || operation instanceof Operation.LimitChange) {
                market.chargeChangeOfAllRows();
            }
            context.admittedForecastBytes +=
                    Math.max(addedBytes, MemoryModel.estimateScheduleBytes(market) - oldScheduleBytes);
            market.wake();
        }
    }

    private void applyToMarket(Market market, Operation operation) {
        if (operation instanceof Operation.OpenMarket opening) {
            if (!market.isOpen()) {
                openMarket(market, opening);
            }
        } else if (operation instanceof Operation.AddChild addChild) {
            attachChild(market, addChild);
        } else if (operation instanceof Operation.ConfirmChildren confirmation) {
            confirmChildren(market, confirmation.childIds());
        } else if (operation instanceof Operation.EndReservation end) {
            FeederSwitches.endLostSwitch(markets, market, end.feederId());
        } else if (operation instanceof Operation.SwitchStep step) {
            FeederSwitches.applyStep(markets, market, step);
            // A trade in this input would post to a path that the history does not have yet.
            context.deferScheduledRelief();
        } else if (operation instanceof Operation.NetworkChange change) {
            NetworkChanges.applyChange(markets, market, change);
        } else if (operation instanceof Operation.EndMetering) {
            market.getAllowanceState().getCapacity().endMetering();
            market.applyMeasuredExcess();
        } else if (operation instanceof Operation.EnrolDevices enrol) {
            devices.enrolDevices(market, enrol.devices());
        } else if (operation instanceof Operation.RemoveDevices remove) {
            devices.removeDevices(market, remove);
        } else if (operation instanceof Operation.ChangeDevice change) {
            devices.changeDevice(market, change);
        } else if (operation instanceof Operation.Publication || operation instanceof Operation.LimitChange) {
            SettingQueries settings = new SettingQueries(market, deviceIndex);
            Operation current = settings.removeOutdatedValues((Operation.OnMarket) operation);
            if (current instanceof Operation.Publication publication) {
                publish(market, publication);
            } else if (current instanceof Operation.LimitChange change) {
                changeLimits(market, settings, change);
            }
        } else {
            market.getAllowanceState().getCapacity().setMargin(((Operation.SetMargin) operation).marginWatts());
            market.applyCapacityChange(CauseKind.MARGIN);
        }
    }

    private void openMarket(Market market, Operation.OpenMarket opening) {
        if (opening.needsForecast()) {
            market.getAllowanceState().getCapacity().requireForecast();
        }
        context.clock.raiseRecoveryEpoch(opening.recoveryEpoch());
        int lostEpoch = opening.isKnownToPeers() ? context.clock.getRecoveryEpoch() : 0;
        // The recovery may have lost this very market, with its limits.
        market.getAllowanceState()
                .setUnconfirmedEpoch(Arrays.stream(markets.listParentsFirst())
                        .mapToInt(other -> other.getAllowanceState().getUnconfirmedEpoch())
                        .reduce(Math.max(lostEpoch, opening.unconfirmedEpoch()), Math::max));
        market.open();
        if (context.clock.getRecoveryEpoch() > 0) {
            // Its peers may still have the totals and versions of a lost market with this id.
            MarketRecovery.beginRecovery(market);
            // A substation with surviving children is known to its parent, or was lost with that parent's entries. Both
            // hold it.
            market.mayLackChildren &= market.getAllowanceState().isRoot()
                    || market.getAllowanceState().getUnconfirmedEpoch() != 0;
        }
    }

    private void attachChild(Market parent, Operation.AddChild addition) {
        String childId = addition.childId();
        if (parent.listChildIds().contains(childId) || parent.getSwitches().isFormerChild(childId)) {
            return;
        }
        if (!addition.isChildRetired()) {
            NetworkChanges.requireActive(parent);
        }
        addChildren(parent, List.of(childId));
        markets.updateLinks(parent);
    }

    private void confirmChildren(Market parent, List<String> childIds) {
        if (parent.mayLackChildren) {
            List<String> knownIds = parent.listAllChildIds();
            addChildren(
                    parent,
                    childIds.stream().filter(id -> !knownIds.contains(id)).toList());
            markets.updateLinks(parent);
            parent.mayLackChildren = false;
            parent.getAllocator().recomputeAllSlots();
        }
    }

    private static void publish(Market market, Operation.Publication publication) {
        if (publication instanceof Operation.SetBaseLoad baseLoad) {
            market.setBaseLoad(baseLoad.loads());
        } else {
            market.publishSupply(((Operation.PublishSupply) publication).slots());
        }
        market.getOperatorState()
                .recordIssueTimes(publication, market.getAllowanceState().getCapacity());
    }

    private void changeLimits(Market market, SettingQueries settings, Operation.LimitChange change) {
        if (change instanceof Operation.AddLimit limit) {
            NetworkChanges.requireActive(market);
            checkNewLimit(market.getNode(), settings, limit);
        } else if (change instanceof Operation.RemoveLimit removal && !settings.hasLimit(removal.limitId())) {
            throw new InvalidInputException(removal.describeUnknownId());
        }
        market.getAllowanceState().getCapacity().editLimits(change.toEdit());
        if (change instanceof Operation.SetLimit row) {
            market.getOperatorState().recordRow(row.row());
        }
        market.applyLimitChange();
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
    void recordChange(String marketId, Change change, long previousVersion, byte[] description, List<Long> result) {
        updateChangeLog(marketId, (log, capacity) -> {
            capacity.raiseVersion(previousVersion + 1);
            log.addEntry(new ChangeLog.Entry(
                    change, capacity.getRequestedVersion(), context.clock.getMarketMillis(), description, result));
        });
    }

    void recordKey(String marketId, Change change, List<Long> result) {
        updateChangeLog(
                marketId,
                (log, capacity) ->
                        log.addKey(change, capacity.getRequestedVersion(), context.clock.getMarketMillis(), result));
    }

    private void updateChangeLog(String marketId, BiConsumer<ChangeLog, Capacity> update) {
        Market market = markets.get(marketId);
        market.saveForSnapshot();
        ChangeLog log = market.getOperatorState().getChangeLog();
        long oldBytes = log.getAllocatedBytes();
        update.accept(log, market.getAllowanceState().getCapacity());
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
            market.chargeChangeOfAllRows();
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
}
