package org.gridmarket.scenario.generator;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.Network;

/** A generated three-level network with its devices and base load, which are regenerated on every call. */
final class SyntheticGrid implements Grid {
    private static final double PEAK_DEMAND_WATTS_PER_DEVICE = 480;
    private static final double SOLAR_WATTS_PER_DEVICE = 650;
    private static final double BASE_LOAD_CUT_PER_SHORTAGE_PERCENT = 0.008;

    private final GeneratorOptions options;
    private final Map<String, Integer> deviceCounts = new HashMap<>();
    private final long[] periodStarts;
    private final double[] demandShape;
    private final double[] solarShape;
    private final Network network;

    SyntheticGrid(GeneratorOptions options, ScenarioCalendar calendar) {
        this.options = options;
        periodStarts = calendar.getPeriodStarts().toArray();
        demandShape = calendar.getPeriodStarts()
                .mapToDouble(millis -> LoadShapes.computeDemand(millis)
                        * (0.7 + 0.3 * calendar.findWeather(millis).heatingFactor()))
                .toArray();
        solarShape = calendar.getPeriodStarts()
                .mapToDouble(millis -> LoadShapes.computeSolar(millis)
                        * calendar.findWeather(millis).solarFactor())
                .toArray();
        List<Topology> roots = Topology.generateRoots(options);
        roots.forEach(this::addDeviceCounts);
        network = new LimitSizer(options, calendar, this::getBaseLoad, this::getDevices).buildNetwork(roots);
    }

    @Override
    public Network getNetwork() {
        return network;
    }

    @Override
    public List<BaseLoad> getBaseLoad(String nodeId) {
        int deviceCount = getDeviceCount(nodeId);
        if (deviceCount == 0) {
            return List.of();
        }
        RandomSource random = new RandomSource(options.seed(), "base load", nodeId);
        // Limits stay above the peak base load, so a deep shortage needs more devices per unit of base load.
        double size = deviceCount * (1 - BASE_LOAD_CUT_PER_SHORTAGE_PERCENT * options.shortagePercent());
        double demandWatts = size * PEAK_DEMAND_WATTS_PER_DEVICE * random.nextFactor(0.15);
        double solarWatts = size * SOLAR_WATTS_PER_DEVICE * random.nextFactor(0.25);
        BaseLoad[] loads = new BaseLoad[periodStarts.length];
        Arrays.setAll(
                loads,
                index -> new BaseLoad(
                        periodStarts[index],
                        Math.round(demandWatts * demandShape[index] * random.nextNormal(1, 0.02)
                                - solarWatts * solarShape[index])));
        return List.of(loads);
    }

    @Override
    public int getDeviceCount(String nodeId) {
        return deviceCounts.getOrDefault(nodeId, 0);
    }

    @Override
    public List<Device> getDevices(String nodeId) {
        return DeviceGenerator.generateDevices(options, nodeId, nodeId, getDeviceCount(nodeId));
    }

    private void addDeviceCounts(Topology node) {
        deviceCounts.put(node.id(), node.deviceCount());
        node.children().forEach(this::addDeviceCounts);
    }
}
