package org.gridmarket.core.mixed;

import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestShard;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.CauseKind;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.time.Horizon;
import org.gridmarket.core.view.ChangeStatus;
import org.gridmarket.core.view.Quote;

/** Sends each input to both the grid and the ledger, and checks limits and money after every input of a shard. */
final class CheckedGrid {
    private final TestGrid grid;
    private final GridLedger ledger;
    private final Findings findings;
    private final TradeChecker trades;
    private final MoneyChecker money;
    private BiConsumer<RecordedEvent, OrderLedger> eventListener = (event, order) -> {};
    private int readEventCount;
    private int placementCount;

    CheckedGrid(TestGrid grid, GridLedger ledger, Findings findings, int maxPremium) {
        this.grid = grid;
        this.ledger = ledger;
        this.findings = findings;
        trades = new TradeChecker(ledger, findings);
        money = new MoneyChecker(ledger, findings, grid.getShards().size(), maxPremium);
        ledger.nodes.forEach(node -> node.updateVersions(0, 0));
        while (ledger.slots.size() < Slots.COUNT) {
            ledger.slots.add(new SlotAccounts());
        }
        grid.setInputListener(this::checkInput);
    }

    void setEventListener(BiConsumer<RecordedEvent, OrderLedger> listener) {
        eventListener = listener;
    }

    /** Returns the first whole second that every shard can still trade. */
    long getNowMillis() {
        return roundUpToSecond(Math.max(grid.getMarketMillis(), grid.getLatestMarketMillis()));
    }

    private static long roundUpToSecond(long millis) {
        return (millis + 999) / 1000 * 1000;
    }

    // Commands

    void placeOrder(String deviceId, OrderTerms terms, boolean namesQuote) {
        executeCommand(ledger.devicesById.get(deviceId), Action.PLACE, "o" + ++placementCount, terms, namesQuote);
    }

    void amendOrder(OrderLedger order, OrderTerms terms, boolean namesQuote) {
        executeCommand(order.device, Action.AMEND, order.id, terms, namesQuote);
    }

    void cancelOrder(OrderLedger order) {
        executeCommand(order.device, Action.CANCEL, order.id, null, false);
    }

    private void executeCommand(Device device, Action action, String orderId, OrderTerms terms, boolean namesQuote) {
        Quote quote = namesQuote ? grid.getQuote(device.feederId()) : null;
        Command command = new Command(
                device.id(),
                grid.getDevice(device.id()).nextSequence(),
                action,
                orderId,
                terms,
                namesQuote ? quote.version() : Command.NO_QUOTE);
        findings.trace(() -> "%s %s/%s %s%s"
                .formatted(
                        action,
                        device.id(),
                        orderId,
                        terms == null ? "" : OrderLedger.formatTerms(terms),
                        namesQuote ? " naming " + quote : ""));
        int oldEventCount = grid.getEvents().size();
        grid.execute(command);
        List<RecordedEvent> decisions = grid
                .getEvents()
                .subList(oldEventCount, grid.getEvents().size())
                .stream()
                .filter(event -> command.equals(event.command()))
                .toList();
        findings.require(Check.IMMEDIATE_DECISION, decisions.size() == 1, () -> command + " got " + decisions);
        if (namesQuote) {
            decisions.forEach(decision -> money.checkQuotedPrices(decision, quote));
        }
    }

    // Operations

    void publishSupply(int slot, List<Tranche> tranches, boolean isIdle) {
        findings.trace(() -> "SUPPLY of slot " + slot + " " + tranches);
        ledger.slots.get(slot).beginPeriod(tranches, ledger.getRoot().sumBaseWatts(slot), isIdle);
        ledger.slots.get(slot).publicationMillis = ledger.realMillis;
        grid.publishSupply(
                ledger.getRoot().id, toSlotMillis(slot), toSlotMillis(slot + 1), tranches.toArray(Tranche[]::new));
    }

