package org.gridmarket.core.network;

import org.gridmarket.core.Limits;

/**
 * A flexible device. All devices of a home are on one feeder and share one fairness history.
 *
 * @param minPowerWatts the lowest power, other than zero, that the device can follow in either direction
 */
public record Device(
        String id,
        String homeId,
        String feederId,
        DeviceKind kind,
        long maxImportWatts,
        long maxExportWatts,
        long minPowerWatts) {
    public Device {
        Limits.checkId("device id", id);
        Limits.checkId("home id", homeId);
        Limits.checkId("feeder id", feederId);
        Limits.checkPower("max import", maxImportWatts, 0, Limits.MAX_DEVICE_WATTS);
        Limits.checkPower("max export", maxExportWatts, 0, Limits.MAX_DEVICE_WATTS);
        Limits.checkPower("min power", minPowerWatts, 0, Limits.MAX_DEVICE_WATTS);
    }

    /** Creates a device with the minimum power of its kind. */
    public Device(
            String id, String homeId, String feederId, DeviceKind kind, long maxImportWatts, long maxExportWatts) {
        this(id, homeId, feederId, kind, maxImportWatts, maxExportWatts, kind.getDefaultMinPowerWatts());
    }

    public boolean hasDefaultMinPower() {
        return minPowerWatts == kind.getDefaultMinPowerWatts();
    }
}
