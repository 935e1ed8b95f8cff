package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.START_MILLIS;

import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.simulation.RandomChoices;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.core.view.MarketDetail;

class ConservationPropertiesTest {
    /** Orders are whole kWh in one slot, so the home's net flow often returns to zero. */
    @Property(tries = 300, seed = "4", shrinking = ShrinkingMode.OFF)
    void homeWithZeroNetFlowNeverGainsMoney(@ForAll long seed) {
        RandomChoices random = new RandomChoices(seed);
        TestGrid grid = GridBuilder.describeTree(100_000, 9000, 12_000)
                .set(Parameter.HORIZON_HOURS, 1)
                .set(Parameter.MAX_CURVE_RENT, 10_000)
                .build();
        grid.enrolDevice(new Device("a2", "home-a", "left", DeviceKind.EV, 20_000, 20_000));
        int slot = random.drawInt(0, 1);
        for (int step = 0; step < 80; step++) {
            switch (random.drawInt(0, 9)) {
                case 0, 1 -> grid.setPrice("gsp", slot, random.drawInt(-20_000, 40_000));
                case 2 ->
                    grid.setLimits(
                            random.drawChance(50) ? "left" : "substation",
                            2000L * random.drawInt(0, 6),
                            2000L * random.drawInt(0, 6));
                default -> submitCommand(grid, random, random.chooseElement(List.of("a", "a", "a2", "b", "c")), slot);
            }
            grid.runTicks(random.drawInt(0, 3));
            List<RecordedEvent.Change> changes = grid.getEvents().stream()
                    .filter(event -> event.deviceId().startsWith("a"))
                    .flatMap(event -> event.changes().stream())
                    .toList();
            if (changes.stream().mapToLong(RecordedEvent.Change::energyWh).sum() == 0) {
                assertThat(changes.stream()
                                .mapToLong(RecordedEvent.Change::amount)
                                .sum())
                        .as("payment for %s", changes)
                        .isNotNegative();
            }
        }
        grid.finishAudit();
    }

    private static void submitCommand(TestGrid grid, RandomChoices random, String deviceId, int slot) {
        List<DeviceDetail.Order> orders = grid.getDevice(deviceId).orders();
        long energyWh = 1000L * random.drawInt(1, 3);
        if (orders.isEmpty() || random.drawChance(20)) {
            TestOrder order = TestOrder.of(random.drawChance(50) ? Side.BUY : Side.SELL, energyWh)
                    .withSlots(slot, slot);
            grid.submit(deviceId, Action.PLACE, "order-" + grid.getEvents().size(), order, Command.NO_QUOTE);
        } else {
            DeviceDetail.Order order = random.chooseElement(orders);
            grid.submit(
                    deviceId,
                    random.drawChance(60) ? Action.AMEND : Action.CANCEL,
                    order.orderId(),
                    TestOrder.of(order.terms().side(), energyWh).withSlots(slot, slot),
                    Command.NO_QUOTE);
        }
    }

    @Property(tries = 200, seed = "5", shrinking = ShrinkingMode.OFF)
    void releasingEverythingReturnsExactlyTheEnergyAndHeadroom(@ForAll long seed, @ForAll Side side) {
        RandomChoices random = new RandomChoices(seed);
        TestGrid grid = GridBuilder.describeFeeder(9973)
                .set(Parameter.SLOT_MINUTES, random.chooseInt(5, 15, 30))
                .set(Parameter.MAX_CURVE_RENT, 9973)
                .build();
        List<MarketDetail.Slot> expectedSlots = grid.getMarket("feeder").slots();
        grid.place("a", TestOrder.of(side, 1));
        for (int step = 0; step < 10; step++) {
            long startMillis = START_MILLIS + random.drawInt(0, 3_000_000);
            grid.amend(
                    "a",
                    TestOrder.of(side, random.drawInt(1, 9000))
                            .withPower(random.drawInt(1, 12_000))
                            .withWindow(startMillis, startMillis + random.drawInt(1, 6_000_000)));
        }

        grid.cancel("a");
        grid.runPriceRounds();

        assertThat(grid.getEvents().stream()
                        .mapToLong(RecordedEvent::sumEnergyWh)
                        .sum())
                .isZero();
        assertThat(grid.getEvents().stream()
                        .mapToLong(RecordedEvent::sumAmounts)
                        .sum())
                .isNotNegative();
        assertThat(grid.getMarket("feeder").slots()).isEqualTo(expectedSlots);
    }
}
