package org.gridmarket.simulation.bench;

import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.network.Device;
import org.gridmarket.simulation.fleet.Partition;

/**
 * Divides the devices among the clients, independently of their feeders. Client sizes follow Zipf's law: of 100
 * clients, the largest has 9.5% of the devices and the smallest 0.4%. A device's id starts with its owner's prefix.
 */
final class DeviceOwners {
    private static final double ZIPF_EXPONENT = 0.7;
    private static final int MAX_CLIENT_COUNT = 5000;

    private final long seed;
    private final double[] cumulativeWeights;

    DeviceOwners(int clientCount, long seed) {
        InputBounds.checkRange("clients", clientCount, 1, MAX_CLIENT_COUNT);
        this.seed = Hashing.combine(seed, Hashing.hashText("owners"));
        cumulativeWeights = new double[clientCount];
        Arrays.setAll(
                cumulativeWeights, index -> computeWeight(index) + (index == 0 ? 0 : cumulativeWeights[index - 1]));
    }

    static String formatPrefix(int clientIndex) {
        return "c" + clientIndex + "-";
    }

    static int parseClientIndex(String deviceId) {
        return Integer.parseInt(deviceId, 1, deviceId.indexOf('-'), 10);
    }

    int getClientCount() {
        return cumulativeWeights.length;
    }

    /** Returns {@code device} with its owner's prefix before its id. */
    Device assignOwner(Device device) {
        double draw = new SplittableRandom(Hashing.combine(seed, Hashing.hashText(device.id())))
                .nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
        int index = Arrays.binarySearch(cumulativeWeights, draw);
        return new Device(
                formatPrefix(index < 0 ? -index - 1 : index) + device.id(),
                device.homeId(),
                device.feederId(),
                device.kind(),
                device.maxImportWatts(),
                device.maxExportWatts());
    }

    /** Lists the clients of {@code partition}. Each client, largest first, goes to the least loaded partition. */
    List<Integer> listClientIndexes(Partition partition) {
        InputBounds.checkRange(
                "partition count, which is at most the number of clients,", partition.count(), 1, getClientCount());
        double[] partitionWeights = new double[partition.count()];
        List<Integer> clientIndexes = new ArrayList<>();
        for (int clientIndex = 0; clientIndex < getClientCount(); clientIndex++) {
            int partitionIndex = Doubles.indexOf(partitionWeights, Doubles.min(partitionWeights));
            partitionWeights[partitionIndex] += computeWeight(clientIndex);
            if (partitionIndex == partition.number() - 1) {
                clientIndexes.add(clientIndex);
            }
        }
        return clientIndexes;
    }

    private static double computeWeight(int clientIndex) {
        return StrictMath.pow(clientIndex + 1, -ZIPF_EXPONENT);
    }
}