    void setLimit(NodeLedger node, NodeLedger.Limit limit) {
        findings.trace(() -> "LIMIT of %s in %s: %d/%d W"
                .formatted(
                        node,
                        Slots.formatPeriod(limit.startMillis(), limit.endMillis()),
                        limit.importWatts(),
                        limit.exportWatts()));
        NodeLedger.Settings settings = node.getSettings();
        node.changeKinds.add(CauseKind.LIMIT);
        List<NodeLedger.Limit> newLimits = new ArrayList<>(settings.limits());
        newLimits.add(limit);
        node.requestSettings(new NodeLedger.Settings(newLimits, settings.marginWatts(), settings.baseWatts()));
        for (long millis : node.stepsMillis.subSet(limit.startMillis(), limit.endMillis())) {
            ledger.slots
                    .get(Slots.toSlot(millis))
                    .markDerated(Direction.BOTH.stream()
                            .anyMatch(direction ->
                                    limit.getWatts(direction) < settings.getLimitWatts(millis, direction)));
        }
        grid.apply(new Operation.SetLimit(
                node.id, limit.startMillis(), limit.endMillis(), limit.importWatts(), limit.exportWatts()));
    }

    void setMargin(NodeLedger node, long watts) {
        findings.trace(() -> "MARGIN of " + node + ": " + watts + " W");
        NodeLedger.Settings settings = node.getSettings();
        node.requestSettings(new NodeLedger.Settings(settings.limits(), watts, settings.baseWatts()));
        ledger.slots.forEach(accounts -> accounts.markDerated(watts > settings.marginWatts()));
        node.changeKinds.add(CauseKind.MARGIN);
        grid.apply(new Operation.SetMargin(node.id, watts));
    }

    void setBaseLoad(NodeLedger node, int slot, long watts) {
        if (node.isRetired || (node.isFeeder() && node.isInSwitch)) {
            return;
        }
        findings.trace(() -> "BASE LOAD of " + node + " in slot " + slot + ": " + watts + " W");
        NodeLedger.Settings settings = node.getSettings();
        List<Long> baseWatts = new ArrayList<>(settings.baseWatts());
        baseWatts.set(slot, watts);
        node.requestSettings(new NodeLedger.Settings(settings.limits(), settings.marginWatts(), baseWatts));
        SlotAccounts accounts = ledger.slots.get(slot);
        accounts.markDerated(true);
        accounts.beginPeriod(accounts.getTranches(), ledger.getRoot().sumBaseWatts(slot), /* exact= */ false);
        node.changeKinds.add(CauseKind.BASE_LOAD);
        node.markRevised(slot);
        grid.apply(MixedWorkload.toForecast(node, baseWatts));
    }

    /** Removes a device, or enrols it again. Its earlier orders stay excluded from the checks of progress. */
    void toggleEnrolment(Device device) {
        if (ledger.getNode(device.feederId()).isRetired) {
            return;
        }
        if (ledger.removedDeviceIds.remove(device.id())) {
            findings.trace(() -> "ENROL " + device.id());
            grid.enrolDevice(device);
            return;
        }
        findings.trace(() -> "REMOVE " + device.id());
        for (OrderLedger order : ledger.ordersById.values()) {
            order.isRestricted |= order.device.equals(device);
            for (int slot = 0; order.device.equals(device) && slot < Slots.COUNT; slot++) {
                ledger.slots.get(slot).markDerated(order.hasFilled[slot]);
            }
        }
        grid.apply(new Operation.RemoveDevices(device.feederId(), List.of(device.id())));
        boolean removed = grid.getDevice(device.id()).removed();
        findings.require(Check.IMMEDIATE_DECISION, removed, () -> device.id() + " was not removed");
        if (removed) {
            ledger.removedDeviceIds.add(device.id());
            ledger.ordersById.values().stream()
                    .filter(order -> order.device.equals(device))
                    .forEach(order -> order.expired = true);
        }
    }

    // Checks

