package org.gridmarket.core.audit;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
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
import org.gridmarket.core.audit.SlotHistory.Transition;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.market.MeasuredReduction;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.order.DeviceEvent;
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

    /** The least market time that a new publication or base load gets to reach the prices of every feeder. */
    private static final long PROPAGATION_MILLIS = 60_000;

    private final Map<String, Tree> treesByRootId = new TreeMap<>();
    private final Map<String, Tree> treesByMarketId = new HashMap<>();
    private final Set<String> unopenedMarketIds = new HashSet<>();
    private final Map<String, BaseLoadHistory> baseLoadsByMarketId = new HashMap<>();

    /** The markets with known ratings, which a market that has arrived from another shard lacks. */
    private final Map<String, NetworkNode> nodesByMarketId = new HashMap<>();

    private final PropagationLog propagationLog = new PropagationLog();
    private final List<PropagationLog> propagationLogs = new ArrayList<>(List.of(propagationLog));

    /** The relief postings since the last event, which gives their time. */
    private final List<Posting> reliefPostings = new ArrayList<>();

    private long lastTickMillis;
    private long slotMillis = MarketParameters.DEFAULTS.getSlotMillis();

    /** Whether curve rent was enabled while a market was overloaded. The operator funds the rent for relieving that. */
    private boolean operatorFundsRent;

    private static final class Tree {
        final Long2ObjectMap<Slot> slots = new Long2ObjectOpenHashMap<>();
        final Set<String> marketIds = new HashSet<>();
        final List<Operation.NewLimit> limitChanges = new ArrayList<>();
        /** The market times at which a market moved. */
        final Set<Long> movesMillis = new HashSet<>();

        final Set<Long> removalsMillis = new HashSet<>();

        final Set<DeviceChange> deviceChanges = new HashSet<>();

        /** The market time of each device's last release that no command of its own has carried. */
        final Map<String, Long> releaseMillisByDeviceId = new HashMap<>();

        /** The starts of the slots that have had a measured reduction. */
        final Set<Long> reducedSlotsMillis = new HashSet<>();

        /** The market time of the first change that may take capacity from all later slots. */
        long openEndedChangeMillis = Long.MAX_VALUE;

        /** The root has corrected the supplier's payment in the slots that start before this time. */
        long finalBeforeMillis = Long.MAX_VALUE;

        Slot getSlot(long startMillis) {
            return slots.computeIfAbsent(startMillis, key -> new Slot());
        }
    }

    private record DeviceChange(String deviceId, long marketMillis) {}

    private static final class Slot {
        final SlotHistory history = new SlotHistory();
        final RentPayments rentPayments = new RentPayments();
        Money money = Money.ZERO;

        void add(Slot other) {
            history.addAll(other.history);
            rentPayments.addAll(other.rentPayments);
            money = money.plus(other.money);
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
            nodesByMarketId.putIfAbsent(market.marketId(), market.node());
        } else if (operation instanceof Operation.OpenMarket market) {
            unopenedMarketIds.remove(market.marketId());
        } else if (operation instanceof Operation.AddChild child) {
            getBaseLoads(child.childId()).markJoined();
        } else if (operation instanceof Operation.ConfirmChildren confirmation) {
            confirmation.childIds().forEach(childId -> getBaseLoads(childId).markJoined());
        } else if (operation instanceof Operation.PublishSupply supply) {
            Tree tree = getTree(supply.marketId());
            supply.slots()
                    .forEach(slot ->
                            tree.getSlot(slot.startMillis()).history.addPublication(marketMillis, slot.tranches()));
        } else if (operation instanceof Operation.NewLimit limit) {
            getTree(limit.marketId()).limitChanges.add(limit);
        } else if (operation instanceof Operation.SetMargin margin) {
            if (!unopenedMarketIds.contains(margin.marketId())) {
                addOpenEndedChange(margin.marketId(), marketMillis);
            }
        } else if (operation instanceof Operation.NetworkChange change) {
            if (!(change instanceof Operation.SetRating rating) || applyRating(rating)) {
                propagationLog.addCapacityChange();
                addOpenEndedChange(change.marketId(), marketMillis);
            }
            if (change instanceof Operation.RetireMarket) {
                getTree(change.marketId()).removalsMillis.add(marketMillis);
                getBaseLoads(change.marketId()).addRetirement(marketMillis);
            }
        } else if (operation instanceof Operation.RemoveDevices removal) {
            getTree(removal.marketId()).removalsMillis.add(marketMillis);
        } else if (operation instanceof Operation.ChangeDevice change) {
            getTree(change.marketId()).deviceChanges.add(new DeviceChange(change.deviceId(), marketMillis));
        } else if (operation instanceof Operation.SetBaseLoad baseLoad) {
            getBaseLoads(baseLoad.marketId())
                    .addUpdate(baseLoad.loads(), marketMillis, unopenedMarketIds.contains(baseLoad.marketId()));
        }
    }

    private void addOpenEndedChange(String marketId, long marketMillis) {
        Tree tree = getTree(marketId);
        tree.openEndedChangeMillis = Math.min(tree.openEndedChangeMillis, marketMillis);
    }

    /** Returns whether {@code rating} may be lower than the previous one. */
    private boolean applyRating(Operation.SetRating rating) {
        NetworkNode node = nodesByMarketId.get(rating.marketId());
        if (node == null) {
            return true;
        }
        boolean isLower = false;
        for (Direction direction : Direction.BOTH) {
            if (rating.getWatts(direction) != ScheduledLimit.UNCHANGED) {
                isLower |= rating.getWatts(direction) < node.getRatingWatts(direction);
                node = node.withRating(direction, rating.getWatts(direction));
            }
        }
        nodesByMarketId.put(rating.marketId(), node);
        return isLower;
    }

    /** Receives each change from the shard's {@link ReductionLog}. */
    public void acceptReduction(MeasuredReduction reduction) {
        if (!reduction.isZero()) {
            propagationLog.addCapacityChange();
            for (long millis = reduction.startMillis(); millis < reduction.endMillis(); millis += slotMillis) {
                getTree(reduction.marketId()).reducedSlotsMillis.add(millis);
            }
        }
    }

    private BaseLoadHistory getBaseLoads(String marketId) {
        return baseLoadsByMarketId.computeIfAbsent(marketId, id -> new BaseLoadHistory());
    }

    /** Must follow each tick of the shard. */
    public void acceptTick(ShardQueries queries) {
        lastTickMillis = queries.getMarketMillis();
        if (propagationLog.countTick()) {
            List<MarketOverview> markets = queries.listMarkets();
            propagationLog.addSample(queries.getMarketMillis(), markets);
            operatorFundsRent |= queries.getParameters().get(Parameter.MAX_CURVE_RENT) > 0
                    && markets.stream().anyMatch(market -> market.changeStatus().overload() != null);
        }
    }

    /** Receives the ids from the root to a market that has moved to the shard. */
    public void acceptMove(List<String> pathIds) {
        addPath(pathIds);
        nodesByMarketId.remove(pathIds.get(pathIds.size() - 1));
        getTree(pathIds.get(0)).movesMillis.add(lastTickMillis);
    }

    /** Receives the shard's state at the end of its log, if not every slot is final then. */
    public void acceptLastState(ShardQueries queries) {
        for (NetworkNode node : queries.listOpenNodes()) {
            if (node.parentId() == null) {
                setFinalBefore(
                        node.id(), requireNonNull(queries.findMarket(node.id())).finalBeforeMillis());
            }
        }
    }

    void setFinalBefore(String rootId, long millis) {
        treesByRootId.computeIfAbsent(rootId, id -> new Tree()).finalBeforeMillis = millis;
    }

    /** Receives the ids from the root to a market of the shard. The shard also reports the rent of that market's ancestors. */
    void addPath(List<String> pathIds) {
        Tree tree = treesByRootId.computeIfAbsent(pathIds.get(0), id -> new Tree());
        tree.marketIds.addAll(pathIds);
        pathIds.forEach(marketId -> treesByMarketId.put(marketId, tree));
    }

    private Tree getTree(String marketId) {
        return treesByMarketId.computeIfAbsent(marketId, id -> new Tree());
    }

    public void accept(DeviceEvent event) {
        reliefPostings.forEach(posting -> addRelief(posting, event.getTimeMillis()));
        reliefPostings.clear();
        for (int index = 0; index < event.getChangeCount(); index++) {
            if (event.getChangeKind(index) == FillKind.RELEASE
                    && event.getCommand() == null
                    && (event.getChangePowerWatts(index) != 0 || event.getChangeAmount(index) > 0)) {
                addRelease(event.getFeederId(), event.getDeviceId(), event.getTimeMillis());
            }
            addImport(
                    event.getFeederId(),
                    event.getChangeStartMillis(index),
                    event.getChangeEnergyWh(index),
                    event.getTimeMillis());
        }
    }

    void addRelease(String feederId, String deviceId, long marketMillis) {
        getTree(feederId).releaseMillisByDeviceId.merge(deviceId, marketMillis, Math::max);
    }

    void addImport(String feederId, long startMillis, long importWh, long tradeMillis) {
        getTree(feederId)
                .getSlot(startMillis - startMillis % slotMillis)
                .history
                .addTrade(tradeMillis, importWh);
    }

    /** Must precede the event of the posting. */
    public void accept(Posting posting) {
        if (posting.relief()) {
            reliefPostings.add(posting);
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

    public void addAll(SupplyAudit other) {
        other.treesByRootId.forEach((rootId, otherTree) -> {
            slotMillis = other.slotMillis;
            Tree tree = treesByRootId.computeIfAbsent(rootId, id -> new Tree());
            tree.marketIds.addAll(otherTree.marketIds);
            tree.limitChanges.addAll(otherTree.limitChanges);
            tree.movesMillis.addAll(otherTree.movesMillis);
            tree.removalsMillis.addAll(otherTree.removalsMillis);
            tree.finalBeforeMillis = Math.min(tree.finalBeforeMillis, otherTree.finalBeforeMillis);
            tree.deviceChanges.addAll(otherTree.deviceChanges);
            otherTree.releaseMillisByDeviceId.forEach(
                    (deviceId, millis) -> tree.releaseMillisByDeviceId.merge(deviceId, millis, Math::max));
            tree.reducedSlotsMillis.addAll(otherTree.reducedSlotsMillis);
            tree.openEndedChangeMillis = Math.min(tree.openEndedChangeMillis, otherTree.openEndedChangeMillis);
            otherTree.slots.forEach(
                    (startMillis, slot) -> tree.getSlot(startMillis).add(slot));
        });
        other.baseLoadsByMarketId.forEach(
                (marketId, history) -> getBaseLoads(marketId).addAll(history));
        propagationLogs.addAll(other.propagationLogs);
        operatorFundsRent |= other.operatorFundsRent;
    }

    /** Returns the unfunded premium of all accepted settlement rows. */
    public BigInteger sumUnfundedPremium() {
        return treesByRootId.values().stream()
                .flatMap(tree -> tree.slots.values().stream())
                .map(slot -> slot.money.unfundedPremium())
                .reduce(BigInteger.ZERO, BigInteger::add);
    }

    /** Checks the slots that were first traded after {@code fromMillis}, and returns their number. */
    public int check(long fromMillis, Violations violations) {
        propagationLogs.removeIf(PropagationLog::isEmpty);
        int slotCount = 0;
        for (Map.Entry<String, Tree> entry : treesByRootId.entrySet()) {
            List<Comparison> comparisons = compareSlots(entry.getValue(), fromMillis);
            for (Comparison comparison : comparisons) {
                if (comparison.startMillis < entry.getValue().finalBeforeMillis) {
                    checkSupplier(entry.getKey(), comparison, violations);
                }
                checkDevices(entry.getKey(), entry.getValue(), comparison, violations);
            }
            slotCount += comparisons.size();
        }
        return slotCount;
    }

    /**
     * @param cost one amount, unless a trade may have been on either side of a change
     * @param unbalancedWh the energy that may have traded before a round had balanced the shards after a change
     */
    private record Comparison(long startMillis, Slot slot, CostRange cost, long unbalancedWh) {}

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
        List<Transition> moves =
                tree.movesMillis.stream().map(this::findTransition).toList();
        List<Comparison> comparisons = new ArrayList<>();
        slotStartsByPeriod.forEach((periodMillis, slotStarts) -> {
            for (long startMillis : slotStarts) {
                Slot slot = tree.getSlot(startMillis);
                List<BaseLoadChange> changes = changesByPeriod.getOrDefault(periodMillis, List.of());
                comparisons.add(new Comparison(
                        startMillis,
                        slot,
                        slot.history.computeCost(changes, this::findTransition, slotMillis / 1000),
                        slot.history.sumWhInTransitions(changes, moves, this::findTransition)));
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

    private static void checkSupplier(String rootId, Comparison comparison, Violations violations) {
        BigInteger paid = comparison.slot.money.paidToSupply();
        BigInteger closestCost = paid.max(comparison.cost.lowest()).min(comparison.cost.highest());
        if (!paid.equals(closestCost)) {
            violations.add(
                    Check.SUPPLY_COST,
                    "in slot " + Instant.ofEpochMilli(comparison.startMillis) + ", the supplier of '" + rootId
                            + "' received " + formatPounds(paid) + " for a merit-order cost of "
                            + formatPounds(closestCost));
        }
    }

    /** Releases and curtailments count at their value, so that neither a release margin nor a refund hides a deficit. */
    private void checkDevices(String rootId, Tree tree, Comparison comparison, Violations violations) {
        Money money = comparison.slot.money;
        BigInteger rent = money.computeNetworkRent();
        BigInteger paid = money.paidToSupply()
                .add(money.supplySpread())
                .add(operatorFundsRent ? rent.max(BigInteger.ZERO) : rent);
        if (paid.compareTo(comparison.cost.lowest()) >= 0) {
            return;
        }
        long priceRange = comparison.slot.history.computePriceRange();
        // The two sides of a crossing can differ by a Wh, which has the crossing's price.
        BigInteger tolerance = BigInteger.valueOf(comparison.unbalancedWh + tree.marketIds.size())
                .multiply(BigInteger.valueOf(priceRange))
                .add(comparison.slot.rentPayments.computeUnfundedLimit(
                        comparison.startMillis,
                        comparison.startMillis + slotMillis,
                        priceRange,
                        hasCapacityChange(tree, comparison.startMillis),
                        listRemovals(tree),
                        propagationLogs));
        if (paid.add(tolerance).compareTo(comparison.cost.lowest()) < 0) {
            violations.add(
                    Check.DEVICE_PAYMENTS,
                    "in slot " + Instant.ofEpochMilli(comparison.startMillis) + ", the devices below '" + rootId
                            + "' paid " + formatPounds(paid) + ", including a network rent of " + formatPounds(rent)
                            + ", for a merit-order cost of at least " + formatPounds(comparison.cost.lowest()));
        }
    }

    /** A change of a device takes capacity like a removal only if a release follows it. */
    private List<Transition> listRemovals(Tree tree) {
        return Stream.concat(
                        tree.removalsMillis.stream().map(this::findTransition),
                        tree.deviceChanges.stream()
                                .filter(change -> tree.releaseMillisByDeviceId.getOrDefault(change.deviceId, -1L)
                                        >= findTransition(change.marketMillis).startMillis())
                                .map(change -> findTransition(change.marketMillis)))
                .toList();
    }

    private boolean hasCapacityChange(Tree tree, long startMillis) {
        long periodMillis = startMillis - startMillis % BaseLoad.PERIOD_MILLIS;
        return tree.openEndedChangeMillis < startMillis + slotMillis
                || tree.reducedSlotsMillis.contains(startMillis)
                || tree.limitChanges.stream()
                        .anyMatch(limit ->
                                limit.startMillis() < startMillis + slotMillis && limit.endMillis() > startMillis)
                || tree.marketIds.stream().anyMatch(id -> getBaseLoads(id).mayHaveChanged(periodMillis));
    }

    private static String formatPounds(BigInteger amount) {
        return "GBP " + Units.toPounds(amount).stripTrailingZeros().toPlainString();
    }
}
