package org.gridmarket.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Sends measurements, and fails if they are too old to change a capacity. */
@Command(name = "measure", description = "Reports the measured total flow through nodes.", footer = """

        A node's expected flow is its forecast, without descendants in an outage, plus the fills that are running or \
        start within 10 s. Measured flow above the highest expected flow of the last 60 s reduces the node's \
        capacity in the running and the next slot. It changes no energy price and no ancestor's capacity.

        When the flow falls, the reduction falls to the difference from the lowest expected flow since it last rose, \
        within 60 s. Devices that follow a curtailment therefore free nothing. A fall of less than deadband_permille \
        of the flow waits for up to five minutes.

        Measured load counts once: a lower forecast for the running slot raises the reduction, and a higher one \
        lowers it, in the half hours whose forecast changes with it. After 60 s without a measurement, the reduction stays until the next one.

        A measurement that is over 60 s late changes no capacity, and gives exit code 1. One that is older than the \
        stored one is ignored. One that is over 60 s ahead, or names an unknown market, fails the whole call. All \
        times are market time.""")
public final class MeasureCommand extends ApiCommand {
    @Parameters(arity = "1..*", paramLabel = "MARKET=KW", description = "A market and its flow. Negative is export.")
    private Map<String, String> powerKwByMarketId = new LinkedHashMap<>();

    @Option(
            names = "--time",
            paramLabel = "TIME",
            description = "The time of the measurements (default: now). " + Times.FORMS)
    private @Nullable String time;

    @Override
    boolean execute(ApiClient api) {
        String measuredTime =
                (time == null ? commandStart.readMarketTime(api) : Times.of(api).parsePast(time)).toString();
        List<Map<String, Object>> measurements = powerKwByMarketId.entrySet().stream()
                .map(flow -> ApiClient.collectFields(
                        "marketId", flow.getKey(), "time", measuredTime, "powerKw", flow.getValue()))
                .toList();
        JsonNode receipt = api.call("POST", "/v1/measurements", Map.of("measurements", measurements));
        powerKwByMarketId.forEach((marketId, powerKw) -> warnIfImplausible(api, marketId, powerKw));
        return printResponse(receipt) && receipt.path("staleCount").asLong() == 0;
    }

    /** The measurement applies all the same, since refusing a true one would leave an overload. */
    private void warnIfImplausible(ApiClient api, String marketId, String powerKw) {
        JsonNode limits;
        try {
            limits = api.get(ApiClient.formatPath("markets", marketId, "limits"));
        } catch (ApiException exception) {
            printWarning(
                    "cannot compare the flow of market '" + marketId + "' with its rating: " + exception.getMessage());
            return;
        }
        BigDecimal ratingKw = limits.path("normalImportLimitKw")
                .decimalValue()
                .max(limits.path("normalExportLimitKw").decimalValue());
        if (new BigDecimal(powerKw.trim()).abs().compareTo(ratingKw.multiply(BigDecimal.TEN)) > 0) {
            printWarning(powerKw + " kW is over ten times the rating of market '" + marketId + "', "
                    + ratingKw.stripTrailingZeros().toPlainString()
                    + " kW; if the unit is wrong, send the correct measurement");
        }
    }
}
