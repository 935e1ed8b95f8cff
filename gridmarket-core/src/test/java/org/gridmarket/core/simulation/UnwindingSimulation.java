package org.gridmarket.core.simulation;

import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.Invariant;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;

/**
 * Fills one slot of a deep tree with offsetting orders, and then narrows random limits around the flows. Each link is as slow as
 * it can be while fresh, so a signal answers a summary that is several seconds old.
 */
final class UnwindingSimulation {
    private static final int RATING_WATTS = 30_000;
    private static final int MAX_DELAY_MILLIS = 250;
    private static final int TIMEOUT_TICK_COUNT = 600;
    private static final int IDLE_TICK_COUNT = 60;

    private final RandomChoices random;
    private final TestGrid grid;

    UnwindingSimulation(long seed) {
        random = new RandomChoices(seed);
        GridBuilder builder = new GridBuilder()
                .set(Parameter.HORIZON_HOURS, 2)
                .set(Parameter.GATE_SECONDS, random.chooseInt(120, 1800))
                .set(Parameter.MAX_RELIEF_RENT, random.chooseInt(0, 50_000))
                .set(Parameter.CURVE_INTERVAL_MILLIS, random.chooseInt(0, 500))
                .set(Parameter.CURTAILMENT_DELAY_MILLIS, random.chooseInt(0, 750))
                .setSuppliedHours(2);
        int nodeCount = random.drawInt(3, 9);
        for (int index = 0; index < nodeCount; index++) {
            String parentId = index == 0 ? null : "node-" + random.drawInt(Math.max(0, index - 3), index - 1);
            builder.addNode("node-" + index, parentId, RATING_WATTS);
        }
        grid = builder.assignShards(random.chooseInt(1, 2, nodeCount, nodeCount))
                .build();
    }

    TestGrid getGrid() {
        return grid;
    }

    /** Throws at the first violation of an {@link Invariant}. */
    void runSteps() {
        List<String> feederIds = new ArrayList<>(grid.listMarketIds());
        feederIds.removeIf(id -> !grid.getMarket(id).childIds().isEmpty());
        for (int count = random.drawInt(3, 10); count > 0; count--) {
            placeOrder("device-" + count, random.chooseElement(feederIds));
        }
        grid.runPriceRounds();
        int delayMillis = random.chooseInt(0, MAX_DELAY_MILLIS);
        grid.getNetwork().setPolicy(message -> List.of(delayMillis));
        for (int count = random.drawInt(2, 8); count > 0; count--) {
            restrictCapacity(random.chooseElement(grid.listMarketIds()));
            grid.runTicks(random.chooseInt(0, 2, 5, 30));
        }
        awaitIdleTicks();
        for (String id : grid.listMarketIds()) {
            Invariant.CHANGES_BECOME_EFFECTIVE.check(
                    !grid.getChangeStatus(id).isPending(), () -> "'" + id + "' has " + grid.getChangeStatus(id));
        }

        grid.listDeviceIds().forEach(grid::cancel);
        awaitIdleTicks();
        checkReleases();
        grid.finishAudit();
    }

    private void placeOrder(String deviceId, String feederId) {
        int watts = 1000 * random.drawInt(1, 11);
        int minWatts = random.chooseInt(0, Math.min(watts, 1380), watts);
        grid.enrolDevice(new Device(deviceId, deviceId, feederId, DeviceKind.BATTERY, watts, watts, minWatts));
        TestOrder order = TestOrder.of(random.drawChance(50) ? Side.BUY : Side.SELL, watts / 2)
                .withPower(watts)
                .withLevel(random.chooseElement(ServiceLevel.ALL));
        grid.place(deviceId, random.drawChance(15) ? order.withWindow(toSlotMillis(1), toSlotMillis(2) - 1000) : order);
    }

    private void restrictCapacity(String nodeId) {
        long flowWatts = grid.getFlowWatts(nodeId, 1);
        switch (random.drawInt(0, 9)) {
            case 0 -> grid.apply(new Operation.SetMargin(nodeId, random.chooseInt(300, 2000)));
            case 1, 2 ->
                grid.apply(new Operation.SetBaseLoad(
                        nodeId, List.of(new BaseLoad(toSlotMillis(1), 1000L * random.drawInt(-8, 8)))));
            default -> grid.setLimits(nodeId, drawLimitWatts(flowWatts), drawLimitWatts(-flowWatts));
        }
    }

    private long drawLimitWatts(long flowWatts) {
        return Math.max(0, flowWatts) * random.chooseInt(0, 50, 99, 100, 100) / 100
                + random.chooseInt(0, 0, 4, 700, 3000, RATING_WATTS);
    }

    private void awaitIdleTicks() {
        for (int tick = 0, idleTickCount = 0; idleTickCount < IDLE_TICK_COUNT; tick++) {
            int eventCount = grid.getEvents().size();
            grid.runTicks(1);
            idleTickCount = grid.getEvents().size() == eventCount ? idleTickCount + 1 : 0;
            Invariant.CURTAILMENTS_END.check(
                    tick < TIMEOUT_TICK_COUNT, () -> "events continue after " + TIMEOUT_TICK_COUNT + " ticks");
        }
    }

    /** Once every order is cancelled, only base load can rely on a fill. */
    private void checkReleases() {
        boolean hasOverload = grid.getMarkets().values().stream()
                .map(market -> market.slots().get(1))
                .anyMatch(slot -> slot.importFlow().capacityWatts() < 0
                        || slot.exportFlow().capacityWatts() < 0);
        for (String id : grid.listDeviceIds()) {
            Invariant.UNUSED_OBLIGATIONS_LIFTED.check(
                    hasOverload || grid.sumEnergyWh(id) == 0,
                    () -> "'" + id + "' keeps " + grid.sumEnergyWh(id) + " Wh");
        }
    }
}
