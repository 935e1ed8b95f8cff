package org.gridmarket.gateway.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.math.BigDecimal;
import java.util.List;
import org.gridmarket.core.Units;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.view.DeviceDetail;

/** The attributes with which a device was enrolled. */
record DeviceJson(
        String deviceId,
        String homeId,
        String feederId,
        DeviceKind kind,
        BigDecimal maxImportKw,
        BigDecimal maxExportKw,
        BigDecimal minPowerKw) {
    static DeviceJson of(Device device) {
        return new DeviceJson(
                device.id(),
                device.homeId(),
                device.feederId(),
                device.kind(),
                Units.toKilo(device.maxImportWatts()),
                Units.toKilo(device.maxExportWatts()),
                Units.toKilo(device.minPowerWatts()));
    }

    /** A device with its sequence numbers and live orders. */
    record Detail(
            @JsonUnwrapped DeviceJson device,
            boolean removed,
            long nextSequence,
            long lastEventSequence,
            List<OrderJson> orders) {
        static Detail of(DeviceDetail detail) {
            return new Detail(
                    DeviceJson.of(detail.device()),
                    detail.removed(),
                    detail.nextSequence(),
                    detail.lastEventSequence(),
                    detail.orders().stream().map(OrderJson::of).toList());
        }
    }
}
