package org.gridmarket.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashMap;
import java.util.Map;
import org.gridmarket.core.InvalidInputException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change the network. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class NetworkCommands {
    private NetworkCommands() {}

    @Command(
            name = "add-market",
            aliases = "add-feeder",
            description = "Adds a feeder, a substation or a supply point to the running network.")
    public static final class AddMarket extends ChangeCommand {
        @Parameters(paramLabel = "MARKET", description = "The new market's id.")
        private String marketId;

        @Option(names = "--kind", paramLabel = "KIND", description = "feeder (default), substation or gsp.")
        private @Nullable String kind;

        @Option(names = "--parent", paramLabel = "MARKET", description = "The parent's id. A gsp has none.")
        private @Nullable String parentId;

        @Option(names = "--import-kw", required = true, paramLabel = "KW", description = "The import rating.")
        private String importKw;

        @Option(names = "--export-kw", required = true, paramLabel = "KW", description = "The export rating.")
        private String exportKw;

        @Option(
                names = "--base-load",
                split = ",",
                paramLabel = "TIME=KW",
                description = "The start and load of a half hour.")
        private Map<String, String> loadKwByStart = new LinkedHashMap<>();

        @Override
        boolean execute(ApiClient api) {
            Map<String, Object> body =
                    ApiClient.collectFields("marketId", marketId, "parentId", parentId, "kind", kind);
            body.putAll(Map.of("importLimitKw", importKw, "exportLimitKw", exportKw));
            body.put("baseLoad", UploadCommands.listLoads(loadKwByStart, api));
            return printStatus(sendChange(api, "POST", "/v1/markets", body, seenVersion), "added");
        }
    }

    @Command(name = "rating", description = "Changes a market's rating permanently. A lower one may curtail fills.")
    public static final class SetRating extends CapacityCommand {
        @Parameters(paramLabel = "MARKET", description = "The market id.")
        private String marketId;

        @Option(names = "--import-kw", paramLabel = "KW", description = "The import rating (default: unchanged).")
        private @Nullable String importKw;

        @Option(names = "--export-kw", paramLabel = "KW", description = "The export rating (default: unchanged).")
        private @Nullable String exportKw;

        @Option(
                names = "--max-device-import-kw",
                paramLabel = "KW",
                description = "Bounds the sum of the import ratings of a feeder's devices (default: unchanged).")
        private @Nullable String maxDeviceImportKw;

        @Option(
                names = "--max-device-export-kw",
                paramLabel = "KW",
                description = "Bounds the sum of their export ratings (default: unchanged).")
        private @Nullable String maxDeviceExportKw;

        @Override
        boolean execute(ApiClient api) throws InterruptedException {
            Map<String, Object> body = ApiClient.collectFields(
                    "importLimitKw",
                    importKw,
                    "exportLimitKw",
                    exportKw,
                    "maxDeviceImportKw",
                    maxDeviceImportKw,
                    "maxDeviceExportKw",
                    maxDeviceExportKw);
            String path = ApiClient.formatPath("markets", marketId);
            return awaitEffective(
                    api, marketId, sendChange(api, "PATCH", path, body, readMarketVersion(api, marketId)));
        }
    }

    @Command(name = "retire", description = "Retires a market permanently, and removes its devices.")
    public static final class RetireMarket extends CapacityCommand {
        @Parameters(paramLabel = "MARKET", description = "The market id.")
        private String marketId;

        @Option(names = "--cancel-orders", description = "Confirms the retirement of a feeder that has live orders.")
        private boolean cancelOrders;

        @Override
        boolean execute(ApiClient api) throws InterruptedException {
            String path = ApiClient.formatPath("markets", marketId);
            return awaitEffective(
                    api,
                    marketId,
                    sendChange(
                            api,
                            "DELETE",
                            path,
                            Map.of("cancelOrders", cancelOrders),
                            readMarketVersion(api, marketId)));
        }
    }

    @Command(
            name = "switch",
            description = "Begins, confirms, abandons or prints the switch of a feeder to another parent.",
            footer = """

            The status is 'pending' while the ancestors make room, 'reserved' when the feeder may be connected to \
            either parent, 'returning' while an abandoned switch ends, and otherwise 'none'.

            A switch stays pending while the feeder or an old ancestor has a pending change, a market involved \
            recovers, or a feeder that must be curtailed or return headroom is cut off.

            While a switch is open, the feeder's net flow cannot rise, so a cancel that would raise it waits. Fills \
            that rely on the feeder's opposite flow are curtailed. So are its own, if they fit only by netting in \
            both directions.

            Without --to or --if-match, only the token that began a switch can end it. A switch moves the feeder, \
            both parents and their common ancestor to one shard, and they move only together until it ends.""")
    public static final class SwitchFeeder extends CapacityCommand {
        @Parameters(paramLabel = "FEEDER", description = "The feeder's id.")
        private String feederId;

        @Option(
                names = "--to",
                paramLabel = "MARKET",
                description =
                        "Reserves the feeder's flow below this parent. With --confirm or --abandon, refuses a switch to any other.")
        private @Nullable String parentId;

        @ArgGroup
        private Step step = new Step();

        private static final class Step {
            @Option(names = "--confirm", description = "Declares that the feeder is connected to the new parent only.")
            private boolean confirm;

            @Option(names = "--abandon", description = "Declares that the feeder stays connected to the old parent.")
            private boolean abandon;
        }

        @Override
        boolean execute(ApiClient api) throws InterruptedException {
            String path = ApiClient.formatPath("markets", feederId, "switch");
            if (step.confirm) {
                return printResponse(endSwitch(api, "POST", path, "/confirm"));
            } else if (step.abandon) {
                endSwitch(api, "DELETE", path, "");
                return awaitStatus(api, path, "none");
            } else if (parentId != null) {
                sendChange(api, "POST", path, Map.of("parentId", parentId), readMarketVersion(api, feederId));
                return awaitStatus(api, path, "reserved");
            }
            return printResponse(api.get(path));
        }

        /** Sends the step with a version. Only --to or --if-match makes that an If-Match, which may end another token's switch. */
        private JsonNode endSwitch(ApiClient api, String method, String path, String pathSuffix) {
            // The version precedes the check, so a switch that begins after the check outdates it.
            long version = readMarketVersion(api, feederId);
            if (parentId != null) {
                checkOpenParent(api, path, parentId);
            }
            return parentId == null && seenVersion == null
                    ? sendChange(api, method, path + pathSuffix, Map.of("startVersion", version), null)
                    : sendChange(api, method, path + pathSuffix, null, version);
        }

        private void checkOpenParent(ApiClient api, String path, String expectedId) {
            String openParentId = api.get(path).path("newParentId").asText(expectedId);
            if (!openParentId.equals(expectedId)) {
                throw new InvalidInputException("feeder '" + feederId + "' has an open switch to '" + openParentId
                        + "', not to '" + expectedId + "'");
            }
        }

        private boolean awaitStatus(ApiClient api, String path, String status) throws InterruptedException {
            long deadlineNanos = computeDeadlineNanos();
            JsonNode response = api.get(path);
            while (!response.path("status").asText().equals(status) && System.nanoTime() - deadlineNanos < 0) {
                Thread.sleep(POLL_INTERVAL_MILLIS);
                response = api.get(path);
            }
            for (JsonNode ancestor : response.path("ancestors")) {
                warnOfOverload(ancestor.path("marketId").asText(), ancestor.path("change"));
            }
            return printResponse(response) && response.path("status").asText().equals(status);
        }
    }
}
