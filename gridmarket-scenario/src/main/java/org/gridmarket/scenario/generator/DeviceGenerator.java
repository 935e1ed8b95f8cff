package org.gridmarket.scenario.generator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;

/** Generates a feeder's devices. Each feeder has its own mix of kinds, and about two homes in five have several. */
final class DeviceGenerator {
    private static final List<DeviceKind> KINDS =
            List.of(DeviceKind.EV, DeviceKind.HEAT_PUMP, DeviceKind.BATTERY, DeviceKind.HOT_WATER);
    private static final double[] KIND_SHARES = {0.45, 0.20, 0.12, 0.23};
    private static final double[] SOLAR_AREA_KIND_SHARES = {0.30, 0.08, 0.50, 0.12};
    private static final double NEW_HOME_PROBABILITY = 0.5;
    private static final double VEHICLE_TO_GRID_SHARE = 0.08;

    private DeviceGenerator() {}

    static List<Device> generateDevices(GeneratorOptions options, String feederId, String idPrefix, int deviceCount) {
        RandomSource random = new RandomSource(options.seed(), "devices", feederId);
        double[] weights =
                (options.kind() == ScenarioKind.EXPORT_CONGESTION ? SOLAR_AREA_KIND_SHARES : KIND_SHARES).clone();
        Arrays.setAll(weights, index -> weights[index] * random.nextFactor(0.55));
        List<Device> devices = new ArrayList<>(deviceCount);
        Set<DeviceKind> homeKinds = EnumSet.allOf(DeviceKind.class);
        int homeCount = 0;
        while (devices.size() < deviceCount) {
            DeviceKind kind = KINDS.get(random.nextIndex(weights));
            if (homeKinds.contains(kind) || random.nextBoolean(NEW_HOME_PROBABILITY)) {
                homeKinds.clear();
                homeCount++;
            }
            homeKinds.add(kind);
            int watts = drawRatingWatts(kind, random);
            boolean canExport =
                    kind == DeviceKind.BATTERY || (kind == DeviceKind.EV && random.nextBoolean(VEHICLE_TO_GRID_SHARE));
            devices.add(new Device(
                    idPrefix + "-d" + (devices.size() + 1),
                    idPrefix + "-h" + homeCount,
                    feederId,
                    kind,
                    watts,
                    canExport ? watts : 0));
        }
        return devices;
    }

    private static int drawRatingWatts(DeviceKind kind, RandomSource random) {
        return switch (kind) {
            case EV -> List.of(3_600, 7_000, 11_000).get(random.nextIndex(0.15, 0.75, 0.10));
            case HEAT_PUMP -> random.nextBoolean(0.6) ? 2_500 : 4_000;
            case BATTERY -> random.nextBoolean(0.6) ? 3_600 : 5_000;
            case HOT_WATER -> 3_000;
        };
    }
}
