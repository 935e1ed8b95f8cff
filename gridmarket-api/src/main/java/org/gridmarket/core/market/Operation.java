package org.gridmarket.core.market;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceBound;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.FeederSwitch;
import org.gridmarket.core.network.FileRow;
import org.gridmarket.core.network.LimitEdit;
import org.gridmarket.core.network.LimitSource;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.pricing.SlotSupply;
import org.jspecify.annotations.Nullable;

/**
 * An operator's input to a shard. Constructors check the form and {@link MarketShard#apply} checks the rest. Applying
 * an operation twice in a row has the same effect on trading as applying it once.
 *
 * <p>A market is set up by {@link AddMarket}, then its devices and base load, then {@link OpenMarket}.
 */
public sealed interface Operation {
    /** An operation for the shard that hosts {@link #marketId}. */
    sealed interface OnMarket extends Operation {
        String marketId();
    }

    /** Replaces the parameters. Every shard of a cluster must receive it. */
    record Configure(MarketParameters parameters) implements Operation {}

    /** Creates a market. {@code ancestorIds} runs from the root to the parent. */
    record AddMarket(NetworkNode node, List<String> ancestorIds, List<String> childIds) implements OnMarket {
        public AddMarket {
            ancestorIds = List.copyOf(ancestorIds);
            childIds = List.copyOf(childIds);
            InputBounds.checkRange("ancestor count", ancestorIds.size(), 0, InputBounds.MAX_NETWORK_DEPTH - 1);
            String lastAncestorId = ancestorIds.isEmpty() ? null : ancestorIds.get(ancestorIds.size() - 1);
            if (!Objects.equals(lastAncestorId, node.parentId()) || ancestorIds.contains(node.id())) {
                throw new InvalidInputException(
                        "ancestors " + ancestorIds + " are not a path to the parent of node '" + node.id() + "'");
            }
        }

        public static AddMarket of(Network network, String nodeId) {
            return new AddMarket(
                    network.getNode(nodeId),
                    network.getAncestorIds(nodeId),
                    network.getChildren(nodeId).stream().map(NetworkNode::id).toList());
        }

        @Override
        public String marketId() {
            return node.id();
        }
    }

    /**
     * Declares a market's base load complete, so that it starts to report to its parent and to trade.
     *
     * @param needsForecast whether a market that has had no forecast gets no headroom until its first one
     * @param unconfirmedEpoch that of its parent, or 0. A new market joins the recovery hold of its parent or of its shard
     * @param recoveryEpoch that of the control shard's last recovery, or 0. After that or one of its own shard, a new market may replace a
     *     lost one, so it first reconciles with its peers
     * @param isKnownToPeers whether its parent or a child knows it already. It then replaces a lost market, and awaits a confirmation
     */
    record OpenMarket(
            String marketId, boolean needsForecast, int unconfirmedEpoch, int recoveryEpoch, boolean isKnownToPeers)
            implements OnMarket {
        public OpenMarket {
            InputBounds.checkRange("unconfirmed epoch", unconfirmedEpoch, 0, Integer.MAX_VALUE);
            InputBounds.checkRange("recovery epoch", recoveryEpoch, 0, Integer.MAX_VALUE);
        }

        public OpenMarket(String marketId, boolean needsForecast, int unconfirmedEpoch) {
            this(marketId, needsForecast, unconfirmedEpoch, 0, false);
        }

        public OpenMarket(String marketId) {
            this(marketId, false, 0);
        }
    }

    /**
     * Attaches an open market to its running parent, which grants nothing more until that child has reported. It has no effect on a
     * parent from which the child has been switched.
     *
     * @param isChildRetired a retired parent refuses any other child
     */
    record AddChild(String marketId, String childId, boolean isChildRetired) implements OnMarket {
        public AddChild {
            InputBounds.checkId("child id", childId);
        }

        public AddChild(String marketId, String childId) {
            this(marketId, childId, false);
        }
    }

    /** Tells a recovering parent that it has no other children than its own and {@code childIds}. The shard's leader sends it. */
    record ConfirmChildren(String marketId, List<String> childIds) implements OnMarket {
        public ConfirmChildren {
            childIds = List.copyOf(childIds);
            childIds.forEach(childId -> InputBounds.checkId("child id", childId));
        }

        public ConfirmChildren(String marketId) {
            this(marketId, List.of());
        }
    }

