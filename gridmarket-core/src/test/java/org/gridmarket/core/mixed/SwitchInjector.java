package org.gridmarket.core.mixed;

import java.util.List;
import java.util.stream.Stream;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.FeederSwitch;
import org.gridmarket.core.simulation.RandomChoices;

/** Switches one feeder at a time. The ledger counts it on its old path until the confirmation, and from then on its new path. */
final class SwitchInjector {
    private static final int FINISH_TIMEOUT_MILLIS = 60_000;

    private final RandomChoices random;
    private final TestGrid grid;
    private final GridLedger ledger;
    private final Findings findings;

    /** The feeder of the open switch, or null. */
    private NodeLedger feeder;

    private NodeLedger newParent;
    private NodeLedger.Switch openSwitch;

    SwitchInjector(RandomChoices random, TestGrid grid, GridLedger ledger, Findings findings) {
        this.random = random;
        this.grid = grid;
        this.ledger = ledger;
        this.findings = findings;
    }

    /** At times begins, confirms or abandons a switch, and returns whether it may have. */
    boolean runStep() {
        if (!random.drawChance(20)) {
            return false;
        }
        if (feeder == null) {
            beginSwitch();
        } else if (isReserved() && random.drawChance(70)) {
            confirmSwitch();
        } else if (random.drawChance(25)) {
            abandonSwitch();
        } else {
            moveAncestors(readSwitch());
        }
        return true;
    }

    private void beginSwitch() {
        NodeLedger node = random.chooseElement(
                ledger.nodes.stream().filter(NodeLedger::isFeeder).toList());
        List<NodeLedger> parents = ledger.nodes.stream()
                .filter(other -> !other.isFeeder()
                        && !other.isRetired
                        && other.path.size() == node.path.size() - 1
                        && !node.path.contains(other))
                .toList();
        if (node.isRetired || parents.isEmpty()) {
            return;
        }
        feeder = node;
        newParent = random.chooseElement(parents);
        findings.trace(() -> "SWITCH " + feeder.path + " to " + newParent.path);
        moveAncestors(FeederSwitch.create(feeder.id, feeder.path.get(1).listPathIds(), newParent.listPathIds()));
        Stream.concat(feeder.path.stream(), newParent.path.stream())
                .forEach(other -> other.wasInSwitch = other.isInSwitch = true);
        openSwitch = new NodeLedger.Switch(feeder);
        feeder.lastSwitch = openSwitch;
        ledger.nodes.stream()
                .filter(other -> other != feeder && feeder.path.contains(other) != newParent.path.contains(other))
                .forEach(other -> other.switches.add(openSwitch));
        markDerated();
        grid.apply(new Operation.BeginSwitch(feeder.id, newParent.listPathIds()));
    }

    private void markDerated() {
        ledger.slots.forEach(accounts -> accounts.markDerated(true));
    }

    private void moveAncestors(FeederSwitch open) {
        for (String marketId : open.listInvolvedIds()) {
            if (!grid.getShard(marketId).equals(grid.getShard(feeder.id))) {
                findings.trace(() -> "MOVE " + marketId + " to " + feeder);
                grid.moveMarket(marketId, grid.getShard(feeder.id));
            }
        }
    }

    /** Does the work of a shard's leader, and returns whether there was any. */
    boolean commitDueTransfer() {
        if (feeder == null || grid.getQueries(feeder.id).listDueTransfers().isEmpty()) {
            return false;
        }
        // The input's clock may close a slot, after which the transfer is due again only later.
        grid.applyInput(grid.getShard(feeder.id), engine -> {});
        List<Operation.TransferFeeder> transfers = grid.getQueries(feeder.id).listDueTransfers();
        for (Operation.TransferFeeder transfer : transfers) {
            findings.trace(transfer::toString);
            markDerated();
            grid.apply(transfer);
            closeIfEnded("switches that returned");
        }
        return !transfers.isEmpty();
    }

    private FeederSwitch readSwitch() {
        return grid.getQueries(feeder.id).getOverview(feeder.id).openSwitch();
    }

    private boolean isReserved() {
        return readSwitch().phase() == FeederSwitch.Phase.TRANSFERRED
                && readSwitch().versionsByMarketId().entrySet().stream()
                        .allMatch(entry -> grid.getChangeStatus(entry.getKey()).effectiveVersion() >= entry.getValue());
    }

    private void confirmSwitch() {
        moveAncestors(readSwitch());
        findings.trace(() -> "CONFIRM the switch of " + feeder);
        long fromMillis = (grid.getLatestMarketMillis() + 999) / 1000 * 1000;
        feeder.switchParent(newParent, fromMillis);
        // Their last measurements have shown other subtrees.
        ledger.nodes.stream()
                .filter(node -> node.switches.contains(openSwitch))
                .forEach(node -> node.measuredLoad = null);
        grid.apply(new Operation.ConfirmSwitch(feeder.id, fromMillis));
        closeIfEnded("confirmed switches");
    }

    private void abandonSwitch() {
        moveAncestors(readSwitch());
        findings.trace(() -> "ABANDON the switch of " + feeder);
        grid.apply(new Operation.AbandonSwitch(feeder.id));
        closeIfEnded("switches abandoned before the transfer");
    }

    private void closeIfEnded(String countName) {
        if (readSwitch() == null) {
            findings.addCount(countName);
            ledger.nodes.forEach(node -> node.isInSwitch = false);
            openSwitch.endMillis = grid.getLatestMarketMillis();
            feeder = null;
        }
    }

    /** Ends the open switch on a healed network. {@code runTick} must commit the due transfers. */
    void finishSwitch(Runnable runTick) {
        if (feeder == null) {
            return;
        }
        runUntilTimeout(runTick);
        findings.require(Check.SWITCH, feeder == null, () -> "the switch stays open: " + readSwitch());
    }

    private void runUntilTimeout(Runnable runTick) {
        long deadlineMillis = ledger.realMillis + FINISH_TIMEOUT_MILLIS;
        while (feeder != null && ledger.realMillis < deadlineMillis) {
            moveAncestors(readSwitch());
            if (isReserved()) {
                confirmSwitch();
            } else {
                runTick.run();
            }
        }
    }
}
