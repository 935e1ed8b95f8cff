package org.gridmarket.core.mixed;

import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestShard;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.Paces;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.simulation.FaultInjector;
import org.gridmarket.core.simulation.FaultInjector.Fault;
import org.gridmarket.core.simulation.RandomChoices;
import org.gridmarket.core.time.TickPace;
import org.gridmarket.core.view.MarketDetail;

/**
 * One seed. Each phase sends random input under faults, heals the network, and then makes single changes to the idle network.
 * At the end the clock passes every gate, and every slot is settled.
 */
final class MixedSimulation {
    private static final int PHASE_COUNT = 2;
    private static final int SINGLE_CHANGE_COUNT = 5;

    /** The time without events after which a network that passes the checks counts as idle. */
    private static final int IDLE_SECONDS = 4;

    /** The time without events after which a failing check is a violation. */
    private static final int STALL_TIMEOUT_SECONDS = 60;

    private static final int TERMINATION_TIMEOUT_SECONDS = 300;

    /**
     * Opposite trades that fit only together advance by the headroom of both directions, which may be a few watts.
     * Nothing undoes them, so they end, but too late for a test.
     */
    private static final class SlowTradesException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final RandomChoices random;

    /** A sequence of its own, so that a seed without recoveries has the same other inputs. */
    private final RandomChoices recoveryRandom;

    /** Likewise, for changes of the network. */
    private final RandomChoices networkRandom;

    /** Likewise, for changes of devices. */
    private final RandomChoices deviceRandom;

    private final RandomChoices measurementRandom;
    private final RandomChoices paceRandom;
    private final RandomChoices unevenLoadRandom;
    private final Set<Feature> features = EnumSet.noneOf(Feature.class);
    private final GridLedger ledger = new GridLedger();
    private final Findings findings;
    private MixedWorkload workload;
    private TestGrid grid;
    private CheckedGrid checkedGrid;
    private RecoveryInjector recoveries;
    private NetworkInjector networkChanges;
    private SwitchInjector switches;
    private int readEventCount;

    MixedSimulation(long seed, Set<Feature> disabledFeatures, boolean tracing) {
        this(seed, Set.of(), disabledFeatures, tracing);
    }

    MixedSimulation(long seed, Set<Feature> enabledFeatures, Set<Feature> disabledFeatures, boolean tracing) {
        random = new RandomChoices(seed);
        findings = new Findings(tracing);
        recoveryRandom = new RandomChoices(-seed);
        measurementRandom = new RandomChoices(Hashing.combine(0, seed));
        networkRandom = new RandomChoices(Long.MIN_VALUE + seed);
        paceRandom = new RandomChoices(Hashing.combine(1, seed));
        unevenLoadRandom = new RandomChoices(Hashing.combine(2, seed));
        deviceRandom = new RandomChoices(~seed << 20);
        Stream.of(Feature.values())
                .filter(feature -> selectRandom(feature).drawChance(feature.percent))
                .forEach(features::add);
        features.addAll(enabledFeatures);
        features.removeAll(disabledFeatures);
    }

    private RandomChoices selectRandom(Feature feature) {
        return switch (feature) {
            case RECOVERIES -> recoveryRandom;
            case MEASUREMENTS -> measurementRandom;
            case NETWORK_CHANGES, SWITCHES -> networkRandom;
            case DEVICE_CHANGES -> deviceRandom;
            case BUSY_SHARDS -> paceRandom;
            case UNEVEN_LOAD -> unevenLoadRandom;
            default -> random;
        };
    }

    /** A violation of the grid's own invariants, or an exception of the engine, ends the run. */
    Findings runPhases() {
        try {
            openGrid();
            runTrading();
            settleSlots();
        } catch (AssertionError violation) {
            String kind = violation.getMessage().split(":", 2)[0];
            addFailure(kind.matches("[A-Z_]+") ? kind : "ASSERTION", violation);
        } catch (RuntimeException exception) {
            addFailure("EXCEPTION", exception);
        }
        return findings;
    }

