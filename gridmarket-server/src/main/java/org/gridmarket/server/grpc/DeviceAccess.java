package org.gridmarket.server.grpc;

import io.grpc.Status;
import java.util.List;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.core.network.Ownership;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.protocol.DeviceViewCodec;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.v1.ViewProto;
import org.gridmarket.shard.rpc.Statuses;
import org.jspecify.annotations.Nullable;

/** Limits a device's state to its present owner, and each event to the owner at that event's time. */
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

    /** Returns the ownerships whose events the caller may read, oldest first. */
    static List<Ownership.Period> listReadablePeriods(Caller caller, DeviceDetail detail) {
        if (caller.canReadAllDevices()) {
            return List.of(new Ownership.Period(detail.device().aggregatorId(), 0, detail.lastEventSequence()));
        }
        return detail.ownership().listPeriods(detail.lastEventSequence()).stream()
                .filter(period -> caller.getScope().contains(detail.device().id(), period.aggregatorId()))
                .toList();
    }

    static boolean hasOwned(Caller caller, DeviceDetail detail) {
        return !listReadablePeriods(caller, detail).isEmpty();
    }

    /** Refuses to show a schedule that may not be firm. The caller must be allowed to read the device. */
    static void requireReservedFills(ShardQueries queries, String deviceId) {
        if (queries.hasUnreservedFills(deviceId)) {
            throw Status.UNAVAILABLE
                    .withDescription("the fills of device '" + deviceId
                            + "' are not firm until its feeder has reconciled with its parent after a recovery")
                    .asRuntimeException();
        }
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
