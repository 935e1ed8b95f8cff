package org.gridmarket.core.book;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.Capacities.setCapacities;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands and quotes wait for a whole tick, so its number of events must not grow with the shard. */
class MassEventTest {
    private static final int ORDER_COUNT = 60_000;
    private static final int MAX_EVENTS_PER_TICK = 32_000;
    private static final int ORDER_WATTS = 1000;
    private static final int SLOT_COUNT = 8;
    private static final long DEMAND_WATTS = (long) ORDER_COUNT * ORDER_WATTS;
    private static final TestOrder ORDER =
            buy(SLOT_COUNT * ORDER_WATTS / 2).withPower(ORDER_WATTS).withSlots(1, SLOT_COUNT);

    @Test
    void deratingOfManyFeedersRunsInSteps() {
        TestGrid grid = createGrid(100, ORDER);
        assertThat(grid.getFlowWatts("gsp", 1)).isEqualTo(DEMAND_WATTS);

        assertDeratingRunsInSteps(grid);
    }

    @Test
    void deratingOfOneLargeFeederRunsInSteps() {
        assertDeratingRunsInSteps(createGrid(1, ORDER));
    }

    @ParameterizedTest
    @CsvSource({"3000, 3000", "60000, 250"})
    void lateTickOrJumpOfMarketTimeCurtailsNoMore(long elapsedMarketMillis, long elapsedRealMillis) {
        TestGrid grid = createGrid(100, ORDER);
        grid.setLimits("gsp", 0, 0);
        grid.runTicks(8);

        grid.advanceClocks(elapsedMarketMillis, elapsedRealMillis);

        assertThat(countEventsOfTick(grid)).isBetween(1, ORDER_COUNT / 10);
    }

    @Test
    void outageIsCurtailedWithinAMinuteOfAFastClock() {
        int tickMarketMillis = 15_000;
        TestGrid grid = createGrid(100, ORDER);
        grid.setLimits("gsp", 0, 0);

        for (int tick = 0; tick < 60_000 / tickMarketMillis; tick++) {
            grid.advanceClocks(tickMarketMillis, 0);
            grid.runTicks(1);
        }

        assertThat(grid.getFlowWatts("gsp", 1)).isLessThan(ORDER_WATTS);
    }

    @Test
    void expiriesRunInSteps() {
        TestGrid grid = createGrid(100, ORDER.withSlots(0, 0).withLimitPrice(TestGrid.ENERGY_PRICE / 2));
        grid.advanceClocks(toSlotMillis(1) - grid.getMarketMillis(), 0);

        assertThat(countEventsOfTick(grid)).isLessThan(MAX_EVENTS_PER_TICK);
        grid.getShards().get(0).restart();
        for (int tick = 0; tick < 8; tick++) {
            assertThat(countEventsOfTick(grid)).isLessThan(MAX_EVENTS_PER_TICK);
        }
        assertThat(grid.getEvents().stream()
                        .filter(event -> event.type() == EventType.EXPIRED)
                        .count())
                .isEqualTo(ORDER_COUNT);
    }

    @Test
    void largeBookWithoutHeadroomCrossesInSteps() {
        int orderCount = 10_000;
        assertEventsOccurInSteps(createCrossingBook(orderCount), 20, SLOT_COUNT * orderCount);
    }

    @Test
    void oneSlotOfOneLargeFeederCrossesInSteps() {
        assertEventsOccurInSteps(createCrossingBook(ORDER_COUNT), 100, SLOT_COUNT * ORDER_COUNT);
    }

