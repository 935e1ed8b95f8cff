package org.gridmarket.core.audit;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.gridmarket.core.Units;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;

/**
 * Compares each supplier's payments with the merit-order cost of the net import, in the slots whose supply and base load did
 * not change once trading had begun. Use one instance for each shard, and {@linkplain #addAll add} them. It is not thread-safe.
 */
public final class SupplyAudit {
    private static final BigInteger COST_PER_ALLOWED_DEVIATION = BigInteger.valueOf(100);

    /** The market time that a new base load gets to reach the prices of every feeder. */
    private static final long PROPAGATION_MILLIS = 60_000;

    private final Map<String, Tree> treesByRootId = new TreeMap<>();
    private final Map<String, Tree> treesByMarketId = new HashMap<>();
    private final Set<String> unopenedMarketIds = new HashSet<>();
    private long slotMillis = MarketParameters.DEFAULTS.getSlotMillis();

    private static final class Tree {
        final Long2ObjectMap<Slot> slots = new Long2ObjectOpenHashMap<>();
        int marketCount;
        long lastJoinMillis;

        Slot getSlot(long startMillis) {
            return slots.computeIfAbsent(startMillis, key -> new Slot());
        }
    }

    /** Base load is held by the first slot of its half hour. */
    private static final class Slot {
        final Set<List<Tranche>> publications = new HashSet<>();
        final Map<String, TimedLoad> baseLoadsByMarketId = new HashMap<>();
        long firstTradeMillis = Long.MAX_VALUE;
        long importWh;
        Money money = Money.ZERO;
        boolean unbalanced;

        void add(Slot other) {
            publications.addAll(other.publications);
            other.baseLoadsByMarketId.forEach((marketId, load) -> baseLoadsByMarketId.merge(
                    marketId, load, (first, second) -> first.setMillis > second.setMillis ? first : second));
            firstTradeMillis = Math.min(firstTradeMillis, other.firstTradeMillis);
            importWh += other.importWh;
            money = money.plus(other.money);
            unbalanced |= other.unbalanced;
        }
    }

    private record TimedLoad(long watts, long setMillis) {}

    /** Receives an operation that a shard accepted at {@code marketMillis}. */
    public void apply(Operation operation, long marketMillis) {
        if (operation instanceof Operation.Configure configure) {
            slotMillis = configure.parameters().getSlotMillis();
        } else if (operation instanceof Operation.AddMarket market) {
            addMarket(
                    market.marketId(), market.ancestorIds().stream().findFirst().orElse(market.marketId()));
            unopenedMarketIds.add(market.marketId());
        } else if (operation instanceof Operation.OpenMarket market) {
            unopenedMarketIds.remove(market.marketId());
        } else if (operation instanceof Operation.AddChild child) {
            getTree(child.marketId()).lastJoinMillis = marketMillis;
        } else if (operation instanceof Operation.PublishSupply supply) {
            Tree tree = getTree(supply.marketId());
            supply.slots()
                    .forEach(slot ->
                            tree.getSlot(slot.startMillis()).publications.add(slot.tranches()));
        } else if (operation instanceof Operation.SetBaseLoad baseLoad) {
            setBaseLoad(baseLoad, unopenedMarketIds.contains(baseLoad.marketId()) ? 0 : marketMillis);
        }
    }

    private void setBaseLoad(Operation.SetBaseLoad operation, long marketMillis) {
        Tree tree = getTree(operation.marketId());
        for (BaseLoad load : operation.loads()) {
            tree.getSlot(load.startMillis())
                    .baseLoadsByMarketId
                    .merge(
                            operation.marketId(),
                            new TimedLoad(load.watts(), marketMillis),
                            (oldLoad, newLoad) -> oldLoad.watts == newLoad.watts ? oldLoad : newLoad);
        }
    }

    /** Receives the ids from the root to a market that has moved to the shard. */
    public void addPath(List<String> pathIds) {
        addMarket(pathIds.get(pathIds.size() - 1), pathIds.get(0));
    }

    private void addMarket(String marketId, String rootId) {
        Tree tree = treesByRootId.computeIfAbsent(rootId, id -> new Tree());
        tree.marketCount += treesByMarketId.put(marketId, tree) == null ? 1 : 0;
    }

    /** An ancestor on another shard has only rent rows here, and gets a tree that is never checked. */
    private Tree getTree(String marketId) {
        return treesByMarketId.computeIfAbsent(marketId, id -> new Tree());
    }

    public void accept(DeviceEvent event) {
        for (int index = 0; index < event.getChangeCount(); index++) {
            addImport(
                    event.getFeederId(),
                    event.getChangeStartMillis(index),
                    event.getChangeEnergyWh(index),
                    event.getTimeMillis());
        }
    }

    void addImport(String feederId, long startMillis, long importWh, long tradeMillis) {
        Slot slot = getTree(feederId).getSlot(startMillis - startMillis % slotMillis);
        slot.importWh += importWh;
        slot.firstTradeMillis = Math.min(slot.firstTradeMillis, tradeMillis);
    }

    public void accept(SettlementRow row) {
        Slot slot = getTree(row.nodeId()).getSlot(row.slotStartMillis());
        slot.money = slot.money.plus(row.money());
    }

    /** Receives a row of a slot that has not closed, and so may still await a balancing round. */
    public void acceptOpenSlot(SettlementRow row) {
        accept(row);
        acceptUnbalancedSlot(row.nodeId(), row.slotStartMillis());
    }

