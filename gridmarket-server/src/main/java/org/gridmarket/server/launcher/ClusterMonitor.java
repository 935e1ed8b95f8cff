package org.gridmarket.server.launcher;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.control.StatusReports;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.protocol.control.ClusterStatus;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.GetClusterStatusRequest;
import org.gridmarket.protocol.control.Load;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.ShardStatus;
import org.gridmarket.shard.EntryApplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Waits for a cluster to reach a state. A timeout throws {@link ClusterException} with what is still missing. */
public final class ClusterMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterMonitor.class);
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(20);
    private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(5);
    private static final long POLL_INTERVAL_MILLIS = 100;
    private static final long CALL_POLL_INTERVAL_MILLIS = 10;
    private static final int MAX_REPORTED_PROBLEMS = 10;

    private final GridClient client;
    private final Runnable failureCheck;
    private final Duration timeout;

    /** Creates a monitor that calls {@code failureCheck} while it waits. An exception from it ends the wait. */
    public ClusterMonitor(GridClient client, Runnable failureCheck) {
        this(client, failureCheck, DEFAULT_TIMEOUT);
    }

    public ClusterMonitor(GridClient client, Runnable failureCheck, Duration timeout) {
        this.timeout = timeout;
        this.client = client;
        this.failureCheck = failureCheck;
    }

    public static CompletableFuture<ClusterStatus> requestStatus(GridClient client) {
        return client.callAnyNode(
                ControlGrpc.getGetClusterStatusMethod(), GetClusterStatusRequest.getDefaultInstance());
    }

    /** Returns one line for each node that does not serve or has missed an upgrade, and for each thing that a shard waits for. */
    public static List<String> listProblems(ClusterStatus status) {
        List<String> problems = new ArrayList<>();
        int rulesVersion = status.getNodesList().stream()
                .mapToInt(NodeStatus::getRulesVersion)
                .max()
                .orElse(0);
        for (NodeStatus node : status.getNodesList()) {
            if (!node.getServing()) {
                problems.add(node.getMember().getId() + (node.getReachable() ? " is starting" : " is unreachable"));
            } else if (node.getPaused()) {
                problems.add(node.getMember().getId() + " is paused");
            } else if (node.getRulesVersion() < rulesVersion) {
                problems.add(node.getMember().getId() + " runs an earlier release");
            }
        }
        for (ShardStatus shard : status.getShardsList()) {
            shard.getProblemsList()
                    .forEach(problem ->
                            problems.add("shard " + shard.getAssignment().getId() + ": " + problem));
        }
        return problems;
    }

    /** Waits until every node responds and every shard has all its replicas and a leader that is not about to change. */
    public ClusterStatus awaitHealthy() throws InterruptedException {
        return pollUntilNoProblems(() -> requestStatus(client), ClusterMonitor::listHealthProblems);
    }

    /** Waits until the cluster holds a scenario, or is healthy and so ready to load one. */
    public ClusterStatus awaitLoadedOrHealthy() throws InterruptedException {
        return pollUntilNoProblems(
                () -> requestStatus(client),
                status -> status.getLoad().getPhase() == Load.Phase.LOADED ? List.of() : listHealthProblems(status));
    }

    private static List<String> listHealthProblems(ClusterStatus status) {
        List<String> problems = listProblems(status);
        problems.removeIf(StatusReports::needsOperator);
        for (ShardStatus shard : status.getShardsList()) {
            checkRulesVersion(shard);
            String preferredId = shard.getAssignment().getReplicaNodeIds(0);
            if (shard.getProblemsList().stream().allMatch(StatusReports::needsOperator)
                    && StatusReports.isLeaderChangePending(status, shard)) {
                problems.add("shard " + shard.getAssignment().getId() + ": " + preferredId + " does not lead");
            }
        }
        return problems;
    }

    /** Throws after an upgrade without a pause, which no waiting repairs. */
    private static void checkRulesVersion(ShardStatus shard) {
        for (String problem : shard.getProblemsList()) {
            if (shard.getLeaderNodeId().isEmpty() && problem.contains(EntryApplier.UPGRADE_ADVICE)) {
                throw new ClusterException("shard " + shard.getAssignment().getId() + ": " + problem);
            }
        }
    }

    /** Waits until {@code check} lists no problem. */
    ClusterStatus awaitStatus(Function<ClusterStatus, List<String>> check) throws InterruptedException {
        return pollUntilNoProblems(() -> requestStatus(client), check);
    }

    /**
     * Waits until every market quotes whose root quotes or is in {@code suppliedRootIds}. A feeder whose addition was
     * interrupted cannot quote, so it only gets a warning.
     */
    public List<MarketOverview> awaitQuotes(Set<String> suppliedRootIds) throws InterruptedException {
        Set<String> unattachedIds = new TreeSet<>();
        List<MarketOverview> overviews = pollUntilNoProblems(client.getQueries()::listMarkets, markets -> {
            Map<String, NetworkNode> nodesById =
                    markets.stream().map(MarketOverview::node).collect(Collectors.toMap(NetworkNode::id, node -> node));
            Set<String> quotingIds = markets.stream()
                    .filter(MarketOverview::quoting)
                    .map(market -> market.node().id())
                    .collect(Collectors.toSet());
            unattachedIds.clear();
            unattachedIds.addAll(listUnattachedIds(markets, quotingIds));
            List<String> problems = new ArrayList<>();
            for (MarketOverview market : markets) {
                String rootId = findRootId(market.node(), nodesById);
                if (!market.quoting()
                        && !unattachedIds.contains(market.node().id())
                        && (quotingIds.contains(rootId) || suppliedRootIds.contains(rootId))) {
                    problems.add("market '" + market.node().id() + "' does not quote");
                }
            }
            return problems;
        });
        unattachedIds.forEach(id -> LOGGER.warn("Feeder '{}' is not attached to its parent; repeat add-feeder", id));
        return overviews;
    }

    /** Returns the id of the highest ancestor that exists, which is not a root if a recovery has lost its parent. */
    private static String findRootId(NetworkNode node, Map<String, NetworkNode> nodesById) {
        NetworkNode parent = nodesById.get(node.parentId());
        return parent == null ? node.id() : findRootId(parent, nodesById);
    }

    /** Returns the markets without quotes that their quoting parent does not have as a child. */
    private List<String> listUnattachedIds(List<MarketOverview> markets, Set<String> quotingIds) {
        List<NetworkNode> nodes = markets.stream()
                .map(MarketOverview::node)
                .filter(node -> !quotingIds.contains(node.id()) && quotingIds.contains(node.parentId()))
                .toList();
        Map<String, MarketDetail> parentsById = Futures.await(Futures.gather(
                nodes.stream().map(NetworkNode::parentId).collect(Collectors.toSet()), client.getQueries()::getMarket));
        return nodes.stream()
                .filter(node -> !Objects.requireNonNull(parentsById.get(node.parentId()))
                        .childIds()
                        .contains(node.id()))
                .map(NetworkNode::id)
                .toList();
    }

    private <T> T pollUntilNoProblems(Supplier<CompletableFuture<T>> query, Function<T, List<String>> check)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        long lastReportNanos = System.nanoTime();
        List<String> problems;
        do {
            try {
                T result = awaitCall(query.get());
                problems = check.apply(result);
                if (problems.isEmpty()) {
                    return result;
                }
            } catch (ClientException exception) {
                if (exception.getKind() != ClientException.Kind.UNAVAILABLE) {
                    throw exception;
                }
                problems = List.of(String.valueOf(exception.getMessage()));
            }
            if (System.nanoTime() - lastReportNanos > REPORT_INTERVAL.toNanos()) {
                lastReportNanos = System.nanoTime();
                LOGGER.warn("Still waiting: {}", joinProblems(problems));
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        } while (System.nanoTime() - deadlineNanos < 0);
        throw new ClusterException(
                "the cluster is not ready after " + timeout.toSeconds() + " s: " + joinProblems(problems));
    }

    private static String joinProblems(List<String> problems) {
        return problems.stream().limit(MAX_REPORTED_PROBLEMS).collect(Collectors.joining("; "));
    }

    private <T> T awaitCall(CompletableFuture<T> call) throws InterruptedException {
        do {
            failureCheck.run();
            Thread.sleep(CALL_POLL_INTERVAL_MILLIS);
        } while (!call.isDone());
        return Futures.await(call);
    }
}
