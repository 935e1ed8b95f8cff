package org.gridmarket.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.client.ChangeOrigin;
import org.gridmarket.client.Futures;
import org.jspecify.annotations.Nullable;

/**
 * Reads the versions and the market time that applied when the operator started the command. A present value would cover the changes
 * that were acknowledged while the command waited, and so permit it to reverse them.
 */
record CommandStart(ChangeOrigin origin) {
    /** A fast simulated clock counts this part of the age as real time, or the start of the JVM alone would make a measurement stale. */
    private static final long UNSCALED_AGE_MILLIS = 5000;

    /** Returns the version of {@code marketId}, or that of the parameters and tokens if it is null. */
    long readVersion(ApiClient api, @Nullable String marketId) {
        CompletableFuture<JsonNode> response = origin.readVersion(
                ageMillis -> {
                    Map<String, Object> query = ApiClient.collectFields("marketId", marketId, "ageMillis", ageMillis);
                    return CompletableFuture.completedFuture(
                            api.get("/v1/changes/version" + ApiClient.formatQuery(query)));
                },
                version -> version.path("handlingMillis").asLong());
        return Futures.await(response).path("version").asLong();
    }

    Instant readMarketTime(ApiClient api) {
        return Futures.await(origin.readVersion(
                ageMillis -> {
                    JsonNode clock = api.get("/v1/clock");
                    double speed = clock.path("speed").asDouble();
                    long unscaledMillis = Math.min(ageMillis, UNSCALED_AGE_MILLIS);
                    double marketAgeMillis = unscaledMillis * Math.min(1, speed) + (ageMillis - unscaledMillis) * speed;
                    return CompletableFuture.completedFuture(
                            Instant.parse(clock.path("time").asText()).minusMillis((long) marketAgeMillis));
                },
                time -> 0));
    }
}
