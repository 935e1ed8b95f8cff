package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.List;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.BaseLoad;
import org.junit.jupiter.api.Test;

/**
 * A 5 kW sell offsets a 2 kW buy on another feeder. The substation can export only 3 kW, and the supply point's base load of 7 kW
 * needs all of that under an import limit of 4 kW. The seller's feeder is then derated to 2 kW.
 */
class OpposingLimitsTest {
    private static TestGrid createTradedGrid(int shardCount) {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 100_000)
                .addNode("loaded", "gsp", 100_000)
                .assignShards(shardCount)
                .build();
        grid.apply(new Operation.SetBaseLoad("loaded", List.of(new BaseLoad(TestGrid.toSlotMillis(1), 7000))));
        grid.place("c", sell(2500).withPower(5000));
        grid.place("a", buy(1000).withPower(2000));
        grid.runPriceRounds();
        grid.setLimits("substation", 100_000, 3000);
        grid.runPriceRounds();
        return grid;
    }

    @Test
    void deratingTakesEffectWithHeadroomForATurn() {
        assertThat(derateAndGetExcessWatts(4, 5000, false)).isZero();
    }

    @Test
    void deratingTakesEffectBetweenTheOppositeLimitsOfTwoAncestors() {
        assertThat(derateAndGetExcessWatts(4, 4000, true)).isZero();
    }

    @Test
    void deratingTakesEffectBetweenTheOppositeLimitsOnOneShard() {
        assertThat(derateAndGetExcessWatts(1, 4000, false)).isZero();
    }

    @Test
    @ExpectedFailure("two shards cannot curtail atomically, and a full shard takes no market")
    void deratingTakesEffectBetweenTheOppositeLimitsWithoutAMove() {
        assertThat(derateAndGetExcessWatts(4, 4000, false)).isZero();
    }

    private static long derateAndGetExcessWatts(int shardCount, long rootImportWatts, boolean allowsMoves) {
        TestGrid grid = createTradedGrid(shardCount);
        grid.setLimits("gsp", rootImportWatts, 100_000);
        grid.runPriceRounds();
        grid.setLimits("right", 100_000, 2000);
        if (allowsMoves) {
            grid.runTicks(240);
        } else {
            grid.runTicks(60_000 / MarketShard.TICK_MILLIS);
        }
        return grid.getChangeStatus("right").excessWatts();
    }
}
