package org.gridmarket.core.book;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.List;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.ServiceLevel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Chargers take between 4.14 and 11 kW. */
class MinimumPowerRoomTest {
    private static final List<String> CHARGER_IDS = List.of("first", "second", "third", "fourth");
    private static final TestOrder ORDER = buy(5500).withPower(11_000).withSlots(0, 0);

    private static TestGrid createGrid(GridBuilder builder) {
        TestGrid grid = builder.build();
        CHARGER_IDS.forEach(
                id -> grid.enrolDevice(new Device(id, "home-" + id, "feeder", DeviceKind.EV, 11_000, 0, 4140)));
        return grid;
    }

    @ParameterizedTest
    @CsvSource({"GOLD, 13000", "BRONZE, 11000"})
    void queueLeavesRoomOnlyForTheSameLevel(ServiceLevel secondLevel, long expectedWatts) {
        TestGrid grid = createGrid(GridBuilder.describeFeeder(0));
        grid.place("first", ORDER.withLevel(ServiceLevel.GOLD));
        grid.place("second", ORDER.withLevel(secondLevel));

        grid.setLimits("feeder", 13_000, 0);
        grid.runPriceRounds();

        assertThat(grid.getFlowWatts("feeder", 0)).isEqualTo(expectedWatts);
    }

    /** The second order of the same charger cannot start beside the first. */
    @Test
    void roomThatNoOrderTakesReturnsInTheSamePass() {
        TestGrid grid = createGrid(GridBuilder.describeFeeder(0));
        grid.place("first", ORDER);
        grid.submit("first", Action.PLACE, "other", ORDER, Command.NO_QUOTE);

        grid.setLimits("feeder", 13_000, 0);
        grid.runPriceRounds();

        assertThat(grid.getFlowWatts("feeder", 0)).isEqualTo(11_000);
    }

    @Test
    void holdbackLeavesRoomForLaterChargers() {
        TestGrid grid = createGrid(GridBuilder.describeFeeder(24_150).useDefaultPolicy());
        CHARGER_IDS.forEach(id -> grid.place(id, ORDER.withEnergy(30_000).withSlots(0, 9)));

        grid.advanceThroughGates(10);

        assertThat(CHARGER_IDS.stream().mapToLong(grid::sumEnergyWh).sum()).isGreaterThan(115_000);
        grid.finishAudit();
    }

    @Test
    void onlyOrderGetsTheRoomThatItLeft() {
        TestGrid grid = createGrid(GridBuilder.describeFeeder(13_000).useDefaultPolicy());
        grid.place("first", ORDER.withEnergy(16_500).withSlots(0, 2));
        grid.runPriceRounds();

        grid.advanceThroughGates(3);

        assertThat(grid.sumEnergyWh("first")).isEqualTo(16_500);
    }

    @Test
    void orderOnAnotherFeederBooksTheRoom() {
        assertOtherFeederBooksTheRoom(ServiceLevel.BRONZE);
    }

    @Test
    @ExpectedFailure("a parent cannot tell a claim to unused room from one that its order would book")
    void silverOnAnotherFeederBooksTheRoomThatSilverLeft() {
        assertOtherFeederBooksTheRoom(ServiceLevel.SILVER);
    }

    /** The first order leaves 3,000 W. A share of those in proportion to the queues is below the second order's minimum power. */
    private static void assertOtherFeederBooksTheRoom(ServiceLevel level) {
        TestGrid grid = GridBuilder.describeTree(400_000, 7100, 100_000)
                .set(Parameter.HOLDBACK_PERMILLE, 150)
                .build();
        grid.enrolDevice(new Device("first", "home-first", "left", DeviceKind.EV, 7000, 0, 3000));
        grid.enrolDevice(new Device("second", "home-second", "right", DeviceKind.EV, 1400, 0, 1400));
        grid.place("first", buy(3500).withPower(7000).withSlots(3, 3).withLevel(level));
        grid.runPriceRounds();
        assertThat(grid.getFlowWatts("left", 3)).isEqualTo(4100);

        grid.place("second", buy(700).withPower(1400).withSlots(3, 3).withLevel(level));
        grid.runPriceRounds();

        assertThat(grid.getFlowWatts("right", 3)).isEqualTo(1400);
        assertThat(grid.getFlowWatts("substation", 3)).isLessThanOrEqualTo(7100);
    }
}
