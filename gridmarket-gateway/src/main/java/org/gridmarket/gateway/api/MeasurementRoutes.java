package org.gridmarket.gateway.api;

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

    private record ReceiptJson(int measurementCount, long staleCount) {}

    static void addTo(Gateway gateway) {
        gateway.add(HttpMethod.POST, "/v1/measurements", MeasurementRoutes::reportMeasurements);
    }

    private static CompletableFuture<Response> reportMeasurements(Request request, GridClient client) {
        Field elements = request.parseOptionalJsonBody().asObject("measurements", "reason").get("measurements");
        // The whole body is checked before any shard gets its part.
        return client.getQueries().getClock().thenComposeAsync(clock -> {
            long nowMillis = clock.readingMillis();
            List<Operation.ReportMeasurement> measurements = elements.asList(element -> readMeasurement(element, nowMillis));
            long staleCount = measurements.stream()
                    .filter(measurement -> MeasuredFlow.isStale(measurement.timeMillis(), nowMillis))
                    .count();
            return client.getOperations()
                    .applyAll(measurements)
                    .thenApply(applied -> Response.json(new ReceiptJson(measurements.size(), staleCount)));
        });
    }

    private static Operation.ReportMeasurement readMeasurement(Field element, long nowMillis) {
        String marketId = element.asObject("marketId", "time", "powerKw").get("marketId").asId();
        Field time = element.get("time");
        long timeMillis = time.validate(() -> {
            long millis = time.asTimeMillis();
            Operation.Publication.checkNotFuture("time", millis, nowMillis);
            return millis;
        });
        Field power = element.get("powerKw");
        return power.validate(() -> new Operation.ReportMeasurement(marketId, timeMillis, Units.fromKilo(power.asDecimal())));
    }
}
