package org.gridmarket.core.book;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.MINUTE_MILLIS;

import java.util.List;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BookingCacheTest {
    /** A restart empties the cache, so the second run sums the bookings afresh for every command. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void depotTradesAlikeWithUpdatedAndRebuiltTotals(long seed) {
        assertThat(runDepot(seed, false)).isEqualTo(runDepot(seed, true));
    }

    private static List<RecordedEvent> runDepot(long seed, boolean restarts) {
        RandomChoices random = new RandomChoices(seed);
        TestGrid grid = GridBuilder.describeFeeder(15_000).useDefaultPolicy().build();
        List<String> deviceIds = List.of("first", "second", "third");
        deviceIds.forEach(id -> grid.enrolDevice(new Device(id, "depot", "feeder", DeviceKind.BATTERY, 9000, 9000)));
        for (int step = 0; step < 400; step++) {
            int orderIndex = random.drawInt(0, 39);
            long startMillis = grid.getMarketMillis() + random.drawInt(0, 60) * MINUTE_MILLIS;
            TestOrder order = TestOrder.of(orderIndex % 2 == 0 ? Side.BUY : Side.SELL, random.drawInt(100, 3000))
                    .withPower(random.drawInt(1500, 4000))
                    .withWindow(startMillis, startMillis + random.drawInt(5, 180) * MINUTE_MILLIS);
            Action action = random.chooseElement(
                    List.of(Action.PLACE, Action.PLACE, Action.PLACE, Action.AMEND, Action.CANCEL));
            grid.submit(random.chooseElement(deviceIds), action, "order-" + orderIndex, order, Command.NO_QUOTE);
            if (step % 20 == 0) {
                grid.setPrice("feeder", random.drawInt(0, 9), random.drawInt(5000, 15_000));
                grid.advanceTo(grid.getMarketMillis() + 7 * MINUTE_MILLIS);
            }
            if (restarts) {
                grid.getShard("feeder").restart();
            }
        }
        grid.finishAudit();
        return grid.getEvents();
    }
}
