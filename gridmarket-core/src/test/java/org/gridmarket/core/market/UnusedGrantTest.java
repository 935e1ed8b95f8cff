package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.MINUTE_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.ServiceLevel;
import org.junit.jupiter.api.Test;

/** A feeder requests only the headroom on which it can trade, so that no grant idles while an order waits on another feeder. */
class UnusedGrantTest {
    private static final int SLOT = 6;

    /** Starts inside {@link #SLOT}, and so yields it while a limit binds. */
    private static final TestOrder LATE_BUY =
            buy(3000).withPower(9000).withWindow(toSlotMillis(SLOT) + 10 * MINUTE_MILLIS, toSlotMillis(SLOT + 1));

    /** The substation has no headroom until all orders are queued. */
    private static GridBuilder describeClosedTree() {
        return GridBuilder.describeTree(100_000, 0, 100_000);
    }

    private static void openSubstation(TestGrid grid, long limitWatts) {
        grid.runPriceRounds();
        grid.setLimits("substation", limitWatts, limitWatts);
        grid.runTicks(60);
    }

    @Test
    void requestBelowTheLeastAdvancePowerFillsBesideAYieldingOrder() {
        TestGrid grid = describeClosedTree().build();
        grid.place("a", LATE_BUY);
        grid.place("c", buy(20).withSlots(SLOT, SLOT));

        openSubstation(grid, 4000);

        assertThat(grid.sumEnergyWh("c")).isEqualTo(20);
    }

    @Test
    void holdbackOfABookableOrderPrecedesAYieldingOrder() {
        TestGrid grid =
                describeClosedTree().set(Parameter.HOLDBACK_PERMILLE, 150).build();
        grid.place("a", LATE_BUY);
        grid.place("c", buy(200).withSlots(SLOT, SLOT).withLevel(ServiceLevel.BRONZE));

        openSubstation(grid, 4000);

        assertThat(grid.sumEnergyWh("c")).isEqualTo(200);
    }

    @Test
    void yieldingOrderLeavesTheDeviceRatingToItsSibling() {
        TestGrid grid = describeClosedTree().build();
        grid.enrolDevice(new Device("battery", "home-battery", "right", DeviceKind.BATTERY, 3000, 3000, 0));
        grid.place("a", LATE_BUY);
        grid.submit("battery", Action.PLACE, "late", LATE_BUY.withPower(3000).withEnergy(1000), Command.NO_QUOTE);
        grid.place("battery", buy(1500).withPower(3000).withSlots(SLOT, SLOT).withLevel(ServiceLevel.BRONZE));

        openSubstation(grid, 4000);

        assertThat(grid.sumEnergyWh("battery")).isEqualTo(1500);
    }

    @Test
    void feederWithAnOutageInsideTheSlotRequestsNothingForIt() {
        TestGrid grid = describeClosedTree().build();
        grid.apply(new Operation.SetLimit("left", toSlotMillis(SLOT) + 10_000, toSlotMillis(SLOT + 1), 0, 0));
        grid.place("a", buy(2000).withPower(4000).withSlots(SLOT, SLOT).withLevel(ServiceLevel.GOLD));
        grid.place("c", buy(2000).withPower(4000).withSlots(SLOT, SLOT));

        openSubstation(grid, 4000);

        assertThat(grid.getFlowWatts("right", SLOT)).isGreaterThanOrEqualTo(3800);
    }

    /** The fixed 5 kW sell offsets a buy on its feeder, and cannot be released into the 2 kW that the substation has. */
    @Test
    void releaseThatDoesNotFitHoldsNoHeadroom() {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 100_000).build();
        grid.enrolDevice(new Device("fixed", "home-fixed", "left", DeviceKind.BATTERY, 5000, 5000, 5000));
        grid.place("fixed", sell(2500).withPower(5000).withSlots(0, 0));
        grid.place("a", buy(2500).withPower(5000).withSlots(0, 0));
        grid.setLimits("substation", 0, 100_000);
        grid.runPriceRounds();
        grid.cancel("fixed");
        grid.place("b", buy(1000).withPower(2000).withSlots(0, 0).withLevel(ServiceLevel.BRONZE));
        grid.place("c", buy(2000).withPower(4000).withSlots(0, 0).withLevel(ServiceLevel.GOLD));

        openSubstation(grid, 2000);

        assertThat(grid.getFlowWatts("right", 0)).isEqualTo(2000);
    }
}