    private void runTrading() {
        try {
            for (int phase = 0; phase < PHASE_COUNT; phase++) {
                runFaults();
                for (int index = 0; index < SINGLE_CHANGE_COUNT; index++) {
                    runSingleChange();
                }
            }
            closeSlots();
        } catch (SlowTradesException exception) {
            findings.addCount("seeds shortened by slow trades");
            grid.advanceClocks(Slots.END_MILLIS - grid.getMarketMillis(), 0);
            awaitIdleNetwork();
        }
    }

    private void addFailure(String kind, Throwable failure) {
        // The JVM omits the stack trace of a frequent exception.
        findings.addViolation(
                kind,
                failure + " at " + Stream.of(failure.getStackTrace()).limit(1).toList());
        findings.trace(() -> List.of(failure.getStackTrace()).toString());
        traceState();
    }

    private void openGrid() {
        workload = new MixedWorkload(random, features, ledger);
        grid = workload.buildGrid();
        findings.setClock(
                () -> "%.2fs @%s".formatted(ledger.realMillis / 1000.0, Slots.formatTime(grid.getMarketMillis())));
        findings.trace(() -> grid.getShards().size() + " shards, " + features);
        for (NodeLedger node : ledger.nodes) {
            findings.trace(() -> "%s on shard %d: ratings %d/%d W, own base load %d W"
                    .formatted(
                            node.path,
                            grid.getShards().indexOf(grid.getShard(node.id)),
                            node.getRatingWatts(Direction.IMPORT),
                            node.getRatingWatts(Direction.EXPORT),
                            node.getSettings().baseWatts().get(0)));
        }
        ledger.devicesById.values().forEach(device -> findings.trace(device::toString));
        findings.addCount(
                grid.getShards().size() == 1
                        ? "seeds on one shard"
                        : grid.getShards().size() == ledger.nodes.size()
                                ? "seeds with a shard per market"
                                : "other seeds");
        checkedGrid = new CheckedGrid(
                grid, ledger, findings, features.contains(Feature.RELIEF) ? MixedWorkload.MAX_PREMIUM : 0);
        recoveries = new RecoveryInjector(recoveryRandom, grid, ledger, findings);
        switches = new SwitchInjector(networkRandom, grid, ledger, findings);
        networkChanges = new NetworkInjector(networkRandom, grid, workload, ledger, findings);
        for (int slot = 0; slot < Slots.COUNT; slot++) {
            checkedGrid.publishSupply(slot, workload.drawTranches(slot), /* isIdle= */ true);
        }
        grid.advanceClocks(workload.drawStartMillis() - grid.getMarketMillis(), 0);
        awaitIdleNetwork();
    }

    // Random input under faults

