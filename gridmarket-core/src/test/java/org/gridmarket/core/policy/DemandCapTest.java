package org.gridmarket.core.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;
import static org.gridmarket.core.fixture.TestOrder.buy;

import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DemandCapTest {
    private static void enrolAndPlace(TestGrid grid, String deviceId, long ratingWatts, long energyWh) {
        grid.enrolDevice(new Device(deviceId, deviceId, "feeder", DeviceKind.HOT_WATER, ratingWatts, 0));
        grid.place(deviceId, buy(energyWh).withSlots(2, 11));
    }

    /** A tank of 3 kW typically needs 5 kWh a day. The subject orders 100 kWh. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "equal neighbours,          10, 12000,   0,  3000,  12000",
        "varied neighbours,         10, 12000, 1000, 3000,  81000",
        "many varied neighbours,    100, 12000, 100, 3000,  41000",
        "twice the rating,          10, 12000,   0,  6000,  24000",
        "neighbours order little,   10,   100,   0,  3000,  10000",
        "too few neighbours,         6, 12000,   0,  3000, 100000"
    })
    void countedEnergyFollowsTheNeighboursDemand(
            String name, int neighbourCount, long lowestWh, long stepWh, long ratingWatts, long expectedWh) {

        TestGrid grid = GridBuilder.describeFeeder(0).build();

        for (int index = 0; index < neighbourCount; index++) {
            enrolAndPlace(grid, "neighbour-" + index, 3000, lowestWh + index * stepWh);
        }
        enrolAndPlace(grid, "subject", ratingWatts, 100_000);

        grid.advanceTo(toSlotMillis(1));

        assertThat(grid.explainOrder("subject").countedWh()).as(name).isEqualTo(expectedWh);
    }
}
