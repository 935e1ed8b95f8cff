package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.junit.jupiter.api.Test;

class OpenSwitchCountsTest {
    @Test
    void devicesCountBelowTheConfirmedParent() {
        TestGrid grid = new GridBuilder()
                .addNode("gsp", null, 100_000)
                .addNode("old", "gsp", 100_000)
                .addNode("new", "gsp", 100_000)
                .addNode("moving", "old", 100_000)
                .addNode("host", "new", 100_000)
                .addDevices("moving", "a", "b")
                .build();
        grid.apply(new Operation.BeginSwitch("moving", List.of("gsp", "new")));
        for (int tick = 0; tick < 60; tick++) {
            grid.runTicks(1);
            grid.getQueries("moving").listDueTransfers().forEach(grid::apply);
        }

        assertThat(List.of("gsp", "old", "new"))
                .map(id -> grid.getMarket(id).overview().deviceCount())
                .containsExactly(2L, 2L, 0L);
    }
}
