package org.gridmarket.core.audit;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.market.MeasuredReduction;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.FillKind;
import org.jspecify.annotations.Nullable;

/**
 * Sums schedule changes up the network and checks the flow through every node against its limits less its margin. Base load
 * alone may exceed a limit, but then no fill below the node may flow in that direction. Below an outage the final schedule has no fill at all.
 *
 * <p>{@link #finish} checks every instant of the final schedule, and accepts the shards' events in any interleaving.
 * {@link #checkCommit} also finds an overload that was later undone, but needs them in causal order. Both derive the limits
 * from the operations. A caller that knows them in another way passes them to {@link #checkSchedule}. It is not thread-safe.
 */
public final class FlowAudit {
    private static final long MILLIS_PER_SECOND = 1000;

    private final Violations violations;
    private final Map<String, Node> nodesById = new HashMap<>();
    private final List<SlotFlow> uncheckedFlows = new ArrayList<>();
    private long slotMillis = MarketParameters.DEFAULTS.getSlotMillis();
    private long closedBeforeMillis;
    private long checkedFromMillis;

    private static final class Node {
        final String id;
        final NodeCapacity capacity;
        final Long2ObjectMap<SlotFlow> flowsBySlot = new Long2ObjectOpenHashMap<>();

        @Nullable
        Node parent;

        /** The destination of a feeder's latest switch. The audit counts the feeder there from the confirmation. */
        @Nullable
        Node newParent;

        Set<String> initialChildIds = Set.of();
        boolean open;

        Node(String id, @Nullable Node parent) {
            this.id = id;
            this.parent = parent;
            this.capacity = new NodeCapacity(parent == null ? null : parent.capacity);
        }

        SlotFlow getFlow(long slotStartMillis) {
            SlotFlow flow = flowsBySlot.get(slotStartMillis);
            if (flow == null) {
                flow = new SlotFlow(this, slotStartMillis, parent == null ? null : parent.getFlow(slotStartMillis));
                flowsBySlot.put(slotStartMillis, flow);
            }
            return flow;
        }
    }

    /** The net flexible import through one node during one slot. */
    private static final class SlotFlow {
        final Node node;
        final long startMillis;

        @Nullable
        SlotFlow parent;

        /** The change in flow at each instant strictly inside the slot. */
        final Long2LongOpenHashMap stepWatts = new Long2LongOpenHashMap(0);

        /** The part of each step that belongs to buy orders. */
        final Long2LongOpenHashMap stepBoughtWatts = new Long2LongOpenHashMap(0);

        long lastInstantWatts;
        long lastInstantBoughtWatts;
        boolean unchecked;

        SlotFlow(Node node, long startMillis, @Nullable SlotFlow parent) {
            this.node = node;
            this.startMillis = startMillis;
            this.parent = parent;
        }

        /** Returns the start of each step, in order. */
        long[] listInstants() {
            stepWatts.addTo(startMillis, 0);
            long[] instants = stepWatts.keySet().toLongArray();
            Arrays.sort(instants);
            return instants;
        }
    }

    public FlowAudit(Violations violations) {
        this.violations = violations;
    }

    /** Receives an operation that a shard accepted. A change to an open market waits for {@link #markEffective}. */
    public void apply(Operation operation) {
        if (operation instanceof Operation.Configure configure) {
            slotMillis = configure.parameters().getSlotMillis();
        } else if (operation instanceof Operation.AddMarket market) {
            Node node = addNode(market.marketId(), addPath(market.ancestorIds()));
            node.capacity.setRatings(market.node());
            node.initialChildIds = Set.copyOf(market.childIds());
        } else if (operation instanceof Operation.LimitChange limit) {
            getNode(limit.marketId()).capacity.requestLimit(limit);
        } else if (operation instanceof Operation.SetRating rating) {
            getNode(rating.marketId()).capacity.requestLimit(rating);
        } else if (operation instanceof Operation.RetireMarket retirement) {
            apply(retirement.toRating());
            getNode(retirement.marketId()).capacity.requestZeroBaseLoad();
        } else if (operation instanceof Operation.BeginSwitch begin) {
            getNode(begin.marketId()).newParent = addPath(begin.ancestorIds());
        } else if (operation instanceof Operation.ConfirmSwitch confirmation) {
            switchParent(getNode(confirmation.marketId()), confirmation.fromMillis());
        } else if (operation instanceof Operation.SetMargin margin) {
            getNode(margin.marketId()).capacity.requestMargin(margin.marginWatts());
        } else if (operation instanceof Operation.SetBaseLoad baseLoad) {
            baseLoad.loads().forEach(getNode(baseLoad.marketId()).capacity::requestBaseLoad);
        } else if (operation instanceof Operation.OpenMarket market) {
            openMarket(getNode(market.marketId()));
        }
    }

