package org.gridmarket.core.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.ServiceLevel;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Ten equal bronze homes order 100 kWh on a night on which their feeder can carry 40. Two days have passed before it. */
class ColdStartTest {
    private static final List<String> DEVICE_IDS =
            IntStream.range(0, 10).mapToObj(index -> "device-" + index).toList();

    enum EarlierActivity {
        NONE,
        REFUSED_ORDER,
        CANCELLED_ORDER,
        DELIVERED_ORDER,
        PILOT_BEFORE_ENROLMENT
    }

    private final TestGrid grid = new GridBuilder()
            .useDefaultPolicy()
            .set(Parameter.HORIZON_HOURS, 8)
            .setSuppliedHours(60)
            .addNode("feeder", null, 8000)
            .build();

    private void enrolVehicle(String deviceId) {
        grid.enrolDevice(new Device(deviceId, deviceId, "feeder", DeviceKind.EV, 4000, 0));
    }

    @ParameterizedTest
    @EnumSource
    void firstBusyNightIsSharedEqually(EarlierActivity activity) {
        enrolVehicle("pilot");
        if (activity != EarlierActivity.PILOT_BEFORE_ENROLMENT) {
            DEVICE_IDS.forEach(this::enrolVehicle);
        }
        grid.runPriceRounds();
        if (activity != EarlierActivity.NONE) {
            long quoteVersion = activity == EarlierActivity.REFUSED_ORDER
                    ? grid.getQuote("feeder").version()
                    : Command.NO_QUOTE;
            long energyWh = activity == EarlierActivity.REFUSED_ORDER ? 900_000 : 16_000;
            grid.submit("pilot", Action.PLACE, TestGrid.ORDER_ID, buy(energyWh).withSlots(1, 10), quoteVersion);
        }
        if (activity == EarlierActivity.CANCELLED_ORDER) {
            grid.cancel("pilot");
        }
        grid.advanceThroughGates(96);
        if (activity == EarlierActivity.PILOT_BEFORE_ENROLMENT) {
            DEVICE_IDS.forEach(this::enrolVehicle);
        }
        grid.advanceThroughGates(97);

        for (String deviceId : DEVICE_IDS) {
            grid.place(deviceId, buy(10_000).withLevel(ServiceLevel.BRONZE).withSlots(98, 107));
            grid.runPriceRounds();
        }
        grid.advanceThroughGates(108);

        assertThat(DEVICE_IDS).map(grid::sumEnergyWh).containsOnly(4000L);
    }
}
