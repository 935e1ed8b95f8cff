package org.gridmarket.core.market;

import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.gridmarket.core.allowance.Capacity;
import org.gridmarket.core.book.Feeder;
import org.gridmarket.core.change.ChangeLog;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.FeederSwitch;
import org.gridmarket.core.network.LimitEdit;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.pricing.SlotSupply;
import org.jspecify.annotations.Nullable;

/** Read access to the values that operators have set in one market, on the shard's thread. */
public final class SettingQueries {
    private final Market market;
    private final Capacity capacity;
    private final DeviceIndex deviceIndex;

    SettingQueries(Market market, DeviceIndex deviceIndex) {
        this.market = market;
        this.deviceIndex = deviceIndex;
        capacity = market.getAllowanceState().getCapacity();
    }

    public boolean isOpen() {
        return market.isOpen();
    }

    /** Returns the version of the market's latest change. */
    public long getVersion() {
        return capacity.getRequestedVersion();
    }

    /** The caller must not modify the log. */
    public ChangeLog getChangeLog() {
        return market.getOperatorState().getChangeLog();
    }

    public NetworkNode getNode() {
        return market.getNode();
    }

    public long getMarginWatts() {
        return capacity.getMarginWatts();
    }

    /** Returns the limits that have not ended and match {@code filter}. */
    public List<ScheduledLimit> listLimits(Predicate<ScheduledLimit> filter) {
        return capacity.getLimits().listEntries(getMarketMillis(), filter);
    }

    public boolean hasLimit(String limitId) {
        return !listLimits(limit -> limit.limitId().equals(limitId)).isEmpty();
    }

    /** Returns the issue time of an upload that starts now. */
    public long getUploadMillis() {
        return Operation.Publication.toUploadMillis(getMarketMillis());
    }

    private long getMarketMillis() {
        return market.getAllowanceState().getHorizon().getClock().getMarketMillis();
    }

    /** Returns the part of {@code operation} that no later issue or row has outdated and no limit repeats, or null if there is none. */
    public Operation.@Nullable OnMarket removeOutdatedValues(Operation.OnMarket operation) {
        OperatorState state = market.getOperatorState();
        if (operation instanceof Operation.ConfirmSwitch) {
            return new Operation.ConfirmSwitch(
                    operation.marketId(),
                    market.getAllowanceState().getHorizon().getTradingSecond() * 1000);
        }
        if (operation instanceof Operation.RetireMarket
                && market.getAllowanceState().isRetired()) {
            return null;
        }
        if (operation instanceof Operation.Publication publication
                && !publication.listStartsMillis().isEmpty()) {
            Operation.Publication current =
                    publication.selectPeriods(startMillis -> !isOutdated(publication, startMillis));
            return current.listStartsMillis().isEmpty() ? null : current;
        }
        if (operation instanceof Operation.AddLimit limit && !limit.replace() && hasEqualLimit(limit)) {
            return null;
        }
        return operation instanceof Operation.SetLimit row
                        && (state.hasApplied(row.row()) || row.endMillis() <= getMarketMillis())
                ? null
                : operation;
    }

    /** A retirement or an open switch counts as a later issue of the base load, so that a file for the whole network still loads. */
    private boolean isOutdated(Operation.Publication publication, long startMillis) {
        boolean hasFixedBaseLoad =
                market.getAllowanceState().isRetired() || market.getSwitches().getOwnSwitch() != null;
        return (publication instanceof Operation.SetBaseLoad && hasFixedBaseLoad)
                || market.getOperatorState().hasLaterIssue(publication, startMillis);
    }

    private boolean hasEqualLimit(Operation.AddLimit limit) {
        UnaryOperator<ScheduledLimit> remainder =
                part -> part.withPeriod(Math.max(part.startMillis(), getMarketMillis()), part.endMillis());
        return listLimits(stored -> stored.limitId().equals(limit.limitId())).stream()
                .map(remainder)
                .toList()
                .equals(limit.listLimits().stream().map(remainder).toList());
    }

    /** Returns the starts of the periods in which a later issue has another value than {@code publication}. Ended supply has no effect. */
    public List<Long> listOutdatedStarts(Operation.Publication publication) {
        Operation.Publication outdated = publication.selectPeriods(startMillis -> isOutdated(publication, startMillis));
        if (outdated instanceof Operation.SetBaseLoad forecast) {
            return forecast.loads().stream()
                    .filter(load -> !load.equals(capacity.findPublishedLoad(load.startMillis())))
                    .map(BaseLoad::startMillis)
                    .toList();
        }
        return ((Operation.PublishSupply) outdated)
                .slots().stream()
                        .filter(slot -> slot.startMillis()
                                        >= market.getAllowanceState()
                                                .getHorizon()
                                                .getStartMillis(0)
                                && !slot.equals(market.getSupply().findSlot(slot.startMillis())))
                        .map(SlotSupply::startMillis)
                        .toList();
    }

