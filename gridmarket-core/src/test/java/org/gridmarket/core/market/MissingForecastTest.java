package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.util.List;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.order.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MissingForecastTest {
    private static Operation createForecast(int slot, long watts) {
        return new Operation.SetBaseLoad("left", List.of(new BaseLoad(toSlotMillis(slot), watts)));
    }

    /** Slot 2 lies between the published half hours, and slot 5 after them. "c" is on the sibling feeder. */
    @ParameterizedTest
    @CsvSource({"a, BUY, 2, 4000", "a, SELL, 2, -7000", "c, BUY, 5, 4000", "c, SELL, 5, -7000", "c, BUY, 3, 13000"})
    void gapTakesTheWorstPublishedLoadOfEachDirection(String deviceId, Side side, int slot, long expectedWatts) {
        TestGrid grid = GridBuilder.describeTree(100_000, 10_000, 40_000)
                .addSetup(createForecast(1, 6000))
                .addSetup(createForecast(3, -3000))
                .assignShards(4)
                .build();

        grid.place(deviceId, TestOrder.of(side, 20_000).withPower(40_000).withSlots(slot, slot));
        grid.runPriceRounds();

        assertThat(grid.getFlowWatts("substation", slot)).isEqualTo(expectedWatts);
        grid.finishAudit();
    }

    @Test
    void pastPeakCoversAGapUntilAForecastReplacesIt() {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 10_000)
                .addSetup(createForecast(0, 8000))
                .build();
        grid.advanceTo(toSlotMillis(4));
        grid.apply(createForecast(4, 1000));
        grid.runPriceRounds();

        grid.place("a", TestOrder.buy(5000).withSlots(5, 5));
        grid.runPriceRounds();
        assertThat(grid.getFlowWatts("left", 5)).isEqualTo(2000);

        grid.apply(createForecast(5, 1000));
        grid.runPriceRounds();
        assertThat(grid.getFlowWatts("left", 5)).isEqualTo(9000);
        grid.finishAudit();
    }
}
