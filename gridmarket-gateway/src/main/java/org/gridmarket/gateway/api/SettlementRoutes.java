package org.gridmarket.gateway.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.eclipse.jetty.http.HttpMethod;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.Queries;
import org.gridmarket.client.Settlement;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.gateway.http.Field;
import org.gridmarket.gateway.http.Gateway;
import org.gridmarket.gateway.http.Json;
import org.gridmarket.gateway.http.Request;
import org.gridmarket.gateway.http.Response;

/** Exports settlement. A day of a national network has 450,000 rows, so the response is streamed window by window. */
final class SettlementRoutes {
    private static final int MAX_WINDOW_ROWS = 20_000;
    private static final Duration MAX_PERIOD = Duration.ofDays(400);
    private static final String CSV_HEADER =
            "slot_start,node_id,charged_gbp,paid_to_devices_gbp,paid_to_supply_gbp,congestion_rent_gbp,"
                    + "network_rent_gbp,release_margin_gbp,supply_spread_gbp,unfunded_premium_gbp\n";

    private SettlementRoutes() {}

    static void addTo(Gateway gateway) {
        gateway.add(HttpMethod.GET, "/v1/settlement{?from,to}", SettlementRoutes::exportSettlement);
    }

    private static CompletableFuture<Response> exportSettlement(Request request, GridClient client) {
        Period period = Period.read(request);
        Field from = request.getQueryParameter("from");
        long fromMillis = from.asTimeMillis();
        boolean isCsv = Csv.isRequested(request);
        Queries queries = client.getQueries();
        // The first read checks the token and the shards while a failure can still set the status code.
        return queries.checkSettlement(fromMillis, period.toMillis())
                .thenCompose(checked -> planExport(queries))
                .thenApply(plan -> {
                    long toMillis = Math.max(fromMillis + 1, Math.min(period.toMillis(), plan.horizonEndMillis()));
                    if (toMillis - fromMillis > MAX_PERIOD.toMillis()) {
                        throw from.reject("expected at most " + MAX_PERIOD.toDays() + " days before "
                                + Instant.ofEpochMilli(toMillis));
                    }
                    return Response.stream(
                            isCsv ? Csv.CONTENT_TYPE : "application/json",
                            new Export(queries, new Period(fromMillis, toMillis), plan.windowMillis(), isCsv));
                });
    }

    private static CompletableFuture<Plan> planExport(Queries queries) {
        return queries.getParameters()
                .thenCompose(parameters -> queries.getRoutingTable().thenCombine(queries.getClock(), (table, clock) -> {
                    long windowSlotCount = Math.max(
                            1, MAX_WINDOW_ROWS / Math.max(1, table.markets().size()));
                    long horizonMillis = Duration.ofHours(parameters.get(Parameter.HORIZON_HOURS))
                            .toMillis();
                    long slotMillis = parameters.getSlotMillis();
                    return new Plan(windowSlotCount * slotMillis, clock.getMarketMillis() + horizonMillis + slotMillis);
                }));
    }

    private record Plan(long windowMillis, long horizonEndMillis) {}

    private record Row(
            Instant slotStart,
            String marketId,
            @JsonUnwrapped MoneyJson money) {
        static Row of(SettlementRow row) {
            return new Row(Instant.ofEpochMilli(row.slotStartMillis()), row.nodeId(), MoneyJson.of(row.money()));
        }

        String formatCsv() {
            return Csv.formatRow(
                    slotStart,
                    marketId,
                    money.chargedGbp(),
                    money.paidToDevicesGbp(),
                    money.paidToSupplyGbp(),
                    money.congestionRentGbp(),
                    money.networkRentGbp(),
                    money.releaseMarginGbp(),
                    money.supplySpreadGbp(),
                    money.unfundedPremiumGbp());
        }
    }

    private static final class Export implements Response.StreamedBody {
        private final Queries queries;
        private final Period period;
        private final long windowMillis;
        private final boolean isCsv;
        private long nextMillis;
        private long rowCount;
        private boolean finished;

        Export(Queries queries, Period period, long windowMillis, boolean isCsv) {
            this.queries = queries;
            this.period = period;
            this.windowMillis = windowMillis;
            this.isCsv = isCsv;
            this.nextMillis = period.fromMillis();
        }

        @Override
        public CompletableFuture<Optional<String>> readChunk(Executor worker) {
            if (finished) {
                return CompletableFuture.completedFuture(Optional.empty());
            }
            return queries.getSettlement(nextMillis, Math.min(nextMillis + windowMillis, period.toMillis()))
                    .thenApplyAsync(settlement -> Optional.of(consumeWindow(settlement)), worker);
        }

        private String consumeWindow(Settlement settlement) {
            StringBuilder text = new StringBuilder();
            if (nextMillis == period.fromMillis()) {
                text.append(isCsv ? CSV_HEADER : "{\"rows\":[");
            }
            for (SettlementRow row : settlement.rows()) {
                if (row.money().equals(Money.ZERO)) {
                    continue;
                }
                text.append(isCsv ? Row.of(row).formatCsv() : (rowCount == 0 ? "" : ",") + Json.encode(Row.of(row)));
                rowCount++;
            }
            nextMillis = Math.max(nextMillis + windowMillis, settlement.nextFromMillis());
            finished = nextMillis >= period.toMillis();
            return text.append(finished && !isCsv ? "]}" : "").toString();
        }
    }
}