    private void checkInput(TestShard shard) {
        List<RecordedEvent> events = List.copyOf(
                grid.getEvents().subList(readEventCount, grid.getEvents().size()));
        readEventCount += events.size();
        for (RecordedEvent event : events) {
            findings.trace(() -> "  " + formatEvent(event));
            findings.addCount("events " + event.type());
            if (event.type() != EventType.REFUSED) {
                OrderLedger order = ledger.applyEvent(
                        event, roundUpToSecond(shard.getEngine().getQueries().getMarketMillis()));
                money.postEvent(event, order);
                eventListener.accept(event, order);
            }
        }
        for (NodeLedger node : ledger.nodes) {
            long[] oldReductionsWatts = node.isMetered ? node.listReductionsWatts() : null;
            node.unconfirmedReductionsWatts = null;
            if (shard.getEngine().getQueries().hasMarket(node.id)) {
                updateReductions(node, shard.getEngine().getQueries());
            }
            // During a move the grid still names the source, which no longer has the market.
            if (node.isPending()
                    && shard.getEngine().getQueries().listMarketIds().contains(node.id)) {
                ChangeStatus status =
                        shard.getEngine().getQueries().getOverview(node.id).changeStatus();
                if (node.updateVersions(status.requestedVersion(), status.effectiveVersion())) {
                    findings.trace(() -> "  " + node + " is effective at " + status);
                    if (node.stepsMillis.headSet(Slots.END_MILLIS).stream()
                            .filter(millis -> millis >= getNowMillis())
                            .anyMatch(node.getSettings()::isOutage)) {
                        findings.addCount("effective outages");
                    }
                    node.unconfirmedReductionsWatts = oldReductionsWatts;
                }
            }
        }
        if (!events.isEmpty()) {
            trades.checkTrades(events, getNowMillis());
            new CurtailmentChecker(ledger, findings).checkLevels(events, getNowMillis());
            if (areAllMarketsHosted()) {
                money.checkSettlement(grid.listSettlement(), /* isIdle= */ false);
            }
        }
        if (ledger.hasRecovery
                && grid.getShards().stream()
                        .anyMatch(other -> !other.getEngine()
                                .getQueries()
                                .getUnconfirmedEpochs()
                                .isEmpty())) {
            ledger.slots.forEach(SlotAccounts::excuseOpenReliefSales);
        }
    }

    /** A reduction permits curtailments only in a slot where it rises, which includes the slot that it moves on to. */
    private void updateReductions(NodeLedger node, ShardQueries queries) {
        if (!node.isMetered) {
            return;
        }
        long[] oldWatts = node.listReductionsWatts();
        node.measurement = queries.getOverview(node.id).measurement();
        node.reduction = queries.listReductions().stream()
                .filter(reduction -> reduction.marketId().equals(node.id))
                .findAny()
                .orElse(null);
        long[] newWatts = node.listReductionsWatts();
        for (int row = 0; row < newWatts.length; row++) {
            if (newWatts[row] > oldWatts[row]) {
                findings.trace(() -> "  " + node + " has " + node.measurement);
                node.changeKinds.add(CauseKind.MEASUREMENT);
                ledger.slots.get(Horizon.toSlot(row)).markDerated(true);
            }
        }
    }

    /** A market that is being moved takes its settlement along. */
    private boolean areAllMarketsHosted() {
        return grid.getShards().stream()
                        .mapToInt(shard ->
                                shard.getEngine().getQueries().listMarketIds().size())
                        .sum()
                == ledger.nodes.size();
    }

    void checkIdleSettlement(boolean expectsBalancedRent) {
        money.checkSettlement(grid.listSettlement(), /* isIdle= */ true);
        if (expectsBalancedRent) {
            money.checkRent(Slots.toSlot(getNowMillis()));
        }
    }

    void checkFinalSettlement() {
        ledger.devicesById
                .values()
                .forEach(device -> findings.require(
                        Check.OWNER,
                        grid.getDevice(device.id()).device().equals(device),
                        () -> device + " has not been applied"));
        money.checkSettlement(grid.listSettlement(), /* isIdle= */ true);
        money.checkFinalCosts();
    }

    static String formatEvent(RecordedEvent event) {
        return "%s %s/%s %s filled %d queued %d pending %d %s"
                .formatted(
                        event.type(),
                        event.deviceId(),
                        event.orderId(),
                        event.type() == EventType.REFUSED ? event.refusalReason() : event.status(),
                        event.filledWh(),
                        event.queuedWh(),
                        event.pendingReleaseWh(),
                        event.changes().stream()
                                .map(change -> "%s %s %d W %d Wh for %d"
                                        .formatted(
                                                change.kind(),
                                                Slots.formatPeriod(change.startMillis(), change.endMillis()),
                                                change.watts(),
                                                change.energyWh(),
                                                change.amount()))
                                .collect(Collectors.joining("; ")));
    }
}