    @Test
    void outageCurtailsOffsettingFillsInSteps() {
        TestGrid grid = createCrossingBook(ORDER_COUNT);
        grid.runTicks(100);

        grid.setLimits("feeder", 0, 0);

        int oldEventCount = grid.getEvents().size();
        for (int tick = 0; tick < 100; tick++) {
            assertThat(countEventsOfTick(grid)).isLessThan(MAX_EVENTS_PER_TICK);
        }
        assertThat(countChangesSince(grid, oldEventCount)).isEqualTo(SLOT_COUNT * ORDER_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fillsThatRelyOnOneLargeOrderAreCurtailedInSteps(boolean isDeviceRemoved) {
        int sellerCount = 40_000;
        int plantWatts = sellerCount * ORDER_WATTS;
        TestGrid grid = GridBuilder.describeFeederWithoutHeadroom()
                .addDevices("feeder", listDeviceIds(0, sellerCount))
                .build();
        grid.setChecksEnabled(false);
        grid.apply(new Operation.EnrolDevices(
                "feeder", List.of(new Device("plant", "plant", "feeder", DeviceKind.BATTERY, plantWatts, 0, 0))));
        grid.place(
                "plant",
                buy(SLOT_COUNT * (plantWatts / 2L)).withPower(plantWatts).withSlots(1, SLOT_COUNT));
        for (int device = 0; device < sellerCount; device++) {
            placeFirstOrder(
                    grid,
                    device,
                    TestOrder.of(Side.SELL, ORDER.energyWh())
                            .withPower(ORDER_WATTS)
                            .withSlots(1, SLOT_COUNT));
        }
        grid.runTicks(150);
        int oldEventCount = grid.getEvents().size();

        if (isDeviceRemoved) {
            grid.apply(new Operation.RemoveDevices("feeder", List.of("plant")));
        } else {
            grid.setLimits("feeder", 0, 0);
        }

        for (int tick = 0; tick < 100; tick++) {
            assertThat(countEventsOfTick(grid)).isLessThan(MAX_EVENTS_PER_TICK);
        }
        assertThat(countChangesSince(grid, oldEventCount))
                .isBetween(SLOT_COUNT * sellerCount, SLOT_COUNT * (sellerCount + 50));
    }

    @Test
    void cancelsOfUnequalFixedPowersCrossInSteps() {
        TestGrid grid = GridBuilder.describeFeeder(10 * ORDER_WATTS)
                .addDevices("feeder", listDeviceIds(0, ORDER_COUNT))
                .build();
        grid.setChecksEnabled(false);
        for (int device = 0; device < ORDER_COUNT; device++) {
            Side side = device % 5 < 2 ? Side.BUY : Side.SELL;
            int watts = (side == Side.BUY ? 3 : 2) * ORDER_WATTS;
            OrderTerms terms = new OrderTerms(
                    side,
                    watts / 2,
                    toSlotMillis(1),
                    toSlotMillis(2),
                    watts,
                    ServiceLevel.SILVER,
                    OrderTerms.NO_LIMIT_PRICE,
                    watts);
            grid.execute(
                    new Command(Integer.toString(device), 1, Action.PLACE, TestGrid.ORDER_ID, terms, Command.NO_QUOTE));
        }
        setCapacities(grid, "feeder", 0, 0);
        grid.runPriceRounds();
        for (String deviceId : listDeviceIds(0, ORDER_COUNT)) {
            grid.cancel(deviceId);
        }

        assertEventsOccurInSteps(grid, 20, ORDER_COUNT);
    }

    @Test
    void interruptedSweepSurvivesARestartAndReturnsToEarlierSlots() {
        TestGrid grid = createCrossingBook(10_000);
        assertThat(countEventsOfTick(grid)).isPositive();
        grid.getShards().get(0).restart();
        for (Side side : Side.values()) {
            grid.enrolDevice(TestGrid.createDevice(side.name(), "feeder"));
            grid.place(side.name(), TestOrder.of(side, 500).withSlots(1, 1));
        }

        grid.runPriceRounds();

        assertThat(grid.getLastEvent(Side.BUY.name()).filledWh()).isEqualTo(500);
    }

    private static void assertEventsOccurInSteps(TestGrid grid, int tickCount, int expectedEventCount) {
        int[] counts = IntStream.range(0, tickCount)
                .map(tick -> countEventsOfTick(grid))
                .toArray();

        assertThat(IntStream.of(counts).sum()).isEqualTo(expectedEventCount);
        assertThat(IntStream.of(counts).max().orElseThrow()).isLessThan(MAX_EVENTS_PER_TICK);
    }

    private static void assertDeratingRunsInSteps(TestGrid grid) {
        grid.setLimits("gsp", DEMAND_WATTS / 10, DEMAND_WATTS);
        for (int tick = 0; tick < 40; tick++) {
            assertThat(countEventsOfTick(grid)).isLessThan(MAX_EVENTS_PER_TICK);
            assertThat(grid.getChangeStatus("gsp").isPending() || grid.getFlowWatts("gsp", 1) <= DEMAND_WATTS / 10)
                    .isTrue();
        }
        assertThat(grid.getChangeStatus("gsp").isPending()).isFalse();
        assertThat(grid.getFlowWatts("gsp", 1)).isBetween(DEMAND_WATTS / 11, DEMAND_WATTS / 10);
    }

    private static TestGrid createGrid(int feederCount, TestOrder order) {
        GridBuilder builder = new GridBuilder().addNode("gsp", null, 2 * DEMAND_WATTS);
        int deviceCount = ORDER_COUNT / feederCount;
        for (int feeder = 0; feeder < feederCount; feeder++) {
            builder.addNode("feeder-" + feeder, "gsp", 2 * DEMAND_WATTS / feederCount)
                    .addDevices("feeder-" + feeder, listDeviceIds(feeder * deviceCount, deviceCount));
        }
        TestGrid grid = builder.build();
        grid.setChecksEnabled(false);
        IntStream.range(0, ORDER_COUNT).forEach(device -> placeFirstOrder(grid, device, order));
        // Repays the debts of the scan budgets.
        grid.advanceTo(toSlotMillis(0) + TestGrid.MINUTE_MILLIS);
        grid.advanceTo(toSlotMillis(0) + 2 * TestGrid.MINUTE_MILLIS);
        return grid;
    }

    private static TestGrid createCrossingBook(int orderCount) {
        TestGrid grid = GridBuilder.describeFeederWithoutHeadroom()
                .addDevices("feeder", listDeviceIds(0, orderCount))
                .build();
        grid.setChecksEnabled(false);
        for (int device = 0; device < orderCount; device++) {
            Side side = device % 2 == 0 ? Side.BUY : Side.SELL;
            placeFirstOrder(
                    grid,
                    device,
                    TestOrder.of(side, ORDER.energyWh()).withPower(ORDER_WATTS).withSlots(1, SLOT_COUNT));
        }
        return grid;
    }

    private static String[] listDeviceIds(int firstDevice, int count) {
        return IntStream.range(firstDevice, firstDevice + count)
                .mapToObj(Integer::toString)
                .toArray(String[]::new);
    }

    private static void placeFirstOrder(TestGrid grid, int device, TestOrder order) {
        grid.execute(new Command(
                Integer.toString(device), 1, Action.PLACE, TestGrid.ORDER_ID, order.toTerms(), Command.NO_QUOTE));
    }

    private static int countChangesSince(TestGrid grid, int oldEventCount) {
        return grid.getEvents().stream()
                .skip(oldEventCount)
                .mapToInt(event -> event.changes().size())
                .sum();
    }

    private static int countEventsOfTick(TestGrid grid) {
        int oldCount = grid.getEvents().size();
        grid.runTicks(1);
        return grid.getEvents().size() - oldCount;
    }
}
