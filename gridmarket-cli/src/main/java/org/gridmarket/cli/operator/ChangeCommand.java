package org.gridmarket.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.Map;
import org.gridmarket.client.ChangeOptions;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.change.ChangeHeaders;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that writes. It sends an idempotency key and, where the write overwrites a value, the version of its start. */
abstract class ChangeCommand extends ApiCommand {
    @Option(names = "--reason", paramLabel = "TEXT", description = "Why, for the record that 'changes' lists.")
    private String reason = "";

    @Option(
            names = "--idempotency-key",
            paramLabel = "KEY",
            description = "A repeat of the command with this key does not execute again (default: a random key).")
    private String idempotencyKey = ChangeHeaders.generateKey();

    @Option(
            names = "--if-match",
            paramLabel = "VERSION",
            description = "Refuses the change if what it overwrites has changed since this requestedVersion or ETag.")
    @Nullable
    Long seenVersion;

    /** Returns the value of --if-match, or else the version that {@code marketId} had when the command started. */
    final long readMarketVersion(ApiClient api, String marketId) {
        return seenVersion != null ? seenVersion : commandStart.readVersion(api, marketId);
    }

    /** As {@link #readMarketVersion}, for the parameters and the tokens. */
    final long readControlVersion(ApiClient api) {
        return seenVersion != null ? seenVersion : commandStart.readVersion(api, null);
    }

    /** @param version is sent as If-Match unless it is null */
    final JsonNode sendChange(
            ApiClient api, String method, String path, @Nullable Object body, @Nullable Long version) {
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
                .withIdempotencyKey(idempotencyKey)
                .withReason(reason)
                .withOrigin(commandStart.origin());
    }
}
