package org.gridmarket.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that only read. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class QueryCommands {
    private QueryCommands() {}

    @Command(name = "quote", description = "Prints a market's prices.")
    public static final class ShowQuote extends ApiCommand {
        @Parameters(paramLabel = "MARKET", description = "The market id.")
        private String marketId;

        @Override
        boolean execute(ApiClient api) {
            return printResponse(api.get(ApiClient.formatPath("markets", marketId, "quote")));
        }
    }

    @Command(name = "explain", description = "Explains a live order's schedule, or why an ended order fell short.")
    public static final class ExplainOrder extends ApiCommand {
        @Parameters(index = "0", paramLabel = "DEVICE", description = "The device id.")
        private String deviceId;

        @Parameters(index = "1", paramLabel = "ORDER", description = "The order id.")
        private String orderId;

        @Option(
                names = "--at",
                paramLabel = "TIME",
                description = "For a reused id, selects the last order that was placed by this ISO 8601 time or date.")
        private @Nullable String time;

        @Override
        boolean execute(ApiClient api) {
            return printResponse(api.get(ApiClient.formatPath("devices", deviceId, "orders", orderId, "explanation")
                    + ApiClient.formatQuery(
                            ApiClient.collectFields("at", Times.of(api).expand(time)))));
        }
    }

    @Command(name = "markets", description = "Lists markets, by default the most loaded.")
    public static final class ListMarkets extends ApiCommand {
        @Parameters(arity = "0..1", paramLabel = "TEXT", description = "A part of the market id.")
        private @Nullable String text;

        @Option(names = "--parent", paramLabel = "MARKET", description = "Lists only this market's children.")
        private @Nullable String parentId;

        @Option(
                names = "--sort",
                defaultValue = "loading",
                paramLabel = "KEY",
                description = "loading (default), queue, price or id.")
        private String sortKey;

        @Option(names = "--limit", defaultValue = "20", paramLabel = "N", description = "The most rows (default: 20).")
        private int limit;

        @Override
        boolean execute(ApiClient api) {
            Map<String, Object> query =
                    ApiClient.collectFields("search", text, "parentId", parentId, "sort", sortKey, "limit", limit);
            JsonNode page = api.get("/v1/markets" + ApiClient.formatQuery(query));
            if (!printsJson) {
                page.path("markets").forEach(market -> selectColumns((ObjectNode) market));
                ((ObjectNode) page).remove("unavailableMarkets");
            }
            return printResponse(page);
        }

        private static void selectColumns(ObjectNode market) {
            JsonNode change = market.path("change");
            market.set("change", change.path("status"));
            market.set("excessKw", change.path("excessKw"));
            market.retain(
                    "marketId",
                    "kind",
                    "cutOff",
                    "queuedOrderCount",
                    "flowKw",
                    "pricePerMwh",
                    "peakLoadingPercent",
                    "change",
                    "excessKw");
        }
    }

    @Command(
            name = "orders",
            description =
                    "Prints the token's live orders as CSV. --json adds their schedules, and the cursor of the later events.")
    public static final class ExportOrders extends ApiCommand {
        @Override
        boolean execute(ApiClient api) {
            return printExport(api, "/v1/orders");
        }
    }

    private static final class PeriodOptions {
        @Option(
                names = "--from",
                paramLabel = "TIME",
                description = "The start of the period: an ISO 8601 time or a date.")
        private @Nullable String from;

        @Option(names = "--to", paramLabel = "TIME", description = "The exclusive end of the period (default: none).")
        private @Nullable String to;

        String formatQuery(ApiClient api) {
            return ApiClient.formatQuery(ApiClient.collectFields(
                    "from", Times.of(api).expand(from), "to", Times.of(api).expand(to)));
        }
    }

    @Command(name = "statement", description = "Prints a home's energy and charges by order, as CSV.")
    public static final class ExportStatement extends ApiCommand {
        @Parameters(paramLabel = "HOME", description = "The home id.")
        private String homeId;

        @Mixin
        private PeriodOptions period;

        @Override
        boolean execute(ApiClient api) {
            return printExport(api, ApiClient.formatPath("homes", homeId, "statement") + period.formatQuery(api));
        }
    }

    @Command(name = "settlement", description = "Prints settlement.csv for the slots of a period. Needs --from.")
    public static final class ExportSettlement extends ApiCommand {
        @Mixin
        private PeriodOptions period;

        @Override
        boolean execute(ApiClient api) {
            return printExport(api, "/v1/settlement" + period.formatQuery(api));
        }
    }
}
