package org.gridmarket.core.market;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gridmarket.core.allowance.LimitProjection;
import org.gridmarket.core.book.Feeder;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.FeederSwitch;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.DeviceTable;
import org.gridmarket.core.settlement.SettlementCopy;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.core.view.Explanation;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.core.view.QueuedPower;
import org.gridmarket.core.view.Quote;
import org.jspecify.annotations.Nullable;

/** Read access to a shard, on the shard's thread. A {@code find} method returns null for an unknown id. */
public final class ShardQueries {
    public static final int NO_DEVICE = -1;

    private final ShardContext context;
    private final MarketRegistry markets;
    private final DeviceIndex deviceIndex;

    ShardQueries(ShardContext context, MarketRegistry markets) {
        this.context = context;
        this.markets = markets;
        deviceIndex = markets.getDeviceIndex();
    }

    public long getMarketMillis() {
        return context.clock.getMarketMillis();
    }

    /** Returns how many markets have not resumed since {@link MarketShard#beginRecovery}. */
    public int countRecoveringMarkets() {
        return (int) Arrays.stream(markets.listParentsFirst())
                .filter(Market::isRecovering)
                .count();
    }

    /** Returns the epoch of each market that waits for {@link MarketShard#confirmRecovery}. */
    public Map<String, Integer> getUnconfirmedEpochs() {
        return Arrays.stream(markets.listParentsFirst())
                .filter(market -> market.getAllowanceState().getUnconfirmedEpoch() != 0)
                .collect(Collectors.toMap(
                        market -> market.getNode().id(),
                        market -> market.getAllowanceState().getUnconfirmedEpoch()));
    }

    /** Returns the recovering parents that wait for an {@link Operation.ConfirmChildren}. */
    public List<String> listUnconfirmedParentIds() {
        return Arrays.stream(markets.listParentsFirst(), 0, markets.getParentCount())
                .filter(market -> market.mayLackChildren)
                .map(market -> market.getNode().id())
                .toList();
    }

    /** Returns the markets on other shards whose fills can only be curtailed in one input with those of this shard. */
    public List<String> listMissingForJointCurtailment() {
        return JointCurtailment.listMissingMarketIds(markets);
    }

    /** As {@link #listMissingForJointCurtailment}, whether or not a limit needs a cut now. */
    public List<String> listInterdependentMarketIds() {
        return JointCurtailment.listInterdependentMarketIds(markets);
    }

    public List<String> listChildIds(String marketId) {
        return markets.get(marketId).listChildIds();
    }

    public List<NetworkNode> listOpenNodes() {
        return Arrays.stream(markets.listParentsFirst())
                .filter(Market::isOpen)
                .map(Market::getNode)
                .toList();
    }

    /** Returns the feeders on which each of {@code homeIds} has a device that is not removed. It omits a home that has none. */
    public SortedMap<String, SortedSet<String>> findHomeFeederIds(Collection<String> homeIds) {
        return markets.getHomeIndex().findActiveFeederIds(homeIds);
    }

    /** As {@link #findHomeFeederIds}, counting only the devices whose owner is not {@code aggregatorId}. */
    public SortedMap<String, SortedSet<String>> findForeignHomeFeederIds(
            Collection<String> homeIds, String aggregatorId) {
        return markets.getHomeIndex().findForeignFeederIds(homeIds, aggregatorId);
    }

    public long estimateMemoryBytes() {
        return Arrays.stream(markets.listParentsFirst())
                .mapToLong(market -> MemoryModel.estimateBytes(getParameters(), market))
                .sum();
    }

    /**
     * Passes the owner of each device of {@code marketId}, with the memory of its live orders, and returns the number of rows read.
     *
     * @param ownerFinder maps the id of a device without an aggregator id to its owner
     */
    public int visitOrderBytes(
            String marketId, @Nullable UnaryOperator<String> ownerFinder, ObjLongConsumer<String> visitor) {
        Market market = markets.find(marketId);
        return market != null && market.getAllocator() instanceof Feeder feeder
                ? MemoryModel.visitOrderBytes(feeder, ownerFinder, visitor)
                : 0;
    }

    /** Returns the memory of those of {@code marketIds} that the shard has. */
    public long estimateMemoryBytes(Collection<String> marketIds) {
        return marketIds.stream()
                .flatMap(id -> Stream.ofNullable(markets.find(id)))
                .mapToLong(market -> MemoryModel.estimateBytes(getParameters(), market))
                .sum();
    }

