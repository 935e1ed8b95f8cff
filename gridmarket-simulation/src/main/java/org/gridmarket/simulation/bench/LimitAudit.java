package org.gridmarket.simulation.bench;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.gridmarket.core.Limits;
import org.gridmarket.core.audit.FlowAudit;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.scenario.Scenario;

/**
 * Checks limits from one shard's fills. It is not thread-safe.
 *
 * <p>A node whose feeders are all on the shard is checked after every commit and at every instant of the final schedule.
 * The events of different shards have no common order, so any other node is checked only in the final schedule, by {@link
 * #checkFinalSchedule}.
 */
final class LimitAudit {
    private final FlowAudit flowAudit;
    private final Map<String, Long2LongOpenHashMap> stepsByParentId = new HashMap<>();
    private final Map<String, Long2LongOpenHashMap> parentStepsByFeederId = new HashMap<>();
    private long commitMillis;

    LimitAudit(Scenario scenario, List<String> feederIds, Violations violations) {
        flowAudit = createFlowAudit(scenario, Set.copyOf(feederIds)::contains, violations);
        for (String feederId : feederIds) {
            String parentId = Objects.requireNonNull(
                    scenario.getNetwork().getNode(feederId).parentId());
            parentStepsByFeederId.put(
                    feederId, stepsByParentId.computeIfAbsent(parentId, id -> new Long2LongOpenHashMap()));
        }
    }

    /** Checks every instant at every parent. {@code steps} must come from {@link #finish} on all shards. */
    static void checkFinalSchedule(Scenario scenario, List<FlowSteps> steps, Violations violations) {
        FlowAudit audit = createFlowAudit(scenario, feederId -> true, violations);
        long slotMillis = scenario.getParameters().getSlotMillis();
        for (FlowSteps flow : steps) {
            long watts = 0;
            long startMillis = 0;
            for (Map.Entry<Long, Long> step : new TreeMap<>(flow.wattsByInstant()).entrySet()) {
                while (watts != 0 && startMillis < step.getKey()) {
                    long endMillis = Math.min(step.getKey(), (startMillis / slotMillis + 1) * slotMillis);
                    audit.addChange(flow.nodeId(), startMillis, endMillis, watts);
                    startMillis = endMillis;
                }
                startMillis = step.getKey();
                watts += step.getValue();
            }
        }
        audit.finish();
    }

    void accept(DeviceEvent event) {
        // The events of one log entry share a time. Between them, a crossed buy may precede its sell.
        if (event.getTimeMillis() != commitMillis) {
            commitMillis = event.getTimeMillis();
            flowAudit.checkCommit();
        }
        flowAudit.accept(event);
        Long2LongOpenHashMap steps =
                Objects.requireNonNull(parentStepsByFeederId.get(event.getFeederId()), event.getFeederId());
        for (int index = 0; index < event.getChangeCount(); index++) {
            steps.addTo(event.getChangeStartMillis(index), event.getChangePowerWatts(index));
            steps.addTo(event.getChangeEndMillis(index), -event.getChangePowerWatts(index));
        }
    }

    /** Ends the audit, and returns the shard's share of the flow through each of its feeders' parents. */
    List<FlowSteps> finish() {
        flowAudit.finish();
        return stepsByParentId.entrySet().stream()
                .map(entry -> new FlowSteps(entry.getKey(), new TreeMap<>(entry.getValue())))
                .toList();
    }

    /** Creates an audit of the selected feeders and their ancestors. An ancestor of any other feeder gets no limit. */
    private static FlowAudit createFlowAudit(Scenario scenario, Predicate<String> isSelected, Violations violations) {
        Network network = scenario.getNetwork();
        Set<String> includedIds = new LinkedHashSet<>();
        Set<String> sharedIds = new HashSet<>();
        for (NetworkNode node : network.getNodes()) {
            if (node.kind() == NodeKind.FEEDER) {
                Set<String> ids = isSelected.test(node.id()) ? includedIds : sharedIds;
                ids.addAll(network.getAncestorIds(node.id()));
                ids.add(node.id());
            }
        }
        FlowAudit audit = new FlowAudit(violations);
        audit.apply(new Operation.Configure(scenario.getParameters()));
        for (String nodeId : includedIds) {
            Operation.AddMarket market = Operation.AddMarket.of(network, nodeId);
            NetworkNode node = market.node();
            NetworkNode unlimited =
                    new NetworkNode(nodeId, node.parentId(), node.kind(), Limits.MAX_NODE_WATTS, Limits.MAX_NODE_WATTS);
            audit.apply(new Operation.AddMarket(
                    sharedIds.contains(nodeId) ? unlimited : node, market.ancestorIds(), market.childIds()));
            audit.apply(new Operation.SetBaseLoad(nodeId, scenario.getBaseLoad(nodeId)));
            audit.apply(new Operation.OpenMarket(nodeId));
        }
        return audit;
    }
}
