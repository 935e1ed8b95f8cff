package org.gridmarket.core.network;

import org.gridmarket.core.Limits;

/** A flexible device. All devices of a home are on one feeder and share one fairness history. */
public record Device(
        String id, String homeId, String feederId, DeviceKind kind, long maxImportWatts, long maxExportWatts) {
    public Device {
        Limits.checkId("device id", id);
        Limits.checkId("home id", homeId);
        Limits.checkId("feeder id", feederId);
        Limits.checkPower("max import", maxImportWatts, 0, Limits.MAX_DEVICE_WATTS);
        Limits.checkPower("max export", maxExportWatts, 0, Limits.MAX_DEVICE_WATTS);
    }
}
