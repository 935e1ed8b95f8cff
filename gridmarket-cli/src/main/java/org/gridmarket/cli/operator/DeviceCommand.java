package org.gridmarket.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.gridmarket.cli.options.CsvOptions;
import org.gridmarket.client.Futures;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.gateway.http.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code device} commands. */
@Command(
        name = "device",
        description = "Shows, enrols, changes or removes devices.",
        subcommands = {
            DeviceCommand.Show.class,
            DeviceCommand.Enrol.class,
            DeviceCommand.Import.class,
            DeviceCommand.Change.class,
            DeviceCommand.Remove.class
        })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class DeviceCommand {
    private abstract static class DeviceChange extends ChangeCommand {
        @Parameters(paramLabel = "DEVICE", description = "The device id.")
        String deviceId;

        final JsonNode sendToDevice(ApiClient api, String method, @Nullable Object body) {
            String path = ApiClient.formatPath("devices", deviceId);
            String feederId = api.get(path).path("feederId").asText();
            return sendChange(api, method, path, body, readMarketVersion(api, feederId));
        }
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

        @Option(
                names = "--aggregator-id",
                paramLabel = "ID",
                description = "The owner (default: that of an aggregator's token, otherwise none).")
        private @Nullable String aggregatorId;

        @Override
        boolean execute(ApiClient api) {
            Map<String, Object> device = ApiClient.collectFields("deviceId", deviceId, "homeId", homeId, "kind", kind);
            device.putAll(ApiClient.collectFields(
                    "maxImportKw",
                    importKw,
                    "maxExportKw",
                    exportKw,
                    "minPowerKw",
                    minPowerKw,
                    "aggregatorId",
                    aggregatorId));
            return printStatus(
                    sendChange(
                            api,
                            "POST",
                            ApiClient.formatPath("markets", feederId, "devices"),
                            Map.of("devices", List.of(device)),
                            readMarketVersion(api, feederId)),
                    "enrolled");
        }
    }

    @Command(
            name = "import",
            description = "Enrols the devices of a file, on any feeders. It checks all of them first.",
            footer = """

            A device that is already enrolled with the same attributes is no error, so a failed import can be \
            repeated. A removed device is refused; 'device enrol' restores it, in its own home and feeder.

            An aggregator's quota counts every enrolled device with its id. An aggregator cannot \
            enrol a device again that an operator has removed or derated.""")
    static final class Import extends ChangeCommand {
        @Parameters(
                paramLabel = "FILE",
                description = "A file like devices.csv, optionally with the column aggregator_id.")
        private Path file;

        @Option(
                names = "--aggregator-id",
                paramLabel = "ID",
                description =
                        "The owner of the rows that name none (default: that of an aggregator's token, otherwise none).")
        private @Nullable String aggregatorId;

        @Option(names = "--dry-run", description = "Checks the file against the cluster, and changes nothing.")
        private boolean isDryRun;

        @Mixin
        CsvOptions csvOptions = new CsvOptions();

        private record Summary(String status, int deviceCount, long newDeviceCount) {}

        @Override
        boolean execute(ApiClient api) throws InterruptedException {
            if (seenVersion != null) {
                throw new InvalidInputException("the file names its own markets, so it takes no --if-match");
            }
            String ownerId = aggregatorId != null
                    ? aggregatorId
                    : api.get("/v1/caller").path("aggregatorId").asText();
            return runWithGridClient(client -> {
                List<Device> devices = UploadCommands.openFiles(client, 0).readDevices(file).stream()
                        .map(device -> device.aggregatorId().isEmpty() ? device.withAggregatorId(ownerId) : device)
                        .toList();
                long newCount = Futures.await(client.withChangeOptions(getChangeOptions())
                        .getOperations()
                        .enrolDevices(devices, isDryRun));
                Summary summary = new Summary(isDryRun ? "dry_run" : "enrolled", devices.size(), newCount);
                return printResponse(Json.parse(Json.encode(summary).getBytes(StandardCharsets.UTF_8)));
            });
        }
    }

    @Command(
            name = "change",
            description = "Changes a device's rating, minimum power or owner. A new owner cancels its orders.",
            footer = """

            Power above a new rating, and fills below a new minimum power, are refunded what was paid, and \
            queue again. The latest order gives way first. A rating of 0 cancels the orders of that side. Fills that \
            rely on the released power are curtailed first.

            A new owner takes over once the orders have ended; until then the device shows a pendingAggregatorId. \
            Each owner's event stream has only the events of its own orders.""")
    static final class Change extends DeviceChange {
        @Option(names = "--max-import-kw", paramLabel = "KW", description = "The import rating.")
        private @Nullable String importKw;

        @Option(names = "--max-export-kw", paramLabel = "KW", description = "The export rating.")
        private @Nullable String exportKw;

        @Option(names = "--min-power-kw", paramLabel = "KW", description = "The lowest power of a fill.")
        private @Nullable String minPowerKw;

        @Option(
                names = "--aggregator-id",
                paramLabel = "ID",
                description = "The new owner, or \"\" for the tokens with a prefix of the device's id.")
        private @Nullable String aggregatorId;

        @Override
        boolean execute(ApiClient api) {
            return printStatus(
                    sendToDevice(
                            api,
                            "PATCH",
                            ApiClient.collectFields(
                                    "maxImportKw",
                                    importKw,
                                    "maxExportKw",
                                    exportKw,
                                    "minPowerKw",
                                    minPowerKw,
                                    "aggregatorId",
                                    aggregatorId)),
                    "changed");
        }
    }

    @Command(name = "remove", description = "Cancels a device's orders and refuses new ones. Its events remain.")
    static final class Remove extends DeviceChange {
        @Override
        boolean execute(ApiClient api) {
            return printStatus(sendToDevice(api, "DELETE", null), "removed");
        }
    }
}