    /** Returns a counter of the memory for the fills of accepted commands, and for markets, devices, forecasts, supply and limits. Unlike an estimate, it takes constant time. */
    public long getAdmittedBytes() {
        return MemoryModel.FILL_BYTES * context.scratch.getAdmittedFillCount() + context.admittedForecastBytes;
    }

    /** Returns the devices whose ids are new, or throws the exception with which this shard would refuse the enrolment. */
    public List<Device> checkEnrolment(Operation.EnrolDevices enrolment) {
        return new DeviceRegistry(markets).checkEnrolment(markets.get(enrolment.marketId()), enrolment.devices());
    }

    public long countEnrolledDevices(String aggregatorId) {
        return new DeviceRegistry(markets).countDevices(aggregatorId, /* isRemoved= */ false);
    }

    public long countRemovedDevices(String aggregatorId) {
        return new DeviceRegistry(markets).countDevices(aggregatorId, /* isRemoved= */ true);
    }

    public boolean isEnrolled(String deviceId) {
        return deviceIndex.isEnrolled(deviceId);
    }

    /** Returns the memory that {@code operation} would add, which is 0 for a repeat. */
    public long estimateAddedBytes(Operation operation) {
        return MemoryModel.estimateAddedBytes(context, markets, operation);
    }

    /** Returns the memory that {@code supply} would add within the next week, which {@link #estimateAddedBytes} omits. */
    public long estimateNearTermBytes(Operation.PublishSupply supply) {
        return MemoryModel.estimateSupplyGrowthBytes(
                markets.find(supply.marketId()),
                supply.slots().stream()
                        .filter(slot -> !MemoryModel.isBeyondNextWeek(slot.startMillis(), getMarketMillis())));
    }

    public LimitProjection createLimitProjection(String marketId) {
        return markets.get(marketId).getAllowanceState().getCapacity().createLimitProjection();
    }

    public boolean hasMarket(String marketId) {
        return markets.find(marketId) != null;
    }

    public SettingQueries getSettings(String marketId) {
        return new SettingQueries(markets.get(marketId), deviceIndex);
    }

    public long getQuoteVersion() {
        return context.clock.getQuoteVersion();
    }

    public MarketParameters getParameters() {
        return context.rules.getParameters();
    }

    /** Returns the ids alphabetically, in constant time while no market is added or removed. */
    public List<String> listSortedMarketIds() {
        return markets.listSortedIds();
    }

    /** Returns the ids by depth, then alphabetically. */
    public List<String> listMarketIds() {
        return Arrays.stream(markets.listParentsFirst())
                .map(market -> market.getNode().id())
                .toList();
    }

    public List<MarketOverview> listMarkets() {
        return Arrays.stream(markets.listParentsFirst())
                .map(market -> new MarketDescriber(market).describeOverview(markets))
                .toList();
    }

    /** Returns the measured reductions that are not zero. */
    public List<MeasuredReduction> listReductions() {
        return Arrays.stream(markets.listParentsFirst())
                .filter(market -> market.getAllowanceState().getCapacity().hasReduction())
                .map(market -> new MarketDescriber(market).describeReduction())
                .toList();
    }

    /** Returns the overview of a market of this shard. */
    public MarketOverview getOverview(String marketId) {
        return new MarketDescriber(markets.get(marketId)).describeOverview(markets);
    }

    /** Returns the last tick's quote. Its age is as of the last stamp; the caller adds the time since then. */
    public @Nullable Quote findQuote(String marketId) {
        Market market = markets.find(marketId);
        return market == null ? null : new MarketDescriber(market).describeQuote();
    }

    public @Nullable MarketDetail findMarket(String marketId) {
        Market market = markets.find(marketId);
        return market == null ? null : new MarketDescriber(market).describeDetail(markets);
    }

    /** Scans the orders of {@code marketId} if it is a feeder in the subtree of {@code subtreeId}. */
    public QueuedPower computeQueuedPower(String marketId, String subtreeId) {
        Market market = markets.get(marketId);
        return market.getAllocator() instanceof Feeder feeder
                        && (marketId.equals(subtreeId)
                                || market.getAncestorIds().contains(subtreeId))
                ? feeder.getQueries().computeQueuedPower()
                : QueuedPower.createEmpty();
    }

    public @Nullable DeviceDetail findDevice(String deviceId) {
        return deviceIndex.findDetail(deviceId, /* includesOrders= */ true);
    }