    /** Receives a slot that a market closed before it could balance the slices below it. The supplier keeps any excess. */
    public void acceptUnbalancedSlot(String marketId, long slotStartMillis) {
        getTree(marketId).getSlot(slotStartMillis).unbalanced = true;
    }

    public void addAll(SupplyAudit other) {
        other.treesByRootId.forEach((rootId, otherTree) -> {
            slotMillis = other.slotMillis;
            Tree tree = treesByRootId.computeIfAbsent(rootId, id -> new Tree());
            tree.marketCount += otherTree.marketCount;
            tree.lastJoinMillis = Math.max(tree.lastJoinMillis, otherTree.lastJoinMillis);
            otherTree.slots.forEach(
                    (startMillis, slot) -> tree.getSlot(startMillis).add(slot));
        });
    }

    /**
     * Checks the slots that were first traded after {@code fromMillis}, and returns their number. In a slot that is unbalanced
     * or still open, only a payment by the devices below the cost counts.
     */
    public int check(long fromMillis, Violations violations) {
        int slotCount = 0;
        for (Map.Entry<String, Tree> entry : treesByRootId.entrySet()) {
            List<Comparison> comparisons = entry.getValue()
                    .slots
                    .keySet()
                    .longStream()
                    .sorted()
                    .filter(startMillis -> hasOneCurve(entry.getValue(), startMillis, fromMillis))
                    .mapToObj(startMillis -> compareSlot(entry.getValue(), startMillis))
                    .toList();
            checkTree(entry.getKey(), comparisons, violations);
            slotCount += comparisons.size();
        }
        return slotCount;
    }

    private record Comparison(long startMillis, BigInteger paid, BigInteger cost, BigInteger deviation) {}

    private static void checkTree(String rootId, List<Comparison> comparisons, Violations violations) {
        BigInteger cost = comparisons.stream().map(slot -> slot.cost.abs()).reduce(BigInteger.ZERO, BigInteger::add);
        BigInteger deviation = comparisons.stream().map(Comparison::deviation).reduce(BigInteger.ZERO, BigInteger::add);
        if (deviation.multiply(COST_PER_ALLOWED_DEVIATION).compareTo(cost) > 0) {
            Comparison worst = Collections.max(comparisons, Comparator.comparing(Comparison::deviation));
            violations.add(
                    Check.SUPPLY_COST,
                    "payments to the supplier of '" + rootId + "' deviate by " + formatPounds(deviation)
                            + " from a merit-order cost of " + formatPounds(cost) + "; slot "
                            + Instant.ofEpochMilli(worst.startMillis) + " paid " + formatPounds(worst.paid)
                            + " for a cost of " + formatPounds(worst.cost));
        }
    }

    private static String formatPounds(BigInteger amount) {
        return "GBP " + Units.toPounds(amount).setScale(2, RoundingMode.HALF_UP);
    }

    private static boolean hasOneCurve(Tree tree, long startMillis, long fromMillis) {
        Slot slot = tree.getSlot(startMillis);
        long changeMillis = tree.lastJoinMillis < startMillis + BaseLoad.PERIOD_MILLIS ? tree.lastJoinMillis : 0;
        for (TimedLoad load : listBaseLoads(tree, startMillis)) {
            changeMillis = Math.max(changeMillis, load.setMillis);
        }
        return slot.publications.size() == 1
                && slot.firstTradeMillis != Long.MAX_VALUE
                && slot.firstTradeMillis > Math.max(fromMillis, changeMillis + PROPAGATION_MILLIS);
    }

    private static List<TimedLoad> listBaseLoads(Tree tree, long startMillis) {
        Slot slot = tree.slots.get(startMillis - startMillis % BaseLoad.PERIOD_MILLIS);
        return slot == null ? List.of() : List.copyOf(slot.baseLoadsByMarketId.values());
    }

    private Comparison compareSlot(Tree tree, long startMillis) {
        Slot slot = tree.getSlot(startMillis);
        List<Tranche> tranches = slot.publications.iterator().next();
        long baseWatts = listBaseLoads(tree, startMillis).stream()
                .mapToLong(TimedLoad::watts)
                .sum();
        BigInteger cost = BigInteger.valueOf(computeCost(tranches, baseWatts, slot.importWh));
        BigInteger underpayment = cost.subtract(slot.money.paidToSupply());
        BigInteger deviation = slot.unbalanced ? underpayment.subtract(slot.money.supplySpread()) : underpayment.abs();
        // Each market rounds its part of every tranche edge to a whole Wh.
        BigInteger rounding = BigInteger.valueOf((long) tree.marketCount
                * (tranches.get(tranches.size() - 1).price() - tranches.get(0).price()));
        return new Comparison(
                startMillis,
                slot.money.paidToSupply(),
                cost,
                deviation.subtract(rounding).max(BigInteger.ZERO));
    }

    /** The first tranche also takes net export, and the last any load beyond the published quantity. */
    private long computeCost(List<Tranche> tranches, long baseWatts, long importWh) {
        long cost = importWh * tranches.get(0).price();
        long edgeWatts = -baseWatts;
        for (int index = 1; index < tranches.size(); index++) {
            edgeWatts += tranches.get(index - 1).quantityWatts();
            long edgeWh = Units.computeEnergyWh(edgeWatts, slotMillis / 1000);
            long beyondEdgeWh = Math.max(importWh, edgeWh) - Math.max(0, edgeWh);
            cost += beyondEdgeWh
                    * (tranches.get(index).price() - tranches.get(index - 1).price());
        }
        return cost;
    }
}
