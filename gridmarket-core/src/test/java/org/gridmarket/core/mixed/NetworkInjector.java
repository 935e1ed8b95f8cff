package org.gridmarket.core.mixed;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.CauseKind;
import org.gridmarket.core.simulation.RandomChoices;

/** Adds markets to the running network, changes their ratings and retires them. */
final class NetworkInjector {
    private static final int MAX_NODE_COUNT = 14;

    private final RandomChoices random;
    private final TestGrid grid;
    private final MixedWorkload workload;
    private final GridLedger ledger;
    private final Findings findings;

    NetworkInjector(RandomChoices random, TestGrid grid, MixedWorkload workload, GridLedger ledger, Findings findings) {
        this.random = random;
        this.grid = grid;
        this.workload = workload;
        this.ledger = ledger;
        this.findings = findings;
    }

    /** At times changes the network, and returns whether it may have. */
    boolean runStep() {
        NodeLedger node = random.chooseElement(ledger.nodes);
        int percentile = random.drawInt(0, 99);
        if (node.isRetired || percentile >= 10) {
            return false;
        }
        if (percentile < 5) {
            changeRating(node);
        } else if (percentile < 8) {
            addMarket(node);
        } else {
            retireMarket(node);
        }
        return true;
    }

    private void changeRating(NodeLedger node) {
        long importWatts = drawRatingWatts(node, Direction.IMPORT);
        long exportWatts = drawRatingWatts(node, Direction.EXPORT);
        findings.trace(() -> "RATING of %s: %d/%d W".formatted(node, importWatts, exportWatts));
        findings.addCount("changed ratings");
        requestRating(node, importWatts, exportWatts, node.getSettings().baseWatts());
        grid.apply(new Operation.SetRating(node.id, importWatts, exportWatts));
    }

    private long drawRatingWatts(NodeLedger node, Direction direction) {
        return Math.max(1000, node.getRatingWatts(direction) * random.chooseInt(30, 60, 100, 150) / 100);
    }

    private void requestRating(NodeLedger node, long importWatts, long exportWatts, List<Long> baseWatts) {
        NodeLedger.Settings settings = node.getSettings();
        List<NodeLedger.Limit> limits = new ArrayList<>();
        for (NodeLedger.Limit limit : settings.limits()) {
            limits.add(new NodeLedger.Limit(
                    limit.startMillis(),
                    limit.endMillis(),
                    Math.min(limit.importWatts(), importWatts),
                    Math.min(limit.exportWatts(), exportWatts)));
        }
        limits.set(0, new NodeLedger.Limit(0, InputBounds.MAX_TIME_MILLIS, importWatts, exportWatts));
        node.changeKinds.addAll(List.of(CauseKind.LIMIT, CauseKind.BASE_LOAD));
        boolean isLower = importWatts < node.getRatingWatts(Direction.IMPORT)
                || exportWatts < node.getRatingWatts(Direction.EXPORT);
        ledger.slots.forEach(accounts -> accounts.markDerated(isLower));
        node.requestSettings(new NodeLedger.Settings(limits, settings.marginWatts(), baseWatts));
    }

    /** The market joins without base load, which a later forecast may give it. */
    private void addMarket(NodeLedger parent) {
        if (parent.isFeeder() || ledger.nodes.size() == MAX_NODE_COUNT) {
            return;
        }
        boolean isFeeder = parent.path.size() > 2 || random.drawChance(parent.children.isEmpty() ? 90 : 30);
        NodeLedger node = new NodeLedger((isFeeder ? "f" : "n") + ledger.nodes.size(), parent);
        long watts = random.drawInt(1000, 25_000);
        node.requestSettings(new NodeLedger.Settings(
                List.of(new NodeLedger.Limit(0, InputBounds.MAX_TIME_MILLIS, watts, watts)),
                0,
                Collections.nCopies(Slots.COUNT, 0L)));
        node.updateVersions(0, 0);
        int shardIndex = random.drawInt(0, grid.getShards().size() - 1);
        findings.trace(() -> "ADD %s on shard %d: ratings %d W".formatted(node.path, shardIndex, watts));
        findings.addCount(isFeeder ? "added feeders" : "added substations");
        ledger.nodes.add(node);
        grid.addMarket(
                new Operation.AddMarket(
                        new NetworkNode(
                                node.id, parent.id, isFeeder ? NodeKind.FEEDER : NodeKind.SUBSTATION, watts, watts),
                        parent.listPathIds(),
                        List.of()),
                shardIndex);
        grid.apply(MixedWorkload.toForecast(node, node.getSettings().baseWatts()));
        if (isFeeder) {
            grid.apply(new Operation.EnrolDevices(node.id, workload.drawDevices(node)));
        }
        grid.apply(new Operation.OpenMarket(
                node.id, false, grid.getMarket(parent.id).unconfirmedEpoch()));
        grid.apply(new Operation.AddChild(parent.id, node.id));
    }

    private void retireMarket(NodeLedger node) {
        if (node.isInSwitch
                || node.path.size() == 1
                || !node.children.stream().allMatch(child -> child.isRetired && !child.isPending())) {
            return;
        }
        findings.trace(() -> "RETIRE " + node);
        findings.addCount("retired markets");
        node.isRetired = true;
        requestRating(node, 0, 0, Collections.nCopies(Slots.COUNT, 0L));
        node.markRevised(Slots.toSlot(grid.getMarketMillis()));
        beginInexactPeriods();
        grid.apply(new Operation.RetireMarket(node.id, /* cancelOrders= */ true));
        ledger.devicesById.values().stream()
                .filter(device -> device.feederId().equals(node.id))
                .forEach(device -> ledger.removedDeviceIds.add(device.id()));
        ledger.ordersById.values().stream()
                .filter(order -> order.feeder.equals(node))
                .forEach(order -> order.expired = true);
    }

    /** A retirement changes the base load, which does not reach all shards at once. */
    private void beginInexactPeriods() {
        for (int slot = 0; slot < Slots.COUNT; slot++) {
            SlotAccounts accounts = ledger.slots.get(slot);
            accounts.beginPeriod(accounts.getTranches(), ledger.getRoot().sumBaseWatts(slot), /* exact= */ false);
        }
    }
}