    private void runFaults() {
        findings.trace(() -> "FAULTS BEGIN");
        if (features.contains(Feature.BUSY_SHARDS)) {
            Paces.setMinLevel(grid, paceRandom.chooseElement(List.of(TickPace.Level.BUSY, TickPace.Level.SATURATED)));
        }
        FaultInjector injector = new FaultInjector(random, grid);
        List<Fault> faults = listFaults();
        if (features.contains(Feature.MESSAGE_FAULTS)) {
            grid.getNetwork().setPolicy(injector);
        }
        ledger.mayStallGrants = features.contains(Feature.RECOVERIES)
                || (features.contains(Feature.MESSAGE_FAULTS)
                        && grid.getShards().size() > 1);
        readEventCount = grid.getEvents().size();
        int oldMoveCount = grid.getMoveCount();
        int maxGapMillis = random.chooseInt(100, 600, 600, 1500);
        for (int count = random.drawInt(15, 70); count > 0; count--) {
            int percentile = random.drawInt(0, 99);
            if (percentile < 65) {
                submitCommand();
            } else if (percentile < 88) {
                applyOperation();
                if (features.contains(Feature.DEVICE_CHANGES) && deviceRandom.drawChance(60)) {
                    new DeviceChanger(deviceRandom, grid, ledger, findings).changeDevice();
                }
                recoveries.discardSnapshots();
            } else if (percentile < 98) {
                String description = injector.injectFault(faults);
                findings.trace(() -> description);
                recoveries.discardSnapshots();
            } else if (features.contains(Feature.TIME_JUMPS)) {
                jumpMarketClock();
            }
            if (features.contains(Feature.NETWORK_CHANGES) && networkChanges.runStep()) {
                recoveries.discardSnapshots();
            }
            if (features.contains(Feature.SWITCHES) && switches.runStep()) {
                recoveries.discardSnapshots();
            }
            if (features.contains(Feature.MEASUREMENTS) && measurementRandom.drawChance(15)) {
                new MeasurementInjector(measurementRandom, grid, checkedGrid, ledger, findings)
                        .reportMeasurement(features.contains(Feature.FORECASTS));
                recoveries.discardSnapshots();
            }
            if (features.contains(Feature.RECOVERIES)) {
                recoveries.runStep();
            }
            if (features.contains(Feature.UNEVEN_LOAD)) {
                changeLoadLevels();
            }
            runUnevenTicks(random.drawInt(0, maxGapMillis));
        }
        findings.trace(() -> "FAULTS END");
        if (grid.getMoveCount() > oldMoveCount) {
            findings.addCount("phases with a completed move");
        }
        recoveries.discardSnapshots();
        recoveries.confirmRecoveries();
        injector.healFaults();
        switches.finishSwitch(() -> runUnevenTicks(MarketShard.TICK_MILLIS));
        // Market time now stands still. Inside a second, a trimmed fill would keep its headroom for ever.
        grid.advanceClocks(checkedGrid.getNowMillis() - grid.getMarketMillis(), 0);
        awaitIdleNetwork();
        ledger.mayStallGrants = false;
    }

    private List<Fault> listFaults() {
        return Stream.of(Fault.values())
                .filter(fault -> features.contains(
                        switch (fault) {
                            case ONE_WAY_PARTITION, PARTITION -> Feature.MESSAGE_FAULTS;
                            case CLOCK_SKEW -> Feature.CLOCK_SKEW;
                            case LEADER_CHANGE, RESTART -> Feature.RESTARTS;
                            case MOVE -> Feature.MOVES;
                        }))
                .toList();
    }

    private void changeLoadLevels() {
        for (TestShard shard : grid.getShards()) {
            if (unevenLoadRandom.drawChance(15)) {
                TickPace.Level level = unevenLoadRandom.chooseElement(List.of(TickPace.Level.values()));
                findings.trace(
                        () -> "LOAD " + level + " on shard " + grid.getShards().indexOf(shard));
                Paces.setMinLevel(grid, shard, level);
            }
        }
    }

    /** Advances both clocks. Each shard ticks about every 250 ms, at times of its own. */
    private void runUnevenTicks(int durationMillis) {
        for (int remainingMillis = durationMillis; remainingMillis > 0; ) {
            int elapsedMillis = Math.min(remainingMillis, random.drawInt(50, MarketShard.TICK_MILLIS));
            remainingMillis -= elapsedMillis;
            ledger.realMillis += elapsedMillis;
            grid.advanceClocks(elapsedMillis, elapsedMillis);
            grid.deliverMessages();
            for (TestShard shard : grid.getShards()) {
                if (random.drawInt(1, MarketShard.TICK_MILLIS) <= elapsedMillis) {
                    grid.applyInput(shard, MarketShard::tick);
                } else if (random.drawChance(30)) {
                    grid.applyInput(shard, MarketShard::advancePriceRound);
                }
            }
            withdrawBidsAfterSales();
            if (switches.commitDueTransfer()) {
                recoveries.discardSnapshots();
            }
        }
    }

    /** At times cancels every order that could buy the relief which has just been sold, before its purchase can arrive. */
    private void withdrawBidsAfterSales() {
        while (readEventCount < grid.getEvents().size()) {
            RecordedEvent event = grid.getEvents().get(readEventCount++);
            for (RecordedEvent.Change change : event.changes()) {
                int slot = Slots.toSlot(change.startMillis());
                if (ledger.slots.get(slot).earnsPremium(change) && random.drawChance(25)) {
                    listChangeableOrders().stream()
                            .filter(order -> order.getDirection().getSign() * change.watts() < 0
                                    && order.filledWh < order.terms.energyWh()
                                    && order.countWindowSeconds(slot, 0) > 0)
                            .forEach(checkedGrid::cancelOrder);
                }
            }
        }
    }

