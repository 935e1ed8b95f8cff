package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceBound;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.network.ScheduledLimit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The devices of the feeder "merged" may import any amount, and export 10 kW. */
class DeviceBoundTest {
    private static final String REFUSAL = "export ratings of the feeder's devices would exceed its bound of 10000 W";

    private final TestGrid grid =
            GridBuilder.describeTree(100_000, 100_000, 100_000).build();

    @BeforeEach
    void addFeeder() {
        NetworkNode node = new NetworkNode(
                "merged",
                "substation",
                NodeKind.FEEDER,
                50_000,
                50_000,
                new DeviceBound(DeviceBound.UNBOUNDED, 10_000));
        grid.addMarket(new Operation.AddMarket(node, List.of("gsp", "substation"), List.of()), 0);
        enrolDevice("first", 6000);
        grid.getShard("merged").restart();
    }

    @Test
    void enrolmentStopsAtTheBound() {
        assertThatThrownBy(() -> enrolDevice("second", 4001)).hasMessageContaining(REFUSAL);
        assertThat(grid.getQueries("merged").findDevice("second")).isNull();

        enrolDevice("second", 4000);
        enrolDevice("second", 4000);
        enrolDevice("charger", 0);
        assertThat(grid.getQueries("merged").listDevices("merged")).hasSize(3);
    }

    @Test
    void ratingRisesOnlyUpToTheBound() {
        assertThatThrownBy(() -> setExportRating(10_001)).hasMessageContaining(REFUSAL);

        setExportRating(10_000);
        assertThat(grid.getDevice("first").device().maxExportWatts()).isEqualTo(10_000);
    }

    @Test
    void removedDeviceKeepsItsPartAndReturnsInsideTheBound() {
        grid.apply(new Operation.RemoveDevices("merged", List.of("first")));

        assertThatThrownBy(() -> enrolDevice("second", 6000)).hasMessageContaining(REFUSAL);
        assertThatThrownBy(() -> enrolDevice("first", 10_001)).hasMessageContaining(REFUSAL);
        enrolDevice("first", 10_000);
    }

    @Test
    void boundChangesOnlyToWhatTheDevicesFit() {
        assertThatThrownBy(() -> setExportBound("merged", 5999)).hasMessageContaining("add up to 6000 W");
        assertThatThrownBy(() -> setExportBound("substation", 5999)).hasMessageContaining("is not a feeder");

        setExportBound("merged", 12_000);
        grid.getShard("merged").restart();

        enrolDevice("second", 6000);
        assertThatThrownBy(() -> enrolDevice("third", 1)).hasMessageContaining("its bound of 12000 W");
    }

    private void setExportBound(String marketId, long watts) {
        long unchanged = ScheduledLimit.UNCHANGED;
        grid.apply(new Operation.SetRating(marketId, unchanged, unchanged, unchanged, watts));
    }

    private void enrolDevice(String deviceId, long exportWatts) {
        grid.enrolDevice(new Device(deviceId, deviceId, "merged", DeviceKind.BATTERY, 1_000_000, exportWatts));
    }

    private void setExportRating(long watts) {
        grid.apply(new Operation.ChangeDevice("merged", "first", null, watts, null, null));
    }
}
