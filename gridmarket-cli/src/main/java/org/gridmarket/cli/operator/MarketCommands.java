package org.gridmarket.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.gridmarket.core.InvalidInputException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change a market. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class MarketCommands {
    private MarketCommands() {}

    /** A change that is pending until the flow fits and every ancestor has reserved it. */
    private abstract static class CapacityChange extends ApiCommand {
        private static final long POLL_INTERVAL_MILLIS = 200;

        @Parameters(index = "0", paramLabel = "MARKET", description = "The market id.")
        String marketId;

        @Option(
                names = "--wait-seconds",
                defaultValue = "10",
                paramLabel = "N",
                description = "Exits with 1 if the change is still pending after this time (default: 10).")
        private int waitSeconds;

        final boolean applyChange(ApiClient api, String resource, Object body) throws InterruptedException {
            JsonNode change = api.call("POST", ApiClient.formatPath("markets", marketId, resource), body);
            long version = change.path("requestedVersion").asLong();
            long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(waitSeconds);
            while (!isEffective(change, version) && System.nanoTime() - deadlineNanos < 0) {
                Thread.sleep(POLL_INTERVAL_MILLIS);
                change = api.get(ApiClient.formatPath("markets", marketId, "change"));
            }
            JsonNode overload = change.path("overload");
            if (overload.isObject()) {
                printWarning("the " + overload.path("direction").asText() + " of '" + marketId
                        + "' exceeds its limit by " + overload.path("excessKw").asText() + " kW at "
                        + overload.path("slotStart").asText());
            }
            return printResponse(change) && isEffective(change, version);
        }

        private static boolean isEffective(JsonNode change, long version) {
            return change.path("effectiveVersion").asLong() >= version;
        }
    }

    @Command(name = "limit", description = "Sets or lists a market's limits. A lower limit may curtail fills.")
    public static final class SetLimit extends CapacityChange {
        @Option(
                names = "--import-kw",
                paramLabel = "KW",
                description = "The import limit, or 'normal' to remove it (default: unchanged).")
        private @Nullable String importKw;

        @Option(
                names = "--export-kw",
                paramLabel = "KW",
                description = "The export limit, or 'normal' to remove it (default: unchanged).")
        private @Nullable String exportKw;

        @Option(
                names = "--replace",
                description = "Removes all other limits inside the period. Otherwise the lowest applies.")
        private @Nullable Boolean replace;

        @Option(names = "--start", paramLabel = "TIME", description = Times.FORMS + " Default: now.")
        private @Nullable String start;

        @Option(names = "--end", paramLabel = "TIME", description = "The exclusive end (default: none).")
        private @Nullable String end;

        @Override
        boolean execute(ApiClient api) throws InterruptedException {
            String startTime = Times.expand(start, api);
            Map<String, Object> body =
                    ApiClient.collectFields("start", startTime, "end", Times.expandAfter(end, startTime, api));
            body.putAll(
                    ApiClient.collectFields("importLimitKw", importKw, "exportLimitKw", exportKw, "replace", replace));
            return body.isEmpty()
                    ? printResponse(api.get(ApiClient.formatPath("markets", marketId, "limits")))
                    : applyChange(api, "limits", body);
        }
    }

    @Command(name = "margin", description = "Sets the headroom that a market keeps unsold in each direction.")
    public static final class SetMargin extends CapacityChange {
        @Parameters(index = "1", paramLabel = "KW", description = "The margin.")
        private String marginKw;

        @Override
        boolean execute(ApiClient api) throws InterruptedException {
            return applyChange(api, "margin", Map.of("marginKw", marginKw));
        }
    }

    @Command(name = "base-load", description = "Replaces a market's base-load forecast in some half hours.")
    public static final class SetBaseLoad extends CapacityChange {
        @Parameters(
                index = "1..*",
                arity = "1..*",
                paramLabel = "TIME=KW",
                description = "The start and load of a half hour.")
        private Map<String, String> loadKwByStart;

        @Override
        boolean execute(ApiClient api) throws InterruptedException {
            return applyChange(api, "base-load", Map.of("baseLoad", listLoads(loadKwByStart, api)));
        }
    }

    @Command(name = "supply", description = "Replaces the supply tranches of one slot at a supply point.")
    public static final class PublishSupply extends ApiCommand {
        @Parameters(index = "0", paramLabel = "MARKET", description = "The supply point's id.")
        private String marketId;

        @Parameters(index = "1", paramLabel = "TIME", description = "The start of the slot. " + Times.FORMS)
        private String start;

        @Parameters(
                index = "2..*",
                arity = "1..*",
                paramLabel = "KW@PRICE",
                description = "A quantity at a price in pounds per MWh.")
        private List<String> tranches;

        @Override
        boolean execute(ApiClient api) {
            List<Object> bodies =
                    tranches.stream().map(PublishSupply::parseTranche).toList();
            Object slot = ApiClient.collectFields("start", Times.expand(start, api), "tranches", bodies);
            return printResponse(api.call(
                    "POST", ApiClient.formatPath("markets", marketId, "supply"), Map.of("slots", List.of(slot))));
        }

        private static Object parseTranche(String text) {
            String[] parts = text.split("@", -1);
            if (parts.length != 2) {
                throw new InvalidInputException(
                        "tranche '" + text + "' is invalid: expected KW@PRICE, such as 5000@80");
            }
            return Map.of("quantityKw", parts[0], "pricePerMwh", parts[1]);
        }
    }

    @Command(name = "add-feeder", description = "Adds a feeder under a running market.")
    public static final class AddFeeder extends ApiCommand {
        @Parameters(paramLabel = "FEEDER", description = "The new market's id.")
        private String marketId;

        @Option(names = "--parent", required = true, paramLabel = "MARKET", description = "The parent's id.")
        private String parentId;

        @Option(names = "--import-kw", required = true, paramLabel = "KW", description = "The import limit.")
        private String importKw;

        @Option(names = "--export-kw", required = true, paramLabel = "KW", description = "The export limit.")
        private String exportKw;

        @Option(
                names = "--base-load",
                split = ",",
                paramLabel = "TIME=KW",
                description = "The start and load of a half hour.")
        private Map<String, String> loadKwByStart = new LinkedHashMap<>();

        @Override
        boolean execute(ApiClient api) {
            Map<String, Object> body = ApiClient.collectFields("marketId", marketId, "parentId", parentId);
            body.putAll(Map.of("importLimitKw", importKw, "exportLimitKw", exportKw));
            body.put("baseLoad", listLoads(loadKwByStart, api));
            return printResponse(api.call("POST", "/v1/markets", body));
        }
    }

    @Command(name = "parameters", description = "Prints the market parameters, after changing the given ones.")
    public static final class SetParameters extends ApiCommand {
        @Parameters(paramLabel = "NAME=VALUE", description = "A parameter to change.")
        private Map<String, String> overrides = new LinkedHashMap<>();

        @Override
        boolean execute(ApiClient api) {
            return printResponse(
                    overrides.isEmpty() ? api.get("/v1/parameters") : api.call("PATCH", "/v1/parameters", overrides));
        }
    }

    private static List<Map<String, Object>> listLoads(Map<String, String> loadKwByStart, ApiClient api) {
        return loadKwByStart.entrySet().stream()
                .map(load ->
                        ApiClient.collectFields("start", Times.expand(load.getKey(), api), "loadKw", load.getValue()))
                .toList();
    }
}
