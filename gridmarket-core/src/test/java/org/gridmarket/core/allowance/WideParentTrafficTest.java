package org.gridmarket.core.allowance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.market.Paces;
import org.gridmarket.core.time.TickPace;
import org.junit.jupiter.api.Test;

/** A parent's shard logs and decodes every summary before its next tick, so repeated rows make its quotes older. */
class WideParentTrafficTest {
    private static final int FEEDER_COUNT = 6000;
    private static final int CELLS_PER_ROW = Summary.COLUMN_COUNT + 1;

    @Test
    @ExpectedFailure("each summary repeats the rows that a busy parent has not acknowledged yet")
    void feedersSendEachChangedRowOnceIfNoMessageIsLost() {
        GridBuilder builder = new GridBuilder().addNode("gsp", null, 1_000_000_000);
        for (int index = 0; index < FEEDER_COUNT; index++) {
            builder.addNode("feeder-" + index, "gsp", 100_000)
                    .addDevices("feeder-" + index, "device-" + index)
                    .assignShard("feeder-" + index, 1);
        }
        TestGrid grid = builder.build();
        grid.setChecksEnabled(false);
        Paces.setMinLevel(grid, TickPace.Level.SATURATED);
        grid.runTicks(60);
        List<String> sentRows = new ArrayList<>();
        grid.getNetwork().setPolicy(message -> {
            if (message.recipientId().equals("gsp")) {
                int[] cells = Update.decode(message.payload()).rows;
                for (int offset = 0; offset < cells.length; offset += CELLS_PER_ROW) {
                    sentRows.add(message.senderId()
                            + Arrays.toString(Arrays.copyOfRange(cells, offset, offset + CELLS_PER_ROW)));
                }
            }
            return List.of(0);
        });

        for (int index = 0; index < FEEDER_COUNT; index++) {
            grid.place("device-" + index, buy(2000).withPower(1000).withSlots(0, 3));
        }
        grid.runTicks(20);

        assertThat(sentRows.size()).isGreaterThan(FEEDER_COUNT).isEqualTo(new HashSet<>(sentRows).size());
    }
}
