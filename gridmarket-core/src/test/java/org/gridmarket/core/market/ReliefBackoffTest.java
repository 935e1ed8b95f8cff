package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.fixture.TestOrder.sell;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReliefBackoffTest {
    private static final int TICKS_PER_MINUTE = 60_000 / MarketShard.TICK_MILLIS;

    /** Both directions bind, and each order is an offer for the other, but their fixed powers differ. */
    @ParameterizedTest
    @ValueSource(ints = {1000, 400_000})
    void roundsWithoutATradeBecomeRareInBothDirections(int gspWatts) {
        TestGrid grid = GridBuilder.describeTree(gspWatts, 1000, 100_000)
                .set(Parameter.MAX_RELIEF_RENT, Parameter.MAX_RELIEF_RENT.getDefaultValue())
                .assignShards(4)
                .build();
        int idleMessageCount = countMessagesInOneMinute(grid);
        grid.enrolDevice(new Device("buyer", "home-buyer", "left", DeviceKind.BATTERY, 5000, 5000, 5000));
        grid.enrolDevice(new Device("seller", "home-seller", "right", DeviceKind.BATTERY, 4000, 4000, 4000));
        grid.place("buyer", buy(2500));
        grid.place("seller", sell(2000));
        grid.runTicks(2 * TICKS_PER_MINUTE);

        assertThat(countMessagesInOneMinute(grid)).isLessThan(2 * idleMessageCount);
    }

    private static int countMessagesInOneMinute(TestGrid grid) {
        AtomicInteger messageCount = new AtomicInteger();
        grid.getNetwork().setPolicy(message -> {
            messageCount.incrementAndGet();
            return List.of(0);
        });
        grid.runTicks(TICKS_PER_MINUTE);
        return messageCount.get();
    }
}