    /** Returns whether the device has fills that a recovery may have revived, and that its feeder's ancestors have not reserved yet. */
    public boolean hasUnreservedFills(String deviceId) {
        int location = deviceIndex.find(deviceId);
        return location != DeviceIndex.ABSENT
                && deviceIndex.getMarket(location).isRecovering()
                && Objects.requireNonNull(findDevice(deviceId)).orders().stream()
                        .anyMatch(order -> !order.schedule().isEmpty());
    }

    /** As {@link #findDevice}, in constant time. */
    public @Nullable DeviceDetail findDeviceWithoutOrders(String deviceId) {
        return deviceIndex.findDetail(deviceId, /* includesOrders= */ false);
    }

    public @Nullable Explanation findExplanation(String deviceId, String orderId) {
        int location = deviceIndex.find(deviceId);
        return !DeviceIndex.hasRow(location)
                ? null
                : deviceIndex.getFeeder(location).getQueries().findExplanation(DeviceIndex.getRow(location), orderId);
    }

    /** Returns a feeder's devices in order of enrolment, removed ones included. */
    public List<Device> listDevices(String feederId) {
        List<Device> devices = new ArrayList<>();
        if (hasMarket(feederId)) {
            visitDevices(feederId, null, List.of(), 0, DeviceEvent.NO_POSITION, devices::add);
        }
        return devices;
    }

    /**
     * Passes the devices from {@code firstIndex} in the order of enrolment on whose last event has at least {@code minPosition} to {@code visitor}. Returns the next
     * index once it returns false, and otherwise {@link #NO_DEVICE}.
     *
     * @param ownerId selects the devices of this owner whose id starts with one of {@code idPrefixes}, and those that have had another owner. Null selects all
     */
    public int visitDevices(
            String marketId,
            @Nullable String ownerId,
            List<String> idPrefixes,
            int firstIndex,
            long minPosition,
            Predicate<Device> visitor) {
        if (!(markets.get(marketId).getAllocator() instanceof Feeder feeder)) {
            return NO_DEVICE;
        }
        DeviceTable devices = feeder.getDevices();
        Map<Integer, Device> archivedByOrdinal = new HashMap<>();
        feeder.getArchive().forEachDevice(minPosition, archived -> {
            Device device = archived.detail().device();
            if (ownerId == null
                    || !archived.detail().transfers().isEmpty()
                    || (ownerId.equals(device.aggregatorId())
                            && idPrefixes.stream().anyMatch(device.id()::startsWith))) {
                archivedByOrdinal.put(archived.ordinal(), device);
            }
        });
        // A key has the ordinal above the row.
        LongArrayList keys = new LongArrayList();
        archivedByOrdinal
                .keySet()
                .forEach(ordinal -> keys.add((long) ordinal << Integer.SIZE | DeviceIndex.ARCHIVED_ROW));
        selectRows(feeder, ownerId, idPrefixes).forEach(row -> {
            if (devices.getLastPosition(row) >= minPosition) {
                keys.add((long) devices.getOrdinal(row) << Integer.SIZE | row);
            }
        });
        Arrays.sort(keys.elements(), 0, keys.size());
        for (int index = 0; index < keys.size(); index++) {
            int ordinal = (int) (keys.getLong(index) >> Integer.SIZE);
            int row = (int) keys.getLong(index);
            if (ordinal >= firstIndex
                    && !visitor.test(
                            row == DeviceIndex.ARCHIVED_ROW
                                    ? Objects.requireNonNull(archivedByOrdinal.get(ordinal))
                                    : devices.getAttributes(row, marketId))) {
                return ordinal + 1;
            }
        }
        return NO_DEVICE;
    }

    private static IntStream selectRows(Feeder feeder, @Nullable String ownerId, List<String> idPrefixes) {
        if (ownerId == null) {
            return feeder.getDevices().streamRows();
        }
        BitSet rows = new BitSet();
        idPrefixes.forEach(prefix -> feeder.getDevices().collectDevices(ownerId, prefix, rows));
        feeder.getDeviceChanges().collectTransferredDevices(rows);
        return rows.stream();
    }