    /** Exempts the earlier instants from {@link #checkCommit} and {@link #closeSlots}. */
    public void setCheckedFromMillis(long marketMillis) {
        checkedFromMillis = marketMillis;
    }

    /** Adds the nodes from a root down to a feeder, for a caller that lacks their operations. */
    public void addNodes(List<String> pathIds) {
        addPath(pathIds);
    }

    /** Returns the last node of the path. */
    private @Nullable Node addPath(List<String> pathIds) {
        Node node = null;
        for (String nodeId : pathIds) {
            node = addNode(nodeId, node);
        }
        return node;
    }

    /** Moves a feeder's schedule and base load from {@code fromMillis} on, and holds both paths to their limits at once. */
    private void switchParent(Node feeder, long fromMillis) {
        Node oldParent = Objects.requireNonNull(feeder.parent);
        Node newParent = Objects.requireNonNull(feeder.newParent);
        for (SlotFlow flow : feeder.flowsBySlot.values()) {
            long endMillis = flow.startMillis + slotMillis;
            if (endMillis <= fromMillis) {
                continue;
            }
            long watts = flow.lastInstantWatts;
            long boughtWatts = flow.lastInstantBoughtWatts;
            long[] instants = flow.listInstants();
            SlotFlow newFlow = newParent.getFlow(flow.startMillis);
            for (int index = instants.length - 1; index >= 0 && endMillis > fromMillis; index--) {
                long startMillis = Math.max(fromMillis, instants[index]);
                addFlow(flow.parent, startMillis, endMillis, -watts, -boughtWatts);
                addFlow(newFlow, startMillis, endMillis, watts, boughtWatts);
                watts -= flow.stepWatts.get(instants[index]);
                boughtWatts -= flow.stepBoughtWatts.get(instants[index]);
                endMillis = startMillis;
            }
            flow.parent = newFlow;
        }
        feeder.capacity.switchParent(newParent.capacity, fromMillis);
        feeder.parent = newParent;
        markPathUnchecked(oldParent);
        markPathUnchecked(newParent);
    }

    private void markPathUnchecked(Node lowestNode) {
        for (Node node = lowestNode; node != null; node = node.parent) {
            node.flowsBySlot.values().forEach(this::markUnchecked);
        }
    }

    /** The base load of a market that joins a running parent stays pending, because its ancestors must make room. */
    private static void openMarket(Node node) {
        Node parent = node.parent;
        boolean joinsRunningParent = parent != null && parent.open && !parent.initialChildIds.contains(node.id);
        if (!node.open && !joinsRunningParent) {
            node.capacity.markEffective(0);
        }
        node.open = true;
    }

    /** Holds a market to its claim, made at {@code marketMillis}, that none of its changes is pending. */
    public void markEffective(String nodeId, long marketMillis) {
        if (!getNode(nodeId).open) {
            return;
        }
        getNode(nodeId).capacity.markEffective(toCurtailmentStartMillis(marketMillis));
        markPathUnchecked(getNode(nodeId));
    }

    /** Holds a market to the reduction that it reports at {@code marketMillis}. Only {@link #checkCommit} applies it. */
    public void acceptReduction(MeasuredReduction reduction, long marketMillis) {
        Node node = getNode(reduction.marketId());
        node.capacity.setReduction(reduction, toCurtailmentStartMillis(marketMillis));
        for (long millis = reduction.startMillis(); millis < reduction.endMillis(); millis += slotMillis) {
            SlotFlow flow = node.flowsBySlot.get(millis);
            if (flow != null) {
                markUnchecked(flow);
            }
        }
    }

