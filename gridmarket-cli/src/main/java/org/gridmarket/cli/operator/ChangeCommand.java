package org.gridmarket.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gridmarket.client.ChangeOptions;
import org.gridmarket.core.InvalidInputException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that writes. It sends an idempotency key and, where the write overwrites a value, the version of its start. */
abstract class ChangeCommand extends ApiCommand {
    /** A key that a command made, with the version of that command's start. */
    private static final Pattern VERSIONED_KEY = Pattern.compile("[0-9a-f]{8}-[0-9a-f-]{27}@(\\d{1,18})");

    private String generatedKey = UUID.randomUUID().toString();

    @Option(names = "--reason", paramLabel = "TEXT", description = "Why, for the record that 'changes' lists.")
    private String reason = "";

    @Option(
            names = "--idempotency-key",
            paramLabel = "KEY",
            description =
                    "A repeat of the command with this key within 24 hours of market time does not execute again (default: a random key).")
    private @Nullable String givenKey;

    @Option(
            names = "--if-match",
            paramLabel = "VERSION",
            description = "Refuses the change if what it overwrites has changed since this requestedVersion or ETag.")
    @Nullable
    Long seenVersion;

    /** Returns the value of --if-match, or else the version that {@code marketId} had when the command, or the one that it repeats, started. */
    final long readMarketVersion(ApiClient api, String marketId) {
        return readVersion(api, marketId);
    }

    /** As {@link #readMarketVersion}, for the parameters and the tokens. */
    final long readControlVersion(ApiClient api) {
        return readVersion(api, null);
    }

    /** As {@link #readMarketVersion}, for a change whose first attempt needs no version. Returns null for that attempt. */
    final @Nullable Long readVersionForRepeat(ApiClient api, String marketId) {
        if (givenKey == null) {
            readMarketVersion(api, marketId);
        }
        return findGivenVersion();
    }

    private long readVersion(ApiClient api, @Nullable String marketId) {
        Long givenVersion = findGivenVersion();
        long version = givenVersion != null ? givenVersion : commandStart.readVersion(api, marketId);
        generatedKey = UUID.randomUUID() + "@" + version;
        return version;
    }

    private @Nullable Long findGivenVersion() {
        Matcher matcher = VERSIONED_KEY.matcher(Objects.requireNonNullElse(givenKey, ""));
        return seenVersion == null && matcher.matches() ? Long.valueOf(matcher.group(1)) : seenVersion;
    }

    private String getIdempotencyKey() {
        return Objects.requireNonNullElse(givenKey, generatedKey);
    }

    /** @param version is sent as If-Match unless it is null */
    final JsonNode sendChange(
            ApiClient api, String method, String path, @Nullable Object body, @Nullable Long version) {
        String idempotencyKey = getIdempotencyKey();
        if (!idempotencyKey.matches("[!-~]+")) {
            throw new InvalidInputException(
                    "--idempotency-key '" + idempotencyKey + "' is invalid: expected ASCII characters without spaces");
        }
        Map<String, String> headers = new HashMap<>(Map.of("Idempotency-Key", idempotencyKey));
        if (version != null) {
            headers.put("If-Match", "\"" + version + "\"");
        }
        try {
            String query = reason.isEmpty() ? "" : ApiClient.formatQuery(Map.of("reason", reason));
            return api.call(method, path + query, body, headers);
        } catch (ApiException exception) {
            throw new ApiException(
                    exception.getMessage() + "; to repeat it safely, add --idempotency-key " + idempotencyKey);
        }
    }

    /** Returns the present version and status of the changes of {@code marketId}. */
    static JsonNode readChangeStatus(ApiClient api, String marketId) {
        return api.get(ApiClient.formatPath("markets", marketId, "change"));
    }

    final ChangeOptions getChangeOptions() {
        return ChangeOptions.DEFAULTS
                .withIdempotencyKey(getIdempotencyKey())
                .withReason(reason)
                .withOrigin(commandStart.origin());
    }
}
