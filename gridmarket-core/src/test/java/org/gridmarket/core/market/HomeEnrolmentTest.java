package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestShard;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HomeEnrolmentTest {
    private final GridBuilder builder = GridBuilder.describeTree(100_000, 20_000, 40_000);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void homeCannotBeEnrolledOnASecondFeeder(boolean restarts) {
        TestGrid grid = builder.build();
        enrolDevice(grid, "first", "left");
        if (restarts) {
            grid.getShard("left").restart();
        }

        assertRejected(grid, "second", "right", "left");
        assertThat(grid.getQueries("right").findDevice("second")).isNull();
        enrolDevice(grid, "second", "left");
    }

    @Test
    void homeWhoseDevicesAreRemovedCanChangeItsFeeder() {
        TestGrid grid = builder.build();
        enrolDevice(grid, "first", "left");
        grid.apply(new Operation.RemoveDevices("left", List.of("first")));

        enrolDevice(grid, "second", "right");

        assertRejected(grid, "first", "left", "right");
    }

    /** The engine of one shard does not see another's homes, so the move produces the state that earlier releases allowed. */
    @Test
    void storedHomeOnTwoFeedersLoadsAndGainsNoThird() {
        TestGrid grid = builder.addNode("third", "substation", 40_000)
                .assignShard("right", 1)
                .build();
        enrolDevice(grid, "first", "left");
        enrolDevice(grid, "second", "right");
        TestShard oldShard = grid.getShard("right");
        grid.moveMarket("right", grid.getShard("left"));
        grid.getShard("left").restart();

        enrolDevice(grid, "extra", "right");

        assertThat(grid.getQueries("left").findHomeFeederIds(List.of("home")).get("home"))
                .isEqualTo(Set.of("left", "right"));
        assertThat(oldShard.getEngine().getQueries().findHomeFeederIds(List.of("home")))
                .isEmpty();
        assertRejected(grid, "last", "third", "left");
    }

    private static void enrolDevice(TestGrid grid, String deviceId, String feederId) {
        grid.enrolDevice(new Device(deviceId, "home", feederId, DeviceKind.EV, 7000, 0));
    }

    private static void assertRejected(TestGrid grid, String deviceId, String feederId, String expectedFeederId) {
        assertThatThrownBy(() -> enrolDevice(grid, deviceId, feederId))
                .isInstanceOf(InvalidInputException.class)
                .hasMessage("home 'home' is already enrolled on feeder '" + expectedFeederId + "'");
    }
}
