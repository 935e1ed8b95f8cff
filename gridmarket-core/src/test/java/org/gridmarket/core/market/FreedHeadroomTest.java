package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;
import static org.gridmarket.core.order.ServiceLevel.BRONZE;
import static org.gridmarket.core.order.ServiceLevel.GOLD;

import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.EventType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of service levels when the headroom of the feeders "left" and "right" changes below a limit of 5 kW. */
class FreedHeadroomTest {
    private static final int SLOT = 10;

    @ParameterizedTest
    @CsvSource({"1, 1", "1, 4", "10, 1", "10, 4"})
    void headroomThatCompletesAGoldMinimumGoesToGold(int slot, int shardCount) {
        TestGrid grid = createTree(shardCount);
        grid.advanceTo(TestGrid.toSlotMillis(1) - TestGrid.MINUTE_MILLIS);
        grid.enrolDevice(new Device("gold", "gold-home", "right", DeviceKind.BATTERY, 5000, 5000, 5000));
        grid.enrolDevice(new Device("bronze", "bronze-home", "left", DeviceKind.BATTERY, 2000, 2000, 2000));
        placeOrder(grid, "a", createBuy(4000, slot).withLevel(GOLD));
        placeOrder(grid, "gold", createBuy(5000, slot).withLevel(GOLD));
        placeOrder(grid, "bronze", createBuy(2000, slot).withLevel(BRONZE));

        grid.cancel("a");
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("gold")).isEqualTo(2500);
        assertThat(grid.sumEnergyWh("bronze")).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void goldWithALongWindowGetsMoreThanItsMeanPower(int shardCount) {
        TestGrid grid = createTree(shardCount);
        TestOrder firstOrder = buy(10_000).withPower(5000).withLevel(GOLD);
        placeOrder(grid, "a", firstOrder.withSlots(SLOT, SLOT + 3));
        placeOrder(grid, "c", createBuy(5000, SLOT).withSlots(SLOT, SLOT + 3).withLevel(GOLD));
        placeOrder(grid, "b", createBuy(5000, SLOT).withLevel(BRONZE));

        grid.amend("a", firstOrder.withEnergy(7500).withSlots(SLOT + 1, SLOT + 3));
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("c")).isEqualTo(2500);
        assertThat(grid.sumEnergyWh("b")).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void bronzeBooksOnlyWhatItsFeederOffsets(int shardCount) {
        TestGrid grid = createTree(shardCount);
        grid.enrolDevice(TestGrid.createDevice("seller", "left"));
        placeOrder(grid, "seller", sell(500).withPower(1000).withSlots(SLOT, SLOT));
        placeOrder(grid, "a", createBuy(6000, SLOT).withLevel(GOLD));
        placeOrder(grid, "c", createBuy(5000, SLOT).withLevel(GOLD));
        placeOrder(grid, "b", createBuy(3000, SLOT).withLevel(BRONZE));

        grid.cancel("a");
        grid.runPriceRounds();

        assertThat(grid.sumEnergyWh("c")).isEqualTo(2500);
        assertThat(grid.sumEnergyWh("b")).isEqualTo(500);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void pledgedBronzeIsCurtailedBeforeGold(int shardCount) {
        TestGrid grid = createTreeWithPledgedBronze(shardCount);

        grid.setLimits("left", 2000, 100_000);
        grid.runTicks(40);

        assertThat(grid.listEvents("a")).noneMatch(event -> event.type() == EventType.CURTAILED);
        assertThat(grid.sumEnergyWh("b")).isEqualTo(500);
        assertThat(grid.getChangeStatus("left").isPending()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"left", "right"})
    void pledgeThatCannotReturnBlocksNoDerating(String isolatedId) {
        TestGrid grid = createTreeWithPledgedBronze(4);
        grid.getNetwork().isolateMarket(isolatedId);

        grid.setLimits("left", 2000, 100_000);
        grid.runTicks(40);

        assertThat(grid.getFlowWatts("left", 1)).isEqualTo(2000);
        assertThat(grid.getChangeStatus("left").isPending()).isFalse();
    }

    /** In slot 1, "left" has 1 kW of gold for half the slot, and has pledged its 2 kW of bronze to a seller on "right". */
    private static TestGrid createTreeWithPledgedBronze(int shardCount) {
        TestGrid grid = createTree(shardCount);
        grid.setLimits("gsp", 5000, 1000);
        grid.enrolDevice(new Device("seller", "seller-home", "right", DeviceKind.BATTERY, 5000, 5000, 5000));
        long startMillis = TestGrid.toSlotMillis(1);
        placeOrder(
                grid,
                "a",
                buy(250).withPower(1000)
                        .withWindow(startMillis, startMillis + 900_000)
                        .withLevel(GOLD));
        placeOrder(grid, "b", createBuy(2000, 1).withLevel(BRONZE));
        placeOrder(grid, "seller", sell(2500).withPower(5000).withSlots(1, 1));
        return grid;
    }

    private static TestOrder createBuy(long watts, int slot) {
        return buy(watts / 2).withPower(watts).withSlots(slot, slot);
    }

    private static void placeOrder(TestGrid grid, String deviceId, TestOrder order) {
        grid.place(deviceId, order);
        grid.runPriceRounds();
    }

    private static TestGrid createTree(int shardCount) {
        return GridBuilder.describeTree(5000, 100_000, 100_000)
                .assignShards(shardCount)
                .build();
    }
}
