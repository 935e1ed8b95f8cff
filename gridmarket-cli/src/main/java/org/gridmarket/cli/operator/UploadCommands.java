package org.gridmarket.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.gridmarket.cli.options.CsvOptions;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.Operations;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.gateway.http.Json;
import org.gridmarket.scenario.ScheduledOperations;
import org.gridmarket.scenario.UploadFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that publish base load and supply, for one market or from a file for the whole network. */
public final class UploadCommands {
    private UploadCommands() {}

    static UploadFiles openFiles(GridClient client, long marketMillis) {
        List<NetworkNode> nodes = Futures.await(client.getQueries().getRoutingTable()).markets().values().stream()
                .map(market -> new NetworkNode(market.id(), market.parentId(), market.kind(), 0, 0))
                .toList();
        return new UploadFiles(nodes, marketMillis);
    }

    abstract static class Upload extends CapacityCommand {
        private static final int MAX_WARNING_COUNT = 20;

        @Parameters(index = "0", arity = "0..1", paramLabel = "MARKET", description = "The market id, without --file.")
        @Nullable
        String marketId;

        @Option(
                names = "--file",
                paramLabel = "FILE",
                description = "A file in the scenario's CSV format, for any markets of the cluster.")
        private @Nullable Path file;

        @Option(names = "--dry-run", description = "With --file: checks and summarizes it, and changes nothing.")
        private boolean isDryRun;

        @Option(
                names = "--issued-at",
                paramLabel = "TIME",
                description = "The time of issue (default: now). A period keeps a value that was issued later. "
                        + Times.FORMS)
        private @Nullable String issueText;

        private @Nullable Instant issueTime;

        @Mixin
        CsvOptions csvOptions = new CsvOptions();

        /** @param pendingMarketCount null unless the command waits */
        private record Summary(
                String status,
                long marketCount,
                long periodCount,
                Instant firstStart,
                Instant lastStart,
                long outdatedPeriodCount,
                @Nullable Long pendingMarketCount) {}

        abstract UploadFiles.Upload readFile(UploadFiles files, Path path, GridClient client);

        abstract boolean hasValues();

        abstract boolean publishValues(ApiClient api, String market) throws InterruptedException;

        @Override
        final boolean execute(ApiClient api) throws InterruptedException {
            issueTime = issueText == null ? null : Times.of(api).parsePast(issueText);
            Path path = file;
            if (path != null && marketId == null && seenVersion == null) {
                return runWithGridClient(client -> uploadFile(client, path));
            }
            if (path != null) {
                throw new InvalidInputException(
                        "--file names its own markets, so it takes no MARKET and no --if-match");
            }
            if (marketId == null || !hasValues() || isDryRun) {
                throw new InvalidInputException(
                        isDryRun ? "--dry-run needs --file" : "expected MARKET and its values, or --file FILE");
            }
            return publishValues(api, marketId);
        }

        final JsonNode sendValues(ApiClient api, String market, String resource, String field, Object values) {
            Object body = ApiClient.collectFields(field, values, "issuedAt", issueTime);
            String path = ApiClient.formatPath("markets", market, resource);
            try {
                return sendChange(api, "POST", path, body, readMarketVersion(api, market));
            } catch (InvalidInputException exception) {
                // With If-Match, only values with a later issue time give this status. The input is then valid.
                if (exception.getCause() instanceof ApiClient.RefusalException refusal
                        && refusal.statusCode == HttpURLConnection.HTTP_CONFLICT) {
                    throw new ApiException(String.valueOf(exception.getMessage()));
                }
                throw exception;
            }
        }

        private boolean uploadFile(GridClient client, Path path) throws InterruptedException {
            long marketMillis = Futures.await(client.getQueries().getClock()).readingMillis();
            long issuedMillis = issueTime == null ? Operation.Publication.UPLOAD_TIME : issueTime.toEpochMilli();
            Operation.Publication.checkNotFuture("--issued-at", issuedMillis, marketMillis);
            UploadFiles.Upload upload = readFile(openFiles(client, marketMillis), path, client);
            List<Operation.Publication> publications = upload.publications().stream()
                    .map(publication -> publication.withIssueTime(issuedMillis))
                    .toList();
            Operations operations = client.withChangeOptions(getChangeOptions()).getOperations();
            List<Operation.Publication> outdated =
                    Futures.await(isDryRun ? operations.preview(publications) : operations.publish(publications));
            outdated.stream()
                    .limit(MAX_WARNING_COUNT)
                    .map(ScheduledOperations::describeOutdated)
                    .forEach(this::printWarning);
            if (upload.futurePublicationCount() > 0) {
                printWarning(upload.futurePublicationCount()
                        + " publications are left out, because their published_at is after the market time");
            }
            Set<String> marketIds =
                    publications.stream().map(Operation.OnMarket::marketId).collect(Collectors.toSet());
            boolean waits = waitSeconds != null && !isDryRun;
            long pendingCount = waits ? awaitMarkets(client, marketIds) : 0;
            String waitStatus = pendingCount > 0 ? "pending" : "effective";
            LongSummaryStatistics starts = summarizeStarts(publications);
            Summary summary = new Summary(
                    waits ? waitStatus : isDryRun ? "dry_run" : "stored",
                    marketIds.size(),
                    starts.getCount(),
                    Instant.ofEpochMilli(starts.getMin()),
                    Instant.ofEpochMilli(starts.getMax()),
                    summarizeStarts(outdated).getCount(),
                    waits ? pendingCount : null);
            printResponse(Json.parse(Json.encode(summary).getBytes(StandardCharsets.UTF_8)));
            return outdated.isEmpty() && pendingCount == 0;
        }

