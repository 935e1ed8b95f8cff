package org.gridmarket.gateway.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import java.util.Iterator;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.eclipse.jetty.http.HttpMethod;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.OrderSnapshot;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.gateway.export.ExportQuota;
import org.gridmarket.gateway.http.Gateway;
import org.gridmarket.gateway.http.Json;
import org.gridmarket.gateway.http.Request;
import org.gridmarket.gateway.http.Response;
import org.jspecify.annotations.Nullable;

/** Exports a token's live orders. The snapshot is complete before the response starts, so a failure sets the status code. */
final class OrderRoutes {
    private static final int ORDERS_PER_CHUNK = 256;
    private static final String CSV_HEADER =
            "device_id,feeder_id,next_sequence,order_id,status,side,energy_kwh,filled_kwh,"
                    + "earliest_start,deadline,max_power_kw,min_power_kw,service_level,limit_price_per_mwh\n";

    private OrderRoutes() {}

    /** A live order, or without one an idle device. */
    private record Row(
            String deviceId,
            String feederId,
            long nextSequence,
            long lastEventSequence,
            @JsonUnwrapped @Nullable OrderJson order) {
        static Row of(DeviceDetail detail, @Nullable OrderJson order) {
            Device device = detail.device();
            return new Row(device.id(), device.feederId(), detail.nextSequence(), detail.lastEventSequence(), order);
        }

        String formatCsv() {
            OrderJson live = Objects.requireNonNull(order);
            TermsJson terms = live.terms();
            return Csv.formatRow(
                    deviceId,
                    feederId,
                    nextSequence,
                    live.orderId(),
                    live.status(),
                    terms.side(),
                    terms.energyKwh(),
                    live.filledKwh(),
                    terms.earliestStart(),
                    terms.deadline(),
                    terms.maxPowerKw(),
                    terms.minPowerKw(),
                    terms.serviceLevel(),
                    terms.limitPricePerMwh());
        }
    }

    static void addTo(Gateway gateway, ExportQuota quota) {
        gateway.add(HttpMethod.GET, "/v1/orders", (request, client) -> exportOrders(request, client, quota));
    }

    private static CompletableFuture<Response> exportOrders(Request request, GridClient client, ExportQuota quota) {
        boolean isCsv = Csv.isRequested(request);
        // The client's timeout counts from the last page, so that it does not limit the size of a fleet.
        request.disableTimeout();
        ExportQuota.Reservation reservation = quota.reserve(request.requireCaller());
        return reservation.releaseOnFailure(reservation
                .readOrders(client.getQueries())
                .thenApply(snapshot -> Response.stream(
                        isCsv ? Csv.CONTENT_TYPE : "application/json",
                        new Export((isCsv ? formatCsv(snapshot) : formatJson(snapshot)).iterator(), reservation))));
    }

    private static Iterable<String> formatCsv(OrderSnapshot snapshot) {
        return FluentIterable.of(CSV_HEADER)
                .append(Iterables.transform(
                        Iterables.partition(listOrders(snapshot), ORDERS_PER_CHUNK),
                        rows -> rows.stream().map(Row::formatCsv).collect(Collectors.joining())));
    }

    private static Iterable<String> formatJson(OrderSnapshot snapshot) {
        Iterable<Row> idleDevices = FluentIterable.from(snapshot.getDevices())
                .filter(detail -> detail.orders().isEmpty())
                .transform(detail -> Row.of(detail, null));
        return FluentIterable.of("{\"cursor\":" + Json.encode(snapshot.getCursor()) + ",\"orders\":[")
                .append(formatElements(listOrders(snapshot)))
                .append("],\"idleDevices\":[")
                .append(formatElements(idleDevices))
                .append("]}");
    }

    private static Iterable<Row> listOrders(OrderSnapshot snapshot) {
        return FluentIterable.from(snapshot.getDevices())
                .transformAndConcat(
                        detail -> Iterables.transform(detail.orders(), order -> Row.of(detail, OrderJson.of(order))));
    }

    /** Returns the chunks of a JSON array without its brackets. They can be read once. */
    private static Iterable<String> formatElements(Iterable<Row> rows) {
        AtomicBoolean isFirst = new AtomicBoolean(true);
        return Iterables.transform(Iterables.partition(rows, ORDERS_PER_CHUNK), chunk -> {
            String array = Json.encode(chunk);
            return (isFirst.getAndSet(false) ? "" : ",") + array.substring(1, array.length() - 1);
        });
    }

    private record Export(Iterator<String> chunks, ExportQuota.Reservation reservation)
            implements Response.StreamedBody {
        @Override
        public CompletableFuture<Optional<String>> readChunk(Executor worker) {
            return CompletableFuture.supplyAsync(
                    () -> chunks.hasNext() ? Optional.of(chunks.next()) : Optional.empty(), worker);
        }

        @Override
        public void close() {
            reservation.release();
        }
    }
}
