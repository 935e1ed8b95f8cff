package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.MINUTE_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;

import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.view.Explanation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HoldbackAndGateTest {
    private static GridBuilder setHoldback(GridBuilder builder) {
        return builder.set(Parameter.HOLDBACK_PERMILLE, 150);
    }

    @ParameterizedTest
    @CsvSource({"GOLD, 8500, 9250", "SILVER, 7000, 8500", "BRONZE, 5500, 7750"})
    void holdbackOpensLinearlyUpToTheGate(ServiceLevel level, long expectedEarlyWatts, long expectedHalfwayWatts) {
        TestGrid grid = setHoldback(GridBuilder.describeFeeder(10_000)).build();
        long gateMillis = toSlotMillis(10) - 2 * MINUTE_MILLIS;

        grid.place("a", buy(5000).withSlots(10, 10).withLevel(level));
        assertThat(grid.getFlowWatts("feeder", 10)).isEqualTo(expectedEarlyWatts);
        assertThat(grid.explainOrder("a").slots().get(0).constraint()).isEqualTo(Explanation.Constraint.HOLDBACK);
        grid.advanceTo(gateMillis - 120 * MINUTE_MILLIS);
        assertThat(grid.getFlowWatts("feeder", 10)).isEqualTo(expectedHalfwayWatts);
        grid.advanceTo(gateMillis - 1);
        assertThat(grid.getFlowWatts("feeder", 10)).isLessThan(10_000);
        grid.advanceTo(gateMillis);
        assertThat(grid.getFlowWatts("feeder", 10)).isEqualTo(10_000);
    }

    @Test
    void cutOffFeederOpensItsWholeAllowanceAtTheGate() {
        TestGrid grid = setHoldback(GridBuilder.describeTree(100_000, 10_000, 50_000))
                .assignShard("left", 1)
                .build();
        grid.place("a", buy(3500).withSlots(10, 10).withLevel(ServiceLevel.GOLD));
        grid.place("b", buy(5000).withSlots(10, 10).withLevel(ServiceLevel.BRONZE));
        grid.runPriceRounds();
        grid.getNetwork().isolateMarket("left");
        long allowanceWatts =
                grid.getMarket("left").slots().get(10).importFlow().allowanceWatts();
        assertThat(grid.getFlowWatts("left", 10)).isLessThan(allowanceWatts);

        grid.advanceTo(toSlotMillis(10));

        assertThat(grid.getFlowWatts("left", 10)).isEqualTo(allowanceWatts);
    }

    @ParameterizedTest
    @CsvSource({"b, a", "c, d"})
    void freedHeadroomGoesToGoldWhicheverFeederAndArrivalTime(String goldDeviceId, String neighbourId) {
        TestGrid grid = GridBuilder.describeTree(100_000, 10_000, 50_000)
                .addDevices("left", "bronze")
                .build();
        grid.place("d", buy(5000).withSlots(0, 0));
        grid.runPriceRounds();
        grid.place("bronze", buy(5000).withSlots(0, 0).withLevel(ServiceLevel.BRONZE));
        grid.runPriceRounds();
        grid.place(goldDeviceId, buy(5000).withSlots(0, 0).withLevel(ServiceLevel.GOLD));
        grid.runPriceRounds();

        grid.cancel("d");
        grid.submit(neighbourId, Action.PLACE, "late", buy(5000).withSlots(0, 0), Command.NO_QUOTE);
        grid.runPriceRounds();

        assertThat(grid.getLastEvent(goldDeviceId).filledWh()).isEqualTo(5000);
    }
}
