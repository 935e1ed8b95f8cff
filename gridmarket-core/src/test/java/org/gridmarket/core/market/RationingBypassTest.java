package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.MINUTE_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;

import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.ServiceLevel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither split orders nor a limit inside a slot give an order more than its share. */
class RationingBypassTest {
    private static final int SLOT = 10;
    private static final long LIMIT_START_MILLIS = toSlotMillis(SLOT) + MINUTE_MILLIS;
    private static final TestOrder BRONZE = buy(5000).withSlots(SLOT, SLOT).withLevel(ServiceLevel.BRONZE);
    private static final TestOrder GOLD =
            buy(1500).withPower(3000).withSlots(SLOT, SLOT).withLevel(ServiceLevel.GOLD);

    /** The minimum power of a vehicle gives this energy in one slot. */
    private static final long MIN_SLOT_WH = 690;

    /** Returns a feeder of 200 kW with a limit of 10 kW from the second minute of {@link #SLOT}. */
    private static TestGrid createDeratedFeeder(int holdbackPermille) {
        TestGrid grid = GridBuilder.describeFeeder(200_000)
                .set(Parameter.HOLDBACK_PERMILLE, holdbackPermille)
                .build();
        grid.apply(
                new Operation.AddLimit("feeder", "limit", LIMIT_START_MILLIS, toSlotMillis(SLOT + 2), 10_000, 10_000));
        grid.runPriceRounds();
        return grid;
    }

    private static long getLimitedWatts(TestGrid grid, String deviceId) {
        return grid.getDevice(deviceId).orders().stream()
                .flatMap(order -> order.schedule().stream())
                .filter(fill -> fill.startMillis() <= LIMIT_START_MILLIS && fill.endMillis() > LIMIT_START_MILLIS)
                .mapToLong(fill -> fill.powerWatts())
                .sum();
    }

    @Test
    void holdbackAppliesToALimitInsideTheSlot() {
        TestGrid grid = createDeratedFeeder(150);

        grid.place("a", BRONZE);
        grid.place("b", GOLD);
        grid.runPriceRounds();

        assertThat(getLimitedWatts(grid, "a")).isEqualTo(5500);
        assertThat(getLimitedWatts(grid, "b")).isEqualTo(3000);
        grid.finishAudit();
    }

    @Test
    void goldGetsTheFreedHeadroomOfALimitInsideTheSlotFirst() {
        TestGrid grid = createDeratedFeeder(0);
        grid.place("a", BRONZE);
        grid.place("b", GOLD);
        grid.place("c", BRONZE);

        grid.cancel("a");
        grid.runPriceRounds();

        assertThat(getLimitedWatts(grid, "b")).isEqualTo(3000);
        assertThat(getLimitedWatts(grid, "c")).isEqualTo(7000);
        grid.finishAudit();
    }

    @Test
    void fillBeforeALimitTakesNoneOfItsHeadroom() {
        TestGrid grid = createDeratedFeeder(0);
        grid.place("a", BRONZE.withEnergy(333).withPower(20_000).withWindow(toSlotMillis(SLOT), LIMIT_START_MILLIS));

        grid.place("b", GOLD);

        assertThat(getLimitedWatts(grid, "b")).isEqualTo(3000);
        grid.finishAudit();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void splitOrdersRoundTheirAdvanceShareUpOnce(boolean hasSeparateWindows) {
        TestGrid grid = new GridBuilder()
                .useDefaultPolicy()
                .set(Parameter.HORIZON_HOURS, 12)
                .addNode("feeder", null, 10_000)
                .build();
        for (int index = 0; index < 12; index++) {
            grid.enrolDevice(new Device("ev-" + index, "home-" + index, "feeder", DeviceKind.EV, 7000, 0));
        }
        grid.advanceThroughGates(1);
        TestOrder order = buy(4800).withPower(7000).withSlots(12, 19);
        grid.place("ev-0", order);

        for (int part = 0; part < 8; part++) {
            TestOrder terms = hasSeparateWindows ? order.withSlots(12 + part, 12 + part) : order;
            grid.submit("ev-1", Action.PLACE, "part-" + part, terms.withEnergy(600), Command.NO_QUOTE);
        }
        grid.advanceThroughGates(3);

        long wholeWh = grid.sumEnergyWh("ev-0");
        assertThat(wholeWh).isBetween(1L, 4000L);
        assertThat(grid.sumEnergyWh("ev-1")).isBetween(wholeWh - MIN_SLOT_WH, wholeWh + MIN_SLOT_WH);
    }
}