    /** Ends a parent's part in a switch that {@code feederId} does not have, after lost entries. The shard's leader sends it. */
    record EndReservation(String marketId, String feederId) implements OnMarket {
        public EndReservation {
            InputBounds.checkId("feeder id", feederId);
        }
    }

    /**
     * Enrols devices on a feeder. A device that is already enrolled with the same attributes is restored if it was removed. A
     * home may have devices that are not removed on one feeder only.
     */
    record EnrolDevices(String marketId, List<Device> devices) implements OnMarket {
        public EnrolDevices {
            devices = List.copyOf(devices);
            for (Device device : devices) {
                if (!device.feederId().equals(marketId)) {
                    throw new InvalidInputException("device '" + device.id() + "' is on feeder '" + device.feederId()
                            + "', not '" + marketId + "'");
                }
            }
        }

        /** Returns the error of a token, to follow its name. */
        public static String describeQuotaExcess(long newCount, long remainingCount) {
            return "has room for " + remainingCount + " more devices in its deviceQuota, not for " + newCount;
        }

        /** Returns the error for a device or home that {@code feederId} already has. */
        public static String describeDuplicate(String noun, String id, String feederId) {
            return noun + " '" + id + "' is already enrolled on feeder '" + feederId + "'";
        }
    }

    /**
     * Removes the devices, which cancels their orders. Their event history remains.
     *
     * @param isByOwner whether the caller is the devices' aggregator, which may then restore them. The shard sets it
     */
    record RemoveDevices(String marketId, List<String> deviceIds, boolean isByOwner) implements OnMarket {
        public RemoveDevices {
            deviceIds = List.copyOf(deviceIds);
        }

        public RemoveDevices(String marketId, List<String> deviceIds) {
            this(marketId, deviceIds, false);
        }
    }

    /** Changes the attributes of a device that are not null. */
    record ChangeDevice(
            String marketId,
            String deviceId,
            @Nullable Long maxImportWatts,
            @Nullable Long maxExportWatts,
            @Nullable Long minPowerWatts,
            @Nullable String aggregatorId)
            implements OnMarket {
        public Device applyTo(Device device) {
            return new Device(
                    device.id(),
                    device.homeId(),
                    device.feederId(),
                    device.kind(),
                    Objects.requireNonNullElse(maxImportWatts, device.maxImportWatts()),
                    Objects.requireNonNullElse(maxExportWatts, device.maxExportWatts()),
                    Objects.requireNonNullElse(minPowerWatts, device.minPowerWatts()),
                    Objects.requireNonNullElse(aggregatorId, device.aggregatorId()));
        }
    }

    /** Values for periods. For each period, the market keeps those with the latest issue time, and of equal ones the last. */
    sealed interface Publication extends OnMarket {
        /** The issue time of a publication that takes the time of its upload. */
        long UPLOAD_TIME = -1;

        /** The issue time of a new market's values, which overwrite no others. */
        long INITIAL_TIME = 0;

        /** Returns the issue time of an upload at {@code marketMillis}. It follows every row that is due by then. */
        static long toUploadMillis(long marketMillis) {
            return marketMillis + 1;
        }

        /** Rejects an issue time that is further after {@code marketMillis} than a caller's clock may be ahead. */
        static void checkNotFuture(String field, long issuedMillis, long marketMillis) {
            if (issuedMillis > marketMillis + Duration.ofMinutes(1).toMillis()) {
                throw new InvalidInputException(field + " " + Instant.ofEpochMilli(issuedMillis)
                        + " is after the market time " + Instant.ofEpochMilli(marketMillis));
            }
        }

        /** Returns a market time or {@link #UPLOAD_TIME}. A time in the future counts as the present. */
        long issuedMillis();

        Publication withIssueTime(long newIssuedMillis);

        List<Long> listStartsMillis();

        /** Returns the publication of the periods whose start matches {@code filter}. */
        Publication selectPeriods(LongPredicate filter);

        private static void checkIssueTime(long issuedMillis) {
            if (issuedMillis != UPLOAD_TIME) {
                InputBounds.checkTime("issue time", issuedMillis);
            }
        }
    }

    /** Replaces the node's own base load in the listed half hours. A node that was never listed has none. */
    record SetBaseLoad(String marketId, List<BaseLoad> loads, long issuedMillis) implements Publication {
        public SetBaseLoad {
            loads = List.copyOf(loads);
            Publication.checkIssueTime(issuedMillis);
        }