    /** Returns the devices that a home has in a market of this shard. It scans every device of that market. */
    public List<DeviceDetail> listHomeDevices(String marketId, String homeId) {
        SortedMap<Integer, DeviceDetail> detailsByOrdinal = new TreeMap<>();
        if (markets.get(marketId).getAllocator() instanceof Feeder feeder) {
            DeviceTable devices = feeder.getDevices();
            int home = devices.findHome(homeId);
            if (home != DeviceTable.NONE) {
                devices.streamRows()
                        .filter(row -> devices.getHome(row) == home)
                        .forEach(row -> detailsByOrdinal.put(
                                devices.getOrdinal(row), feeder.getQueries().describeDevice(row)));
            }
            feeder.getArchive().forEachDevice(DeviceEvent.NO_POSITION, archived -> {
                if (archived.detail().device().homeId().equals(homeId)) {
                    detailsByOrdinal.put(archived.ordinal(), archived.detail());
                }
            });
        }
        return List.copyOf(detailsByOrdinal.values());
    }

    /**
     * Returns the summed rows of this shard's feeders and roots for the retained and open slots that start in {@code
     * [fromMillis, toMillis)}, ordered by slot and node. They cover exactly the events emitted so far.
     */
    public List<SettlementRow> listSettlement(long fromMillis, long toMillis) {
        List<SettlementRow> rows = new ArrayList<>();
        copySettlement(fromMillis, toMillis, Integer.MAX_VALUE).drainRows(rows::add);
        return rows;
    }

    /** Copies the accounts of {@link #listSettlement}. It stops, and the copy is incomplete, once it exceeds {@code maxSlotCount}. */
    public SettlementCopy copySettlement(long fromMillis, long toMillis, int maxSlotCount) {
        SettlementCopy copy = new SettlementCopy();
        for (Market market : markets.listParentsFirst()) {
            if (copy.getSlotCount() > maxSlotCount) {
                break;
            }
            if (market.getAllocator() instanceof Feeder feeder) {
                copy.addSlots(feeder.getQueries().copySettlement(fromMillis, toMillis));
            }
            market.getCorrections().forEachRow(fromMillis, toMillis, copy::addRow);
        }
        return copy;
    }

    /** As {@link #listSettlement}, for the ledger of one market of this shard. Only a feeder or a root has one. */
    public List<SettlementRow> listLedgerRows(String marketId, long fromMillis, long toMillis) {
        List<SettlementRow> rows = new ArrayList<>();
        if (markets.get(marketId).getAllocator() instanceof Feeder feeder) {
            feeder.getQueries().forEachSettlementRow(fromMillis, toMillis, rows::add);
        }
        markets.get(marketId).getCorrections().forEachRow(fromMillis, toMillis, rows::add);
        return rows;
    }

    /** Returns the ids from the root to the parent of a market of this shard. */
    public List<String> listAncestorIds(String marketId) {
        return List.copyOf(markets.get(marketId).getAncestorIds());
    }

    /** Returns the number of events that a market's devices have had, removed ones included. */
    public long countEvents(String marketId) {
        return markets.get(marketId).getAllocator() instanceof Feeder feeder
                ? feeder.getArchive().getEventCount()
                        + feeder.getDevices()
                                .streamRows()
                                .mapToLong(feeder.getDevices()::getLastEventSequence)
                                .sum()
                : 0;
    }

    /** Includes the removed devices that are not archived yet. */
    public int countDeviceRows(String marketId) {
        return markets.get(marketId).getAllocator() instanceof Feeder feeder
                ? feeder.getDevices().getDeviceCount()
                : 0;
    }

    /** Returns the {@linkplain FeederSwitch#listInvolvedIds ancestors} of each open switch, by its feeder's id. */
    public Map<String, List<String>> listOpenSwitches() {
        return markets.listOpenSwitches();
    }

    /** Returns the end of each reservation that no switch on this shard needs. Its feeder may still have that switch on another. */
    public List<Operation.EndReservation> listUnmatchedReservations() {
        return FeederSwitches.listUnmatchedReservations(markets);
    }

    /** Returns the distinct paths from a root to the parent of an open market. */
    public Set<List<String>> listAncestorPaths() {
        return Arrays.stream(markets.listParentsFirst())
                .filter(Market::isOpen)
                .map(Market::getAncestorIds)
                .collect(Collectors.toSet());
    }

    /** Returns this shard's part of the tree. */
    public List<TreeNode> listTreeNodes() {
        return Arrays.stream(markets.listParentsFirst())
                .filter(Market::isOpen)
                .map(market -> new MarketDescriber(market).describeTreeNode())
                .toList();
    }

    /** Returns the next step of each switch that has begun or is abandoned, if the shard can apply it now. */
    public List<Operation.TransferFeeder> listDueTransfers() {
        return FeederSwitches.listDueTransfers(markets);
    }
}
