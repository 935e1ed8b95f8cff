package org.gridmarket.core.book;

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

class SlotPreferencesTest {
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

    /** Returns a feeder one day after an order waited for {@code deniedMinutes} of a slot and expired unserved. */
    private static TestGrid createFeederAfterShortage(int deniedMinutes) {
        TestGrid grid = GridBuilder.describeFeeder(LIMIT_WATTS)
                .set(Parameter.EXPECTED_RENT, EXPECTED_RENT)
                .setSuppliedHours(30)
                .build();
        TestOrder order = buy(LIMIT_WATTS / 2).withPower(LIMIT_WATTS).withSlots(SHORT_SLOT, SHORT_SLOT);
        grid.place("a", order);
        grid.place("b", order.withWindow(order.endMillis() - deniedMinutes * MINUTE_MILLIS, order.endMillis()));
        grid.advanceTo(toSlotMillis(SHORT_SLOT + 1));
        grid.advanceTo(toSlotMillis(NEXT_SHORT_SLOT - 2));
        return grid;
    }

    @ParameterizedTest
    @CsvSource({"4999, 1", "5001, 0"})
    void expectedRentMovesAnOrderAndIsNotCharged(int extraPrice, int expectedSlotOffset) {
        TestGrid grid = createFeederAfterShortage(30);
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
    @CsvSource({"4, 149, 1", "4, 151, 4", "3, 1, 3"})
    void buyPrefersANearSlotToASlightlyCheaperDistantOne(int cheapSlot, int discount, int expectedSlot) {
        TestGrid grid = GridBuilder.describeFeeder(LIMIT_WATTS)
                .set(Parameter.EXPECTED_RENT, EXPECTED_RENT)
                .build();
        grid.setPrice("feeder", cheapSlot, ENERGY_PRICE - discount);
        grid.runPriceRounds();

        grid.place("a", buy(1000).withSlots(1, 6));

        assertThat(sumFilledWh(grid, "a", toSlotMillis(expectedSlot))).isEqualTo(1000);
    }

    @ParameterizedTest
    @CsvSource({"10, SILVER, 1000, false", "20, SILVER, 1000, true", "20, GOLD, 1000, true", "20, GOLD, 7000, false"})
    void orderYieldsASlotOfWhichItCoversLessThanTheDeniedOrder(
            int delayMinutes, ServiceLevel level, long energyWh, boolean expectedToYield) {
        TestGrid grid = createFeederAfterShortage(15);
        grid.setPrice("feeder", NEXT_SHORT_SLOT, ENERGY_PRICE - EXPECTED_RENT);
        grid.runPriceRounds();
        TestOrder order = createLateOrder(energyWh, NEXT_SHORT_SLOT, delayMinutes);

        RecordedEvent decision = grid.place("c", order.withLevel(level));

        assertThat(decision.filledWh()).isEqualTo(energyWh);
        assertThat(decision.changes().stream().noneMatch(change -> change.startMillis() == order.startMillis()))
                .isEqualTo(expectedToYield);
    }

    @ParameterizedTest
    @CsvSource({"10, 0", "11, 1100"})
    void orderYieldsAShortLastSlotAfterAScarceOne(int coveredMinutes, long expectedWh) {
        TestGrid grid = createFeederAfterShortage(30);
        long lastSlotMillis = toSlotMillis(NEXT_SHORT_SLOT + 1);

        grid.place(
                "c",
                buy(10_000)
                        .withPower(LIMIT_WATTS)
                        .withWindow(
                                toSlotMillis(NEXT_SHORT_SLOT - 1), lastSlotMillis + coveredMinutes * MINUTE_MILLIS));

        assertThat(sumFilledWh(grid, "c", lastSlotMillis)).isEqualTo(expectedWh);
    }

    @ParameterizedTest
    @CsvSource({"20, 0", "19, 1100"})
    void orderYieldsAShortFirstSlotBeforeAScarceOne(int delayMinutes, long expectedWh) {
        TestGrid grid = createFeederAfterShortage(30);
        TestOrder order = createLateOrder(10_000, NEXT_SHORT_SLOT - 1, delayMinutes);

        grid.place("c", order);

        assertThat(sumFilledWh(grid, "c", order.startMillis())).isEqualTo(expectedWh);
    }

    @Test
    void lateStartLeavesHeadroomToNewOrdersAndGetsTheRestBeforeItStarts() {
        TestGrid grid = createFeederAfterShortage(30);
        int slot = NEXT_SHORT_SLOT - 1;
        TestOrder lateOrder = createLateOrder(10_000, slot, 20);
        TestOrder newOrder = createLateOrder(10_000, slot, 6).withPower(3000);
        grid.place("c", lateOrder);
        grid.advanceTo(toSlotMillis(slot) + 5 * MINUTE_MILLIS);

        grid.place("a", newOrder);
        grid.advanceTo(lateOrder.startMillis() - 2 * MINUTE_MILLIS);

        assertThat(sumFilledWh(grid, "a", newOrder.startMillis())).isEqualTo(1200);
        assertThat(sumFilledWh(grid, "c", lateOrder.startMillis())).isEqualTo(500);
    }

    @Test
    void orderReservesEnergyForAFullLastSlotThatShorterFillsWillFree() {
        TestGrid grid = createFeederAfterShortage(30);
        long lastSlotMillis = toSlotMillis(NEXT_SHORT_SLOT + 1);
        TestOrder order = buy(3000).withPower(LIMIT_WATTS).withSlots(NEXT_SHORT_SLOT, NEXT_SHORT_SLOT);
        grid.place("a", order.withEnergy(100).withWindow(lastSlotMillis, lastSlotMillis + MINUTE_MILLIS));

        grid.place("b", order.withWindow(order.startMillis(), lastSlotMillis + 25 * MINUTE_MILLIS));
        grid.place("c", order);
        grid.advanceTo(lastSlotMillis + MINUTE_MILLIS);

        assertThat(sumFilledWh(grid, "b", order.startMillis())).isEqualTo(500);
        assertThat(sumFilledWh(grid, "c", order.startMillis())).isEqualTo(2500);
        assertThat(grid.getLastEvent("b").filledWh()).isEqualTo(2900);
    }

    @Test
    void reservedEnergyTakesHeadroomThatIsIdleAtTheGate() {
        TestGrid grid = createFeederAfterShortage(30);
        long lastSlotMillis = toSlotMillis(NEXT_SHORT_SLOT + 1);
        TestOrder order = buy(3000).withPower(LIMIT_WATTS);
        grid.place("a", order.withEnergy(100).withWindow(lastSlotMillis, lastSlotMillis + MINUTE_MILLIS));
        grid.place("b", order.withWindow(toSlotMillis(NEXT_SHORT_SLOT), lastSlotMillis + 25 * MINUTE_MILLIS));

        grid.advanceTo(toSlotMillis(NEXT_SHORT_SLOT) - MINUTE_MILLIS);

        assertThat(sumFilledWh(grid, "b", toSlotMillis(NEXT_SHORT_SLOT))).isEqualTo(3000);
    }

    @Test
    void deferredOrderBooksItsLastPartSlotOnceItsWindowReachesTheGate() {
        TestGrid grid = GridBuilder.describeFeeder(LIMIT_WATTS)
                .useDefaultPolicy()
                .set(Parameter.COLD_START_PRESSURE_PERMILLE, 0)
                .build();
        grid.setPrice("feeder", 4, ENERGY_PRICE - 1000);
        grid.place(
                "a",
                buy(300).withPower(1000)
                        .withLevel(ServiceLevel.BRONZE)
                        .withWindow(toSlotMillis(1), toSlotMillis(4) + 24 * MINUTE_MILLIS));
        grid.runPriceRounds();
        assertThat(grid.getLastEvent("a").filledWh()).isZero();

        grid.advanceTo(toSlotMillis(1));

        assertThat(sumFilledWh(grid, "a", toSlotMillis(4))).isEqualTo(300);
    }

    private static long sumFilledWh(TestGrid grid, String deviceId, long startMillis) {
        return grid.listEvents(deviceId).stream()
                .flatMap(event -> event.changes().stream())
                .filter(change -> change.startMillis() == startMillis)
                .mapToLong(RecordedEvent.Change::energyWh)
                .sum();
    }

    @Test
    void yieldedSlotGoesToTheEarliestStartAtTheGate() {
        TestGrid grid = GridBuilder.describeFeeder(0).build();
        grid.place("a", createLateOrder(4000, SHORT_SLOT, 25).withLevel(ServiceLevel.GOLD));
        grid.place("b", createLateOrder(4000, SHORT_SLOT, 5).withLevel(ServiceLevel.BRONZE));
        grid.advanceTo(toSlotMillis(SHORT_SLOT) - MINUTE_MILLIS);

        grid.apply(new Operation.SetLimit(
                "feeder", toSlotMillis(SHORT_SLOT), toSlotMillis(SHORT_SLOT + 1), LIMIT_WATTS, 0));
        grid.runPriceRounds();

        assertThat(grid.getLastEvent("a").filledWh()).isZero();
        assertThat(grid.getLastEvent("b").filledWh()).isEqualTo(2500);
    }
}
