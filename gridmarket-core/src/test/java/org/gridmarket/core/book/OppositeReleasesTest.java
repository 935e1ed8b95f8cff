package org.gridmarket.core.book;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.Capacities.setCapacities;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Side;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Fixed-power buys and sells offset each other, and the headroom is too small for the release of any one of them. */
class OppositeReleasesTest {
    private final TestGrid grid = GridBuilder.describeFeeder(100_000).build();

    @ParameterizedTest
    @CsvSource({
        "10000, 0, 11000, 11000",
        "0, 10000, 11000, 11000",
        "1000, 1000, 7000, 7000",
        "0, 0, 7000, 3500 3500",
        "1000, 1000, 6000 6000, 4000 4000 4000",
        "1000, 1000, 7000, 6400",
        "1000, 1000, 3200 3200, 7000"
    })
    void cancelledFillsAreReleasedTogether(int importWatts, int exportWatts, String buyPowers, String sellPowers) {
        List<String> deviceIds = new ArrayList<>();
        for (Side side : List.of(Side.BUY, Side.SELL)) {
            for (String watts : (side == Side.BUY ? buyPowers : sellPowers).split(" ", -1)) {
                deviceIds.add(placeFixedPower("device-" + deviceIds.size(), side, Integer.parseInt(watts)));
            }
        }
        lowerLimits(importWatts, exportWatts);
        assertThat(deviceIds).map(grid::sumEnergyWh).doesNotContain(0L);

        deviceIds.forEach(grid::cancel);
        grid.runPriceRounds();

        assertThat(deviceIds).map(grid::sumEnergyWh).containsOnly(0L);
        grid.finishAudit();
    }

    @ParameterizedTest
    @EnumSource(Side.class)
    void cancelledFillThatALiveOrderReliesOnStaysFirm(Side side) {
        placeFixedPower("first", side, 6000);
        placeFixedPower("second", side, 6000);
        placeFixedPower("live", getOpposite(side), 6000);
        placeFixedPower("small-1", getOpposite(side), 3000);
        placeFixedPower("small-2", getOpposite(side), 3000);
        lowerLimits(1000, 1000);

        List.of("first", "second", "small-1", "small-2").forEach(grid::cancel);
        grid.runPriceRounds();

        assertThat(List.of("small-1", "small-2", "live")).map(this::getFilledWh).containsExactly(0L, 0L, 3000L);
        assertThat(List.of("first", "second")).map(this::getFilledWh).containsExactlyInAnyOrder(0L, 3000L);
        grid.finishAudit();
    }

    @ParameterizedTest
    @EnumSource(Side.class)
    void queuedOrderReplacesACancelledFill(Side side) {
        placeFixedPower("cancelled", side, 7000);
        placeFixedPower("opposite", getOpposite(side), 7000);
        lowerLimits(1000, 1000);
        placeFixedPower("queued", side, 7000);

        grid.cancel("cancelled");
        grid.runPriceRounds();

        assertThat(List.of("cancelled", "opposite", "queued"))
                .map(this::getFilledWh)
                .containsExactly(0L, 3500L, 3500L);
        grid.finishAudit();
    }

    private String placeFixedPower(String deviceId, Side side, int watts) {
        grid.enrolDevice(new Device(deviceId, deviceId, "feeder", DeviceKind.BATTERY, watts, watts, watts));
        grid.place(deviceId, TestOrder.of(side, watts / 2).withSlots(4, 4).withPower(watts));
        return deviceId;
    }

    private void lowerLimits(int importWatts, int exportWatts) {
        grid.runPriceRounds();
        setCapacities(grid, "feeder", importWatts, exportWatts);
        grid.runPriceRounds();
    }

    private long getFilledWh(String deviceId) {
        return Math.abs(grid.sumEnergyWh(deviceId));
    }

    private static Side getOpposite(Side side) {
        return side == Side.BUY ? Side.SELL : Side.BUY;
    }
}
