package org.gridmarket.faultcheck.workload;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.faultcheck.history.Setting;
import org.gridmarket.faultcheck.history.Slots;
import org.gridmarket.scenario.Cursor;
import org.gridmarket.scenario.OrderRow;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.TimedOperation;
import org.jspecify.annotations.Nullable;

/**
 * A grid of one supply point, 4 substations and 24 uneven feeders, whose limits the workload exceeds at every level. Half of
 * the feeders and one substation have forecasts of load or generation, with gaps.
 */
public final class CheckScenario implements Scenario {
    /** No tranche has a higher price, so a sale above it is relief. */
    public static final int MAX_SUPPLY_PRICE = 17_000;

    static final String ROOT_ID = "gsp";
    static final int DEVICE_WATTS = 7000;

    /** A second supply point with no load. Its allowance equals the published supply, so a client can read that. */
    static final String IDLE_ROOT_ID = "idle-gsp";

    static final long IDLE_ROOT_WATTS = 1_000_000;

    private static final List<Integer> FEEDER_COUNTS = List.of(12, 6, 4, 2);
    private static final int IMPORT_WATTS_PER_DEVICE = 700;
    private static final int SUBSTATION_LIMIT_PERCENT = 85;
    private static final int ROOT_LIMIT_PERCENT = 75;
    private static final int EXPORT_LIMIT_DIVISOR = 10;
    private static final int SUPPLIED_SLOT_COUNT = 24;
    private static final int FORECAST_SLOT_COUNT = 48;
    private static final int FORECAST_GAP_INTERVAL = 3;
    private static final int PEAK_LOAD_PERCENT = 24;
    private static final int PEAK_GENERATION_PERCENT = 6;
    private static final int MARGIN_PERCENT = 1;

    private final long startMillis;
    private final List<Device> devices = new ArrayList<>();
    private final List<Device> idleDevices = new ArrayList<>();

    /** A node's forecasts are between its peak and half of it. Generation is negative. */
    private final Map<String, Long> peakBaseLoadsByNodeId = new HashMap<>();

    private final Network network;

    public CheckScenario(long startMillis) {
        this.startMillis = startMillis;
        List<NetworkNode> nodes = new ArrayList<>();
        long rootWatts = 0;
        for (int index = 0; index < FEEDER_COUNTS.size(); index++) {
            rootWatts += addSubstation("s" + index, FEEDER_COUNTS.get(index), nodes);
        }
        nodes.add(createNode(ROOT_ID, null, NodeKind.GSP, rootWatts * ROOT_LIMIT_PERCENT / 100));
        nodes.add(createNode(IDLE_ROOT_ID, null, NodeKind.GSP, IDLE_ROOT_WATTS));
        network = new Network(nodes);
        peakBaseLoadsByNodeId.put("s1", network.getNode("s1").importLimitWatts() / 20);
    }

    /** Returns the substation's import limit. */
    private long addSubstation(String substationId, int feederCount, List<NetworkNode> nodes) {
        long feederWatts = 0;
        for (int index = 0; index < feederCount; index++) {
            String feederId = substationId + "-f" + index;
            int deviceCount = 40 << (index % 3);
            long limitWatts = (long) deviceCount * IMPORT_WATTS_PER_DEVICE * (2 + index % 2) / 2;
            nodes.add(createNode(feederId, substationId, NodeKind.FEEDER, limitWatts));
            devices.addAll(createDevices(feederId, deviceCount));
            if (index % 4 < 2) {
                int peakPercent = index % 4 == 0 ? PEAK_LOAD_PERCENT : -PEAK_GENERATION_PERCENT;
                peakBaseLoadsByNodeId.put(feederId, limitWatts * peakPercent / 100);
            }
            if (index == 0) {
                idleDevices.add(createDevice(feederId, deviceCount));
            }
            feederWatts += limitWatts;
        }
        long limitWatts = feederWatts * SUBSTATION_LIMIT_PERCENT / 100;
        nodes.add(createNode(substationId, ROOT_ID, NodeKind.SUBSTATION, limitWatts));
        return limitWatts;
    }

