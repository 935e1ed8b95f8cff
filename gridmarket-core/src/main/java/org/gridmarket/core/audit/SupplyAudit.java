package org.gridmarket.core.audit;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gridmarket.core.Units;
import org.gridmarket.core.audit.PriceBounds.CostRange;
import org.gridmarket.core.audit.SlotHistory.BaseLoadChange;
import org.gridmarket.core.audit.SlotHistory.Costs;
import org.gridmarket.core.audit.SlotHistory.Transition;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.Posting;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.core.view.MarketOverview;

/**
 * Compares what each supplier received, and what the devices of its tree paid, with the merit-order cost of their trades. It prices
 * each trade from the logged publications and forecasts. Use one instance for each shard, and {@linkplain #addAll add} them. It is
 * not thread-safe.
 */
public final class SupplyAudit {
    private static final BigInteger COST_PER_ALLOWED_DEVIATION = BigInteger.valueOf(100);

    /** The least market time that a new publication or base load gets to reach the prices of every feeder. */
    private static final long PROPAGATION_MILLIS = 60_000;

    private final Map<String, Tree> treesByRootId = new TreeMap<>();
    private final Map<String, Tree> treesByMarketId = new HashMap<>();
    private final Set<String> unopenedMarketIds = new HashSet<>();
    private final Map<String, BaseLoadHistory> baseLoadsByMarketId = new HashMap<>();
    private final PropagationLog propagationLog = new PropagationLog();
    private final List<PropagationLog> propagationLogs = new ArrayList<>(List.of(propagationLog));

    /** The postings since the last event, without those that only correct the supplier's payment. */
    private final List<Posting> tradePostings = new ArrayList<>();

    private long slotMillis = MarketParameters.DEFAULTS.getSlotMillis();

    /** Whether curve rent was enabled while a market was overloaded. The operator funds the rent for relieving that. */
    private boolean operatorFundsRent;

    private static final class Tree {
        final Long2ObjectMap<Slot> slots = new Long2ObjectOpenHashMap<>();
        final Set<String> marketIds = new HashSet<>();
        final List<Operation.NewLimit> limitChanges = new ArrayList<>();
        boolean hasMarginChange;

        Slot getSlot(long startMillis) {
            return slots.computeIfAbsent(startMillis, key -> new Slot());
        }
    }

    private static final class Slot {
        final SlotHistory history = new SlotHistory();
        final RentPayments rentPayments = new RentPayments();
        Money money = Money.ZERO;
        boolean unbalanced;

        /** The energy value that the markets posted for curtailments, as a cost. */
        BigInteger curtailmentCost = BigInteger.ZERO;

        /** What curtailed energy was worth less on its slices than to the supplier. The spread can lose that before the next round. */
        BigInteger reversedSpread = BigInteger.ZERO;

        /** Returns the supply spread if the curtailments count for their value on the slices, limited to {@code bounds}. */
        BigInteger computeSpread(CostRange bounds) {
            BigInteger cost =
                    curtailmentCost.max(bounds.lowest()).add(reversedSpread).min(bounds.highest());
            return money.supplySpread().subtract(curtailmentCost).add(cost);
        }

        void add(Slot other) {
            history.addAll(other.history);
            rentPayments.addAll(other.rentPayments);
            money = money.plus(other.money);
            unbalanced |= other.unbalanced;
            reversedSpread = reversedSpread.add(other.reversedSpread);
            curtailmentCost = curtailmentCost.add(other.curtailmentCost);
        }
    }

    /** Receives an operation that a shard accepted at {@code marketMillis}. */
    public void apply(Operation operation, long marketMillis) {
        if (operation instanceof Operation.LimitChange
                || operation instanceof Operation.SetMargin
                || operation instanceof Operation.SetBaseLoad) {
            propagationLog.addCapacityChange();
        }
        if (operation instanceof Operation.Configure configure) {
            slotMillis = configure.parameters().getSlotMillis();
        } else if (operation instanceof Operation.AddMarket market) {
            addPath(Stream.concat(market.ancestorIds().stream(), Stream.of(market.marketId()))
                    .toList());
            unopenedMarketIds.add(market.marketId());
        } else if (operation instanceof Operation.OpenMarket market) {
            unopenedMarketIds.remove(market.marketId());
        } else if (operation instanceof Operation.AddChild child) {
            getBaseLoads(child.childId()).markJoined();
        } else if (operation instanceof Operation.PublishSupply supply) {
            Tree tree = getTree(supply.marketId());
            supply.slots()
                    .forEach(slot ->
                            tree.getSlot(slot.startMillis()).history.addPublication(marketMillis, slot.tranches()));
        } else if (operation instanceof Operation.NewLimit limit) {
            getTree(limit.marketId()).limitChanges.add(limit);
        } else if (operation instanceof Operation.SetMargin margin) {
            getTree(margin.marketId()).hasMarginChange |= !unopenedMarketIds.contains(margin.marketId());
        } else if (operation instanceof Operation.SetBaseLoad baseLoad) {
            getBaseLoads(baseLoad.marketId())
                    .addUpdate(baseLoad.loads(), marketMillis, unopenedMarketIds.contains(baseLoad.marketId()));
        }
    }

