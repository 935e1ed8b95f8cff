package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;

import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.pricing.Tranche;
import org.junit.jupiter.api.Test;

/** A cancel frees 5 kW at both "north" and "gsp". Gold with a minimum power of 2 kW waits below "north", and silver below both substations. */
class ConcurrentDivisionTest {
    @Test
    void goldGetsHeadroomThatTwoMarketsOfOneShardDivide() {
        assertGoldBooksAfterTheCancel(1);
    }

    @Test
    void goldGetsHeadroomThatTwoMarketsDivideAtOnce() {
        assertGoldBooksAfterTheCancel(3);
    }

    /** The cancel frees 10 kW, which suffice for both gold orders, and lowers the price below the limit price of one. */
    @Test
    @ExpectedFailure("a parent divides freed headroom before it hears of the gold that a lower price admits")
    void goldThatALowerPriceAdmitsPrecedesSilver() {
        assertLowerPriceAdmitsGold(4);
    }

    @Test
    void goldThatALowerPriceAdmitsPrecedesSilverOnOneShard() {
        assertLowerPriceAdmitsGold(1);
    }

    private static void assertLowerPriceAdmitsGold(int shardCount) {
        TestGrid grid = GridBuilder.describeTree(100_000, 10_000, 100_000)
                .assignShards(shardCount)
                .build();
        grid.publishSupply(
                "gsp", toSlotMillis(0), toSlotMillis(1), new Tranche(1000, 9500), new Tranche(9000, 1_000_000));
        grid.runPriceRounds();
        placeBuy(grid, "c", 10_000, ServiceLevel.GOLD);
        grid.place(
                "a",
                buy(1500)
                        .withPower(3000)
                        .withLevel(ServiceLevel.GOLD)
                        .withSlots(0, 0)
                        .withLimitPrice(5000));
        placeBuy(grid, "b", 3000, ServiceLevel.GOLD);
        placeBuy(grid, "d", 10_000, ServiceLevel.SILVER);

        grid.cancel("c");
        grid.runTicks(60);

        assertThat(grid.sumEnergyWh("d")).as("silver's energy in Wh").isLessThanOrEqualTo(2000);
    }

    private static void assertGoldBooksAfterTheCancel(int shardCount) {
        TestGrid grid = new GridBuilder()
                .addNode("gsp", null, 5000)
                .addNode("north", "gsp", 5000)
                .addNode("south", "gsp", 20_000)
                .addNode("north-1", "north", 20_000)
                .addNode("north-2", "north", 3000)
                .addNode("south-1", "south", 6000)
                .addDevices("north-1", "holder", "north-silver")
                .addDevices("south-1", "south-silver")
                .assignShards(shardCount)
                .build();
        grid.enrolDevice(new Device("gold", "gold-home", "north-2", DeviceKind.EV, 7000, 0, 2000));
        placeBuy(grid, "holder", 5000, ServiceLevel.GOLD);
        placeBuy(grid, "gold", 3000, ServiceLevel.GOLD);
        placeBuy(grid, "south-silver", 6000, ServiceLevel.SILVER);
        placeBuy(grid, "north-silver", 6000, ServiceLevel.SILVER);

        grid.cancel("holder");
        grid.runTicks(60);

        assertThat(grid.sumEnergyWh("gold")).as("gold's energy in Wh").isGreaterThanOrEqualTo(1000);
    }

    private static void placeBuy(TestGrid grid, String deviceId, long watts, ServiceLevel level) {
        grid.place(deviceId, buy(watts / 2).withPower(watts).withLevel(level).withSlots(0, 0));
        grid.runPriceRounds();
    }
}
