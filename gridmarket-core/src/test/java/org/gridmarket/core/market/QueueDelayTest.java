package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;
import static org.gridmarket.core.order.ServiceLevel.BRONZE;
import static org.gridmarket.core.order.ServiceLevel.GOLD;

import java.util.stream.Stream;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.pricing.Tranche;
import org.junit.jupiter.api.Test;

/** The known issues in which a queued order waits for headroom or supply that it is due. */
class QueueDelayTest {
    private static final int SLOT = 3;
    private static final int CHEAP_PRICE = 5000;
    private static final int MINUTE_TICK_COUNT = 240;

    @Test
    void limitOrderOnASmallShardGetsItsTrancheInOneRound() {
        assertThat(fillOnASmallShard(0, 12)).isGreaterThan(3990);
    }

    @Test
    @ExpectedFailure("a round gives a shard at most its share of a tranche that has a lower edge")
    void limitOrderOnASmallShardGetsANarrowTrancheWithinTenSeconds() {
        assertThat(fillOnASmallShard(2, 40)).isGreaterThan(3990);
    }

    @Test
    void limitOrderOnASmallShardGetsANarrowTrancheWithinAMinute() {
        assertThat(fillOnASmallShard(2, MINUTE_TICK_COUNT)).isGreaterThan(3600);
    }

    /** Returns how much of a tranche of 4 kWh, above one of {@code cheaperWatts}, a shard with a share of 2% gets. */
    private static long fillOnASmallShard(int cheaperWatts, int tickCount) {
        TestGrid grid = new GridBuilder()
                .addNode("gsp", null, 1_000_000)
                .addNode("small", "gsp", 10_000)
                .addNode("large", "gsp", 490_000)
                .addDevices("small", "a")
                .assignShards(3)
                .build();
        Tranche[] tranches = Stream.of(
                        new Tranche(0, cheaperWatts),
                        new Tranche(CHEAP_PRICE, 8000),
                        new Tranche(TestGrid.ENERGY_PRICE, 1_000_000))
                .filter(tranche -> tranche.quantityWatts() > 0)
                .toArray(Tranche[]::new);
        grid.publishSupply("gsp", toSlotMillis(SLOT), toSlotMillis(SLOT + 1), tranches);
        grid.runPriceRounds();

        grid.place("a", createBuy(8000).withLimitPrice(CHEAP_PRICE));
        grid.runTicks(tickCount);
        return grid.sumEnergyWh("a");
    }

    /** "silver" leaves room for another minimum power of 5 kW, of which "a" then takes a part. */
    @Test
    void roomThatIsTooSmallForAMinimumPowerIsBooked() {
        TestGrid grid = GridBuilder.describeTree(11_000, 100_000, 11_000)
                .set(Parameter.HOLDBACK_PERMILLE, 10)
                .build();
        grid.enrolDevice(new Device("silver", "silver-home", "left", DeviceKind.BATTERY, 11_000, 0, 5000));
        placeOrder(grid, "silver", createBuy(10_900));
        placeOrder(grid, "c", createBuy(5000).withLevel(BRONZE));

        placeOrder(grid, "a", createBuy(500).withLevel(GOLD));
        grid.runTicks(MINUTE_TICK_COUNT);

        assertThat(grid.getFlowWatts("gsp", SLOT)).isGreaterThan(10_000);
    }

    private static TestOrder createBuy(long watts) {
        return buy(watts / 2).withPower(watts).withSlots(SLOT, SLOT);
    }

    private static void placeOrder(TestGrid grid, String deviceId, TestOrder order) {
        grid.place(deviceId, order);
        grid.runPriceRounds();
    }
}
