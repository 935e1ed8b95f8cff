package org.gridmarket.core.supply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.ENERGY_PRICE;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;

import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.pricing.Tranche;
import org.junit.jupiter.api.Test;

class CutOffSupplyTest {
    @Test
    void shardTradesOnItsOldCurveUntilThePartitionEnds() {
        TestGrid grid = GridBuilder.describeTree(400_000, 400_000, 100_000)
                .assignShards(4)
                .build();
        grid.getNetwork().isolateMarket("left");
        grid.publishSupply("gsp", toSlotMillis(1), toSlotMillis(2), new Tranche(3 * ENERGY_PRICE, 400_000));
        grid.runPriceRounds();

        assertThat(grid.place("a", buy(1000)).sumAmounts()).isEqualTo(1000L * ENERGY_PRICE);
        assertThat(grid.place("c", buy(1000)).sumAmounts()).isEqualTo(3000L * ENERGY_PRICE);

        grid.getNetwork().clearFaults();
        grid.runPriceRounds();
        assertThat(grid.place("b", buy(1000)).sumAmounts()).isEqualTo(3000L * ENERGY_PRICE);
    }
}
