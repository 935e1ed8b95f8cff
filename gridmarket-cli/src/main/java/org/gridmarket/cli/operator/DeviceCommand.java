package org.gridmarket.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.network.DeviceKind;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code device} commands. */
@Command(
        name = "device",
        description = "Shows, enrols or removes a device.",
        subcommands = {DeviceCommand.Show.class, DeviceCommand.Enrol.class, DeviceCommand.Remove.class})
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class DeviceCommand {
    private abstract static class DeviceChange extends ChangeCommand {
        @Parameters(paramLabel = "DEVICE", description = "The device id.")
        String deviceId;
    }

    @Command(name = "show", description = "Prints a device with its live orders and next sequence.")
    static final class Show extends ApiCommand {
        @Parameters(paramLabel = "DEVICE", description = "The device id.")
        private String deviceId;

        @Override
        boolean execute(ApiClient api) {
            JsonNode device = api.get(ApiClient.formatPath("devices", deviceId));
            if (!printsJson) {
                device.path("orders").forEach(order -> ((ObjectNode) order).remove("schedule"));
            }
            return printResponse(device);
        }
    }

    @Command(name = "enrol", description = "Enrols a device on a feeder.")
    static final class Enrol extends DeviceChange {
        @Option(names = "--feeder", required = true, paramLabel = "MARKET", description = "The feeder's id.")
        private String feederId;

        @Option(names = "--home", required = true, paramLabel = "HOME", description = "The home id.")
        private String homeId;

        @Option(
                names = "--kind",
                required = true,
                paramLabel = "KIND",
                description = "ev, heat_pump, battery or hot_water.")
        private DeviceKind kind;

        @Option(names = "--max-import-kw", required = true, paramLabel = "KW", description = "The import rating.")
        private String importKw;

        @Option(
                names = "--max-export-kw",
                defaultValue = "0",
                paramLabel = "KW",
                description = "The export rating (default: 0).")
        private String exportKw;

        @Option(
                names = "--min-power-kw",
                paramLabel = "KW",
                description = "The lowest power of a fill (default: 1.38 for a vehicle, otherwise 0).")
        private @Nullable String minPowerKw;

        @Override
        boolean execute(ApiClient api) {
            Map<String, Object> device = ApiClient.collectFields("deviceId", deviceId, "homeId", homeId, "kind", kind);
            device.putAll(ApiClient.collectFields(
                    "maxImportKw", importKw, "maxExportKw", exportKw, "minPowerKw", minPowerKw));
            return printResponse(sendChange(
                    api,
                    "POST",
                    ApiClient.formatPath("markets", feederId, "devices"),
                    Map.of("devices", List.of(device)),
                    formatVersionPath(feederId)));
        }
    }

    @Command(name = "remove", description = "Cancels a device's orders and refuses new ones. Its events remain.")
    static final class Remove extends DeviceChange {
        @Override
        boolean execute(ApiClient api) {
            String path = ApiClient.formatPath("devices", deviceId);
            String feederId = api.get(path).path("feederId").asText();
            return printResponse(sendChange(api, "DELETE", path, null, formatVersionPath(feederId)));
        }
    }
}