        public SetBaseLoad(String marketId, List<BaseLoad> loads) {
            this(marketId, loads, UPLOAD_TIME);
        }

        @Override
        public SetBaseLoad withIssueTime(long newIssuedMillis) {
            return new SetBaseLoad(marketId, loads, newIssuedMillis);
        }

        @Override
        public List<Long> listStartsMillis() {
            return loads.stream().map(BaseLoad::startMillis).toList();
        }

        @Override
        public SetBaseLoad selectPeriods(LongPredicate filter) {
            return new SetBaseLoad(
                    marketId,
                    loads.stream()
                            .filter(load -> filter.test(load.startMillis()))
                            .toList(),
                    issuedMillis);
        }
    }

    /** Replaces the tranches of the listed slots at a root, and opens those slots. */
    record PublishSupply(String marketId, List<SlotSupply> slots, long issuedMillis) implements Publication {
        public PublishSupply {
            slots = List.copyOf(slots);
            Publication.checkIssueTime(issuedMillis);
        }

        public PublishSupply(String marketId, List<SlotSupply> slots) {
            this(marketId, slots, UPLOAD_TIME);
        }

        @Override
        public PublishSupply withIssueTime(long newIssuedMillis) {
            return new PublishSupply(marketId, slots, newIssuedMillis);
        }

        @Override
        public List<Long> listStartsMillis() {
            return slots.stream().map(SlotSupply::startMillis).toList();
        }

        @Override
        public PublishSupply selectPeriods(LongPredicate filter) {
            return new PublishSupply(
                    marketId,
                    slots.stream()
                            .filter(slot -> filter.test(slot.startMillis()))
                            .toList(),
                    issuedMillis);
        }
    }

    /** A change of a node's scheduled limits. Where limits overlap, the lowest applies. */
    sealed interface LimitChange extends OnMarket {
        String limitId();

        LimitEdit toEdit();
    }

    /** Schedules a limit for {@code [startMillis, endMillis)}. One of the powers may be {@link ScheduledLimit#UNCHANGED}. */
    sealed interface NewLimit extends LimitChange {
        long startMillis();

        long endMillis();

        long importLimitWatts();

        long exportLimitWatts();

        default long getWatts(Direction direction) {
            return direction == Direction.IMPORT ? importLimitWatts() : exportLimitWatts();
        }

        default List<ScheduledLimit> listLimits() {
            return Stream.of(Direction.values())
                    .filter(direction -> getWatts(direction) != ScheduledLimit.UNCHANGED)
                    .map(direction ->
                            new ScheduledLimit(limitId(), direction, startMillis(), endMillis(), getWatts(direction)))
                    .toList();
        }

        private static void checkForm(long startMillis, long endMillis, long importWatts, long exportWatts) {
            InputBounds.checkTime("start", startMillis);
            InputBounds.checkTime("end", endMillis);
            if (endMillis <= startMillis) {
                throw new InvalidInputException("end " + Instant.ofEpochMilli(endMillis) + " is not after start "
                        + Instant.ofEpochMilli(startMillis));
            }
            if (importWatts == ScheduledLimit.UNCHANGED && exportWatts == ScheduledLimit.UNCHANGED) {
                throw new InvalidInputException("an import limit or an export limit is required");
            }
            checkLimit("import limit", importWatts);
            checkLimit("export limit", exportWatts);
        }

        private static void checkLimit(String field, long watts) {
            if (watts != ScheduledLimit.UNCHANGED && watts != ScheduledLimit.NORMAL) {
                InputBounds.checkPower(field, watts, 0, InputBounds.MAX_NODE_WATTS);
            }
        }
    }

