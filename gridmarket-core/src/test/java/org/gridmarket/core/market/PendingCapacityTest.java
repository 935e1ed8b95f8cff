package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.List;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.order.EventType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What markets sell and curtail while a limit or a forecast is pending. */
class PendingCapacityTest {
    private static Operation createForecast(String marketId, long watts) {
        return new Operation.SetBaseLoad(marketId, List.of(new BaseLoad(toSlotMillis(1), watts)));
    }

    /** Returns an idle tree of 100 kW in which each feeder holds 50 kW, and "right" is cut off. */
    private static TestGrid createTreeWithCutOffFeeder() {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 100_000)
                .assignShard("right", 1)
                .build();
        grid.getNetwork().isolateMarket("right");
        grid.runPriceRounds();
        return grid;
    }

    private static void placeOrders(TestGrid grid, String... deviceIds) {
        for (String deviceId : deviceIds) {
            grid.place(deviceId, buy(25_000).withPower(50_000));
            grid.runPriceRounds();
        }
    }

    @ParameterizedTest
    @CsvSource({"substation, 40000, 0", "substation, 50000, 0", "gsp, 50000, 0", "substation, 80000, 30000"})
    void reachableFeederSellsNoHeadroomThatACutOffSiblingHolds(String marketId, long limitWatts, long expectedWatts) {
        TestGrid grid = createTreeWithCutOffFeeder();
        grid.setLimits(marketId, limitWatts, limitWatts);
        grid.runPriceRounds();

        placeOrders(grid, "c", "a");

        assertThat(grid.getFlowWatts("right", 1)).isEqualTo(50_000);
        assertThat(grid.getFlowWatts("left", 1)).isEqualTo(expectedWatts);
    }

    @Test
    void cutOffFeederTakesItsNewBaseLoadFromItsAllowance() {
        TestGrid grid = createTreeWithCutOffFeeder();
        grid.apply(createForecast("right", 40_000));

        placeOrders(grid, "c");
        assertThat(grid.getFlowWatts("right", 1)).isEqualTo(10_000);

        grid.getNetwork().clearFaults();
        grid.runPriceRounds();
        assertThat(grid.getFlowWatts("right", 1)).isEqualTo(50_000);
        grid.finishAudit();
    }

    @Test
    void cutOffSubstationTakesAChildsNewBaseLoadFromItsAllowance() {
        TestGrid grid = GridBuilder.describeTree(100_000, 200_000, 200_000)
                .assignShard("gsp", 1)
                .build();
        grid.getNetwork().isolateMarket("gsp");
        grid.apply(createForecast("right", 70_000));
        grid.runPriceRounds();

        placeOrders(grid, "a", "c");

        assertThat(grid.getFlowWatts("substation", 1)).isEqualTo(30_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void forecastsThatMoveLoadBetweenFeedersCurtailNothing(int shardCount) {
        TestGrid grid = GridBuilder.describeTree(1_000_000, 100_000, 100_000)
                .addNode("third", "substation", 100_000)
                .addDevices("third", "e")
                .addSetup(createForecast("left", 20_000))
                .addSetup(createForecast("right", 40_000))
                .assignShards(shardCount)
                .build();
        grid.place("e", buy(20_000).withPower(40_000));
        grid.runPriceRounds();

        grid.apply(createForecast("left", 40_000));
        grid.apply(createForecast("right", 20_000));
        grid.runPriceRounds();

        assertThat(grid.listEvents("e")).noneMatch(event -> event.type() == EventType.CURTAILED);
        assertThat(grid.getChangeStatus("left").isPending()).isFalse();
        assertThat(grid.getFlowWatts("third", 1)).isEqualTo(40_000);
        grid.finishAudit();
    }
}
