package org.gridmarket.simulation.device;

import org.gridmarket.core.network.Device;

/**
 * A well-mixed tank with an immersion heater. Hot water is drawn each morning and evening, and the tank orders the
 * energy to be back at its setpoint by the next draw. It stores more when that interval is much cheaper than the day.
 */
final class HotWaterTank extends DeviceModel {
    private static final double WH_PER_LITRE_KELVIN = 1.163;
    private static final double MAINS_CELSIUS = 10;
    private static final double ROOM_CELSIUS = 18;
    private static final double SETPOINT_CELSIUS = 58;
    private static final double RAISED_SETPOINT_CELSIUS = 68;
    private static final double THERMOSTAT_CELSIUS = 80;
    private static final double LOSS_WATTS_PER_KELVIN = 1.5;

    private final double heatCapacityWhPerKelvin;
    private double waterCelsius;

    HotWaterTank(Device device, long fleetSeed, long startMillis) {
        super(device, fleetSeed, startMillis);
        heatCapacityWhPerKelvin = drawUniform(Variate.SIZE, 0, 120, 250) * WH_PER_LITRE_KELVIN;
        waterCelsius = drawUniform(Variate.INITIAL_STATE, 0, 40, SETPOINT_CELSIUS);
    }

    @Override
    void integrate(long fromMillis, long toMillis, int importWatts) {
        for (long timeMillis = fromMillis; timeMillis < toMillis; ) {
            long drawMillis = getNextDrawMillis(timeMillis);
            long endMillis = Math.min(toMillis, drawMillis);
            double steadyCelsius = ROOM_CELSIUS + importWatts / LOSS_WATTS_PER_KELVIN;
            double decay = Math.exp(-toHours(endMillis - timeMillis) * LOSS_WATTS_PER_KELVIN / heatCapacityWhPerKelvin);
            waterCelsius = Math.min(THERMOSTAT_CELSIUS, steadyCelsius + (waterCelsius - steadyCelsius) * decay);
            if (endMillis == drawMillis) {
                waterCelsius -= (waterCelsius - MAINS_CELSIUS)
                        * drawUniform(Variate.DAILY_USE, drawMillis / DAY_MILLIS, 0.2, 0.5);
            }
            timeMillis = endMillis;
        }
    }

    private long getNextDrawMillis(long afterMillis) {
        long day = afterMillis / DAY_MILLIS;
        long eveningMillis = drawHabitMillis(Variate.EVENING_TIME, day, 18, 22);
        long morningMillis = drawHabitMillis(Variate.MORNING_TIME, afterMillis < eveningMillis ? day : day + 1, 6, 8.5);
        return afterMillis < morningMillis ? morningMillis : eveningMillis;
    }

    @Override
    Demand computeDemand(long nowMillis, PriceOutlook prices) {
        long drawMillis = getNextDrawMillis(nowMillis);
        double dailyPrice = prices.computeMeanPrice(nowMillis, nowMillis + DAY_MILLIS);
        boolean isCheap = prices.computeMeanPrice(nowMillis, drawMillis) < dailyPrice - 0.2 * Math.abs(dailyPrice);
        double targetCelsius = isCheap || isInHerd(nowMillis) ? RAISED_SETPOINT_CELSIUS : SETPOINT_CELSIUS;
        double lossWh = LOSS_WATTS_PER_KELVIN * (targetCelsius - ROOM_CELSIUS) * toHours(drawMillis - nowMillis);
        return Demand.buyAtAnyPrice(
                (targetCelsius - waterCelsius) * heatCapacityWhPerKelvin + lossWh,
                isInHerd(nowMillis) ? Math.min(drawMillis, getHerdEndMillis()) : drawMillis);
    }

    @Override
    double getStoredLevel() {
        return waterCelsius;
    }
}
