package org.gridmarket.core.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.view.Explanation;
import org.junit.jupiter.api.Test;

/** Vehicles of 7 kW share a feeder of 15 kW. Slots 8 to 11 are cheap, and hold the 14 kWh of two vehicles. */
class HoldbackWaitTest {
    private static final int LOW_PRICE = 2000;
    private static final int END_SLOT = 18;
    private static final TestOrder ORDER = buy(14_000).withPower(7000).withSlots(0, END_SLOT - 1);

    private final TestGrid grid = createGrid();

    private static TestGrid createGrid() {
        TestGrid grid = new GridBuilder()
                .useDefaultPolicy()
                .set(Parameter.HORIZON_HOURS, 10)
                .addNode("gsp", null, 400_000)
                .addNode("feeder", "gsp", 15_000)
                .build();
        for (String id : List.of("a", "b", "c")) {
            grid.enrolDevice(new Device(id, "home-" + id, "feeder", DeviceKind.EV, 7000, 0));
        }
        IntStream.range(8, 12).forEach(slot -> grid.setPrice("gsp", slot, LOW_PRICE));
        grid.runPriceRounds();
        grid.place("a", ORDER);
        return grid;
    }

    private long sumAmounts(String deviceId) {
        return grid.listEvents(deviceId).stream()
                .mapToLong(RecordedEvent::sumAmounts)
                .sum();
    }

    @Test
    void orderOnAnIdleFeederWaitsForTheCheapSlots() {
        assertThat(grid.place("b", ORDER).queuedWh()).isEqualTo(7000);
        assertThat(grid.explainOrder("b").slots())
                .extracting(Explanation.Slot::constraint)
                .containsOnly(Explanation.Constraint.HOLDBACK);

        grid.advanceThroughGates(END_SLOT);

        assertThat(grid.sumEnergyWh("b")).isEqualTo(14_000);
        assertThat(sumAmounts("b")).isEqualTo(14_000L * LOW_PRICE);
    }

    @Test
    void orderBooksDearSlotsOnceGoldHasTakenTheHeldBackHeadroom() {
        grid.place("b", ORDER);

        grid.place("c", ORDER.withSlots(8, 11).withLevel(ServiceLevel.GOLD));
        grid.advanceThroughGates(2);

        assertThat(grid.sumEnergyWh("b")).isEqualTo(14_000);
    }

    @Test
    void heldBackHeadroomCountsForOneOrderOnly() {
        grid.place("b", ORDER);

        assertThat(grid.place("c", ORDER).queuedWh()).isEqualTo(2000);

        grid.advanceThroughGates(END_SLOT);
        assertThat(List.of("b", "c")).map(grid::sumEnergyWh).containsOnly(14_000L);
    }

    /** The cheap slots end the window, so waiting for all of their headroom would risk the order's energy. */
    @Test
    void orderIsFirmBeforeItsLastDearSlotPasses() {
        grid.place("b", ORDER.withSlots(0, 11));

        grid.advanceThroughGates(7);

        assertThat(grid.sumEnergyWh("b")).isEqualTo(14_000);
        assertThat(sumAmounts("b")).isLessThan(7000L * (LOW_PRICE + TestGrid.ENERGY_PRICE));
    }
}
