package org.gridmarket.simulation.bench;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.scenario.Cursor;
import org.gridmarket.scenario.OrderRow;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.TimedOperation;
import org.gridmarket.scenario.generator.GeneratedScenario;
import org.gridmarket.scenario.generator.GeneratorOptions;
import org.gridmarket.scenario.generator.ScenarioCalendar;
import org.gridmarket.scenario.generator.ScenarioKind;

/**
 * The benchmark's grid at 18:00 on a winter evening. It has the tree, devices, base load and supply of the {@code
 * hot-spot} scenario, with import limits that the benchmark's own orders exceed at all three levels. It has no order
 * rows, because the benchmark generates its commands as it runs.
 */
public final class BenchScenario implements Scenario {
    static final long START_MILLIS = toMarketMillis(18);

    private final long seed;
    private final int deviceCount;
    private final DeviceOwners owners;
    private final GeneratedScenario source;
    private final Map<String, FeederTotals> totalsByFeederId;
    private final Network network;

    private record FeederTotals(long netDemandWh, double trafficWeight) {}

    public BenchScenario(int deviceCount, int clientCount, long seed) {
        InputBounds.checkRange("devices", deviceCount, 100, 10L * GeneratorOptions.FULL_SCALE_DEVICE_COUNT);
        this.seed = seed;
        this.deviceCount = deviceCount;
        owners = new DeviceOwners(clientCount, seed);
        double scale = (double) deviceCount / GeneratorOptions.FULL_SCALE_DEVICE_COUNT;
        source = new GeneratedScenario(
                GeneratorOptions.of(ScenarioKind.HOT_SPOT, scale, seed).withDayCount(1));
        totalsByFeederId = listFeederIds().parallelStream()
                .collect(Collectors.toMap(id -> id, id -> computeTotals(listProfiles(id))));
        network = new BindingLimits(source, feederId -> getTotals(feederId).netDemandWh()).buildNetwork();
    }

    /** Converts an hour of the evening's day, where 24 and later lie on the next, to an instant on a whole minute. */
    static long toMarketMillis(double hour) {
        return ScenarioKind.HOT_SPOT
                        .getDefaultStartDate()
                        .atStartOfDay(ScenarioCalendar.ZONE)
                        .toInstant()
                        .toEpochMilli()
                + TimeUnit.MINUTES.toMillis(Math.round(hour * 60));
    }

    long getSeed() {
        return seed;
    }

    int getDeviceCount() {
        return deviceCount;
    }

    DeviceOwners getOwners() {
        return owners;
    }

    List<String> listFeederIds() {
        return source.getNetwork().getNodes().stream()
                .filter(node -> node.kind() == NodeKind.FEEDER)
                .map(NetworkNode::id)
                .toList();
    }

    /** Lists a feeder's devices. Their orders and traffic weights do not depend on the number of clients. */
    List<DeviceProfile> listProfiles(String feederId) {
        return source.getHomes(feederId).stream()
                .flatMap(home -> home.devices().stream().map(device -> DeviceProfile.draw(seed, home, device)))
                .map(profile -> new DeviceProfile(
                        owners.assignOwner(profile.device()), profile.terms(), profile.trafficWeight()))
                .toList();
    }

    /** Returns the share of all commands that the devices of {@code profiles} send. */
    double computeTrafficShare(List<DeviceProfile> profiles) {
        return computeTotals(profiles).trafficWeight()
                / totalsByFeederId.values().stream()
                        .mapToDouble(FeederTotals::trafficWeight)
                        .sum();
    }

    @Override
    public Network getNetwork() {
        return network;
    }

    @Override
    public MarketParameters getParameters() {
        return source.getParameters();
    }

    @Override
    public long getMarginWatts(String nodeId) {
        return 0;
    }

    @Override
    public List<BaseLoad> getBaseLoad(String nodeId) {
        return source.getBaseLoad(nodeId);
    }

    @Override
    public void forEachDevice(Consumer<Device> action) {
        source.forEachDevice(device -> action.accept(owners.assignOwner(device)));
    }

    /** Returns each root's last publication before the start, as published at the start. */
    @Override
    public List<TimedOperation> getTimedOperations() {
        Map<String, TimedOperation> publicationsByRootId = new LinkedHashMap<>();
        for (TimedOperation entry : source.getTimedOperations()) {
            if (entry.timeMillis() <= START_MILLIS && entry.operation() instanceof Operation.PublishSupply supply) {
                List<SlotSupply> slots = supply.slots().stream()
                        .filter(slot -> slot.startMillis() >= START_MILLIS)
                        .toList();
                publicationsByRootId.put(
                        supply.marketId(),
                        new TimedOperation(START_MILLIS, new Operation.PublishSupply(supply.marketId(), slots)));
            }
        }
        return List.copyOf(publicationsByRootId.values());
    }

    @Override
    public Cursor<OrderRow> openOrders(Consumer<String> refusalHandler) {
        return Cursor.of(List.of());
    }

    private FeederTotals getTotals(String feederId) {
        return Objects.requireNonNull(totalsByFeederId.get(feederId), feederId);
    }

    private static FeederTotals computeTotals(List<DeviceProfile> profiles) {
        long netDemandWh = profiles.stream()
                .map(DeviceProfile::terms)
                .mapToLong(terms -> terms.side().getDirection().getSign() * terms.energyWh())
                .sum();
        return new FeederTotals(
                Math.max(0, netDemandWh),
                profiles.stream().mapToDouble(DeviceProfile::trafficWeight).sum());
    }
}