    /** Jumps to just before the next gate or the end of the slot, and leaves the last two slots for the later input. */
    private void jumpMarketClock() {
        int slot = Slots.toSlot(grid.getMarketMillis());
        long targetMillis = toSlotMillis(slot + 1) - random.chooseInt(0, Slots.GATE_MILLIS) - random.drawInt(0, 4000);
        if (slot < Slots.COUNT - 2 && targetMillis > grid.getMarketMillis()) {
            grid.advanceClocks(targetMillis - grid.getMarketMillis(), 0);
            findings.trace(() -> "the market clock jumps");
        }
    }

    private List<OrderLedger> listChangeableOrders() {
        return ledger.ordersById.values().stream()
                .filter(order -> ledger.isLive(order) && order.terms.deadlineMillis() > grid.getMarketMillis())
                .toList();
    }

    private void submitCommand() {
        List<OrderLedger> orders = listChangeableOrders();
        long nowMillis = grid.getLatestMarketMillis();
        boolean namesQuote = random.drawChance(8);
        String deviceId = random.chooseElement(List.copyOf(ledger.devicesById.keySet()));
        if (features.containsAll(List.of(Feature.RELIEF, Feature.SELLS))
                && !orders.isEmpty()
                && random.drawChance(20)) {
            OrderLedger bidder = random.chooseElement(orders);
            int slot = Slots.toSlot(Math.max(nowMillis, bidder.terms.deadlineMillis() - 1));
            checkedGrid.placeOrder(deviceId, workload.drawReliefOffer(bidder.getDirection(), slot), false);
            return;
        }
        if (orders.isEmpty() || random.drawChance(62)) {
            checkedGrid.placeOrder(deviceId, workload.drawTerms(workload.drawSide(), nowMillis), namesQuote);
            return;
        }
        OrderLedger order = random.chooseElement(orders);
        if (features.contains(Feature.AMENDMENTS) && random.drawChance(55)) {
            checkedGrid.amendOrder(order, workload.drawTerms(order.terms.side(), nowMillis), namesQuote);
        } else {
            checkedGrid.cancelOrder(order);
        }
    }

    private void applyOperation() {
        NodeLedger node = random.chooseElement(ledger.nodes);
        int slot = workload.drawSlot(grid.getLatestMarketMillis());
        int percentile = random.drawInt(0, 99);
        if (percentile < 55 && hasLimitChanges()) {
            int lastSlot = random.drawChance(70) ? slot : random.drawInt(slot, Slots.COUNT - 1);
            checkedGrid.setLimit(node, workload.drawLimit(node, slot, lastSlot));
        } else if (percentile >= 55 && percentile < 65 && features.contains(Feature.REPUBLICATIONS)) {
            checkedGrid.publishSupply(slot, workload.drawTranches(slot), /* isIdle= */ false);
        } else if (percentile >= 65 && percentile < 80 && features.contains(Feature.REMOVALS)) {
            checkedGrid.toggleEnrolment(random.chooseElement(List.copyOf(ledger.devicesById.values())));
        } else if (percentile >= 80 && percentile < 92 && features.contains(Feature.FORECASTS)) {
            checkedGrid.setBaseLoad(node, slot, workload.drawBaseWatts());
        } else if (percentile >= 92 && features.contains(Feature.MARGINS)) {
            checkedGrid.setMargin(node, random.chooseInt(0, 300, 2000));
        }
    }

    private boolean hasLimitChanges() {
        return features.contains(Feature.DERATINGS) || features.contains(Feature.OUTAGES);
    }

    // The idle network

