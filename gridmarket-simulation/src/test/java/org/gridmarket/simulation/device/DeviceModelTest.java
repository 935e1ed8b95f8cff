package org.gridmarket.simulation.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.EnumSet;
import java.util.Set;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.scenario.OrderRow;
import org.junit.jupiter.api.Test;

class DeviceModelTest {
    private static int getDailyPrice(int hour) {
        return hour % 24 < 6 ? 30 : hour % 24 >= 16 && hour % 24 < 20 ? 200 : 90;
    }

    @Test
    void vehicleFollowsItsFirmScheduleWhileDisconnected() {
        SingleDeviceMarket market = new SingleDeviceMarket(DeviceKind.EV, 1, DeviceModelTest::getDailyPrice);
        market.runUntilHour(24);
        double chargeWh = market.model.getStoredLevel();
        long scheduledWh = market.sumImportWh(24, 29);
        assertThat(scheduledWh).isGreaterThan(1_000);

        market.disconnectDevice();
        market.runUntilHour(29);

        assertThat(market.model.getStoredLevel())
                .isCloseTo(chargeWh + scheduledWh * ElectricVehicle.CHARGING_EFFICIENCY, within(20.0));
    }

    @Test
    void vehiclesPlaceAmendAndCancel() {
        Set<Action> actions = EnumSet.noneOf(Action.class);
        for (int seed = 0; seed < 30; seed++) {
            SingleDeviceMarket market = new SingleDeviceMarket(DeviceKind.EV, seed, DeviceModelTest::getDailyPrice);
            market.runUntilHour(24);
            market.commands.forEach(command -> actions.add(command.action()));
        }

        assertThat(actions).containsExactly(Action.values());
    }

    @Test
    void batterySellsAtThePeakAndBuysAtNight() {
        SingleDeviceMarket market = new SingleDeviceMarket(DeviceKind.BATTERY, 1, DeviceModelTest::getDailyPrice);
        double initialWh = market.model.getStoredLevel();

        market.runUntilHour(21);
        assertThat(market.sumImportWh(16, 20)).isNegative();
        assertThat(market.model.getStoredLevel()).isLessThan(500);

        market.runUntilHour(31);
        assertThat(market.sumImportWh(24, 30)).isPositive();
        assertThat(market.model.getStoredLevel()).isGreaterThan(initialWh);
    }

    @Test
    void batteryCancelsItsSaleWhenThePeakDisappears() {
        SingleDeviceMarket market = new SingleDeviceMarket(DeviceKind.BATTERY, 1, hour -> hour == 14 ? 400 : 90);
        market.runUntilHour(13);
        assertThat(market.importWhByHour[14]).isNegative();

        market.publishPrices(hour -> hour == 14 ? 85 : 90);
        market.runUntilHour(14);

        assertThat(market.commands).extracting(OrderRow::action).endsWith(Action.CANCEL);
        assertThat(market.importWhByHour[14]).isZero();
    }

    @Test
    void heatPumpKeepsTheHomeWarmAndAvoidsThePeak() {
        SingleDeviceMarket peaked = new SingleDeviceMarket(DeviceKind.HEAT_PUMP, 1, DeviceModelTest::getDailyPrice);
        SingleDeviceMarket flat = new SingleDeviceMarket(DeviceKind.HEAT_PUMP, 1, hour -> 90);

        for (int hour = 13; hour <= 36; hour++) {
            peaked.runUntilHour(hour);
            assertThat(peaked.model.getStoredLevel()).isBetween(17.0, 23.0);
        }
        flat.runUntilHour(36);

        assertThat(peaked.sumImportWh(16, 20)).isLessThan(flat.sumImportWh(16, 20));
    }

    @Test
    void disconnectedHeatPumpSendsOneCommandAndCools() {
        SingleDeviceMarket market = new SingleDeviceMarket(DeviceKind.HEAT_PUMP, 1, hour -> 90);

        market.disconnectDevice();
        market.runUntilHour(36);

        assertThat(market.commands).hasSize(1);
        assertThat(market.model.getStoredLevel()).isLessThan(16);
    }

    @Test
    void tankReheatsAfterTheEveningDraw() {
        SingleDeviceMarket market = new SingleDeviceMarket(DeviceKind.HOT_WATER, 1, hour -> hour == 26 ? 10 : 90);

        market.runUntilHour(24);
        assertThat(market.model.getStoredLevel()).isLessThan(53);

        market.runUntilHour(28);
        assertThat(market.model.getStoredLevel()).isGreaterThan(56);
    }

    @Test
    void herdMakesAnIdleBatteryBuyAtAnyPrice() {
        SingleDeviceMarket market = new SingleDeviceMarket(DeviceKind.BATTERY, 1, hour -> 90);
        market.runUntilHour(13);
        assertThat(market.commands).isEmpty();

        market.model.joinHerd(SingleDeviceMarket.MIDNIGHT_MILLIS + 15 * DeviceModel.HOUR_MILLIS);
        market.runUntilHour(14);

        assertThat(market.commands.get(0).terms().hasLimitPrice()).isFalse();
        assertThat(market.sumImportWh(13, 15)).isPositive();
    }
}