    private BaseLoadHistory getBaseLoads(String marketId) {
        return baseLoadsByMarketId.computeIfAbsent(marketId, id -> new BaseLoadHistory());
    }

    /** Must follow each tick of the shard. */
    public void acceptTick(ShardQueries queries) {
        if (propagationLog.countTick()) {
            List<MarketOverview> markets = queries.listMarkets();
            propagationLog.addSample(queries.getMarketMillis(), markets);
            operatorFundsRent |= queries.getParameters().get(Parameter.MAX_CURVE_RENT) > 0
                    && markets.stream().anyMatch(market -> market.changeStatus().overload() != null);
        }
    }

    /** Receives the ids from the root to a market of the shard. The shard also reports the rent of that market's ancestors. */
    public void addPath(List<String> pathIds) {
        Tree tree = treesByRootId.computeIfAbsent(pathIds.get(0), id -> new Tree());
        tree.marketIds.addAll(pathIds);
        pathIds.forEach(marketId -> treesByMarketId.put(marketId, tree));
    }

    private Tree getTree(String marketId) {
        return treesByMarketId.computeIfAbsent(marketId, id -> new Tree());
    }

    public void accept(DeviceEvent event) {
        // Relief fills only queued orders.
        if (event.getType() == EventType.FILLED) {
            tradePostings.stream()
                    .filter(posting -> RentPayments.computeRent(posting) != 0 && hasEnergyOf(event, posting))
                    .forEach(posting -> addRelief(posting, event.getTimeMillis()));
        } else if (event.getType() == EventType.CURTAILED) {
            tradePostings.forEach(this::addCurtailment);
        }
        tradePostings.clear();
        for (int index = 0; index < event.getChangeCount(); index++) {
            addImport(
                    event.getFeederId(),
                    event.getChangeStartMillis(index),
                    event.getChangeEnergyWh(index),
                    event.getTimeMillis(),
                    event.getChangeKind(index));
        }
    }

    private boolean hasEnergyOf(DeviceEvent event, Posting posting) {
        long energyWh = 0;
        for (int index = 0; index < event.getChangeCount(); index++) {
            if (event.getChangeStartMillis(index) / slotMillis == posting.slotStartMillis() / slotMillis) {
                energyWh += Math.abs(event.getChangeEnergyWh(index));
            }
        }
        return energyWh >= Math.abs(posting.energyWh());
    }

    void addImport(String feederId, long startMillis, long importWh, long tradeMillis, FillKind kind) {
        getTree(feederId)
                .getSlot(startMillis - startMillis % slotMillis)
                .history
                .addTrade(tradeMillis, importWh, kind == FillKind.CURTAILMENT);
    }

    /** Must precede the event of the posting. */
    public void accept(Posting posting) {
        if (posting.energyWh() != 0 || posting.deviceAmount() != 0 || RentPayments.computeRent(posting) != 0) {
            tradePostings.add(posting);
        }
    }

    void addCurtailment(Posting posting) {
        Slot slot = getTree(posting.feederId()).getSlot(posting.slotStartMillis());
        slot.curtailmentCost =
                slot.curtailmentCost.add(BigInteger.valueOf(posting.supplyAmount() + posting.supplySpread()));
        if (posting.energyWh() == 0 && posting.deviceAmount() == 0) {
            slot.reversedSpread = slot.reversedSpread.add(BigInteger.valueOf(Math.max(0, -posting.supplySpread())));
        }
    }

