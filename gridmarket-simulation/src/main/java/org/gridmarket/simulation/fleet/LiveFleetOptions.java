package org.gridmarket.simulation.fleet;

import java.util.function.Predicate;
import org.gridmarket.core.network.Device;

/**
 * The settings of a {@link LiveFleet}.
 *
 * @param seed determines each device's size, habits and initial state
 * @param deviceFilter selects the devices to model, so that other clients can command the rest
 */
public record LiveFleetOptions(long seed, Partition partition, Predicate<Device> deviceFilter) {
    public static final LiveFleetOptions DEFAULTS = new LiveFleetOptions(1, Partition.WHOLE, device -> true);

    public LiveFleetOptions withSeed(long newSeed) {
        return new LiveFleetOptions(newSeed, partition, deviceFilter);
    }

    public LiveFleetOptions withPartition(Partition newPartition) {
        return new LiveFleetOptions(seed, newPartition, deviceFilter);
    }

    public LiveFleetOptions withDeviceFilter(Predicate<Device> newDeviceFilter) {
        return new LiveFleetOptions(seed, partition, newDeviceFilter);
    }
}
