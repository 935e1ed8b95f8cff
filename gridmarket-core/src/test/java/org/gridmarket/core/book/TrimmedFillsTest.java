package org.gridmarket.core.book;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.util.stream.Stream;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.view.DeviceDetail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrimmedFillsTest {
    private final TestGrid grid = GridBuilder.describeFeeder(100_000).build();

    /** A power of 0 cancels the order. Second 1799 is the last of its slot. */
    @ParameterizedTest
    @CsvSource({"BUY, 0, 60", "SELL, 0, 60", "BUY, 2000, 60", "BUY, 8000, 60", "SELL, 8000, 1799", "BUY, 5000, 1799"})
    void deviceHasThePowerOfItsEventsInTheSecondOfATrade(Side side, int newWatts, long second) {
        TestOrder order = TestOrder.of(side, 50_000).withSlots(0, 1).withPower(5000);
        long secondMillis = toSlotMillis(0) + second * 1000;
        grid.place("a", order);
        grid.advanceTo(secondMillis - 10_000);
        grid.advanceClocks(secondMillis + 300 - grid.getMarketMillis(), 0);
        if (newWatts == 0) {
            grid.cancel("a");
        } else {
            grid.amend("a", order.withPower(newWatts));
        }
        grid.getShard("feeder").restart();

        int sign = side.getDirection().getSign();
        assertThat(sumPowerWatts(secondMillis)).isEqualTo(sign * 5000);
        assertThat(sumPowerWatts(secondMillis + 1000)).isEqualTo(sign * newWatts);
        assertThat(grid.getDevice("b").trimmedFills()).isEmpty();

        grid.advanceTo(secondMillis + 2000);

        assertThat(grid.getDevice("a").trimmedFills()).allMatch(fill -> fill.endMillis() > secondMillis + 1000);
    }

    @Test
    @ExpectedFailure(
            "a trimmed fill belongs to no order, so an export of orders lacks the rest of the second of a trade")
    void orderHasItsRunningFillInTheSecondOfATrade() {
        TestOrder order = TestOrder.buy(50_000).withSlots(0, 1).withPower(5000);
        grid.place("a", order);
        grid.advanceClocks(60_300, 0);
        grid.amend("a", order.withPower(8000));

        assertThat(grid.getDevice("a").orders().get(0).schedule().get(0).startMillis())
                .isLessThanOrEqualTo(grid.getMarketMillis());
    }

    private int sumPowerWatts(long millis) {
        DeviceDetail device = grid.getDevice("a");
        return Stream.concat(
                        device.trimmedFills().stream(),
                        device.orders().stream().flatMap(order -> order.schedule().stream()))
                .filter(fill -> fill.startMillis() <= millis && millis < fill.endMillis())
                .mapToInt(DeviceDetail.Fill::powerWatts)
                .sum();
    }
}