    /** A curtailment starts on the next whole second. */
    public static long toCurtailmentStartMillis(long marketMillis) {
        return (marketMillis / MILLIS_PER_SECOND + 1) * MILLIS_PER_SECOND;
    }

    public void accept(DeviceEvent event) {
        for (int index = 0; index < event.getChangeCount(); index++) {
            addChange(
                    event.getFeederId(),
                    event.getChangeKind(index),
                    event.getChangeStartMillis(index),
                    event.getChangeEndMillis(index),
                    event.getChangePowerWatts(index));
        }
    }

    /** Receives net power as one fill, for a caller that has summed the buys and sells of a feeder. */
    public void addChange(String feederId, long startMillis, long endMillis, long powerWatts) {
        addChange(feederId, FillKind.FILL, startMillis, endMillis, powerWatts);
    }

    /** Receives one schedule change, for a caller that no longer has its event. */
    public void addChange(String feederId, FillKind kind, long startMillis, long endMillis, long powerWatts) {
        long boughtWatts = (kind == FillKind.FILL) == (powerWatts > 0) ? powerWatts : 0;
        long slotStartMillis = startMillis - startMillis % slotMillis;
        long slotEndMillis = slotStartMillis + slotMillis;
        if (endMillis > slotEndMillis || slotStartMillis < closedBeforeMillis) {
            violations.add(
                    Check.SCHEDULE,
                    "a change on feeder '" + feederId + "' from " + Instant.ofEpochMilli(startMillis) + " to "
                            + Instant.ofEpochMilli(endMillis) + " is not inside one open slot");
            return;
        }
        addFlow(getNode(feederId).getFlow(slotStartMillis), startMillis, endMillis, powerWatts, boughtWatts);
    }

    private void addFlow(
            @Nullable SlotFlow lowestFlow, long startMillis, long endMillis, long powerWatts, long boughtWatts) {
        for (SlotFlow flow = lowestFlow; flow != null; flow = flow.parent) {
            if (startMillis > flow.startMillis) {
                flow.stepWatts.addTo(startMillis, powerWatts);
                flow.stepBoughtWatts.addTo(startMillis, boughtWatts);
            }
            if (endMillis < flow.startMillis + slotMillis) {
                flow.stepWatts.addTo(endMillis, -powerWatts);
                flow.stepBoughtWatts.addTo(endMillis, -boughtWatts);
            } else {
                flow.lastInstantWatts += powerWatts;
                flow.lastInstantBoughtWatts += boughtWatts;
                markUnchecked(flow);
            }
        }
    }

    /** Checks the last instant of each slot that changed since the previous call. */
    public void checkCommit() {
        for (SlotFlow flow : uncheckedFlows) {
            flow.unchecked = false;
            long instantMillis = flow.startMillis + slotMillis - 1;
            if (instantMillis < checkedFromMillis) {
                continue;
            }
            checkInstant(
                    flow.node,
                    instantMillis,
                    flow.node.capacity.computeReducedBounds(instantMillis),
                    flow.lastInstantWatts,
                    flow.lastInstantBoughtWatts,
                    "after a commit");
        }
        uncheckedFlows.clear();
    }

    /** Checks every instant of the slots that end by {@code marketMillis}, and frees their memory. */
    public void closeSlots(long marketMillis) {
        long beforeMillis = marketMillis - marketMillis % slotMillis;
        if (beforeMillis <= closedBeforeMillis) {
            return;
        }
        closedBeforeMillis = beforeMillis;
        for (Node node : nodesById.values()) {
            for (long slotStartMillis : node.flowsBySlot.keySet().toLongArray()) {
                if (slotStartMillis + slotMillis <= Math.min(beforeMillis, checkedFromMillis)) {
                    node.flowsBySlot.remove(slotStartMillis);
                } else if (slotStartMillis < beforeMillis) {
                    checkSlot(
                            node.flowsBySlot.remove(slotStartMillis),
                            node.capacity,
                            checkedFromMillis,
                            Long.MAX_VALUE,
                            "in the final schedule");
                }
            }
        }
    }

