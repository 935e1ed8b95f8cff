package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.gridmarket.core.fixture.TestOrder.buy;

import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.view.Explanation;
import org.junit.jupiter.api.Test;

class ExplanationTest {
    private final TestGrid grid =
            GridBuilder.describeFeeder(12_000).setSuppliedHours(2).build();

    @Test
    void eachSlotNamesItsConstraint() {
        grid.setPrice("feeder", 3, 20_000);
        grid.place("b", buy(5000).withSlots(2, 2));
        grid.place("a", buy(20_000).withSlots(1, 4).withLimitPrice(15_000));
        grid.place("c", buy(1000).withSlots(2, 2).withLevel(ServiceLevel.GOLD));
        grid.runPriceRounds();

        Explanation explanation = grid.explainOrder("a");

        assertThat(explanation.slots())
                .extracting(Explanation.Slot::bookedWatts, Explanation.Slot::constraint)
                .containsExactly(
                        tuple(10_000, Explanation.Constraint.MAX_POWER),
                                tuple(2000, Explanation.Constraint.NO_HEADROOM),
                        tuple(0, Explanation.Constraint.LIMIT_PRICE), tuple(0, Explanation.Constraint.NOT_OPEN));
        assertThat(explanation.slots().get(2).price().energyPrice()).isEqualTo(20_000);
        assertThat(explanation.queuedAheadCount()).isEqualTo(1);
        assertThat(explanation.rank()).isLessThan(grid.explainOrder("c").rank());
    }

    @Test
    void limitPriceIsNamedWhileTheAllowanceIsBelowTheMinimumPower() {
        TestGrid tree = GridBuilder.describeTree(100_000, 10_000, 100_000).build();
        tree.enrolDevice(new Device("ev", "home-ev", "left", DeviceKind.EV, 7000, 0, 7000));
        tree.place("ev", buy(3500).withPower(7000).withLimitPrice(TestGrid.ENERGY_PRICE - 1));
        tree.runPriceRounds();

        assertThat(tree.explainOrder("ev").slots())
                .extracting(Explanation.Slot::constraint, Explanation.Slot::bindingNodeId)
                .containsExactly(tuple(Explanation.Constraint.LIMIT_PRICE, null));
    }

    @Test
    void smallHeadroomIsNotNamedAsHoldback() {
        grid.setLimits("feeder", 10_050, 10_050);
        grid.place("a", buy(5000));
        grid.place("b", buy(5000));
        grid.runPriceRounds();

        assertThat(grid.explainOrder("b").slots().get(0).constraint()).isEqualTo(Explanation.Constraint.NO_HEADROOM);
    }

    @Test
    void yieldedPartSlotsAreNamed() {
        TestGrid scarceGrid =
                GridBuilder.describeFeeder(20_000).useDefaultPolicy().build();
        long offsetMillis = 12 * TestGrid.MINUTE_MILLIS;
        scarceGrid.place(
                "a",
                buy(8000)
                        .withPower(7000)
                        .withWindow(TestGrid.toSlotMillis(3) + offsetMillis, TestGrid.toSlotMillis(6) - offsetMillis));
        scarceGrid.runPriceRounds();

        assertThat(scarceGrid.explainOrder("a").slots())
                .extracting(Explanation.Slot::bookedWatts, Explanation.Slot::constraint)
                .containsExactly(
                        tuple(0, Explanation.Constraint.PART_SLOT),
                        tuple(7000, Explanation.Constraint.MAX_POWER),
                        tuple(0, Explanation.Constraint.PART_SLOT));
    }

    @Test
    void unknownOrderOrDeviceHasNoExplanation() {
        assertThat(grid.explainOrder("a")).isNull();
        assertThat(grid.getQueries("feeder").findExplanation("absent", "order")).isNull();
    }
}
