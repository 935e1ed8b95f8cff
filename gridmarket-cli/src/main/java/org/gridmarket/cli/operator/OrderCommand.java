package org.gridmarket.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code order} commands. */
@Command(
        name = "order",
        description = "Places, amends or cancels an order. Exits with 1 if the market refuses.",
        subcommands = {OrderCommand.Place.class, OrderCommand.Amend.class, OrderCommand.Cancel.class})
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class OrderCommand {
    private abstract static class Submission extends ApiCommand {
        @Parameters(index = "0", paramLabel = "DEVICE", description = "The device id.")
        private String deviceId;

        @Parameters(index = "1", paramLabel = "ORDER", description = "The order id.")
        String orderId;

        @Option(
                names = "--sequence",
                paramLabel = "N",
                description = "The command's sequence (default: the device's next).")
        private @Nullable Long sequence;

        /** Returns the command's fields, apart from its sequence and order id. */
        abstract Map<String, Object> createFields(ApiClient api, JsonNode device, long commandSequence);

        @Override
        final boolean execute(ApiClient api) {
            JsonNode device = api.get(ApiClient.formatPath("devices", deviceId));
            long commandSequence = Objects.requireNonNullElse(
                    sequence, device.path("nextSequence").asLong());
            Map<String, Object> fields = createFields(api, device, commandSequence);
            fields.putAll(Map.of("sequence", commandSequence, "orderId", orderId));
            try {
                return printResponse(api.call("POST", ApiClient.formatPath("devices", deviceId, "commands"), fields));
            } catch (ApiException exception) {
                throw new ApiException(
                        exception.getMessage() + "; repeat the command with --sequence " + commandSequence);
            }
        }
    }

    private static final class Terms {
        @Option(names = "--energy-kwh", paramLabel = "KWH", description = "The total energy.")
        private @Nullable String energyKwh;

        @Option(names = "--deadline", paramLabel = "TIME", description = Times.FORMS)
        private @Nullable String deadline;

        @Option(
                names = "--earliest-start",
                paramLabel = "TIME",
                description = "The start of the window (default: now).")
        private @Nullable String earliestStart;

        @Option(
                names = "--max-power-kw",
                paramLabel = "KW",
                description = "The power limit (default: the device's rating).")
        private @Nullable String maxPowerKw;

        @Option(
                names = "--min-power-kw",
                paramLabel = "KW",
                description = "The lowest power of a fill (default: the device's).")
        private @Nullable String minPowerKw;

        @Option(names = "--service-level", paramLabel = "LEVEL", description = "gold, silver (default) or bronze.")
        private @Nullable ServiceLevel serviceLevel;

        @Option(names = "--limit-price-per-mwh", paramLabel = "POUNDS", description = "The worst acceptable price.")
        private @Nullable String limitPrice;

        /** Returns {@code defaults} with the given options applied. */
        Map<String, Object> override(Map<String, Object> defaults, ApiClient api) {
            String start = earliestStart == null && defaults.get("earliestStart") instanceof JsonNode orderStart
                    ? orderStart.textValue()
                    : Times.of(api).expandStart(earliestStart, deadline);
            Map<String, Object> fields = new LinkedHashMap<>(defaults);
            fields.putAll(ApiClient.collectFields(
                    "earliestStart", start, "deadline", Times.of(api).expandEnd(deadline, start)));
            fields.putAll(ApiClient.collectFields(
                    "energyKwh", energyKwh, "maxPowerKw", maxPowerKw, "minPowerKw", minPowerKw));
            fields.putAll(ApiClient.collectFields("serviceLevel", serviceLevel, "limitPricePerMwh", limitPrice));
            return fields;
        }
    }

    @Command(name = "place", description = "Places an order. Needs --energy-kwh and --deadline.")
    static final class Place extends Submission {
        @Mixin
        private Terms terms;

        @Option(names = "--side", defaultValue = "BUY", paramLabel = "SIDE", description = "buy (default) or sell.")
        private Side side;

        @Override
        Map<String, Object> createFields(ApiClient api, JsonNode device, long commandSequence) {
            JsonNode ratingKw = device.path(side == Side.BUY ? "maxImportKw" : "maxExportKw");
            if (ratingKw.decimalValue().signum() == 0 && terms.maxPowerKw == null) {
                throw new InvalidInputException("device '"
                        + device.path("deviceId").asText() + "' cannot "
                        + (side == Side.BUY ? "buy, because its import" : "sell, because its export") + " rating is 0");
            }
            return terms.override(
                    Map.of("action", "place", "side", side, "maxPowerKw", ratingKw, "serviceLevel", "silver"), api);
        }
    }

    @Command(name = "amend", description = "Changes the given terms of a live order, and keeps the others.")
    static final class Amend extends Submission {
        private static final Set<String> TERM_NAMES = Set.of(
                "side",
                "energyKwh",
                "earliestStart",
                "deadline",
                "maxPowerKw",
                "minPowerKw",
                "serviceLevel",
                "limitPricePerMwh");

        @Mixin
        private Terms terms;

        @Override
        Map<String, Object> createFields(ApiClient api, JsonNode device, long commandSequence) {
            JsonNode order = findAmendedTerms(api, device, commandSequence)
                    .or(() -> device.path("orders")
                            .valueStream()
                            .filter(candidate ->
                                    candidate.path("orderId").asText().equals(orderId))
                            .findFirst())
                    .orElseThrow(() -> new InvalidInputException("the device has no live order '" + orderId + "'"));
            Map<String, Object> defaults = new HashMap<>(Map.of("action", "amend"));
            TERM_NAMES.stream().filter(order::has).forEach(name -> defaults.put(name, order.get(name)));
            return terms.override(defaults, api);
        }

        /** Returns the terms of the amendment that has consumed {@code commandSequence}, from which a repeat takes its omitted terms. */
        private static Optional<JsonNode> findAmendedTerms(ApiClient api, JsonNode device, long commandSequence) {
            String path =
                    ApiClient.formatPath("devices", device.path("deviceId").asText(), "events");
            // Each later command has an event of its own, so the backward search can skip as many events.
            long laterCommandCount = device.path("nextSequence").asLong() - 1 - commandSequence;
            long eventSequence = device.path("lastEventSequence").asLong() - laterCommandCount;
            long epochId = api.get(path + "?limit=1").path("epochId").asLong();
            while (laterCommandCount >= 0 && eventSequence > 0) {
                String query = ApiClient.formatQuery(Map.of("after", (eventSequence - 1) + "@" + epochId, "limit", 1));
                JsonNode event = api.get(path + query).path("events").path(0);
                laterCommandCount = event.path("commandSequence").asLong(commandSequence + 1) - commandSequence;
                if (laterCommandCount == 0) {
                    return Optional.ofNullable(event.get("requestedTerms"));
                }
                eventSequence -= laterCommandCount;
            }
            return Optional.empty();
        }
    }

    @Command(name = "cancel", description = "Cancels an order, and releases its future fills.")
    static final class Cancel extends Submission {
        @Override
        Map<String, Object> createFields(ApiClient api, JsonNode device, long commandSequence) {
            return ApiClient.collectFields("action", "cancel");
        }
    }
}
