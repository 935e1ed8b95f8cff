package org.gridmarket.core.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.ENERGY_PRICE;
import static org.gridmarket.core.fixture.TestGrid.MINUTE_MILLIS;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;

import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.order.ServiceLevel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlotChoiceTest {
    private static final int LIMIT_WATTS = 6000;
    private static final int EXPECTED_RENT = 5000;
    private static final int SHORT_SLOT = 2;
    private static final int NEXT_SHORT_SLOT = SHORT_SLOT + 48;

    /** Returns a buy that starts {@code delayMinutes} into {@code slot}, and ends two slots after that slot. */
    private static TestOrder createLateOrder(long energyWh, int slot, int delayMinutes) {
        return buy(energyWh)
                .withPower(LIMIT_WATTS)
                .withWindow(toSlotMillis(slot) + delayMinutes * MINUTE_MILLIS, toSlotMillis(slot + 3));
    }

    /** Returns a feeder one day after an order waited in a slot and expired unserved. */
    private static TestGrid createFeederAfterShortage() {
        TestGrid grid = GridBuilder.describeFeeder(LIMIT_WATTS)
                .set(Parameter.EXPECTED_RENT, EXPECTED_RENT)
                .setSuppliedHours(30)
                .build();
        TestOrder order = buy(LIMIT_WATTS / 2).withPower(LIMIT_WATTS).withSlots(SHORT_SLOT, SHORT_SLOT);
        grid.place("a", order);
        grid.place("b", order);
        grid.advanceTo(toSlotMillis(SHORT_SLOT + 1));
        grid.advanceTo(toSlotMillis(NEXT_SHORT_SLOT - 2));
        return grid;
    }

    @ParameterizedTest
    @CsvSource({"4999, 1", "5001, 0"})
    void expectedRentMovesAnOrderAndIsNotCharged(int extraPrice, int expectedSlotOffset) {
        TestGrid grid = createFeederAfterShortage();
        grid.setPrice("feeder", NEXT_SHORT_SLOT + 1, ENERGY_PRICE + extraPrice);
        grid.runPriceRounds();

        RecordedEvent decision = grid.place("c", buy(1000).withSlots(NEXT_SHORT_SLOT, NEXT_SHORT_SLOT + 1));

        assertThat(decision.changes())
                .extracting(RecordedEvent.Change::startMillis)
                .containsExactly(toSlotMillis(NEXT_SHORT_SLOT + expectedSlotOffset));
        assertThat(decision.sumAmounts()).isEqualTo(1000L * (ENERGY_PRICE + expectedSlotOffset * extraPrice));
    }

    /** Two orders waited in the first slot and one in the second, so the expected rents differ by about a half. */
    @ParameterizedTest
    @CsvSource({"2000, 1", "3000, 0"})
    void orderPrefersTheShortSlotInWhichFewerOrdersWaited(int extraPrice, int expectedSlotOffset) {
        TestGrid grid = GridBuilder.describeFeeder(0)
                .set(Parameter.EXPECTED_RENT, EXPECTED_RENT)
                .setSuppliedHours(30)
                .build();
        grid.place("a", buy(1000).withSlots(SHORT_SLOT, SHORT_SLOT));
        grid.place("b", buy(1000).withSlots(SHORT_SLOT, SHORT_SLOT + 1));
        grid.advanceTo(toSlotMillis(SHORT_SLOT + 2));
        grid.advanceTo(toSlotMillis(NEXT_SHORT_SLOT - 2));
        grid.setLimits("feeder", LIMIT_WATTS, 0);
        grid.setPrice("feeder", NEXT_SHORT_SLOT + 1, ENERGY_PRICE + extraPrice);
        grid.runPriceRounds();

        grid.place("c", buy(1000).withSlots(NEXT_SHORT_SLOT, NEXT_SHORT_SLOT + 1));

        assertThat(sumFilledWh(grid, "c", toSlotMillis(NEXT_SHORT_SLOT + expectedSlotOffset)))
                .isEqualTo(1000);
    }

    @ParameterizedTest
    @CsvSource({"0, SILVER, 1000", "20, SILVER, 0", "20, GOLD, 0"})
    void orderYieldsAScarceSlotThatItCoversInPart(int delayMinutes, ServiceLevel level, long expectedWh) {
        TestGrid grid = createFeederAfterShortage();
        grid.setPrice("feeder", NEXT_SHORT_SLOT, ENERGY_PRICE - 2 * EXPECTED_RENT);
        grid.runPriceRounds();
        TestOrder order = createLateOrder(1000, NEXT_SHORT_SLOT, delayMinutes);

        assertThat(grid.place("c", order.withLevel(level)).filledWh()).isEqualTo(1000);
        assertThat(sumFilledWh(grid, "c", order.startMillis())).isEqualTo(expectedWh);
    }

    @Test
    void yieldedSlotIsBookedAtTheGateIfNobodyElseTakesIt() {
        TestGrid grid = createFeederAfterShortage();
        TestOrder order = createLateOrder(10_000, NEXT_SHORT_SLOT, 20);
        grid.place("c", order);

        grid.advanceThroughGates(NEXT_SHORT_SLOT);

        assertThat(sumFilledWh(grid, "c", order.startMillis())).isEqualTo(1000);
    }

    private static long sumFilledWh(TestGrid grid, String deviceId, long startMillis) {
        return grid.listEvents(deviceId).stream()
                .flatMap(event -> event.changes().stream())
                .filter(change -> change.startMillis() == startMillis)
                .mapToLong(RecordedEvent.Change::energyWh)
                .sum();
    }

    @Test
    void wholeSlotIsServedBeforeAPartSlotAtTheGate() {
        TestGrid grid = GridBuilder.describeFeeder(0).build();
        grid.place("a", createLateOrder(4000, SHORT_SLOT, 25).withLevel(ServiceLevel.GOLD));
        grid.place("b", createLateOrder(4000, SHORT_SLOT, 0).withLevel(ServiceLevel.BRONZE));
        grid.advanceTo(toSlotMillis(SHORT_SLOT) - MINUTE_MILLIS);

        grid.apply(new Operation.SetLimit(
                "feeder", toSlotMillis(SHORT_SLOT), toSlotMillis(SHORT_SLOT + 1), LIMIT_WATTS, 0));
        grid.runPriceRounds();

        assertThat(grid.getLastEvent("a").filledWh()).isZero();
        assertThat(grid.getLastEvent("b").filledWh()).isEqualTo(3000);
    }
}
