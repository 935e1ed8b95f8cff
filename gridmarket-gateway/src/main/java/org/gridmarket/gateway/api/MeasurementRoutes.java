package org.gridmarket.gateway.api;

import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.http.HttpMethod;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.Units;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.view.MeasuredFlow;
import org.gridmarket.gateway.http.Field;
import org.gridmarket.gateway.http.Gateway;
import org.gridmarket.gateway.http.Request;
import org.gridmarket.gateway.http.Response;

/** Takes measured flows. Their times order them, so a call needs no key and no version, and can be repeated. */
final class MeasurementRoutes {
    private MeasurementRoutes() {}

    private record ReceiptJson(int measurementCount, int staleCount) {}

    static void addTo(Gateway gateway) {
        gateway.add(HttpMethod.POST, "/v1/measurements", MeasurementRoutes::reportMeasurements);
    }

    private static CompletableFuture<Response> reportMeasurements(Request request, GridClient client) {
        List<Field> elements = request.parseJsonBody()
                .asObject("measurements", "reason")
                .get("measurements")
                .asList(element -> element);
        List<Operation.ReportMeasurement> measurements =
                elements.stream().map(MeasurementRoutes::readMeasurement).toList();
        return client.getQueries().getClock().thenCompose(clock -> {
            int staleCount = 0;
            for (int index = 0; index < measurements.size(); index++) {
                long timeMillis = measurements.get(index).timeMillis();
                // A shard checks this too, but only after other shards have applied their parts.
                if (timeMillis > clock.readingMillis() + MeasuredFlow.MAX_AGE_MILLIS) {
                    throw elements.get(index)
                            .get("time")
                            .reject("it is over a minute after the market time "
                                    + Instant.ofEpochMilli(clock.readingMillis()));
                }
                staleCount += MeasuredFlow.isStale(timeMillis, clock.readingMillis()) ? 1 : 0;
            }
            ReceiptJson receipt = new ReceiptJson(measurements.size(), staleCount);
            return client.getOperations().applyAll(measurements).thenApply(applied -> Response.json(receipt));
        });
    }

    private static Operation.ReportMeasurement readMeasurement(Field element) {
        String marketId =
                element.asObject("marketId", "time", "powerKw").get("marketId").asId();
        long timeMillis = element.get("time").asTimeMillis();
        Field power = element.get("powerKw");
        return power.validate(
                () -> new Operation.ReportMeasurement(marketId, timeMillis, Units.fromKilo(power.asDecimal())));
    }
}
