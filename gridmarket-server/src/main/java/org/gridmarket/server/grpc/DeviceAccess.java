package org.gridmarket.server.grpc;

import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.protocol.DeviceViewCodec;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.v1.ViewProto;
import org.gridmarket.shard.rpc.Statuses;
import org.jspecify.annotations.Nullable;

/** Limits the reads of a device to its present owner, and to what has happened since it took the device over. */
final class DeviceAccess {
    private DeviceAccess() {}

    /** @param detail the device, or null if it is unknown */
    static void checkReadable(Caller caller, String deviceId, @Nullable DeviceDetail detail) {
        if (detail == null) {
            caller.requireDeviceId(deviceId);
        } else {
            caller.requireDevice(detail.device());
        }
    }

    static DeviceDetail requireReadable(Caller caller, String deviceId, @Nullable DeviceDetail detail) {
        checkReadable(caller, deviceId, detail);
        return Statuses.requireFound(detail, "device '" + deviceId + "'");
    }

    /** Returns the sequence after which the caller may read the device's events. */
    static long getLastHiddenSequence(Caller caller, DeviceDetail detail) {
        return caller.canReadAllDevices() ? 0 : detail.ownership().getLastForeignSequence();
    }

    static ViewProto.DeviceDetail encodeDetail(Caller caller, DeviceDetail detail) {
        ViewProto.DeviceDetail message = DeviceViewCodec.encode(detail);
        return caller.canReadAllDevices()
                ? message
                : message.toBuilder()
                        .clearTransfers()
                        .clearAbsences()
                        .clearFormerRatingWatts()
                        .clearPendingAggregatorId()
                        .build();
    }
}
