package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestOrder.buy;

import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.ServiceLevel;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of service levels across feeders, when gold orders with minimum powers queue and a substation's limit rises from 0. */
class MinimumPowerRankTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void oversizedGoldDoesNotRaiseTheRankOfBronzeOnItsFeeder(int slot) {
        TestGrid grid = createTreeWithoutImport();
        queueGold(grid, "gold", 7000, buy(3000).withSlots(slot, slot));

        assertSilverFillsBeforeBronze(grid, slot);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void silverFillsBeforeBronzeOnAnotherFeeder(int slot) {
        assertSilverFillsBeforeBronze(createTreeWithoutImport(), slot);
    }

    private static void assertSilverFillsBeforeBronze(TestGrid grid, int slot) {
        TestOrder order = buy(3000).withSlots(slot, slot);
        grid.place("c", order.withLevel(ServiceLevel.SILVER));
        grid.place("a", order.withLevel(ServiceLevel.BRONZE));

        raiseLimit(grid, 5000);

        assertThat(grid.sumEnergyWh("c")).isGreaterThan(grid.sumEnergyWh("a"));
    }

    @ParameterizedTest
    @CsvSource({"1380, 500, 3", "3600, 2000, 6"})
    void twoGoldOrdersFillBeforeSilverOnAnotherFeeder(int minWatts, long energyWh, int lastSlot) {
        TestGrid grid = createTreeWithoutImport();
        grid.place("c", buy(22_000).withSlots(3, 6).withLevel(ServiceLevel.SILVER));

        assertBothGoldOrdersFill(grid, minWatts, buy(energyWh).withSlots(3, lastSlot));
    }

    @ParameterizedTest
    @CsvSource({"1380, 500, 3", "3600, 2000, 6"})
    void twoGoldOrdersFillWithoutSilver(int minWatts, long energyWh, int lastSlot) {
        assertBothGoldOrdersFill(
                createTreeWithoutImport(), minWatts, buy(energyWh).withSlots(3, lastSlot));
    }

    private static void assertBothGoldOrdersFill(TestGrid grid, int minWatts, TestOrder secondOrder) {
        queueGold(grid, "first", 1380, buy(1000).withSlots(3, 6));
        queueGold(grid, "second", minWatts, secondOrder);

        raiseLimit(grid, 5000);
        grid.advanceThroughGates(7);

        assertThat(grid.sumEnergyWh("first") + grid.sumEnergyWh("second")).isEqualTo(1000 + secondOrder.energyWh());
    }

    private static TestGrid createTreeWithoutImport() {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 100_000)
                .useDefaultPolicy()
                .build();
        grid.setLimits("substation", 0, 100_000);
        return grid;
    }

    private static void queueGold(TestGrid grid, String deviceId, int minWatts, TestOrder order) {
        grid.enrolDevice(new Device(deviceId, "home-" + deviceId, "left", DeviceKind.EV, 7000, 0, minWatts));
        grid.place(deviceId, order.withPower(7000).withLevel(ServiceLevel.GOLD));
    }

    private static void raiseLimit(TestGrid grid, long importWatts) {
        grid.runTicks(60);
        grid.setLimits("substation", importWatts, 100_000);
        grid.runTicks(60);
    }
}
