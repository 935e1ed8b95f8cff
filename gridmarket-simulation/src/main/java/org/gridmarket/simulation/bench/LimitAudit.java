package org.gridmarket.simulation.bench;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.audit.FlowAudit;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/**
 * Checks limits from the clients' fills. Their feeds have no common order, so it buffers the events and restores the order
 * of their commit times. It is not thread-safe.
 *
 * <p>If it receives the events of all clients, it checks each node whose feeders share a shard after every commit. {@link
 * #checkFinalSchedule} checks all nodes.
 */
final class LimitAudit {
    private final @Nullable FlowAudit commitAudit;
    private final Long2ObjectSortedMap<List<DeviceEvent>> eventsByCommitMillis = new Long2ObjectAVLTreeMap<>();
    private final NodeSeries flowSteps = new NodeSeries();

    private LimitAudit(@Nullable FlowAudit commitAudit) {
        this.commitAudit = commitAudit;
    }

    static LimitAudit createForSomeClients() {
        return new LimitAudit(null);
    }

    static LimitAudit createForAllClients(
            BenchScenario scenario, ToIntFunction<String> shardIdByFeederId, Violations violations) {
        Map<String, Integer> firstShardIdsByParentId = new HashMap<>();
        Set<String> spanningIds = new HashSet<>();
        for (String feederId : scenario.listFeederIds()) {
            int shardId = shardIdByFeederId.applyAsInt(feederId);
            for (String parentId : scenario.getNetwork().getAncestorIds(feederId)) {
                if (firstShardIdsByParentId.computeIfAbsent(parentId, id -> shardId) != shardId) {
                    spanningIds.add(parentId);
                }
            }
        }
        return new LimitAudit(createFlowAudit(scenario, spanningIds, violations));
    }

    /** Checks every instant at every node. {@code state} must cover all clients. */
    static void checkFinalSchedule(Scenario scenario, FinalState state, Violations violations) {
        FlowAudit audit = createFlowAudit(scenario, Set.of(), violations);
        for (Operation.AddLimit derating : state.effectiveDeratings()) {
            audit.apply(derating);
            audit.markEffective(derating.marketId(), state.cutMillis());
        }
        long slotMillis = scenario.getParameters().getSlotMillis();
        for (String nodeId : state.flowSteps().getNodeIds()) {
            long watts = 0;
            long startMillis = 0;
            for (long instantMillis : state.flowSteps().listInstants(nodeId)) {
                while (watts != 0 && startMillis < instantMillis) {
                    long endMillis = Math.min(instantMillis, (startMillis / slotMillis + 1) * slotMillis);
                    audit.addChange(nodeId, startMillis, endMillis, watts);
                    startMillis = endMillis;
                }
                startMillis = instantMillis;
                watts += state.flowSteps().getValues(nodeId).get(instantMillis);
            }
        }
        audit.finish();
    }

    void accept(DecodedEvent event) {
        eventsByCommitMillis
                .computeIfAbsent(event.getTimeMillis(), millis -> new ArrayList<>())
                .add(event);
    }

    /** Checks the commits before {@code marketMillis}, all of whose events must have been accepted. */
    void checkCommitsBefore(long marketMillis) {
        while (!eventsByCommitMillis.isEmpty() && eventsByCommitMillis.firstLongKey() < marketMillis) {
            eventsByCommitMillis.remove(eventsByCommitMillis.firstLongKey()).forEach(this::addChanges);
            // The events of one log entry share a time. Between them, a crossed buy may precede its sell.
            if (commitAudit != null) {
                commitAudit.checkCommit();
            }
        }
    }

    /** Returns the sum of the checked commits, as {@link FinalState#flowSteps}. */
    NodeSeries getFlowSteps() {
        return flowSteps;
    }

    private void addChanges(DeviceEvent event) {
        if (commitAudit != null) {
            commitAudit.accept(event);
        }
        Long2LongOpenHashMap steps = flowSteps.getValues(event.getFeederId());
        for (int index = 0; index < event.getChangeCount(); index++) {
            steps.addTo(event.getChangeStartMillis(index), event.getChangePowerWatts(index));
            steps.addTo(event.getChangeEndMillis(index), -event.getChangePowerWatts(index));
        }
    }

    private static FlowAudit createFlowAudit(Scenario scenario, Set<String> unlimitedIds, Violations violations) {
        Network network = scenario.getNetwork();
        Set<String> parentsFirstIds = new LinkedHashSet<>();
        for (NetworkNode node : network.getNodes()) {
            parentsFirstIds.addAll(network.getAncestorIds(node.id()));
            parentsFirstIds.add(node.id());
        }
        FlowAudit audit = new FlowAudit(violations);
        audit.apply(new Operation.Configure(scenario.getParameters()));
        for (String nodeId : parentsFirstIds) {
            Operation.AddMarket market = Operation.AddMarket.of(network, nodeId);
            NetworkNode node = market.node();
            NetworkNode unlimited = new NetworkNode(
                    nodeId, node.parentId(), node.kind(), InputBounds.MAX_NODE_WATTS, InputBounds.MAX_NODE_WATTS);
            audit.apply(new Operation.AddMarket(
                    unlimitedIds.contains(nodeId) ? unlimited : node, market.ancestorIds(), market.childIds()));
            audit.apply(new Operation.SetBaseLoad(nodeId, scenario.getBaseLoad(nodeId)));
            audit.apply(new Operation.OpenMarket(nodeId));
        }
        return audit;
    }
}
