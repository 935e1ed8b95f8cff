package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.ORDER_ID;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.Snapshots;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.OrderTerms;
import org.junit.jupiter.api.Test;

/** The compiler can only remove allocations, so the bound holds in the interpreter and after any compilation. */
class CommandAllocationTest {
    private static final int COMMAND_COUNT = 1000;

    private static final class CountingOutput implements ShardOutput {
        int changeCount;

        @Override
        public long onEvent(DeviceEvent event) {
            changeCount += event.getChangeCount();
            return event.getSequence();
        }

        @Override
        public void onMessage(MarketMessage message) {}
    }

    @Test
    void amendmentsThatFillAndReleaseAllocateNothing() {
        TestGrid grid = GridBuilder.describeFeeder(100_000).useDefaultPolicy().build();
        grid.place("a", buy(20_000).withSlots(1, 10));

        assertAmendmentsAllocateNothing(grid, 1);
    }

    @Test
    void amendmentsInTheRunningSlotBesidePartSlotFillsAllocateNothing() {
        TestGrid grid = GridBuilder.describeFeeder(100_000).useDefaultPolicy().build();
        grid.place("a", buy(20_000).withSlots(0, 10));
        TestOrder sibling = buy(100).withWindow(toSlotMillis(2), toSlotMillis(2) + 600_000);
        assertThat(grid.submit("a", Action.PLACE, "sibling", sibling, Command.NO_QUOTE)
                        .sumEnergyWh())
                .isPositive();

        assertAmendmentsAllocateNothing(grid, 0);
    }

    /** Amends the order of device "a" twice in each second of market time. */
    private static void assertAmendmentsAllocateNothing(TestGrid grid, int firstSlot) {
        long firstSequence = grid.getDevice("a").nextSequence();
        CountingOutput output = new CountingOutput();
        MarketShard shard = MarketShard.restore(
                Snapshots.takeSnapshot(grid.getShard("feeder").getEngine()), output);
        List<Command> commands = IntStream.range(0, 2 * COMMAND_COUNT)
                .mapToObj(index -> {
                    OrderTerms terms = buy(index % 2 == 0 ? 2000 : 20_000)
                            .withSlots(firstSlot, 10)
                            .toTerms();
                    return new Command("a", firstSequence + index, Action.AMEND, ORDER_ID, terms, Command.NO_QUOTE);
                })
                .toList();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        commands.subList(0, COMMAND_COUNT).forEach(shard::execute);
        output.changeCount = 0;

        long startMillis = grid.getMarketMillis();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        for (int index = COMMAND_COUNT; index < commands.size(); index++) {
            shard.advanceClock(1, startMillis + (index - COMMAND_COUNT) * 500L, 0);
            shard.execute(commands.get(index));
        }
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

        assertThat(output.changeCount).isGreaterThanOrEqualTo(COMMAND_COUNT);
        // The smallest object has 16 bytes.
        assertThat(allocatedBytes / COMMAND_COUNT).isLessThan(8);
    }
}
