package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.order.ServiceLevel;
import org.junit.jupiter.api.Test;

/** Ticks have work only after a change. */
class TickCostTest {
    @Test
    void idleTickAllocatesNothing() {
        TestGrid grid = GridBuilder.describeTree(100_000, 4000, 100_000).build();
        grid.place("a", buy(20_000).withPower(7000).withSlots(0, 3));
        grid.place("c", buy(20_000).withPower(7000).withSlots(0, 3));
        grid.runTicks(400);
        MarketShard shard = grid.getShard("gsp").getEngine();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        int tickCount = 200;
        long marketMillis = grid.getMarketMillis();

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        for (int tick = 1; tick <= tickCount; tick++) {
            shard.advanceClock(0, marketMillis + (long) tick * MarketShard.TICK_MILLIS, 0);
            shard.tick();
        }

        assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / tickCount)
                .as("bytes per tick")
                .isZero();
    }

    @Test
    void longQueueReportsDriftAtOnceInRankedSlotsAndWithinTwoSecondsElsewhere() {
        String[] deviceIds =
                IntStream.range(0, 100).mapToObj(index -> "d" + index).toArray(String[]::new);
        TestGrid grid = new GridBuilder()
                .set(Parameter.DEADBAND_PERMILLE, 0)
                .addNode("gsp", null, 0, 1000)
                .addNode("feeder", "gsp", 10_000_000)
                .addDevices("feeder", deviceIds)
                .build();
        Stream.of(deviceIds)
                .forEach(id -> grid.place(id, buy(50_000).withPower(1000).withSlots(0, 5)));
        grid.runTicks(20);
        grid.cancel("d0");
        grid.runTicks(2);

        grid.cancel("d1");

        grid.runTicks(2);
        assertThat(getQueuedWatts(grid, 0)).isEqualTo(98_000);
        assertThat(getQueuedWatts(grid, 4)).isEqualTo(99_000);
        grid.runTicks(6);
        assertThat(getQueuedWatts(grid, 4)).isEqualTo(98_000);
    }

    private static long getQueuedWatts(TestGrid grid, int slot) {
        return grid.getMarket("feeder").slots().get(slot).importFlow().queuedWatts();
    }

    /** Idle headroom in a closed row makes each pass over a queue rebuild the feeder's curves. */
    @Test
    void releaseAndGoldClaimThatFitLeaveTheRowOpen() {
        TestGrid grid = GridBuilder.describeTree(100_000, 100_000, 100_000)
                .assignShard("left", 1)
                .build();
        grid.place("a", sell(1000).withPower(2000).withSlots(0, 0));
        grid.place("c", buy(1000).withPower(2000).withSlots(0, 0));
        grid.runPriceRounds();
        grid.setLimits("substation", 0, 100_000);
        grid.runTicks(20);
        grid.cancel("a");
        grid.place("b", buy(500).withPower(1000).withSlots(0, 0).withLevel(ServiceLevel.GOLD));
        grid.place("d", buy(2000).withPower(4000).withSlots(0, 0).withLevel(ServiceLevel.BRONZE));
        grid.runTicks(20);
        // The substation keeps this feeder's last summary, with the release and the claim.
        grid.getNetwork().isolateMarket("left");

        grid.setLimits("substation", 10_000, 100_000);
        grid.runTicks(20);

        assertThat(grid.getFlowWatts("right", 0)).isEqualTo(6000);
    }
}
