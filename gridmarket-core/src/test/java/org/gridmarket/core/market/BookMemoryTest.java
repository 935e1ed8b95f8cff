package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.stream.IntStream;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.junit.jupiter.api.Test;

class BookMemoryTest {
    @Test
    void estimateFallsAgainWhenALargeBookExpires() {
        String[] deviceIds =
                IntStream.range(0, 100).mapToObj(index -> "device-" + index).toArray(String[]::new);
        TestGrid grid = new GridBuilder()
                .addNode("gsp", null, 100_000)
                .addNode("feeder", "gsp", 100_000)
                .addDevices("feeder", deviceIds)
                .addDevices("feeder", "survivor")
                .build();
        grid.setChecksEnabled(false);
        long emptyBytes = grid.getQueries("feeder").estimateMemoryBytes();
        for (String deviceId : deviceIds) {
            for (int index = 0; index < 40; index++) {
                grid.submit(
                        deviceId,
                        Action.PLACE,
                        "order-" + index,
                        buy(1000).withSlots(1, 1).withLimitPrice(1),
                        Command.NO_QUOTE);
            }
        }
        grid.place("survivor", buy(1000).withSlots(5, 5));
        long bookBytes = grid.getQueries("feeder").estimateMemoryBytes() - emptyBytes;

        grid.advanceTo(TestGrid.toSlotMillis(3));
        grid.runTicks(20);

        assertThat(bookBytes).isGreaterThan(4000 * 80);
        assertThat(grid.getQueries("feeder").estimateMemoryBytes() - emptyBytes).isLessThan(bookBytes / 10);
        assertThat(grid.cancel("survivor").sumEnergyWh()).isEqualTo(-1000);
    }
}
