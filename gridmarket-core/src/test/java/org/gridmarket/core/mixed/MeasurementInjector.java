package org.gridmarket.core.mixed;

import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.simulation.RandomChoices;
import org.gridmarket.core.view.MeasuredFlow;

/** Reports flows near the committed ones, some of them late or stale. The ledger takes the size of a reduction from the market. */
record MeasurementInjector(RandomChoices random, TestGrid grid, GridLedger ledger, Findings findings) {
    void reportMeasurement() {
        NodeLedger node = random.chooseElement(ledger.nodes);
        if (node.isRetired) {
            return;
        }
        long nowMillis = grid.getMarketMillis();
        long ageMillis = random.chooseInt(0, 0, 0, 3000, 20_000, 100_000);
        long timeMillis = nowMillis - ageMillis;
        long watts = node.sumBaseWatts(Slots.toSlot(nowMillis))
                + node.netImport.getWatts(nowMillis + 1000)
                + (long) random.chooseInt(0, 1, 1, -1) * random.drawInt(0, 12_000);
        findings.trace(() -> "MEASUREMENT of %s, %d ms old: %d W".formatted(node, ageMillis, watts));
        ledger.slots.forEach(accounts -> accounts.markDerated(true));

        grid.apply(new Operation.ReportMeasurement(node.id, timeMillis, watts));

        MeasuredFlow old = node.measurement == null ? new MeasuredFlow(0, 0, 0, 0, true) : node.measurement;
        MeasuredFlow stored = grid.getMarket(node.id).overview().measurement();
        node.measurement = stored;
        findings.trace(() -> "  " + stored);
        boolean isOutdated = timeMillis < old.timeMillis();
        boolean keepsReductions = stored.importReductionWatts() == old.importReductionWatts()
                && stored.exportReductionWatts() == old.exportReductionWatts();
        findings.require(
                Check.MEASUREMENT,
                stored.timeMillis() == Math.max(timeMillis, old.timeMillis())
                        && stored.watts() == (isOutdated ? old.watts() : watts)
                        && (keepsReductions || !(isOutdated || MeasuredFlow.isStale(timeMillis, nowMillis))),
                () -> node + " had " + old + ", and has " + stored);
    }
}
