package org.gridmarket.faultcheck.injection;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.faultcheck.history.Availability;
import org.gridmarket.faultcheck.history.Backlog;
import org.gridmarket.faultcheck.history.Findings;
import org.gridmarket.faultcheck.history.Recorder;
import org.gridmarket.protocol.control.ClusterStatus;
import org.gridmarket.protocol.control.ShardStatus;
import org.gridmarket.server.launcher.ClusterException;
import org.gridmarket.server.launcher.ClusterMonitor;

/**
 * What a fault needs to know about the cluster, and where it reports.
 *
 * @param tradingFeederIds the feeders that receive commands throughout
 */
public record ClusterObserver(
        GridClient client, Recorder recorder, Backlog backlog, Findings findings, List<String> tradingFeederIds) {
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);
    private static final Duration WARM_UP_SAMPLE = Duration.ofSeconds(1);
    private static final long POLL_INTERVAL_MILLIS = 100;

    /** Waits until each shard with a replica on {@code nodeIds} has a leader and all its replicas. */
    ClusterStatus awaitHealthy(Collection<String> nodeIds) throws InterruptedException {
        return awaitNoProblems(
                this::readStatus,
                status -> listShards(status, nodeIds).stream()
                        .flatMap(shard -> shard.getProblemsList().stream()
                                .map(problem -> "shard " + shard.getAssignment().getId() + ": " + problem))
                        .toList());
    }

    /** Waits until each feeder on {@code nodeIds} has decided a command that was sent after this call, and all earlier ones. */
    void awaitDecisions(Collection<String> nodeIds) throws InterruptedException {
        Availability availability = new Availability();
        recorder.addListener(availability);
        List<String> feederIds = listFeederIds(nodeIds);
        long startNanos = System.nanoTime();
        awaitNoProblems(
                () -> Stream.concat(
                                availability.listSilentFeeders(feederIds).stream()
                                        .map(id -> "feeder " + id + " decides nothing"),
                                backlog.listWaitingFeeders(startNanos).stream()
                                        .filter(feederIds::contains)
                                        .map(id -> "feeder " + id + " has an unanswered command"))
                        .toList(),
                Function.identity());
        recorder.removeListener(availability);
    }

    /**
     * Waits for a second in which every feeder decides and no command is late. The checker's own JVM starts cold, and its
     * backlog would otherwise count as the first fault's wait.
     */
    void awaitWarmUp(Collection<String> nodeIds) throws InterruptedException {
        List<String> feederIds = listFeederIds(nodeIds);
        awaitNoProblems(
                this::sampleAvailability,
                sample -> sample.listSilentFeeders(feederIds).isEmpty()
                                && sample.getMaxLatency(feederIds).compareTo(WARM_UP_SAMPLE) < 0
                        ? List.of()
                        : List.of("commands wait over " + WARM_UP_SAMPLE.toMillis() + " ms before any fault"));
    }

    private Availability sampleAvailability() {
        Availability availability = new Availability();
        recorder.addListener(availability);
        Uninterruptibles.sleepUninterruptibly(WARM_UP_SAMPLE);
        recorder.removeListener(availability);
        return availability;
    }

    void awaitSpare(String nodeId) throws InterruptedException {
        awaitNoProblems(
                this::readStatus,
                status -> listShards(status, List.of(nodeId)).stream()
                        .map(shard -> "shard " + shard.getAssignment().getId() + " is still on " + nodeId + ": "
                                + shard.getProblemsList())
                        .toList());
    }

    void awaitServing(NodeProcess node) throws InterruptedException {
        awaitNoProblems(
                node::isListening, isListening -> isListening ? List.of() : List.of(node.getId() + " does not listen"));
    }

    /** Throws {@link ClusterException} on a timeout. */
    <T> T awaitNoProblems(Supplier<T> query, Function<T, List<String>> check) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
        while (true) {
            T result = query.get();
            List<String> problems = check.apply(result);
            if (problems.isEmpty()) {
                return result;
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new ClusterException("no recovery in " + RECOVERY_TIMEOUT.toSeconds() + " s: " + problems);
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }

    ClusterStatus readStatus() {
        return Futures.await(ClusterMonitor.requestStatus(client));
    }

    ShardStatus readShardStatus(int shardId) {
        return readStatus().getShardsList().stream()
                .filter(shard -> shard.getAssignment().getId() == shardId)
                .findFirst()
                .orElseThrow();
    }

    private static List<ShardStatus> listShards(ClusterStatus status, Collection<String> nodeIds) {
        return status.getShardsList().stream()
                .filter(shard -> !Collections.disjoint(shard.getAssignment().getReplicaNodeIdsList(), nodeIds))
                .toList();
    }

    List<String> listFeederIds(Collection<String> nodeIds) {
        return listMarketIds(NodeKind.FEEDER, nodeIds).stream()
                .filter(tradingFeederIds::contains)
                .toList();
    }

    List<String> listMarketIds(NodeKind kind, Collection<String> nodeIds) {
        RoutingTable table = Futures.await(client.getQueries().getRoutingTable());
        return table.markets().values().stream()
                .filter(market -> market.kind() == kind)
                .filter(market -> !Collections.disjoint(
                        Objects.requireNonNull(table.shards().get(market.shardId()))
                                .replicaNodeIds(),
                        nodeIds))
                .map(RoutingTable.Market::id)
                .toList();
    }
}