    private void runSingleChange() {
        int slot = workload.drawSlot(grid.getMarketMillis());
        List<OrderLedger> orders = listChangeableOrders().stream()
                .filter(order ->
                        order.summarizePower(slot, checkedGrid.getNowMillis()).getMax() > 0)
                .toList();
        NodeLedger node =
                random.chooseElement(orders.isEmpty() ? ledger.nodes : random.chooseElement(orders).feeder.path);
        OrderingChecker ordering = new OrderingChecker(ledger, findings, checkedGrid.getNowMillis());
        checkedGrid.setEventListener(ordering::acceptEvent);
        findings.trace(() -> "SINGLE CHANGE");
        int percentile = random.drawInt(0, 99);
        if (percentile < 20 && features.contains(Feature.REPUBLICATIONS)) {
            checkedGrid.publishSupply(slot, workload.drawTranches(slot), /* isIdle= */ true);
            awaitIdleNetwork();
        } else if (percentile < 50 && hasLimitChanges()) {
            NodeLedger.Limit limit = workload.drawLimit(node, slot, slot);
            List<OrderLedger> curtailableOrders = ordering.listCurtailableOrders(node, limit);
            checkedGrid.setLimit(node, limit);
            if (awaitIdleNetwork() && !mayRelyOnImport(slot)) {
                ordering.checkCurtailments(curtailableOrders, slot);
            }
        } else {
            if (percentile < 85 && !orders.isEmpty()) {
                checkedGrid.cancelOrder(random.chooseElement(orders));
            } else {
                checkedGrid.setLimit(
                        node,
                        new NodeLedger.Limit(
                                toSlotMillis(slot),
                                toSlotMillis(slot + 1),
                                node.getRatingWatts(Direction.IMPORT),
                                node.getRatingWatts(Direction.EXPORT)));
            }
            if (awaitIdleNetwork()) {
                ordering.checkLevelOrder(createIdleChecker());
            }
        }
        checkedGrid.setEventListener((event, order) -> {});
    }

    /** Returns whether a sell or base load may rely on the buys of {@code slot}, which changes what a derating must curtail. */
    private boolean mayRelyOnImport(int slot) {
        return ledger.ordersById.values().stream()
                        .anyMatch(order -> order.hasFilled[slot] && order.getDirection() == Direction.EXPORT)
                || ledger.nodes.stream().anyMatch(node -> node.computeLowestCapacityWatts(slot, Direction.EXPORT) < 0);
    }

    private void closeSlots() {
        for (int slot = Slots.toSlot(grid.getMarketMillis()) + 1; slot <= Slots.COUNT; slot++) {
            long gateMillis = toSlotMillis(slot) - (slot < Slots.COUNT ? Slots.GATE_MILLIS - 1000 : 0);
            grid.advanceClocks(Math.max(0, gateMillis - grid.getMarketMillis()), 0);
            findings.trace(() -> "the market clock jumps");
            awaitIdleNetwork();
        }
    }

    private void settleSlots() {
        for (int second = 0; second < STALL_TIMEOUT_SECONDS && !isSettlementFinal(); second++) {
            runSecond();
        }
        findings.require(Check.TERMINATION, isSettlementFinal(), () -> "the last slot is not final at the root");
        checkedGrid.checkFinalSettlement();
        grid.finishAudit();
    }

    private boolean isSettlementFinal() {
        return grid.getMarket(ledger.getRoot().id).finalBeforeMillis() >= Slots.END_MILLIS;
    }

    private void runSecond() {
        for (int tick = 0; tick < 1000 / MarketShard.TICK_MILLIS; tick++) {
            ledger.realMillis += MarketShard.TICK_MILLIS;
            grid.runTicks(1);
        }
    }

    private IdleChecker createIdleChecker() {
        return new IdleChecker(ledger, features, grid.getShards().size(), checkedGrid.getNowMillis());
    }