        private static LongSummaryStatistics summarizeStarts(List<Operation.Publication> publications) {
            return publications.stream()
                    .flatMap(publication -> publication.listStartsMillis().stream())
                    .collect(Collectors.summarizingLong(Long::longValue));
        }

        /** Returns how many of the markets are still pending after the wait. */
        private long awaitMarkets(GridClient client, Set<String> marketIds) throws InterruptedException {
            long deadlineNanos = computeDeadlineNanos();
            while (true) {
                long pendingCount = Futures.await(client.getQueries().listMarkets()).stream()
                        .filter(market -> market.changeStatus().isPending()
                                && marketIds.contains(market.node().id()))
                        .count();
                if (pendingCount == 0 || System.nanoTime() - deadlineNanos >= 0) {
                    return pendingCount;
                }
                Thread.sleep(POLL_INTERVAL_MILLIS);
            }
        }
    }

    @Command(name = "base-load", description = "Replaces base-load forecasts in some half hours.", footer = """

            Each half hour keeps the value with the latest issue time, and of equal times the last one sent. If a \
            half hour keeps another value, the command warns and exits with 1. Rows of a retired market, or of a \
            feeder with an open switch, get a warning and are skipped.

            With --file, the command returns once the file is stored, which restricts sales at once. With \
            --wait-seconds it also waits until every market's change is effective.""")
    public static final class SetBaseLoad extends Upload {
        @Parameters(index = "1..*", paramLabel = "TIME=KW", description = "The start and load of a half hour.")
        private Map<String, String> loadKwByStart = new LinkedHashMap<>();

        @Override
        UploadFiles.Upload readFile(UploadFiles files, Path path, GridClient client) {
            return files.readBaseLoad(path);
        }

        @Override
        boolean hasValues() {
            return !loadKwByStart.isEmpty();
        }

        @Override
        boolean publishValues(ApiClient api, String market) throws InterruptedException {
            JsonNode response = sendValues(api, market, "base-load", "baseLoad", listLoads(loadKwByStart, api));
            return awaitEffective(api, market, response)
                    && response.path("outdatedStarts").isEmpty();
        }
    }

    @Command(
            name = "supply",
            description = "Replaces the supply tranches of some slots at supply points.",
            footer = """

            Each slot of a file takes its latest publication whose published_at has passed. In the cluster, a slot \
            keeps the tranches with the latest issue time. If it keeps others, the command warns and exits with 1.""")
    public static final class PublishSupply extends Upload {
        @Parameters(
                index = "1",
                arity = "0..1",
                paramLabel = "TIME",
                description = "The start of the slot. " + Times.FORMS)
        private @Nullable String start;

        @Parameters(index = "2..*", paramLabel = "KW@PRICE", description = "A quantity at a price in pounds per MWh.")
        private List<String> tranches = new ArrayList<>();

        @Override
        UploadFiles.Upload readFile(UploadFiles files, Path path, GridClient client) {
            return files.readSupply(
                    path, Futures.await(client.getQueries().getParameters()).getSlotMillis());
        }

        @Override
        boolean hasValues() {
            return !tranches.isEmpty();
        }

        @Override
        boolean publishValues(ApiClient api, String market) {
            List<Object> bodies =
                    tranches.stream().map(PublishSupply::parseTranche).toList();
            Object slot =
                    ApiClient.collectFields("start", Times.of(api).expandHalfHourStart(start), "tranches", bodies);
            return printResponse(sendValues(api, market, "supply", "slots", List.of(slot)));
        }

        private static Object parseTranche(String text) {
            String[] parts = text.split("@", -1);
            if (parts.length != 2) {
                throw new InvalidInputException(
                        "tranche '" + text + "' is invalid: expected KW@PRICE, such as 5000@80");
            }
            return Map.of("quantityKw", parts[0], "pricePerMwh", parts[1]);
        }
    }

    static List<Map<String, Object>> listLoads(Map<String, String> loadKwByStart, ApiClient api) {
        return loadKwByStart.entrySet().stream()
                .map(load -> ApiClient.collectFields(
                        "start", Times.of(api).expandHalfHourStart(load.getKey()), "loadKw", load.getValue()))
                .toList();
    }
}
