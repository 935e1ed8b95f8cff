package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.ServiceLevel;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gold order whose mean power is below its minimum fills beside every pair of lower orders, once the limit holds that minimum. */
class GoldMinimumPowerTest {
    private static final int RATING_WATTS = 7000;
    private static final List<String> FEEDER_IDS = List.of("left", "right", "third");

    private record OrderSpec(String feederId, ServiceLevel level, int minWatts, long energyWh) {}

    @ParameterizedTest
    @CsvSource({
        "1380, 1000, 5000, 150, 1",
        "1380, 2000, 1500, 0, 5",
        "7000, 3500, 10000, 150, 5",
        "7000, 7000, 7000, 150, 1"
    })
    void goldFillsBesideEveryPairOfLowerOrders(
            int minWatts, long energyWh, long limitWatts, int holdbackPermille, int shardCount) {
        List<String> failures = new ArrayList<>();
        for (OrderSpec smallOrder : listLowerOrders(minWatts, 3500)) {
            for (OrderSpec largeOrder : listLowerOrders(minWatts, 14_000)) {
                TestGrid grid = GridBuilder.describeTree(0, 100_000, 100_000)
                        .addNode("third", "gsp", 100_000)
                        .set(Parameter.HORIZON_HOURS, 3)
                        .set(Parameter.HOLDBACK_PERMILLE, holdbackPermille)
                        .assignShards(shardCount)
                        .build();
                queueOrder(grid, "gold", new OrderSpec("left", ServiceLevel.GOLD, minWatts, energyWh));
                queueOrder(grid, "small", smallOrder);
                queueOrder(grid, "large", largeOrder);
                grid.runTicks(12);

                grid.setLimits("gsp", limitWatts, limitWatts);
                grid.runTicks(20);
                grid.advanceThroughGates(6);

                if (grid.sumEnergyWh("gold") != energyWh) {
                    failures.add(grid.sumEnergyWh("gold") + " Wh beside " + smallOrder + " and " + largeOrder);
                }
            }
        }

        assertThat(failures).isEmpty();
    }

    private static List<OrderSpec> listLowerOrders(int minWatts, long energyWh) {
        List<OrderSpec> orders = new ArrayList<>();
        for (String feederId : FEEDER_IDS) {
            for (ServiceLevel level : List.of(ServiceLevel.SILVER, ServiceLevel.BRONZE)) {
                orders.add(new OrderSpec(feederId, level, 0, energyWh));
                orders.add(new OrderSpec(feederId, level, minWatts, energyWh));
            }
        }
        return orders;
    }

    private static void queueOrder(TestGrid grid, String deviceId, OrderSpec order) {
        grid.enrolDevice(new Device(
                deviceId, "home-" + deviceId, order.feederId, DeviceKind.EV, RATING_WATTS, 0, order.minWatts));
        grid.place(
                deviceId,
                buy(order.energyWh).withPower(RATING_WATTS).withSlots(2, 5).withLevel(order.level));
    }
}
