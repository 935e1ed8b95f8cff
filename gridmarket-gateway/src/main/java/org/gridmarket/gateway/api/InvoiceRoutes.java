package org.gridmarket.gateway.api;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.eclipse.jetty.http.HttpMethod;
import org.gridmarket.client.Charge;
import org.gridmarket.client.ChargeStream;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.Units;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.gateway.export.ExportQuota;
import org.gridmarket.gateway.http.Field;
import org.gridmarket.gateway.http.Gateway;
import org.gridmarket.gateway.http.Json;
import org.gridmarket.gateway.http.Request;
import org.gridmarket.gateway.http.Response;
import org.jspecify.annotations.Nullable;

/** Streams the lines of a period's invoices, one for each schedule change, and then their totals. */
final class InvoiceRoutes {
    private static final String CSV_HEADER =
            "aggregator_id,device_id,slot_start,event_sequence,order_id,kind,energy_kwh,amount_gbp\n";

    private InvoiceRoutes() {}

    private record Line(
            String aggregatorId,
            String deviceId,
            Instant slotStart,
            long eventSequence,
            String orderId,
            FillKind kind,
            BigDecimal energyKwh,
            BigDecimal amountGbp) {
        static Line of(Charge charge) {
            return new Line(
                    charge.invoiceId(),
                    charge.deviceId(),
                    Instant.ofEpochMilli(charge.slotStartMillis()),
                    charge.eventSequence(),
                    charge.orderId(),
                    charge.kind(),
                    Units.toKilo(charge.energyWh()),
                    Units.toPounds(charge.amount()));
        }

        String formatCsv() {
            return Csv.formatRow(aggregatorId, deviceId, slotStart, eventSequence, orderId, kind, energyKwh, amountGbp);
        }
    }

    private record Total(String aggregatorId, BigDecimal energyKwh, BigDecimal amountGbp) {
        Total plus(Total other) {
            return new Total(aggregatorId, energyKwh.add(other.energyKwh), amountGbp.add(other.amountGbp));
        }
    }

    static void addTo(Gateway gateway, ExportQuota quota) {
        gateway.add(
                HttpMethod.GET,
                "/v1/invoices{?from,to,aggregatorId}",
                (request, client) -> exportInvoices(request, client, quota));
    }

    private static CompletableFuture<Response> exportInvoices(Request request, GridClient client, ExportQuota quota) {
        // Both ends are required.
        request.getQueryParameter("from").asTimeMillis();
        request.getQueryParameter("to").asTimeMillis();
        Period period = Period.read(request);
        Field aggregator = request.getQueryParameter("aggregatorId");
        String invoiceId = aggregator.isPresent() ? aggregator.asText() : null;
        boolean isCsv = Csv.isRequested(request);
        ExportQuota.Reservation reservation = quota.reserve(request.requireCaller());
        return reservation.releaseOnFailure(
                ChargeStream.open(client, period.fromMillis(), period.toMillis(), /* includesPrices= */ false)
                        .thenApply(charges -> Response.stream(
                                isCsv ? Csv.CONTENT_TYPE : "application/json",
                                new Export(charges, invoiceId, isCsv, reservation))));
    }

    private static final class Export implements Response.StreamedBody {
        private final ChargeStream charges;
        private final @Nullable String invoiceId;
        private final boolean isCsv;
        private final ExportQuota.Reservation reservation;
        private final Map<String, Total> totalsById = new TreeMap<>();
        private long reservedBytes;
        private boolean isStarted;

        Export(ChargeStream charges, @Nullable String invoiceId, boolean isCsv, ExportQuota.Reservation reservation) {
            this.charges = charges;
            this.invoiceId = invoiceId;
            this.isCsv = isCsv;
            this.reservation = reservation;
        }

        @Override
        public CompletableFuture<Optional<String>> readChunk(Executor worker) {
            return charges.hasNextPage()
                    ? charges.readPage(worker).thenApplyAsync(page -> Optional.of(formatPage(page)), worker)
                    : CompletableFuture.completedFuture(Optional.empty());
        }

        @Override
        public void close() {
            reservation.release();
        }

        private String formatPage(List<Charge> page) {
            reservation.addBytes(charges.estimateMemoryBytes() - reservedBytes);
            reservedBytes = charges.estimateMemoryBytes();
            StringBuilder text = new StringBuilder(isStarted ? "" : isCsv ? CSV_HEADER : "{\"lines\":[");
            isStarted = true;
            for (Charge charge : page) {
                if (invoiceId == null || invoiceId.equals(charge.invoiceId())) {
                    Line line = Line.of(charge);
                    text.append(isCsv ? line.formatCsv() : (totalsById.isEmpty() ? "" : ",") + Json.encode(line));
                    totalsById.merge(
                            line.aggregatorId(),
                            new Total(line.aggregatorId(), line.energyKwh(), line.amountGbp()),
                            Total::plus);
                }
            }
            if (!isCsv && !charges.hasNextPage()) {
                text.append("],\"invoices\":")
                        .append(Json.encode(totalsById.values()))
                        .append('}');
            }
            return text.toString();
        }
    }
}
