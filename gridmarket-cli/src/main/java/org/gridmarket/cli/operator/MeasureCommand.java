package org.gridmarket.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Sends measurements, and fails if they are too old to change a capacity. */
@Command(name = "measure", description = "Reports the measured total flow through nodes.")
public final class MeasureCommand extends ApiCommand {
    @Parameters(arity = "1..*", paramLabel = "MARKET=KW", description = "A market and its flow. Negative is export.")
    private Map<String, String> powerKwByMarketId = new LinkedHashMap<>();

    @Option(
            names = "--time",
            paramLabel = "TIME",
            description = "The ISO 8601 time of the measurements (default: now).")
    private @Nullable String time;

    @Override
    boolean execute(ApiClient api) {
        String measuredTime = time == null ? api.get("/v1/clock").path("time").asText() : time;
        List<Map<String, Object>> measurements = powerKwByMarketId.entrySet().stream()
                .map(flow -> ApiClient.collectFields(
                        "marketId", flow.getKey(), "time", measuredTime, "powerKw", flow.getValue()))
                .toList();
        JsonNode receipt = api.call("POST", "/v1/measurements", Map.of("measurements", measurements));
        return printResponse(receipt) && receipt.path("staleCount").asLong() == 0;
    }
}
