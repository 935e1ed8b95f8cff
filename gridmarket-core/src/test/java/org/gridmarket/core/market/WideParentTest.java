package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.view.MarketOverview;
import org.junit.jupiter.api.Test;

class WideParentTest {
    private static final int FEEDER_COUNT = 6000;

    @Test
    void idleFeedersSendRarelyAndStillGetGrantsAndCurtailments() {
        GridBuilder builder = new GridBuilder().set(Parameter.HORIZON_HOURS, 3).addNode("gsp", null, 12_000);
        for (int index = 0; index < FEEDER_COUNT; index++) {
            builder.addNode("feeder-" + index, "gsp", 20_000).assignShard("feeder-" + index, 1);
        }
        TestGrid grid = builder.addDevices("feeder-7", "a").build();
        grid.runPriceRounds();
        List<MarketMessage> messages = new ArrayList<>();
        grid.getNetwork().setPolicy(message -> {
            messages.add(message);
            return List.of(0);
        });

        grid.runPriceRounds();
        assertThat(messages.size()).as("messages in 5 s").isLessThan(8 * FEEDER_COUNT);
        assertThat(grid.getChangeStatus("gsp").unreachableChildIds()).isEmpty();
        assertThat(grid.getQueries("feeder-7").listMarkets()).noneMatch(MarketOverview::cutOff);

        grid.place("a", buy(5000).withSlots(6, 6));
        grid.runPriceRounds();
        assertThat(grid.getFlowWatts("gsp", 6)).isEqualTo(10_000);

        grid.setLimits("gsp", 4000, 4000);
        grid.runTicks(2000 / MarketShard.TICK_MILLIS);
        assertThat(grid.getFlowWatts("gsp", 6)).isEqualTo(4000);

        grid.getNetwork().isolateMarket("feeder-7");
        grid.runPriceRounds();
        assertThat(grid.getChangeStatus("gsp").unreachableChildIds()).containsExactly("feeder-7");
    }
}