    /**
     * Adds an operator's limit. Without {@code replace} it removes and raises no other.
     *
     * @param limitId chosen by the caller, and never used for another limit of the market
     * @param aboveRating confirms a power above the node's rating
     * @param replace whether it removes the parts of all other limits inside its directions and period. A cluster accepts that
     *     only with the version that the caller has seen
     */
    record AddLimit(
            String marketId,
            String limitId,
            long startMillis,
            long endMillis,
            long importLimitWatts,
            long exportLimitWatts,
            boolean aboveRating,
            boolean replace)
            implements NewLimit {
        public AddLimit {
            InputBounds.checkId("limit id", limitId);
            LimitSource source = LimitSource.ofLimitId(limitId);
            if (source != LimitSource.OPERATOR) {
                throw new InvalidInputException(
                        "limit id '" + limitId + "' has the reserved prefix '" + source.getIdPrefix() + "'");
            }
            NewLimit.checkForm(startMillis, endMillis, importLimitWatts, exportLimitWatts);
            if (importLimitWatts == ScheduledLimit.NORMAL || exportLimitWatts == ScheduledLimit.NORMAL) {
                throw new InvalidInputException("a limit needs a power; remove a limit by its id");
            }
        }

        /** Creates a derating, which lifts no restriction. */
        public AddLimit(
                String marketId,
                String limitId,
                long startMillis,
                long endMillis,
                long importLimitWatts,
                long exportLimitWatts) {
            this(marketId, limitId, startMillis, endMillis, importLimitWatts, exportLimitWatts, false, false);
        }

        @Override
        public LimitEdit toEdit() {
            return new LimitEdit(listLimits(), storedId -> replace);
        }
    }

    /** Removes the limit with this id, in both directions, and no other. */
    record RemoveLimit(String marketId, String limitId) implements LimitChange {
        public RemoveLimit {
            InputBounds.checkId("limit id", limitId);
        }

        public String describeUnknownId() {
            return "market '" + marketId + "' has no limit '" + limitId + "'; it may have ended or been removed";
        }

        @Override
        public LimitEdit toEdit() {
            return new LimitEdit(
                    Stream.of(Direction.values())
                            .map(direction -> new ScheduledLimit(
                                    limitId, direction, 0, InputBounds.MAX_TIME_MILLIS, ScheduledLimit.NORMAL))
                            .toList(),
                    limitId::equals);
        }
    }

    /**
     * Applies a row of a scenario's events.csv. It replaces the same file's earlier rows where they overlap, and no other limit.
     * A market ignores it if it has applied this row or a later one, or if the period has ended. A power may be {@link
     * ScheduledLimit#NORMAL}.
     */
    record SetLimit(
            String marketId,
            long startMillis,
            long endMillis,
            long importLimitWatts,
            long exportLimitWatts,
            FileRow row)
            implements NewLimit {
        public SetLimit {
            NewLimit.checkForm(startMillis, endMillis, importLimitWatts, exportLimitWatts);
        }

        /** Creates a row without an identity, which a cluster refuses. An operator sends {@link AddLimit}. */
        public SetLimit(
                String marketId, long startMillis, long endMillis, long importLimitWatts, long exportLimitWatts) {
            this(marketId, startMillis, endMillis, importLimitWatts, exportLimitWatts, FileRow.NONE);
        }

        public SetLimit withRow(FileRow newRow) {
            return new SetLimit(marketId, startMillis, endMillis, importLimitWatts, exportLimitWatts, newRow);
        }

        @Override
        public String limitId() {
            return row.formatLimitId();
        }

        @Override
        public LimitEdit toEdit() {
            String filePrefix = row.formatFilePrefix();
            return new LimitEdit(listLimits(), storedId -> storedId.startsWith(filePrefix));
        }
    }

    /** Sets the headroom that the market keeps unsold in each direction. A cluster lowers it only for a call that has a version. */
    record SetMargin(String marketId, long marginWatts) implements OnMarket {
        public SetMargin {
            InputBounds.checkPower("margin", marginWatts, 0, InputBounds.MAX_NODE_WATTS);
        }
    }

    /** A change of the network itself. It is pending until the committed flow fits. */
    sealed interface NetworkChange extends OnMarket {}