    static List<Device> createDevices(String feederId, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> createDevice(feederId, index))
                .toList();
    }

    private static Device createDevice(String feederId, int index) {
        boolean isBattery = index % 3 == 0;
        return new Device(
                feederId + "-d" + index,
                feederId + "-h" + index / 2,
                feederId,
                isBattery ? DeviceKind.BATTERY : DeviceKind.EV,
                DEVICE_WATTS,
                isBattery ? DEVICE_WATTS : 0);
    }

    static NetworkNode createNode(String id, @Nullable String parentId, NodeKind kind, long importLimitWatts) {
        return new NetworkNode(id, parentId, kind, importLimitWatts, importLimitWatts / EXPORT_LIMIT_DIVISOR);
    }

    /** Draws prices, some of them negative, for the slots from {@code marketMillis}. */
    Operation.PublishSupply drawSupply(long marketMillis, Random random) {
        long limitWatts = network.getNode(ROOT_ID).importLimitWatts();
        List<SlotSupply> slots = new ArrayList<>();
        for (int index = 0; index < SUPPLIED_SLOT_COUNT; index++) {
            int price = random.nextInt(-2000, 12_000);
            slots.add(new SlotSupply(
                    Slots.getStartMillis(marketMillis) + index * Slots.LENGTH_MILLIS,
                    List.of(new Tranche(price, limitWatts / 2), new Tranche(price + 5000, limitWatts))));
        }
        return new Operation.PublishSupply(ROOT_ID, slots);
    }

    /** Draws one to four tranches of uneven widths for one supplied slot. Together they cover the supply point's limit. */
    Operation.PublishSupply drawRepublication(long marketMillis, Random random) {
        long limitWatts = network.getNode(ROOT_ID).importLimitWatts();
        int[] prices = random.ints(random.nextInt(1, 5), -2000, MAX_SUPPLY_PRICE)
                .distinct()
                .sorted()
                .toArray();
        List<Tranche> tranches = IntStream.range(0, prices.length)
                .mapToObj(index -> new Tranche(
                        prices[index], index == prices.length - 1 ? limitWatts : random.nextLong(1000, limitWatts / 2)))
                .toList();
        long slotMillis =
                Slots.getStartMillis(marketMillis) + random.nextInt(SUPPLIED_SLOT_COUNT) * Slots.LENGTH_MILLIS;
        return new Operation.PublishSupply(ROOT_ID, List.of(new SlotSupply(slotMillis, tranches)));
    }

    List<Device> getDevices() {
        return devices;
    }

    /** Returns enrolled devices that send no commands, so that the operator can remove them. */
    List<Device> getIdleDevices() {
        return idleDevices;
    }

    /** Lists the nodes of {@code kind} that carry trades. */
    List<NetworkNode> listNodes(NodeKind kind) {
        return network.getNodes().stream()
                .filter(node -> node.kind() == kind && !node.id().equals(IDLE_ROOT_ID))
                .toList();
    }

    boolean hasForecasts(String nodeId) {
        return peakBaseLoadsByNodeId.containsKey(nodeId);
    }

    long drawBaseLoad(String nodeId, Random random) {
        return peakBaseLoadsByNodeId.getOrDefault(nodeId, 0L) * random.nextInt(5000, 10_000) / 10_000;
    }

    Map<Setting, Long> collectSettings() {
        Map<Setting, Long> values = new HashMap<>();
        for (NetworkNode node : network.getNodes()) {
            values.put(new Setting(Setting.Kind.MARGIN, node.id()), getMarginWatts(node.id()));
            for (BaseLoad load : getBaseLoad(node.id())) {
                values.put(new Setting(Setting.Kind.BASE_LOAD, node.id(), load.startMillis()), load.watts());
            }
        }
        return values;
    }

    public List<String> listFeederIds() {
        return devices.stream().map(Device::feederId).distinct().toList();
    }

    @Override
    public Network getNetwork() {
        return network;
    }

    /**
     * Lets every order book ahead, so that most decisions change a schedule. There is no holdback, so that a herd can
     * buy a distant slot's whole allowance.
     */
    @Override
    public MarketParameters getParameters() {
        return MarketParameters.DEFAULTS.withValues(
                Map.of(Parameter.ADVANCE_SHARE_GAIN.getKey(), 0L, Parameter.HOLDBACK_PERMILLE.getKey(), 0L));
    }

    @Override
    public long getMarginWatts(String nodeId) {
        return nodeId.equals(IDLE_ROOT_ID) ? 0 : network.getNode(nodeId).importLimitWatts() * MARGIN_PERCENT / 100;
    }

    /** Forecasts alternate between the node's peak and half of it, omit every third slot, and end after a day. */
    @Override
    public List<BaseLoad> getBaseLoad(String nodeId) {
        if (!hasForecasts(nodeId) && network.getNode(nodeId).kind() != NodeKind.FEEDER) {
            return List.of();
        }
        long peakWatts = peakBaseLoadsByNodeId.getOrDefault(nodeId, 0L);
        return IntStream.range(0, FORECAST_SLOT_COUNT)
                .filter(index -> (index + 1) % FORECAST_GAP_INTERVAL != 0)
                .mapToObj(index -> new BaseLoad(
                        Slots.getStartMillis(startMillis) + index * Slots.LENGTH_MILLIS, peakWatts / (1 + index % 2)))
                .toList();
    }

    @Override
    public void forEachDevice(Consumer<Device> action) {
        devices.forEach(action);
        idleDevices.forEach(action);
    }

    @Override
    public List<TimedOperation> getTimedOperations() {
        return List.of(new TimedOperation(startMillis, drawSupply(startMillis, new Random(0))));
    }

    @Override
    public Cursor<OrderRow> openOrders(Consumer<String> refusalHandler) {
        return Cursor.of(List.of());
    }
}