    public void finish() {
        closeSlots(Long.MAX_VALUE);
    }

    /**
     * Checks every instant of a node's present schedule in {@code [fromMillis, toMillis)} against {@code limits}. Inside a slot, those
     * may change only where an operation has changed a limit. Returns the highest import in thousandths of its limit.
     */
    public long checkSchedule(String nodeId, FlowLimits limits, long fromMillis, long toMillis) {
        long peakPermille = 0;
        for (SlotFlow flow : getNode(nodeId).flowsBySlot.values()) {
            if (flow.startMillis + slotMillis > fromMillis && flow.startMillis < toMillis) {
                peakPermille = Math.max(peakPermille, checkSlot(flow, limits, fromMillis, toMillis, "in the schedule"));
            }
        }
        return peakPermille;
    }

    private long checkSlot(SlotFlow flow, FlowLimits limits, long fromMillis, long toMillis, String occasion) {
        flow.node.capacity.forEachLimitEdge(edgeMillis -> {
            if (edgeMillis > flow.startMillis && edgeMillis < flow.startMillis + slotMillis) {
                flow.stepWatts.addTo(edgeMillis, 0);
            }
        });
        long[] instants = flow.listInstants();
        long watts = flow.lastInstantWatts;
        long boughtWatts = flow.lastInstantBoughtWatts;
        long peakPermille = 0;
        long instantMillis = Long.MAX_VALUE;
        for (int index = instants.length - 1; index >= 0 && instantMillis > fromMillis; index--) {
            instantMillis = Math.max(fromMillis, instants[index]);
            if (instantMillis < toMillis) {
                FlowLimits.Bounds bounds = limits.computeBounds(instantMillis);
                peakPermille = Math.max(peakPermille, 1000 * watts / Math.max(1, bounds.maximumWatts()));
                long soldWatts = boughtWatts - watts;
                if ((boughtWatts != 0 || soldWatts != 0) && limits.hasOutage(instantMillis)) {
                    violations.add(
                            Check.LIMITS,
                            "node '" + flow.node.id + "' has an outage at " + Instant.ofEpochMilli(instantMillis)
                                    + ", but its subtree buys " + boughtWatts + " W and sells " + soldWatts
                                    + " W " + occasion);
                } else {
                    checkInstant(flow.node, instantMillis, bounds, watts, boughtWatts, occasion);
                }
            }
            watts -= flow.stepWatts.get(instants[index]);
            boughtWatts -= flow.stepBoughtWatts.get(instants[index]);
        }
        return peakPermille;
    }

    private void checkInstant(
            Node node, long instantMillis, FlowLimits.Bounds bounds, long watts, long boughtWatts, String occasion) {
        long soldWatts = boughtWatts - watts;
        long minimumWatts = soldWatts > 0 ? bounds.minimumWatts() : Math.min(0, bounds.minimumWatts());
        long maximumWatts = boughtWatts > 0 ? bounds.maximumWatts() : Math.max(0, bounds.maximumWatts());
        if (watts < minimumWatts || watts > maximumWatts) {
            violations.add(
                    Check.LIMITS,
                    "node '" + node.id + "' has a flexible import of " + watts + " W at "
                            + Instant.ofEpochMilli(instantMillis) + " " + occasion + "; its limits allow "
                            + minimumWatts + " to " + maximumWatts + " W");
        }
    }

    private void markUnchecked(SlotFlow flow) {
        if (!flow.unchecked) {
            flow.unchecked = true;
            uncheckedFlows.add(flow);
        }
    }

    private Node addNode(String nodeId, @Nullable Node parent) {
        return nodesById.computeIfAbsent(nodeId, id -> new Node(id, parent));
    }

    private Node getNode(String nodeId) {
        Node node = nodesById.get(nodeId);
        if (node == null) {
            throw new IllegalStateException("the audit has received no AddMarket operation for node '" + nodeId + "'");
        }
        return node;
    }
}
