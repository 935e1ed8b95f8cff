package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.junit.jupiter.api.Test;

/** No command interrupts a tick, so the work of one tick must not grow with a parent's child count. */
class TickWorkTest {
    private static final int FEEDER_COUNT = 1000;

    @Test
    @ExpectedFailure("a parent computes the signals of all its children in one tick")
    void newPriceReachesTheChildrenInSeveralTicks() {
        GridBuilder builder = new GridBuilder()
                .setSuppliedHours(1)
                .addNode("gsp", null, 100_000_000)
                .assignShard("gsp", 1);
        for (int index = 0; index < FEEDER_COUNT; index++) {
            builder.addNode("feeder-" + index, "gsp", 100_000);
        }
        TestGrid grid = builder.build();
        grid.setChecksEnabled(false);
        Set<String> recipientIds = new HashSet<>();
        grid.getNetwork().setPolicy(message -> {
            recipientIds.add(message.recipientId());
            return List.of(0);
        });

        grid.setPrice("gsp", 1, 2 * TestGrid.ENERGY_PRICE);
        grid.runTicks(1);

        assertThat(recipientIds.size())
                .as("markets that one tick has sent a message")
                .isLessThan(FEEDER_COUNT / 2);
    }
}
