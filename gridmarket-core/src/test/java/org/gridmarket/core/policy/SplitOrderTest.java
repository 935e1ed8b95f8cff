package org.gridmarket.core.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.pricing.Tranche;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ten equal homes share a feeder that covers half of their demand in a three-hour window, for a week. */
class SplitOrderTest {
    private static final int HOME_COUNT = 10;
    private static final int RATING_WATTS = 7000;

    @ParameterizedTest
    @CsvSource({"4, true", "2, false", "3, false", "4, false", "5, false", "20, true"})
    void splittingNeitherGainsNorLoses(int partCount, boolean splitsPower) {
        TestGrid grid = new GridBuilder()
                .useDefaultPolicy()
                .setSuppliedHours(1)
                .addNode("feeder", null, 30_000)
                .build();
        List<String> deviceIds = IntStream.range(0, HOME_COUNT)
                .mapToObj(index -> "device-" + index)
                .toList();
        deviceIds.forEach(id -> grid.enrolDevice(new Device(id, id, "feeder", DeviceKind.EV, RATING_WATTS, 0)));
        String splittingId = deviceIds.get(3);
        for (int firstSlot = 4; firstSlot < 7 * 48; firstSlot += 48) {
            grid.advanceTo(toSlotMillis(firstSlot - 4));
            grid.publishSupply(
                    "feeder",
                    toSlotMillis(firstSlot),
                    toSlotMillis(firstSlot + 6),
                    new Tranche(TestGrid.ENERGY_PRICE, InputBounds.MAX_NODE_WATTS));
            grid.runPriceRounds();
            for (String deviceId : deviceIds) {
                int count = deviceId.equals(splittingId) ? partCount : 1;
                TestOrder order = buy(18_000 / count)
                        .withPower(RATING_WATTS / (splitsPower ? count : 1))
                        .withSlots(firstSlot, firstSlot + 5);
                for (int part = 0; part < count; part++) {
                    grid.submit(deviceId, Action.PLACE, "part-" + part, order, Command.NO_QUOTE);
                }
            }
            grid.advanceThroughGates(firstSlot + 6);
        }

        long splittingWh = grid.sumEnergyWh(splittingId);
        long otherWh = deviceIds.stream().mapToLong(grid::sumEnergyWh).sum() - splittingWh;
        assertThat(splittingWh).isCloseTo(otherWh / (HOME_COUNT - 1), withinPercentage(5));
    }

    /** The first part waits for one slot and then fills. The second cannot fill at all, and gains only if it could have. */
    @ParameterizedTest
    @CsvSource({"10000, 7000, true", "9999, 7000, false", "10000, 1, false"})
    void onlyAPartThatCouldHaveFilledTakesOverADenial(int limitPrice, int watts, boolean expectsShortfall) {
        TestGrid grid = GridBuilder.describeFeeder(0).useDefaultPolicy().build();
        grid.enrolDevice(new Device("ev", "home", "feeder", DeviceKind.EV, RATING_WATTS, 0));
        TestOrder order = buy(3500).withSlots(1, 2).withLimitPrice(TestGrid.ENERGY_PRICE);
        grid.submit("ev", Action.PLACE, "first", order, Command.NO_QUOTE);
        grid.submit(
                "ev", Action.PLACE, "second", order.withLimitPrice(limitPrice).withPower(watts), Command.NO_QUOTE);
        grid.advanceThroughGates(2);
        grid.apply(new Operation.SetLimit("feeder", toSlotMillis(2), toSlotMillis(3), 7000, 0));
        grid.runPriceRounds();
        grid.advanceThroughGates(4);

        grid.place("ev", buy(1000).withSlots(6, 6));

        assertThat(grid.sumEnergyWh("ev")).isEqualTo(3500);
        assertThat(grid.explainOrder("ev").homeShortfallPpm())
                .isBetween(expectsShortfall ? 450_000 : 0, expectsShortfall ? 500_000 : 1000);
    }
}
