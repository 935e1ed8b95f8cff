package org.gridmarket.scenario.generator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.scenario.Scenario;

/** The grid of another scenario. If that has no devices, they are generated in proportion to its feeders' sizes. */
final class ExistingGrid implements Grid {
    private static final double PEAK_WATTS_PER_DEVICE = 2_000;

    private final Scenario source;
    private final Network network;
    private final ScenarioCalendar calendar;
    private final Map<String, List<Device>> devicesByFeeder = new HashMap<>();

    ExistingGrid(GeneratorOptions options, ScenarioCalendar calendar, Scenario source) {
        this.source = source;
        this.calendar = calendar;
        source.forEachDevice(device -> devicesByFeeder
                .computeIfAbsent(device.feederId(), id -> new ArrayList<>())
                .add(device));
        network = devicesByFeeder.isEmpty() ? source.getNetwork().withoutDeviceBounds() : source.getNetwork();
        if (devicesByFeeder.isEmpty()) {
            List<NetworkNode> feeders = findFeeders(source);
            int[] deviceCounts = Apportionment.divideCount(options.getDeviceCount(), 0, computeFeederWatts(source));
            for (int index = 0; index < feeders.size(); index++) {
                String feederId = feeders.get(index).id();
                devicesByFeeder.put(
                        feederId,
                        DeviceGenerator.generateDevices(options, feederId, "f" + (index + 1), deviceCounts[index]));
            }
        }
    }

    static double computeDefaultScale(Scenario source) {
        double deviceCount = Arrays.stream(computeFeederWatts(source)).sum() / PEAK_WATTS_PER_DEVICE;
        return Math.max(
                GeneratorOptions.MIN_SCALE,
                Math.min(GeneratorOptions.MAX_SCALE, deviceCount / GeneratorOptions.FULL_SCALE_DEVICE_COUNT));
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
        return source.getMarginWatts(nodeId);
    }

    @Override
    public List<BaseLoad> getBaseLoad(String nodeId) {
        return LoadShapes.repeatDaily(source.getBaseLoad(nodeId), calendar.getPeriodStarts());
    }

    @Override
    public int getDeviceCount(String nodeId) {
        return getDevices(nodeId).size();
    }

    @Override
    public List<Device> getDevices(String nodeId) {
        return devicesByFeeder.getOrDefault(nodeId, List.of());
    }

    private static List<NetworkNode> findFeeders(Scenario source) {
        return source.getNetwork().getNodes().stream()
                .filter(node -> node.kind() == NodeKind.FEEDER)
                .toList();
    }

    /** Returns each feeder's peak base load or, in a network without any, its import limit. */
    private static double[] computeFeederWatts(Scenario source) {
        List<NetworkNode> feeders = findFeeders(source);
        double[] peaks = feeders.stream()
                .mapToLong(feeder -> source.getBaseLoad(feeder.id()).stream()
                        .mapToLong(BaseLoad::watts)
                        .reduce(0, Math::max))
                .asDoubleStream()
                .toArray();
        double[] limits = feeders.stream()
                .mapToLong(NetworkNode::importLimitWatts)
                .asDoubleStream()
                .toArray();
        return Stream.of(peaks, limits)
                .filter(watts -> Arrays.stream(watts).sum() > 0)
                .findFirst()
                .orElseThrow(() -> new InvalidInputException("network.csv has no feeder with an import limit above 0"));
    }
}
