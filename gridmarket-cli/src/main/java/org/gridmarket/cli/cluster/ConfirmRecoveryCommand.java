package org.gridmarket.cli.cluster;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.gridmarket.client.ChangeOptions;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.control.RecoveryReport;
import org.gridmarket.protocol.control.TokenScope;
import org.gridmarket.server.launcher.ClusterException;
import org.gridmarket.server.launcher.ClusterMaintenance;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "confirm-recovery",
        description =
                "Lists the limits and tokens that a restore or a forced recovery left. With --yes, trading resumes.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ConfirmRecoveryCommand extends ClusterAction {
    private static final Duration SHARD_TIMEOUT = Duration.ofSeconds(60);

    private static final int MAX_CONCURRENT_QUERIES = 32;
    private static final int IDS_PER_LINE = 8;

    @Mixin
    private ClusterOption cluster;

    @Option(
            names = "--yes",
            description = "Confirms that the listed limits are complete and that no listed token was revoked.")
    private boolean confirmed;

    @Option(
            names = "--tokens-only",
            description = "Confirms only the tokens, so that aggregators can read their orders before trading resumes.")
    private boolean selectsTokens;

    @Option(names = "--reason", paramLabel = "TEXT", description = "Why, for the record that 'changes' lists.")
    private String reason = "";

    @Override
    protected boolean execute(PrintWriter output) throws IOException, InterruptedException {
        try (GridClient client = GridClient.create(cluster.readClusterFile())) {
            ClusterMaintenance maintenance =
                    new ClusterMaintenance(client.withChangeOptions(ChangeOptions.DEFAULTS.withReason(reason)));
            RecoveryReport report = maintenance.readRecovery(SHARD_TIMEOUT);
            int marketCount = report.getItems().getEpochsByMarketIdCount();
            printMarkets(output, client, report.getItems().getEpochsByMarketIdMap());
            printTokens(output, report.getTokensList());
            report.getProblemsList().forEach(problem -> output.println("The list is incomplete: " + problem));
            printIds(
                    output,
                    "Lost markets, above which no recovered market trades or curtails until you repeat their add-market:",
                    report.getLostParentIdsList());
            if (marketCount + report.getTokensCount() == 0) {
                output.println("No market or token awaits a confirmation.");
            } else if (confirmed) {
                requireEarlierRecovery(maintenance);
                RecoveryReport.Builder selected = report.toBuilder();
                if (selectsTokens) {
                    selected.getItemsBuilder().clearEpochsByMarketId();
                }
                maintenance.confirmRecovery(selected.build());
                output.println("Confirmed " + selected.getItems().getEpochsByMarketIdCount() + " markets and "
                        + report.getTokensCount() + " tokens.");
            } else {
                output.println(
                        "Send the missing markets, limits, ratings, margins, base load, switches, retirements and changes of devices again,"
                                + " and revoke the tokens that had been revoked. Then repeat this command with --yes.");
            }
            return report.getProblemsCount() + report.getLostParentIdsCount() == 0;
        }
    }

    /**
     * A command that has stalled can have listed a recovery that nobody has reviewed. Without the directory that issues epochs, the start of
     * a node is the only sign of one.
     */
    private void requireEarlierRecovery(ClusterMaintenance maintenance) throws IOException {
        if (cluster.getDirectory().hasIssuedEpochSince(getStartTime())) {
            throw new ClusterException(
                    "another recovery began after this command; review the list, and repeat the command");
        }
        if (!cluster.getDirectory().hasCluster() && maintenance.hasNodeStartedSince(getStartTime())) {
            throw new ClusterException(
                    "a node started after this command, possibly for another recovery; review the list, and repeat the command");
        }
    }

    private static void printMarkets(PrintWriter output, GridClient client, Map<String, Integer> epochsByMarketId) {
        List<String> restrictedLines = new ArrayList<>();
        List<String> unrestrictedIds = new ArrayList<>();
        List<String> retiredIds = new ArrayList<>();
        for (List<String> marketIds :
                Iterables.partition(new TreeSet<>(epochsByMarketId.keySet()), MAX_CONCURRENT_QUERIES)) {
            new TreeMap<>(Futures.await(Futures.gather(marketIds, client.getQueries()::getMarket)))
                    .forEach((marketId, market) -> {
                        if (market.overview().retired()) {
                            retiredIds.add(marketId);
                        } else if (market.scheduledLimits().isEmpty() && market.marginWatts() == 0) {
                            unrestrictedIds.add(marketId);
                        } else {
                            restrictedLines.addAll(describeMarket(market));
                        }
                    });
        }
        printIds(output, "Retired markets:", retiredIds);
        printIds(output, "Markets that will trade up to their ratings, with no limit and no margin:", unrestrictedIds);
        if (!restrictedLines.isEmpty()) {
            output.println("Markets with a limit or a margin:");
            restrictedLines.forEach(output::println);
        }
    }

    private static void printIds(PrintWriter output, String heading, List<String> marketIds) {
        if (!marketIds.isEmpty()) {
            output.println(heading);
            Iterables.partition(marketIds, IDS_PER_LINE).forEach(ids -> output.println("  " + String.join(" ", ids)));
        }
    }

    private static List<String> describeMarket(MarketDetail market) {
        NetworkNode node = market.overview().node();
        List<String> lines = new ArrayList<>();
        lines.add("  " + node.id() + ": rating " + formatPower(node.importLimitWatts()) + " import, "
                + formatPower(node.exportLimitWatts()) + " export, margin " + formatPower(market.marginWatts()));
        for (ScheduledLimit limit : market.scheduledLimits()) {
            lines.add(
                    "    " + limit.direction().name().toLowerCase(Locale.ROOT) + " limit " + formatPower(limit.watts())
                            + " (" + limit.limitId() + ") from " + Instant.ofEpochMilli(limit.startMillis())
                            + (limit.endMillis() < InputBounds.MAX_TIME_MILLIS
                                    ? " to " + Instant.ofEpochMilli(limit.endMillis())
                                    : ", with no end"));
        }
        return lines;
    }

    private static void printTokens(PrintWriter output, List<TokenScope> tokens) {
        if (!tokens.isEmpty()) {
            output.println("Tokens that are refused:");
        }
        for (TokenScope token : tokens) {
            Map<String, String> attributes = Tokens.describeScope(token);
            String role = attributes.getOrDefault("role", "").replace('_', '-');
            String prefixes =
                    attributes.containsKey("deviceIdPrefixes") ? " of " + attributes.get("deviceIdPrefixes") : "";
            attributes.keySet().removeAll(Set.of("role", "deviceIdPrefixes"));
            output.println(
                    "  " + token.getName() + ": " + role + prefixes + (attributes.isEmpty() ? "" : " " + attributes));
        }
    }

    private static String formatPower(long watts) {
        return BigDecimal.valueOf(watts, 3).stripTrailingZeros().toPlainString() + " kW";
    }
}
