package org.gridmarket.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.Map;
import org.gridmarket.client.ChangeOptions;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.change.ChangeHeaders;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that writes. It sends an idempotency key and, where the write overwrites a value, the version that it has read. */
abstract class ChangeCommand extends ApiCommand {
    /** Unlike the parameters, the list of tokens is read from the leader of the control shard. */
    static final String CONTROL_VERSION_PATH = "/v1/tokens";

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

    /** @param versionPath the resource whose present version is sent in the absence of --if-match, or null to send none */
    final JsonNode sendChange(
            ApiClient api, String method, String path, @Nullable Object body, @Nullable String versionPath) {
        String entityTag = seenVersion == null && versionPath != null ? api.readVersion(versionPath) : null;
        return sendChangeWithTag(api, method, path, body, entityTag);
    }

    /** @param entityTag the ETag that is sent in the absence of --if-match, or null to send none */
    final JsonNode sendChangeWithTag(
            ApiClient api, String method, String path, @Nullable Object body, @Nullable String entityTag) {
        if (!idempotencyKey.matches("[!-~]+")) {
            throw new InvalidInputException(
                    "--idempotency-key '" + idempotencyKey + "' is invalid: expected ASCII characters without spaces");
        }
        Map<String, String> headers = new HashMap<>(Map.of("Idempotency-Key", idempotencyKey));
        if (seenVersion != null) {
            headers.put("If-Match", "\"" + seenVersion + "\"");
        } else if (entityTag != null) {
            headers.put("If-Match", entityTag);
        }
        try {
            String query = reason.isEmpty() ? "" : ApiClient.formatQuery(Map.of("reason", reason));
            return api.call(method, path + query, body, headers);
        } catch (ApiException exception) {
            throw new ApiException(
                    exception.getMessage() + "; to repeat it safely, add --idempotency-key " + idempotencyKey);
        }
    }

    static String formatVersionPath(String marketId) {
        return ApiClient.formatPath("markets", marketId, "change");
    }

    final ChangeOptions getChangeOptions() {
        return ChangeOptions.DEFAULTS.withIdempotencyKey(idempotencyKey).withReason(reason);
    }
}
