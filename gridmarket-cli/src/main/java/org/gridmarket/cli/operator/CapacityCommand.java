package org.gridmarket.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command whose change is pending until the flow fits and every ancestor has reserved it. */
abstract class CapacityCommand extends ChangeCommand {
    static final long POLL_INTERVAL_MILLIS = 200;
    private static final int DEFAULT_WAIT_SECONDS = 10;

    @Option(
            names = "--wait-seconds",
            paramLabel = "N",
            description =
                    "Exits with 1 if the change is still pending after this time (default: 10, or no wait for a file).")
    @Nullable
    Integer waitSeconds;

    final long computeDeadlineNanos() {
        return System.nanoTime()
                + TimeUnit.SECONDS.toNanos(Objects.requireNonNullElse(waitSeconds, DEFAULT_WAIT_SECONDS));
    }

    /** Waits for the change that {@code response} answers, prints it with its latest status, and returns whether it is effective. */
    final boolean awaitEffective(ApiClient api, String marketId, JsonNode response) throws InterruptedException {
        ObjectNode change = (ObjectNode) response;
        long version = change.path("requestedVersion").asLong();
        long deadlineNanos = computeDeadlineNanos();
        while (!isEffective(change, version) && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
            change.remove("overload");
            change.setAll((ObjectNode) readChangeStatus(api, marketId));
        }
        // The printed version must be that of the printed limits, since the operator may send it as --if-match.
        change.put("requestedVersion", version);
        warnOfOverload(marketId, change);
        return printResponse(change) && isEffective(change, version);
    }

    final void warnOfOverload(String marketId, JsonNode change) {
        JsonNode overload = change.path("overload");
        if (overload.isObject()) {
            printWarning("the " + overload.path("direction").asText() + " of '" + marketId + "' exceeds its limit by "
                    + overload.path("excessKw").asText() + " kW at "
                    + overload.path("slotStart").asText());
        }
    }

    private static boolean isEffective(JsonNode change, long version) {
        return change.path("effectiveVersion").asLong() >= version;
    }
}
