package org.gridmarket.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashMap;
import java.util.Map;
import org.gridmarket.core.InvalidInputException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change a market. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class MarketCommands {
    private MarketCommands() {}

    @Command(
            name = "limit",
            description = "Adds, removes or lists a market's limits. The lowest applies, and may curtail fills.")
    public static final class ChangeLimits extends CapacityCommand {
        @Parameters(paramLabel = "MARKET", description = "The market id.")
        private String marketId;

        @Option(names = "--import-kw", paramLabel = "KW", description = "The import limit (default: none).")
        private @Nullable String importKw;

        @Option(names = "--export-kw", paramLabel = "KW", description = "The export limit (default: none).")
        private @Nullable String exportKw;

        @Option(names = "--start", paramLabel = "TIME", description = Times.FORMS + " Default: now.")
        private @Nullable String start;

        @Option(names = "--end", paramLabel = "TIME", description = "The exclusive end (default: none).")
        private @Nullable String end;

        @Option(names = "--above-rating", description = "Confirms a limit above the market's rating.")
        private @Nullable Boolean aboveRating;

        @Option(names = "--replace", description = "Removes all other limits inside the period. Needs --if-match.")
        private @Nullable Boolean replace;

        @Option(names = "--remove", paramLabel = "LIMIT_ID", description = "Removes this limit, and no other.")
        private @Nullable String removedId;

        @Override
        boolean execute(ApiClient api) throws InterruptedException {
            String startTime = Times.of(api).expandStart(start, end);
            Map<String, Object> body = ApiClient.collectFields(
                    "start", startTime, "end", Times.of(api).expandEnd(end, startTime));
            body.putAll(ApiClient.collectFields(
                    "importLimitKw",
                    importKw,
                    "exportLimitKw",
                    exportKw,
                    "aboveRating",
                    aboveRating,
                    "replace",
                    replace));
            if (removedId != null) {
                if (!body.isEmpty()) {
                    throw new InvalidInputException(
                            "--remove takes no power and no period; add a limit in a command of its own");
                }
                String path = ApiClient.formatPath("markets", marketId, "limits", removedId);
                return awaitEffective(api, marketId, sendChange(api, "DELETE", path, null, seenVersion));
            }
            String path = ApiClient.formatPath("markets", marketId, "limits");
            if (body.isEmpty()) {
                return printResponse(api.get(path));
            }
            // A limit within the rating lifts nothing, and --replace needs a version that the operator has seen.
            Long version = seenVersion;
            if (replace == null) {
                version = aboveRating != null
                        ? Long.valueOf(readMarketVersion(api, marketId))
                        : readVersionForRepeat(api, marketId);
            }
            JsonNode response = sendChange(api, "POST", path, body, version);
            if (!response.path("lowerLimitIds").isEmpty()) {
                printWarning("the lower limits " + response.path("lowerLimitIds")
                        + " still apply in its period; to lift one, run 'gridmarket limit MARKET --remove LIMIT_ID'");
            }
            return awaitEffective(api, marketId, response);
        }
    }

    @Command(
            name = "end-metering",
            description = "Discards the reduction and the alert of a meter that has been silent for 60 s.")
    public static final class EndMetering extends CapacityCommand {
        @Parameters(paramLabel = "MARKET", description = "The market id.")
        private String marketId;

        @Override
        boolean execute(ApiClient api) throws InterruptedException {
            String path = ApiClient.formatPath("markets", marketId, "measurement");
            return awaitEffective(
                    api, marketId, sendChange(api, "DELETE", path, null, readMarketVersion(api, marketId)));
        }
    }

    @Command(name = "margin", description = "Sets the headroom that a market keeps unsold in each direction.")
    public static final class SetMargin extends CapacityCommand {
        @Parameters(index = "0", paramLabel = "MARKET", description = "The market id.")
        private String marketId;

        @Parameters(index = "1", paramLabel = "KW", description = "The margin.")
        private String marginKw;

        @Override
        boolean execute(ApiClient api) throws InterruptedException {
            String path = ApiClient.formatPath("markets", marketId, "margin");
            return awaitEffective(
                    api,
                    marketId,
                    sendChange(api, "POST", path, Map.of("marginKw", marginKw), readMarketVersion(api, marketId)));
        }
    }

    @Command(name = "parameters", description = "Prints the market parameters, after changing the given ones.")
    public static final class SetParameters extends ChangeCommand {
        @Parameters(paramLabel = "NAME=VALUE", description = "A parameter to change.")
        private Map<String, String> overrides = new LinkedHashMap<>();

        @Override
        boolean execute(ApiClient api) {
            return printResponse(
                    overrides.isEmpty()
                            ? api.get("/v1/parameters")
                            : sendChange(api, "PATCH", "/v1/parameters", overrides, readControlVersion(api)));
        }
    }
}
