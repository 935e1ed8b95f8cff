package org.gridmarket.cli.cluster;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Limits;
import org.gridmarket.server.rebalancing.MarketLoad;
import org.gridmarket.server.rebalancing.MarketMover;
import org.gridmarket.server.rebalancing.PlannedMove;
import org.gridmarket.server.rebalancing.RebalancePlanner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that move markets between shards. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class MoveCommands {
    private static final int MAX_LISTED_MARKETS = 3;

    private MoveCommands() {}

    @Command(name = "move", description = "Moves markets to another shard while they trade.")
    static final class Move extends ClusterAction {
        @Parameters(arity = "1..*", paramLabel = "MARKET", description = "The ids of the markets.")
        private List<String> marketIds;

        @Option(names = "--to-shard", required = true, paramLabel = "N", description = "The destination.")
        private int shardId;

        @Option(names = "--with-feeders", description = "Also moves the feeders directly below each named market.")
        private boolean includesFeeders;

        @Mixin
        private ClusterOption cluster;

        @Override
        protected boolean execute(PrintWriter output) throws InterruptedException {
            try (GridClient client = GridClient.create(cluster.readClusterFile())) {
                MarketMover mover = new MarketMover(client);
                List<PlannedMove> moves = mover.planMoves(marketIds, includesFeeders, shardId);
                if (moves.isEmpty()) {
                    output.println("The markets are already on shard " + shardId + ".");
                }
                return runMoves(output, mover, moves);
            }
        }
    }

    @Command(
            name = "rebalance",
            description = "Measures the load of each market, and moves markets to even out the shards.")
    static final class Rebalance extends ClusterAction {
        @Option(names = "--dry-run", description = "Prints the plan and moves nothing.")
        private boolean dryRun;

        @Option(
                names = "--sample-seconds",
                paramLabel = "S",
                description = "How long to measure event rates; 0 balances by size alone (default: ${DEFAULT-VALUE}).")
        private int sampleSeconds = 10;

        @Option(
                names = "--tolerance-percent",
                paramLabel = "P",
                description = "How far a shard's load may be from the mean (default: ${DEFAULT-VALUE}).")
        private int tolerancePercent = 10;

        @Mixin
        private ClusterOption cluster;

        @Override
        protected boolean execute(PrintWriter output) throws InterruptedException {
            Limits.checkRange("--sample-seconds", sampleSeconds, 0, 3600);
            Limits.checkRange("--tolerance-percent", tolerancePercent, 1, 99);
            try (GridClient client = GridClient.create(cluster.readClusterFile())) {
                MarketMover mover = new MarketMover(client);
                List<MarketLoad> markets = mover.measureLoads(Duration.ofSeconds(sampleSeconds));
                if (markets.isEmpty()) {
                    throw new InvalidInputException("the cluster has no markets");
                }
                Set<Integer> shardIds = Futures.await(client.getQueries().getRoutingTable())
                        .shards()
                        .keySet();
                List<PlannedMove> moves = RebalancePlanner.planMoves(markets, shardIds, tolerancePercent / 100.0);
                printLoads(output, shardIds, markets, moves);
                if (moves.isEmpty()) {
                    output.println("No move is needed, or none would help.");
                }
                if (dryRun) {
                    moves.forEach(move -> output.println("Would move " + describeMove(move)));
                }
                return dryRun || runMoves(output, mover, moves);
            }
        }
    }

    private static void printLoads(
            PrintWriter output, Set<Integer> shardIds, List<MarketLoad> markets, List<PlannedMove> moves) {
        double percentPerWeight = 100.0 * shardIds.size() / MarketLoad.sumWeights(markets);
        Map<Integer, List<MarketLoad>> marketsByShardId =
                markets.stream().collect(Collectors.groupingBy(MarketLoad::shardId));
        Map<Integer, Double> weightChanges = new HashMap<>();
        for (PlannedMove move : moves) {
            weightChanges.merge(move.sourceShardId(), -MarketLoad.sumWeights(move.markets()), Double::sum);
            weightChanges.merge(move.destinationShardId(), MarketLoad.sumWeights(move.markets()), Double::sum);
        }
        output.println("SHARD  MARKETS   DEVICES  EVENTS/S   LOAD  PLANNED");
        for (int shardId : shardIds) {
            List<MarketLoad> hosted = marketsByShardId.getOrDefault(shardId, List.of());
            double weight = MarketLoad.sumWeights(hosted);
            output.printf(
                    Locale.ROOT,
                    "%5d %8d %9d %9.0f %5.0f%% %7.0f%%%n",
                    shardId,
                    hosted.size(),
                    hosted.stream().mapToLong(MarketLoad::deviceCount).sum(),
                    hosted.stream().mapToDouble(MarketLoad::eventsPerSecond).sum(),
                    weight * percentPerWeight,
                    (weight + weightChanges.getOrDefault(shardId, 0.0)) * percentPerWeight);
        }
    }

    private static boolean runMoves(PrintWriter output, MarketMover mover, List<PlannedMove> moves)
            throws InterruptedException {
        return mover.runMoves(
                moves,
                result -> output.println(
                        result.error().isEmpty()
                                ? "Moved " + describeMove(result.move())
                                : "Could not move " + describeMove(result.move()) + ": " + result.error()));
    }

    private static String describeMove(PlannedMove move) {
        List<String> ids = move.listMarketIds();
        int unlistedCount = Math.max(0, ids.size() - MAX_LISTED_MARKETS);
        return String.join(", ", ids.subList(0, ids.size() - unlistedCount))
                + (unlistedCount > 0 ? " and " + unlistedCount + " more" : "") + " (" + move.countDevices()
                + " devices) from shard " + move.sourceShardId() + " to shard " + move.destinationShardId();
    }
}
