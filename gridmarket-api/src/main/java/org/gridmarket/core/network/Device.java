package org.gridmarket.core.network;

import org.gridmarket.core.InputBounds;

/**
 * A flexible device. All devices of a home are on one feeder and share one fairness history.
 *
 * @param minPowerWatts the lowest power, other than zero, that the device can follow in either direction
 * @param aggregatorId the owner, or {@link #NO_AGGREGATOR}
 */
public record Device(
        String id,
        String homeId,
        String feederId,
        DeviceKind kind,
        long maxImportWatts,
        long maxExportWatts,
        long minPowerWatts,
        String aggregatorId) {
    /** The owner of a device that belongs to the tokens with a prefix of its id. */
    public static final String NO_AGGREGATOR = "";

    public Device {
        InputBounds.checkId("device id", id);
        InputBounds.checkId("home id", homeId);
        InputBounds.checkId("feeder id", feederId);
        InputBounds.checkPower("max import", maxImportWatts, 0, InputBounds.MAX_DEVICE_WATTS);
        InputBounds.checkPower("max export", maxExportWatts, 0, InputBounds.MAX_DEVICE_WATTS);
        InputBounds.checkPower("min power", minPowerWatts, 0, InputBounds.MAX_DEVICE_WATTS);
        if (!aggregatorId.equals(NO_AGGREGATOR)) {
            InputBounds.checkId("aggregator id", aggregatorId);
        }
    }

    public Device(
            String id,
            String homeId,
            String feederId,
            DeviceKind kind,
            long maxImportWatts,
            long maxExportWatts,
            long minPowerWatts) {
        this(id, homeId, feederId, kind, maxImportWatts, maxExportWatts, minPowerWatts, NO_AGGREGATOR);
    }

    /** Creates a device with the minimum power of its kind. */
    public Device(
            String id, String homeId, String feederId, DeviceKind kind, long maxImportWatts, long maxExportWatts) {
        this(id, homeId, feederId, kind, maxImportWatts, maxExportWatts, kind.getDefaultMinPowerWatts());
    }

    public long getRatingWatts(Direction direction) {
        return direction == Direction.IMPORT ? maxImportWatts : maxExportWatts;
    }

    public boolean hasLowerRatingThan(Device other) {
        return maxImportWatts < other.maxImportWatts || maxExportWatts < other.maxExportWatts;
    }

    public Device withAggregatorId(String newAggregatorId) {
        return new Device(id, homeId, feederId, kind, maxImportWatts, maxExportWatts, minPowerWatts, newAggregatorId);
    }

    public boolean hasDefaultMinPower() {
        return minPowerWatts == kind.getDefaultMinPowerWatts();
    }
}