    /**
     * Replaces a node's ratings and a feeder's {@link DeviceBound}. All but one of the powers may be {@link ScheduledLimit#UNCHANGED}. A lower
     * rating also lowers the scheduled limits above it. A cluster raises a value only for a call that has a version.
     */
    record SetRating(
            String marketId,
            long importLimitWatts,
            long exportLimitWatts,
            long maxDeviceImportWatts,
            long maxDeviceExportWatts)
            implements NetworkChange {
        public SetRating(String marketId, long importLimitWatts, long exportLimitWatts) {
            this(marketId, importLimitWatts, exportLimitWatts, ScheduledLimit.UNCHANGED, ScheduledLimit.UNCHANGED);
        }

        public SetRating {
            if (LongStream.of(importLimitWatts, exportLimitWatts, maxDeviceImportWatts, maxDeviceExportWatts)
                    .allMatch(watts -> watts == ScheduledLimit.UNCHANGED)) {
                throw new InvalidInputException("an import limit, an export limit or a device bound is required");
            }
            checkNewPower("import limit", importLimitWatts, InputBounds.MAX_NODE_WATTS);
            checkNewPower("export limit", exportLimitWatts, InputBounds.MAX_NODE_WATTS);
            checkNewPower("device import bound", maxDeviceImportWatts, DeviceBound.UNBOUNDED);
            checkNewPower("device export bound", maxDeviceExportWatts, DeviceBound.UNBOUNDED);
        }

        private static void checkNewPower(String name, long watts, long maxWatts) {
            if (watts != ScheduledLimit.UNCHANGED) {
                InputBounds.checkPower(name, watts, 0, maxWatts);
            }
        }

        public DeviceBound applyTo(DeviceBound bound) {
            return new DeviceBound(
                    maxDeviceImportWatts == ScheduledLimit.UNCHANGED ? bound.importWatts() : maxDeviceImportWatts,
                    maxDeviceExportWatts == ScheduledLimit.UNCHANGED ? bound.exportWatts() : maxDeviceExportWatts);
        }

        public long getWatts(Direction direction) {
            return direction == Direction.IMPORT ? importLimitWatts : exportLimitWatts;
        }

        public boolean raisesRatingOf(NetworkNode node) {
            return importLimitWatts > node.importLimitWatts()
                    || exportLimitWatts > node.exportLimitWatts()
                    || maxDeviceImportWatts > node.deviceBound().importWatts()
                    || maxDeviceExportWatts > node.deviceBound().exportWatts();
        }
    }

    /**
     * Ends a market's trading for good: it removes the devices, and sets the ratings and the base load to 0 W. All children must be
     * retired.
     *
     * @param cancelOrders confirms the retirement of a feeder that has live orders
     */
    record RetireMarket(String marketId, boolean cancelOrders) implements NetworkChange {
        public SetRating toRating() {
            return new SetRating(marketId, 0, 0);
        }
    }

    /**
     * Reports the total flow through a node at a market time. Negative is export. The market keeps the latest one.
     *
     * @param isUnconfirmed whether the caller's token may have been revoked, so that the measurement may only raise a reduction
     */
    record ReportMeasurement(String marketId, long timeMillis, long watts, boolean isUnconfirmed) implements OnMarket {
        public ReportMeasurement(String marketId, long timeMillis, long watts) {
            this(marketId, timeMillis, watts, false);
        }

        public ReportMeasurement {
            InputBounds.checkTime("time", timeMillis);
            InputBounds.checkPower("power", watts, -InputBounds.MAX_NODE_WATTS, InputBounds.MAX_NODE_WATTS);
        }
    }

    /** Discards a market's stale measurement and its reductions. It is refused while the meter reports, so it lifts no later reduction. */
    record EndMetering(String marketId) implements OnMarket {}

    /** A step of a {@link FeederSwitch}. The ancestors that it involves must be on the feeder's shard. */
    sealed interface SwitchStep extends NetworkChange {}

    /** Opens a switch of a feeder. {@code ancestorIds} runs from the root to the new parent. */
    record BeginSwitch(String marketId, List<String> ancestorIds) implements SwitchStep {
        public BeginSwitch {
            ancestorIds = List.copyOf(ancestorIds);
            InputBounds.checkRange("ancestor count", ancestorIds.size(), 1, InputBounds.MAX_NETWORK_DEPTH - 1);
        }
    }

    /** Moves a feeder and its allowance below {@code ancestorIds}, after its switch has begun or is abandoned. The shard's leader sends it. */
    record TransferFeeder(String marketId, List<String> ancestorIds) implements SwitchStep {
        public TransferFeeder {
            ancestorIds = List.copyOf(ancestorIds);
        }
    }

    /** Declares that the new parent carries the feeder's flow from {@code fromMillis}. A cluster replaces that by the present. */
    record ConfirmSwitch(String marketId, long fromMillis) implements SwitchStep {}

    /** Declares that the feeder stays below its old parent. */
    record AbandonSwitch(String marketId) implements SwitchStep {}
}
