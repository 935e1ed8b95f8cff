package org.gridmarket.control.rebalancing;

import com.google.common.net.HostAndPort;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.control.placement.ParentCosts;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.protocol.control.CpuTimes;
import org.gridmarket.protocol.control.GetCpuTimesRequest;
import org.gridmarket.protocol.control.ListMarketLoadsRequest;
import org.gridmarket.protocol.control.ListMarketLoadsResponse;
import org.gridmarket.protocol.control.MarketCounters;
import org.gridmarket.protocol.control.RebalancingGrpc;

/** Measures the load of all markets and machines, with an operator's client. */
public final class LoadSampler {
    /** An unreachable node has no part in the sample, and must not delay it. */
    private static final long NODE_TIMEOUT_SECONDS = 3;

    private final GridClient client;
    private final RoutingTable table;

    private record Reading(
            Map<String, MarketCounters> countersByMarketId, long nanos, Map<String, CpuTimes> timesByNodeId) {
        CpuTimes getTimes(RoutingTable.Node node) {
            return Objects.requireNonNull(timesByNodeId.get(node.id()));
        }
    }

    private record Machine(String host, List<Integer> coreIds) {}

    private LoadSampler(GridClient client) {
        this.client = client;
        table = Futures.await(client.getQueries().getRoutingTable());
    }

    /** Blocks for {@code interval}. If that is zero, the sample has only the markets' sizes. */
    public static ClusterLoad measureLoad(GridClient client, Duration interval) throws InterruptedException {
        LoadSampler sampler = new LoadSampler(client);
        Reading before = sampler.takeReading();
        Reading after = before;
        if (!interval.isZero()) {
            // The first reading opened the connections, and so reached the shards up to seconds apart.
            before = sampler.takeReading();
            Thread.sleep(interval.toMillis());
            after = sampler.takeReading();
        }
        return new ClusterLoad(
                sampler.table.shards().keySet(),
                sampler.addParentWeights(sampler.listMarketLoads(before, after)),
                sampler.listMachineLoads(before, after));
    }

    private Reading takeReading() {
        Map<String, MarketCounters> countersByMarketId = new HashMap<>();
        Futures.await(Futures.gather(table.shards().keySet(), this::requestCounters)).values().stream()
                .flatMap(response -> response.getMarketsList().stream())
                .forEach(counters -> countersByMarketId.put(counters.getMarketId(), counters));
        return new Reading(
                countersByMarketId,
                System.nanoTime(),
                Futures.await(Futures.gather(table.nodes().keySet(), this::requestCpuTimes)));
    }

    private CompletableFuture<ListMarketLoadsResponse> requestCounters(int shardId) {
        return client.callLeader(
                shardId,
                RebalancingGrpc.getListMarketLoadsMethod(),
                ListMarketLoadsRequest.newBuilder().setShardId(shardId).build());
    }

    private CompletableFuture<CpuTimes> requestCpuTimes(String nodeId) {
        return client.callNode(nodeId, RebalancingGrpc.getGetCpuTimesMethod(), GetCpuTimesRequest.getDefaultInstance())
                .orTimeout(NODE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .exceptionally(failure -> CpuTimes.getDefaultInstance());
    }

    private List<MarketLoad> listMarketLoads(Reading before, Reading after) {
        double elapsedSeconds = (double) (after.nanos() - before.nanos() + 1) / 1e9;
        List<MarketLoad> loads = new ArrayList<>();
        for (RoutingTable.Market market : table.markets().values()) {
            // A market that is in transit at either reading counts as idle.
            MarketCounters last = after.countersByMarketId()
                    .getOrDefault(
                            market.id(),
                            before.countersByMarketId().getOrDefault(market.id(), MarketCounters.getDefaultInstance()));
            MarketCounters first = before.countersByMarketId().getOrDefault(market.id(), last);
            double eventsPerSecond =
                    (double) Math.max(0, last.getEventCount() - first.getEventCount()) / elapsedSeconds;
            String groupId = market.kind() == NodeKind.FEEDER
                    ? Objects.requireNonNullElse(market.parentId(), market.id())
                    : market.id();
            loads.add(
                    new MarketLoad(market.id(), groupId, market.shardId(), last.getDeviceCount(), eventsPerSecond, 0));
        }
        return loads;
    }

    private List<MarketLoad> addParentWeights(List<MarketLoad> loads) {
        int shardCount = table.shards().size();
        double meanWeight = MarketLoad.sumWeights(loads) / shardCount;
        ParentCosts costs = new ParentCosts(shardCount);
        table.markets()
                .values()
                .forEach(market -> costs.addChild(
                        Objects.requireNonNullElse(market.parentId(), ""), market.kind() == NodeKind.FEEDER));
        return loads.stream()
                .map(load -> load.withParentWeight(meanWeight * costs.computeShardShare(load.marketId())))
                .toList();
    }

    private List<MachineLoad> listMachineLoads(Reading before, Reading after) {
        Map<Machine, List<RoutingTable.Node>> nodesByMachine = table.nodes().values().stream()
                .collect(Collectors.groupingBy(node -> new Machine(
                        HostAndPort.fromString(node.grpcAddress()).getHost(),
                        after.getTimes(node).getCoreIdsList())));
        List<MachineLoad> loads = new ArrayList<>();
        for (List<RoutingTable.Node> nodes : nodesByMachine.values()) {
            CpuTimes first = before.getTimes(nodes.get(0));
            CpuTimes last = after.getTimes(nodes.get(0));
            long totalTicks = last.getTotalTicks() - first.getTotalTicks();
            List<Integer> shardIds =
                    nodes.stream().flatMap(this::streamShardIds).toList();
            if (first.getTotalTicks() > 0 && totalTicks > 0 && !shardIds.isEmpty()) {
                loads.add(
                        new MachineLoad(shardIds, (double) (last.getBusyTicks() - first.getBusyTicks()) / totalTicks));
            }
        }
        return loads;
    }

    private Stream<Integer> streamShardIds(RoutingTable.Node node) {
        return table.shards().values().stream()
                .filter(shard -> shard.replicaNodeIds().contains(node.id()))
                .map(RoutingTable.Shard::id);
    }
}