    /**
     * Ticks until the events have ended and the checks of an idle network hold, or a timeout has passed. Market time stands
     * still, so that the end of a slot resolves nothing. Returns whether all checks have held in every call so far.
     */
    private boolean awaitIdleNetwork() {
        List<IdleChecker.Result> results = new ArrayList<>();
        int quietSeconds = 0;
        int seconds = 0;
        int firstLateEventIndex = 0;
        while (seconds++ < TERMINATION_TIMEOUT_SECONDS && quietSeconds < STALL_TIMEOUT_SECONDS) {
            int oldEventCount = grid.getEvents().size();
            runSecond();
            quietSeconds = grid.getEvents().size() == oldEventCount ? quietSeconds + 1 : 0;
            if (seconds == TERMINATION_TIMEOUT_SECONDS - STALL_TIMEOUT_SECONDS) {
                firstLateEventIndex = oldEventCount;
            }
            if (quietSeconds > 0 && quietSeconds % IDLE_SECONDS == 0) {
                results = createIdleChecker().listResults();
                if (results.stream().allMatch(result -> result.holds() || findings.hasFailed(result.check()))) {
                    break;
                }
            }
        }
        if (quietSeconds < IDLE_SECONDS
                && areSlowTrades(grid.getEvents()
                        .subList(firstLateEventIndex, grid.getEvents().size()))
                && ledger.nodes.stream().noneMatch(NodeLedger::isPending)) {
            throw new SlowTradesException();
        }
        if (quietSeconds < IDLE_SECONDS) {
            RecordedEvent event = grid.getEvents().get(grid.getEvents().size() - 1);
            throw new AssertionError(
                    Check.TERMINATION + ": events continue, such as " + CheckedGrid.formatEvent(event));
        }
        int busySeconds = seconds - quietSeconds;
        findings.addCount(
                busySeconds < 10 ? "idle within 10 s" : busySeconds < 60 ? "idle within 60 s" : "idle after 60 s");
        int oldViolationCount = findings.getViolationsByKind().size();
        results.forEach(result -> findings.require(result.check(), result.holds(), result.description()));
        new LiveOrderChecker(grid, ledger, findings).checkOrders(checkedGrid.getNowMillis());
        checkedGrid.checkIdleSettlement(/* expectsBalancedRent= */ !findings.hasFailed(Check.DERATING));
        if (findings.getViolationsByKind().size() > oldViolationCount) {
            traceState();
        }
        findings.trace(() -> "IDLE");
        return results.stream().noneMatch(result -> findings.hasFailed(result.check()));
    }

    /** Returns whether {@code events} curtail nothing, undo none of each other, and in each slot go both ways. */
    private static boolean areSlowTrades(List<RecordedEvent> events) {
        Map<Integer, Map<String, Boolean>> isImportBySlotAndOrderId = new HashMap<>();
        for (RecordedEvent event : events) {
            for (RecordedEvent.Change change : event.changes()) {
                if (change.isRebate()) {
                    continue;
                }
                Boolean wasImport = isImportBySlotAndOrderId
                        .computeIfAbsent(Slots.toSlot(change.startMillis()), slot -> new HashMap<>())
                        .put(event.orderId(), change.watts() > 0);
                if (change.kind() == FillKind.CURTAILMENT || (wasImport != null && wasImport != change.watts() > 0)) {
                    return false;
                }
            }
        }
        return events.stream().noneMatch(event -> event.changes().isEmpty())
                && isImportBySlotAndOrderId.values().stream()
                        .allMatch(orders -> orders.containsValue(true) && orders.containsValue(false));
    }

    /** Prints the orders, and the markets' own views, which no check reads. */
    private void traceState() {
        ledger.ordersById.values().forEach(order -> findings.trace(() -> "  " + order));
        for (NodeLedger node : ledger.nodes) {
            findings.trace(() -> {
                MarketDetail market = grid.getMarket(node.id);
                StringBuilder text =
                        new StringBuilder("  " + node + " " + market.overview().changeStatus());
                for (MarketDetail.Slot slot : market.slots()) {
                    for (Direction direction : Direction.BOTH) {
                        text.append("\n      slot %s %s %s"
                                .formatted(Slots.formatTime(slot.startMillis()), direction, slot.getFlow(direction)));
                    }
                }
                return text.toString();
            });
        }
    }
}
