package org.gridmarket.scenario.generator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.network.NodeKind;

/** A node of a synthetic tree before its limits are known. Only a feeder has a {@code deviceCount}. */
record Topology(String id, NodeKind kind, int deviceCount, List<Topology> children) {
    /** The substation that {@link ScenarioKind#HOT_SPOT} enlarges. */
    static final String HOT_SPOT_ID = "s1";

    private static final int FULL_SCALE_FEEDER_COUNT = 9_000;
    private static final int FULL_SCALE_SUBSTATION_COUNT = 300;
    private static final int FULL_SCALE_ROOT_COUNT = 12;
    private static final int HOT_SPOT_FEEDER_COUNT = 600;

    /** Small scales shrink the feeders instead of the tree, down to these counts. */
    private static final int SMALL_SCALE_FEEDER_COUNT = 18;

    private static final int SMALL_SCALE_SUBSTATION_COUNT = 4;

    static List<Topology> generateRoots(GeneratorOptions options) {
        RandomSource random = new RandomSource(options.seed(), "topology", "");
        int deviceCount = options.getDeviceCount();
        int minFeederCount = Math.max(4, Math.min(SMALL_SCALE_FEEDER_COUNT, deviceCount / 10));
        int substationCount = scaleCount(
                FULL_SCALE_SUBSTATION_COUNT,
                options.scale(),
                Math.min(SMALL_SCALE_SUBSTATION_COUNT, minFeederCount / 2));
        int hotFeederCount = options.kind() == ScenarioKind.HOT_SPOT
                ? Math.max(2, Math.min(HOT_SPOT_FEEDER_COUNT, deviceCount / 20))
                : 0;
        int feederCount = scaleCount(
                FULL_SCALE_FEEDER_COUNT,
                options.scale(),
                hotFeederCount + Math.max(minFeederCount, 2 * substationCount));
        int rootCount = scaleCount(FULL_SCALE_ROOT_COUNT, Math.sqrt(options.scale()), 1);

        List<Topology> feeders = new ArrayList<>();
        for (int size : drawSizes(deviceCount, feederCount, 1, 0.7, random)) {
            feeders.add(new Topology("f" + (feeders.size() + 1), NodeKind.FEEDER, size, List.of()));
        }
        int[] ordinarySizes = drawSizes(
                feederCount - hotFeederCount, substationCount - Integer.signum(hotFeederCount), 2, 0.5, random);
        int[] substationSizes = IntStream.concat(
                        IntStream.of(hotFeederCount).filter(size -> size > 0), IntStream.of(ordinarySizes))
                .toArray();
        List<Topology> substations = groupChildren(feeders, substationSizes, "s", NodeKind.SUBSTATION);
        return groupChildren(substations, drawSizes(substationCount, rootCount, 2, 0.25, random), "g", NodeKind.GSP);
    }

    private static int scaleCount(int fullScaleCount, double scale, int minimum) {
        return Math.max(minimum, (int) Math.round(fullScaleCount * scale));
    }

    private static int[] drawSizes(int total, int count, int minimum, double logDeviation, RandomSource random) {
        double[] weights = new double[count];
        Arrays.setAll(weights, index -> random.nextFactor(logDeviation));
        return Apportionment.divideCount(total, minimum, weights);
    }

    private static List<Topology> groupChildren(List<Topology> children, int[] sizes, String idPrefix, NodeKind kind) {
        List<Topology> parents = new ArrayList<>();
        int start = 0;
        for (int size : sizes) {
            parents.add(new Topology(idPrefix + (parents.size() + 1), kind, 0, children.subList(start, start + size)));
            start += size;
        }
        return parents;
    }
}
