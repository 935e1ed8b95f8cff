package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.ENERGY_PRICE;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The rounding of a fill to whole Wh is no demand for relief. */
class ReliefRoundingTest {
    private static final int SLOT = 10;
    private static final int RENT = 2000;

    /** The first slot has no headroom. Holdback lets the order book 4,401 W in the second, which is 2,200.5 Wh. */
    @ParameterizedTest
    @EnumSource(Side.class)
    void orderThatAnUncongestedSlotCanCompleteBuysNoRelief(Side side) {
        int sign = side.getDirection().getSign();
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 8001)
                .set(Parameter.HOLDBACK_PERMILLE, 150)
                .set(Parameter.MAX_RELIEF_RENT, RENT)
                .build();
        grid.apply(new Operation.SetLimit(
                "left", toSlotMillis(SLOT), toSlotMillis(SLOT + 1), sign > 0 ? 0 : 8001, sign > 0 ? 8001 : 0));
        grid.runPriceRounds();
        grid.place("a", TestOrder.of(side, 3500).withSlots(SLOT, SLOT + 1).withLevel(ServiceLevel.BRONZE));
        grid.runPriceRounds();
        assertThat(grid.getFlowWatts("left", SLOT + 1)).isEqualTo(sign * 4401L);

        grid.place(
                "b",
                TestOrder.of(sign > 0 ? Side.SELL : Side.BUY, 3500)
                        .withSlots(SLOT, SLOT)
                        .withLimitPrice(ENERGY_PRICE + sign * RENT));
        grid.advanceThroughGates(SLOT + 1);

        assertThat(grid.sumEnergyWh("b")).isZero();
        assertThat(grid.sumEnergyWh("a")).isEqualTo(sign * 3500L);
    }
}
