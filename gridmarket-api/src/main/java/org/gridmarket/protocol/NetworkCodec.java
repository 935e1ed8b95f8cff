package org.gridmarket.protocol;

import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceBound;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.protocol.v1.OperationProto;
import org.jspecify.annotations.Nullable;

/** Converts network nodes, devices and market parameters. */
public final class NetworkCodec {
    private NetworkCodec() {}

    public static OperationProto.NetworkNode encode(NetworkNode node) {
        OperationProto.NetworkNode.Builder message = OperationProto.NetworkNode.newBuilder()
                .setId(node.id())
                .setParentId(encodeOptionalId(node.parentId()))
                .setKindValue(EnumCodec.NODE_KIND.encode(node.kind()))
                .setImportLimitWatts(node.importLimitWatts())
                .setExportLimitWatts(node.exportLimitWatts());
        if (node.deviceBound().importWatts() < DeviceBound.UNBOUNDED) {
            message.setMaxDeviceImportWatts(node.deviceBound().importWatts());
        }
        if (node.deviceBound().exportWatts() < DeviceBound.UNBOUNDED) {
            message.setMaxDeviceExportWatts(node.deviceBound().exportWatts());
        }
        return message.build();
    }

    public static OperationProto.Device encode(Device device) {
        OperationProto.Device.Builder message = OperationProto.Device.newBuilder()
                .setId(device.id())
                .setHomeId(device.homeId())
                .setFeederId(device.feederId())
                .setKindValue(EnumCodec.DEVICE_KIND.encode(device.kind()))
                .setMaxImportWatts(device.maxImportWatts())
                .setMaxExportWatts(device.maxExportWatts())
                .setAggregatorId(device.aggregatorId());
        return (device.hasDefaultMinPower() ? message : message.setMinPowerWatts(device.minPowerWatts())).build();
    }

    public static OperationProto.MarketParameters encode(MarketParameters parameters) {
        return OperationProto.MarketParameters.newBuilder()
                .putAllValues(parameters.toMap())
                .build();
    }

    public static NetworkNode decode(OperationProto.NetworkNode node) {
        return new NetworkNode(
                node.getId(),
                decodeOptionalId(node.getParentId()),
                EnumCodec.NODE_KIND.decode(node.getKindValue()),
                node.getImportLimitWatts(),
                node.getExportLimitWatts(),
                new DeviceBound(
                        node.hasMaxDeviceImportWatts() ? node.getMaxDeviceImportWatts() : DeviceBound.UNBOUNDED,
                        node.hasMaxDeviceExportWatts() ? node.getMaxDeviceExportWatts() : DeviceBound.UNBOUNDED));
    }

    public static Device decode(OperationProto.Device device) {
        DeviceKind kind = EnumCodec.DEVICE_KIND.decode(device.getKindValue());
        return new Device(
                device.getId(),
                device.getHomeId(),
                device.getFeederId(),
                kind,
                device.getMaxImportWatts(),
                device.getMaxExportWatts(),
                device.hasMinPowerWatts() ? device.getMinPowerWatts() : kind.getDefaultMinPowerWatts(),
                device.getAggregatorId());
    }

    public static MarketParameters decode(OperationProto.MarketParameters parameters) {
        return MarketParameters.fromStoredValues(parameters.getValuesMap());
    }

    /** Returns {@code id}, or for null the empty string, which is never a valid id. */
    public static String encodeOptionalId(@Nullable String id) {
        return id == null ? "" : id;
    }

    public static @Nullable String decodeOptionalId(String id) {
        return id.isEmpty() ? null : id;
    }
}
