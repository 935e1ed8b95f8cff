package org.gridmarket.cli.cluster;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.gridmarket.client.GridClient;
import org.gridmarket.control.rebalancing.ClusterLoad;
import org.gridmarket.control.rebalancing.LoadSampler;
import org.gridmarket.control.rebalancing.MachineLoad;
import org.gridmarket.control.rebalancing.MarketLoad;
import org.gridmarket.control.rebalancing.MarketMover;
import org.gridmarket.control.rebalancing.PlannedMove;
import org.gridmarket.control.rebalancing.RebalancePlanner;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that move markets between shards. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class MoveCommands {
    private static final int MAX_LISTED_MARKETS = 3;
    private static final double SATURATED_UTILIZATION = 0.95;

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
            description =
                    "Measures each market's load and each machine's speed, and moves markets to even out the utilization.",
            footer = """

            Sample under steady load, with most machines 50 to 80%% busy, and not within a minute of a start or a \
            move. Below a median utilization of 30%%, all machines count as equal, so a rebalance at a quiet time \
            undoes one made at the peak.

            CPU is the utilization of a shard's busiest machine. LOAD, TARGET and PLANNED are shares of the mean \
            load. The plan ignores memory, so a move to a nearly full cell fails. The markets of an open switch stay where they are.

            After an interruption, the cluster completes the moves that have started. Run the command again for the \
            rest.""")
    static final class Rebalance extends ClusterAction {
        @Option(names = "--dry-run", description = "Prints the plan and moves nothing.")
        private boolean dryRun;

        @Option(
                names = "--sample-seconds",
                paramLabel = "S",
                description =
                        "How long to measure event rates and CPU utilization; 0 balances by size alone (default: ${DEFAULT-VALUE}).")
        private int sampleSeconds = 10;

        @Option(
                names = "--tolerance-percent",
                paramLabel = "P",
                description = "How far a shard's load may be from its target (default: ${DEFAULT-VALUE}).")
        private int tolerancePercent = 5;

        @Option(names = "--ignore-cpu", description = "Assumes that all machines are equally fast.")
        private boolean ignoresCpu;

        @Mixin
        private ClusterOption cluster;

        @Override
        protected boolean execute(PrintWriter output) throws InterruptedException {
            InputBounds.checkRange("--sample-seconds", sampleSeconds, 0, 3600);
            InputBounds.checkRange("--tolerance-percent", tolerancePercent, 1, 99);
            try (GridClient client = GridClient.create(cluster.readClusterFile())) {
                ClusterLoad load = LoadSampler.measureLoad(client, Duration.ofSeconds(sampleSeconds));
                if (load.markets().isEmpty()) {
                    throw new InvalidInputException("the cluster has no markets");
                }
                if (ignoresCpu) {
                    load = new ClusterLoad(load.shardIds(), load.markets(), List.of());
                }
                Map<Integer, Double> capacitiesByShardId = load.estimateCapacities();
                MarketMover mover = new MarketMover(client);
                List<PlannedMove> moves = mover.removeSwitchingMarkets(
                        RebalancePlanner.planMoves(load.markets(), capacitiesByShardId, tolerancePercent / 100.0));
                printLoads(output, load, capacitiesByShardId, moves);
                if (load.machines().stream().anyMatch(machine -> machine.utilization() > SATURATED_UTILIZATION)) {
                    output.println(
                            "A saturated machine may be slower than it seems. Run the command again, preferably at a lower load.");
                }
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
            PrintWriter output, ClusterLoad load, Map<Integer, Double> capacitiesByShardId, List<PlannedMove> moves) {
        List<MarketLoad> markets = load.markets();
        double totalPercent = 100.0 * capacitiesByShardId.size();
        double percentPerWeight = totalPercent / MarketLoad.sumWeights(markets);
        double percentPerCapacity =
                totalPercent / capacitiesByShardId.values().stream().reduce(0.0, Double::sum);
        Map<Integer, List<MarketLoad>> marketsByShardId =
                markets.stream().collect(Collectors.groupingBy(MarketLoad::shardId));
        Map<Integer, Double> weightChanges = new HashMap<>();
        for (PlannedMove move : moves) {
            weightChanges.merge(move.sourceShardId(), -MarketLoad.sumWeights(move.markets()), Double::sum);
            weightChanges.merge(move.destinationShardId(), MarketLoad.sumWeights(move.markets()), Double::sum);
        }
        output.println("SHARD  MARKETS   DEVICES  EVENTS/S   CPU   LOAD  TARGET  PLANNED");
        capacitiesByShardId.forEach((shardId, capacity) -> {
            List<MarketLoad> hosted = marketsByShardId.getOrDefault(shardId, List.of());
            double weight = MarketLoad.sumWeights(hosted);
            output.printf(
                    Locale.ROOT,
                    "%5d %8d %9d %9.0f %5s %5.0f%% %6.0f%% %7.0f%%%n",
                    shardId,
                    hosted.size(),
                    hosted.stream().mapToLong(MarketLoad::deviceCount).sum(),
                    hosted.stream().mapToDouble(MarketLoad::eventsPerSecond).sum(),
                    formatUtilization(load, shardId),
                    weight * percentPerWeight,
                    capacity * percentPerCapacity,
                    (weight + weightChanges.getOrDefault(shardId, 0.0)) * percentPerWeight);
        });
    }

    private static String formatUtilization(ClusterLoad load, int shardId) {
        return load.machines().stream()
                .filter(machine -> machine.replicaShardIds().contains(shardId))
                .map(MachineLoad::utilization)
                .max(Double::compare)
                .map(utilization -> Math.round(100 * utilization) + "%")
                .orElse("-");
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
