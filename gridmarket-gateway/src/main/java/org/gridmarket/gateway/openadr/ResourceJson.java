package org.gridmarket.gateway.openadr;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import org.gridmarket.core.Units;
import org.gridmarket.core.network.Device;
import org.gridmarket.protocol.access.Caller;

/** A device. Its targets select the event with its schedule and the event with its feeder's prices. */
record ResourceJson(
        @JsonUnwrapped Metadata metadata,
        String resourceName,
        String venID,
        String clientID,
        List<String> targets,
        List<ValuesMap> attributes) {
    static ResourceJson of(Caller caller, Device device) {
        return new ResourceJson(
                new Metadata(ObjectIds.formatResourceId(device), "RESOURCE"),
                device.id(),
                ObjectIds.formatVenId(caller),
                caller.name(),
                listTargets(device),
                List.of(
                        ValuesMap.of("MAX_POWER_CONSUMPTION", Units.toKilo(device.maxImportWatts())),
                        ValuesMap.of("MAX_POWER_EXPORT", Units.toKilo(device.maxExportWatts())),
                        ValuesMap.of("DESCRIPTION", device.kind()),
                        ValuesMap.of("HOME_ID", device.homeId()),
                        ValuesMap.of("FEEDER_ID", device.feederId())));
    }

    static List<String> listTargets(Device device) {
        return List.of(ObjectIds.formatResourceId(device), ObjectIds.formatFeederTarget(device.feederId()));
    }
}