    /**
     * Returns a reader of the values that {@code operation} writes, which gives the old values before it is applied and the new
     * ones afterwards.
     */
    public Supplier<SettingValues> createValueReader(Operation.OnMarket operation) {
        if (operation instanceof Operation.LimitChange change) {
            return createLimitReader(change);
        } else if (operation instanceof Operation.SwitchStep) {
            return () -> {
                FeederSwitch open = market.getSwitches().getOwnSwitch();
                return new SettingValues.ParentValue(
                        Objects.requireNonNullElse(market.getConnectedNode().parentId(), ""),
                        open == null || open.phase() == FeederSwitch.Phase.RETURNING ? null : open.getNewParentId());
            };
        } else if (operation instanceof Operation.NetworkChange) {
            return () -> new SettingValues.NodeValue(getNode());
        } else if (operation instanceof Operation.EndMetering) {
            return () -> new SettingValues.MeterValue(capacity.describeMeasurement());
        } else if (operation instanceof Operation.SetMargin) {
            return () -> new SettingValues.MarginValue(capacity.getMarginWatts());
        } else if (operation instanceof Operation.SetBaseLoad forecast) {
            return () -> new SettingValues.BaseLoadValues(forecast.loads().stream()
                    .flatMap(load -> Stream.ofNullable(capacity.findPublishedLoad(load.startMillis())))
                    .toList());
        } else if (operation instanceof Operation.PublishSupply supply) {
            return () -> new SettingValues.SupplyValues(supply.slots().stream()
                    .flatMap(slot -> Stream.ofNullable(market.getSupply().findSlot(slot.startMillis())))
                    .toList());
        } else if (operation instanceof Operation.ChangeDevice change) {
            return () -> new SettingValues.DeviceAttributes(
                    deviceIndex.findRequestedAttributes(change.deviceId()).orElse(null));
        }
        return () -> new SettingValues.DeviceValues(listDeviceIds(operation).stream()
                .filter(deviceIndex::isEnrolled)
                .toList());
    }

    /** Returns the devices that {@code operation} enrols, changes or removes. */
    public static List<String> listDeviceIds(Operation operation) {
        if (operation instanceof Operation.EnrolDevices enrolment) {
            return enrolment.devices().stream().map(Device::id).toList();
        } else if (operation instanceof Operation.ChangeDevice change) {
            return List.of(change.deviceId());
        }
        return operation instanceof Operation.RemoveDevices removal ? removal.deviceIds() : List.of();
    }

    public long countNewDevices(Operation operation) {
        return listDeviceIds(operation).stream()
                .filter(deviceId -> deviceIndex.find(deviceId) == DeviceIndex.ABSENT)
                .count();
    }

    /** Returns how many more devices the market can hold. */
    public int getRemainingDeviceCount() {
        return market.getAllocator() instanceof Feeder feeder
                ? feeder.getEnrolment().getRemainingCount()
                : 0;
    }

    /** Returns a known device of {@code operation} whose owner, once no transfer is pending, is not {@code aggregatorId}. */
    public Optional<String> findForeignDevice(Operation operation, String aggregatorId) {
        return listDeviceIds(operation).stream()
                .flatMap(deviceId -> deviceIndex.findRequestedAttributes(deviceId).stream())
                .filter(device -> !device.aggregatorId().equals(aggregatorId))
                .map(Device::id)
                .findFirst();
    }

    /** Returns a removed device of {@code enrolment} that an operator had removed or derated. */
    public Optional<String> findRestrictedDevice(Operation.EnrolDevices enrolment) {
        return listDeviceIds(enrolment).stream()
                .filter(deviceId -> !deviceIndex.isEnrolled(deviceId) && deviceIndex.isRestricted(deviceId))
                .findFirst();
    }

    private Supplier<SettingValues> createLimitReader(Operation.LimitChange change) {
        LimitEdit edit = change.toEdit();
        List<ScheduledLimit> replaced = listLimits(edit::replaces);
        Set<String> limitIds = new HashSet<>(Set.of(change.limitId()));
        replaced.forEach(limit -> limitIds.add(limit.limitId()));
        List<ScheduledLimit> periods = change instanceof Operation.RemoveLimit ? replaced : edit.limits();
        return () -> {
            Map<Direction, Long> lowestWatts = new EnumMap<>(Direction.class);
            for (ScheduledLimit period : periods) {
                long startMillis = Math.min(Math.max(period.startMillis(), getMarketMillis()), period.endMillis());
                long watts = capacity.getLimits().getMinimumWatts(startMillis, period.endMillis(), period.direction());
                lowestWatts.merge(period.direction(), watts, Math::min);
            }
            return new SettingValues.LimitValues(listLimits(limit -> limitIds.contains(limit.limitId())), lowestWatts);
        };
    }
}