    void addRelief(Posting posting, long marketMillis) {
        getTree(posting.feederId())
                .getSlot(posting.slotStartMillis())
                .rentPayments
                .addPosting(posting, marketMillis);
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

    /** Receives a slot that a market closed before it could balance the slices below it. */
    public void acceptUnbalancedSlot(String marketId, long slotStartMillis) {
        getTree(marketId).getSlot(slotStartMillis).unbalanced = true;
    }

    public void addAll(SupplyAudit other) {
        other.treesByRootId.forEach((rootId, otherTree) -> {
            slotMillis = other.slotMillis;
            Tree tree = treesByRootId.computeIfAbsent(rootId, id -> new Tree());
            tree.marketIds.addAll(otherTree.marketIds);
            tree.limitChanges.addAll(otherTree.limitChanges);
            tree.hasMarginChange |= otherTree.hasMarginChange;
            otherTree.slots.forEach(
                    (startMillis, slot) -> tree.getSlot(startMillis).add(slot));
        });
        other.baseLoadsByMarketId.forEach(
                (marketId, history) -> getBaseLoads(marketId).addAll(history));
        propagationLogs.addAll(other.propagationLogs);
        operatorFundsRent |= other.operatorFundsRent;
    }

    /**
     * Checks the slots that were first traded after {@code fromMillis}, and returns their number. In a slot that is unbalanced
     * or still open, only a payment by the devices below the cost counts.
     */
    public int check(long fromMillis, Violations violations) {
        propagationLogs.removeIf(PropagationLog::isEmpty);
        int slotCount = 0;
        for (Map.Entry<String, Tree> entry : treesByRootId.entrySet()) {
            List<Comparison> comparisons = compareSlots(entry.getValue(), fromMillis);
            checkSupplier(entry.getKey(), comparisons, violations);
            comparisons.forEach(comparison -> checkDevices(entry.getKey(), entry.getValue(), comparison, violations));
            slotCount += comparisons.size();
        }
        return slotCount;
    }

    /**
     * @param spread see {@link Slot#computeSpread}
     * @param rounding the most by which the markets' whole Wh can change an amount
     */
    private record Comparison(long startMillis, Slot slot, CostRange cost, BigInteger spread, BigInteger rounding) {
        /** Returns the cost in the range that is closest to the supplier's payment. */
        BigInteger getClosestCost() {
            return slot.money.paidToSupply().max(cost.lowest()).min(cost.highest());
        }

        BigInteger computeDeviation() {
            BigInteger underpayment = getClosestCost().subtract(slot.money.paidToSupply());
            BigInteger deviation = slot.unbalanced
                    ? underpayment
                            .subtract(spread)
                            .add(slot.rentPayments.sumNegativeSpreads(slot.history.computePriceRange()))
                    : underpayment.abs();
            return deviation.subtract(rounding).max(BigInteger.ZERO);
        }
    }

    private List<Comparison> compareSlots(Tree tree, long fromMillis) {
        NavigableMap<Long, List<Long>> slotStartsByPeriod = tree.slots
                .keySet()
                .longStream()
                .boxed()
                .filter(startMillis -> tree.getSlot(startMillis).history.isTradedOnlyAfter(fromMillis))
                .sorted()
                .collect(Collectors.groupingBy(
                        startMillis -> startMillis - startMillis % BaseLoad.PERIOD_MILLIS,
                        TreeMap::new,
                        Collectors.toList()));
        Map<Long, List<BaseLoadChange>> changesByPeriod =
                listBaseLoadChanges(tree, slotStartsByPeriod.navigableKeySet());
        List<Comparison> comparisons = new ArrayList<>();
        slotStartsByPeriod.forEach((periodMillis, slotStarts) -> {
            for (long startMillis : slotStarts) {
                Slot slot = tree.getSlot(startMillis);
                Costs costs = slot.history.computeCosts(
                        changesByPeriod.getOrDefault(periodMillis, List.of()), this::findTransition, slotMillis / 1000);
                // Each market rounds its part of every tranche edge to a whole Wh.
                BigInteger rounding = BigInteger.valueOf(tree.marketIds.size() * slot.history.computePriceRange());
                comparisons.add(new Comparison(
                        startMillis, slot, costs.total(), slot.computeSpread(costs.curtailments()), rounding));
            }
        });
        return comparisons;
    }

    private Map<Long, List<BaseLoadChange>> listBaseLoadChanges(Tree tree, NavigableSet<Long> periodsMillis) {
        Map<Long, List<BaseLoadChange>> changesByPeriod = new HashMap<>();
        Map<Long, Transition> transitionsByMillis = new HashMap<>();
        for (String marketId : tree.marketIds) {
            getBaseLoads(marketId)
                    .forEachChange(
                            periodsMillis,
                            (periodMillis, changeMillis, deltaWatts) -> changesByPeriod
                                    .computeIfAbsent(periodMillis, key -> new ArrayList<>())
                                    .add(new BaseLoadChange(
                                            transitionsByMillis.computeIfAbsent(changeMillis, this::findTransition),
                                            deltaWatts)));
        }
        return changesByPeriod;
    }

    /** A change goes up to the root and then down to every feeder, and each way needs all shards to be synchronized. */
    private Transition findTransition(long changeMillis) {
        if (changeMillis == BaseLoadHistory.SETUP_MILLIS) {
            return new Transition(changeMillis, changeMillis);
        }
        return new Transition(
                propagationLogs.stream()
                        .mapToLong(log -> log.findEarlierMillis(changeMillis))
                        .reduce(changeMillis, Math::min),
                Math.max(
                        changeMillis + PROPAGATION_MILLIS,
                        findSynchronizedMillis(findSynchronizedMillis(changeMillis))));
    }

    private long findSynchronizedMillis(long millis) {
        return propagationLogs.stream()
                .mapToLong(log -> log.findSynchronizedMillis(millis))
                .reduce(millis, Math::max);
    }

    private static void checkSupplier(String rootId, List<Comparison> comparisons, Violations violations) {
        BigInteger cost =
                comparisons.stream().map(slot -> slot.getClosestCost().abs()).reduce(BigInteger.ZERO, BigInteger::add);
        BigInteger deviation =
                comparisons.stream().map(Comparison::computeDeviation).reduce(BigInteger.ZERO, BigInteger::add);
        if (deviation.multiply(COST_PER_ALLOWED_DEVIATION).compareTo(cost) > 0) {
            Comparison worst = Collections.max(comparisons, Comparator.comparing(Comparison::computeDeviation));
            violations.add(
                    Check.SUPPLY_COST,
                    "payments to the supplier of '" + rootId + "' deviate by " + formatPounds(deviation)
                            + " from a merit-order cost of " + formatPounds(cost) + "; slot "
                            + Instant.ofEpochMilli(worst.startMillis) + " paid "
                            + formatPounds(worst.slot.money.paidToSupply()) + " for a cost of "
                            + formatPounds(worst.getClosestCost()));
        }
    }

    /** Releases and curtailments count at their value, so that neither a release margin nor a refund hides a deficit. */
    private void checkDevices(String rootId, Tree tree, Comparison comparison, Violations violations) {
        Money money = comparison.slot.money;
        BigInteger rent = money.computeNetworkRent();
        BigInteger paid =
                money.paidToSupply().add(comparison.spread).add(operatorFundsRent ? rent.max(BigInteger.ZERO) : rent);
        if (paid.add(comparison.rounding).compareTo(comparison.cost.lowest()) >= 0) {
            return;
        }
        BigInteger tolerance = comparison.rounding.add(comparison.slot.rentPayments.computeUnfundedLimit(
                comparison.startMillis,
                comparison.startMillis + slotMillis,
                comparison.slot.history.computePriceRange(),
                hasCapacityChange(tree, comparison.startMillis),
                propagationLogs));
        if (paid.add(tolerance).compareTo(comparison.cost.lowest()) < 0) {
            violations.add(
                    Check.DEVICE_PAYMENTS,
                    "in slot " + Instant.ofEpochMilli(comparison.startMillis) + ", the devices below '" + rootId
                            + "' paid " + formatPounds(paid) + ", including a network rent of " + formatPounds(rent)
                            + ", for a merit-order cost of at least " + formatPounds(comparison.cost.lowest()));
        }
    }

    private boolean hasCapacityChange(Tree tree, long startMillis) {
        long periodMillis = startMillis - startMillis % BaseLoad.PERIOD_MILLIS;
        return tree.hasMarginChange
                || tree.limitChanges.stream()
                        .anyMatch(limit ->
                                limit.startMillis() < startMillis + slotMillis && limit.endMillis() > startMillis)
                || tree.marketIds.stream().anyMatch(id -> getBaseLoads(id).mayHaveChanged(periodMillis));
    }

    private static String formatPounds(BigInteger amount) {
        return "GBP " + Units.toPounds(amount).setScale(2, RoundingMode.HALF_UP);
    }
}
