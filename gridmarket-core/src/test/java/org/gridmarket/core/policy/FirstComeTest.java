package org.gridmarket.core.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.MINUTE_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.START_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.List;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.order.ServiceLevel;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FirstComeTest {
    /** The later order reuses the row of a cancelled one, which precedes the row of the earlier order. */
    @ParameterizedTest
    @CsvSource({"0, 0", "20, 25", "20, 35", "40, 125"})
    void earlierOrderIsServedFirst(int lateArrivalMinutes, int headroomMinutes) {
        TestGrid grid = GridBuilder.describeFeeder(0)
                .set(Parameter.RANK_BY_SHORTFALL, 0)
                .build();
        TestOrder order = buy(5000).withSlots(6, 6);
        grid.place("c", order);
        grid.place("a", order);
        grid.cancel("c");
        grid.advanceTo(START_MILLIS + lateArrivalMinutes * MINUTE_MILLIS);
        grid.place("b", order.withLevel(ServiceLevel.GOLD));
        grid.advanceTo(START_MILLIS + headroomMinutes * MINUTE_MILLIS);
        grid.amend("a", order.withPower(20_000));

        grid.setLimits("feeder", 10_000, 0);
        grid.runPriceRounds();

        assertThat(List.of("a", "b")).map(grid::sumEnergyWh).containsExactly(5000L, 0L);
    }

    @ParameterizedTest
    @CsvSource({"a, c", "c, a"})
    void earlierOrderOnASiblingFeederIsServedFirstEvenForAPartSlot(String earlyId, String lateId) {
        TestGrid grid = GridBuilder.describeTree(100_000, 0, 100_000)
                .set(Parameter.RANK_BY_SHORTFALL, 0)
                .build();
        grid.place(earlyId, buy(2500).withWindow(toSlotMillis(3) + 15 * MINUTE_MILLIS, toSlotMillis(4)));
        grid.advanceTo(START_MILLIS + 1000);
        grid.place(lateId, buy(5000).withSlots(3, 3));
        grid.advanceThroughGates(3);

        grid.setLimits("substation", 10_000, 0);
        grid.runPriceRounds();

        assertThat(List.of(earlyId, lateId)).map(grid::sumEnergyWh).containsExactly(2500L, 0L);
    }
}
