package org.gridmarket.gateway.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.base.Strings;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import org.gridmarket.core.Units;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.Ownership;
import org.gridmarket.core.view.DeviceDetail;
import org.jspecify.annotations.Nullable;

/** A device's attributes. */
record DeviceJson(
        String deviceId,
        String homeId,
        String feederId,
        DeviceKind kind,
        BigDecimal maxImportKw,
        BigDecimal maxExportKw,
        BigDecimal minPowerKw,
        @Nullable String aggregatorId) {
    static DeviceJson of(Device device) {
        return new DeviceJson(
                device.id(),
                device.homeId(),
                device.feederId(),
                device.kind(),
                Units.toKilo(device.maxImportWatts()),
                Units.toKilo(device.maxExportWatts()),
                Units.toKilo(device.minPowerWatts()),
                Strings.emptyToNull(device.aggregatorId()));
    }

    record TransferJson(Instant time, String fromAggregatorId, long lastEventSequence) {
        static TransferJson of(Ownership.Transfer transfer) {
            return new TransferJson(
                    Instant.ofEpochMilli(transfer.timeMillis()),
                    transfer.fromAggregatorId(),
                    transfer.lastEventSequence());
        }
    }

    /** A device with its sequence numbers and live orders. */
    record Detail(
            @JsonUnwrapped DeviceJson device,
            boolean removed,
            long nextSequence,
            long lastEventSequence,
            List<OrderJson> orders,
            @Nullable String pendingAggregatorId,
            @Nullable List<TransferJson> transfers) {
        static Detail of(DeviceDetail detail) {
            return new Detail(
                    DeviceJson.of(detail.device()),
                    detail.removed(),
                    detail.nextSequence(),
                    detail.lastEventSequence(),
                    detail.orders().stream().map(OrderJson::of).toList(),
                    detail.pendingAggregatorId(),
                    detail.transfers().isEmpty()
                            ? null
                            : detail.transfers().stream().map(TransferJson::of).toList());
        }
    }
}
