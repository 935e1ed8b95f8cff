package org.gridmarket.core.book;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.Capacities.setCapacities;

import java.util.List;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.Side;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A pending release frees the rating that a queued order of the same device waits for. */
class SiblingCrossingTest {
    private static final int RATING_WATTS = 7000;
    private static final int MAX_EVENT_COUNT_PER_DEVICE = 12;

    @ParameterizedTest
    @CsvSource({"SELL, 1, 0, 1", "BUY, 1, 0, 1", "SELL, 0, 0, 1", "SELL, 0, 2, 1", "BUY, 2, 2, 1", "SELL, 1, 0, 3"})
    void eventCountDoesNotGrowWithPower(Side side, int freeRatingWatts, int headroomWatts, int deviceCount) {
        TestGrid grid = GridBuilder.describeFeederWithoutHeadroom().build();
        List<String> deviceIds = List.of("x", "y", "z").subList(0, deviceCount);
        TestOrder first = TestOrder.of(side, RATING_WATTS).withSlots(4, 4).withPower(RATING_WATTS - freeRatingWatts);
        for (String deviceId : deviceIds) {
            enrolBattery(grid, deviceId);
            enrolBattery(grid, "opposite-" + deviceId);
            grid.place(deviceId, first);
            grid.place(
                    "opposite-" + deviceId,
                    TestOrder.of(side == Side.BUY ? Side.SELL : Side.BUY, RATING_WATTS)
                            .withSlots(4, 4)
                            .withPower(first.watts()));
            grid.runPriceRounds();
        }
        TestOrder second = first.withPower(RATING_WATTS);
        deviceIds.forEach(deviceId -> grid.submit(deviceId, Action.PLACE, "second", second, Command.NO_QUOTE));
        deviceIds.forEach(
                deviceId -> assertThat(grid.cancel(deviceId).pendingReleaseWh()).isPositive());
        setCapacities(grid, "feeder", side == Side.SELL ? headroomWatts : 0, side == Side.BUY ? headroomWatts : 0);

        grid.runPriceRounds();

        for (String deviceId : deviceIds) {
            assertThat(grid.listEvents(deviceId).size()).isLessThanOrEqualTo(MAX_EVENT_COUNT_PER_DEVICE);
            assertThat(getLastEvent(grid, deviceId, TestGrid.ORDER_ID).status()).isEqualTo(OrderStatus.CANCELLED);
            assertThat(getLastEvent(grid, deviceId, TestGrid.ORDER_ID).filledWh())
                    .isZero();
            assertThat(getLastEvent(grid, deviceId, "second").filledWh()).isGreaterThan(RATING_WATTS / 2 - 5);
        }
        grid.finishAudit();
    }

    private static void enrolBattery(TestGrid grid, String deviceId) {
        grid.enrolDevice(new Device(deviceId, deviceId, "feeder", DeviceKind.BATTERY, RATING_WATTS, RATING_WATTS));
    }

    private static RecordedEvent getLastEvent(TestGrid grid, String deviceId, String orderId) {
        return grid.listEvents(deviceId).stream()
                .filter(event -> event.orderId().equals(orderId))
                .reduce((earlier, later) -> later)
                .orElseThrow();
    }
}
