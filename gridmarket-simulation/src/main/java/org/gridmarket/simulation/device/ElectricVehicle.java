package org.gridmarket.simulation.device;

import org.gridmarket.core.network.Device;
import org.gridmarket.core.order.Side;

/**
 * A commuter's car. It plugs in each evening and orders the energy to reach 90% by the morning. While it is half full
 * and has time to spare, it bids no more than the night's mean price. On some evenings it leaves on an unplanned errand.
 */
final class ElectricVehicle extends DeviceModel {
    static final double CHARGING_EFFICIENCY = 0.92;
    private static final double TARGET_SHARE = 0.9;
    private static final double ERRAND_PROBABILITY = 0.1;
    private static final double ERRAND_WH = 3_000;
    private static final double MIN_SLACK_HOURS = 4;

    private final double capacityWh;
    private double chargeWh;

    /** The current or next connection. The driver plans to leave at {@code deadlineMillis}. */
    private long arrivalMillis;

    private long departureMillis;
    private long deadlineMillis;

    ElectricVehicle(Device device, long fleetSeed, long startMillis) {
        super(device, fleetSeed, startMillis);
        capacityWh = drawUniform(Variate.SIZE, 0, 40_000, 80_000);
        for (long day = startMillis / DAY_MILLIS - 1; deadlineMillis <= startMillis; day++) {
            chargeWh = TARGET_SHARE * capacityWh;
            driveCommute(day);
        }
    }

    @Override
    void integrate(long fromMillis, long toMillis, int importWatts) {
        while (true) {
            long connectedMillis = Math.min(toMillis, departureMillis) - Math.max(fromMillis, arrivalMillis);
            addCharge(importWatts * toHours(Math.max(0, connectedMillis)) * CHARGING_EFFICIENCY);
            if (departureMillis > toMillis) {
                return;
            } else if (departureMillis < deadlineMillis) {
                driveErrand();
            } else {
                driveCommute(departureMillis / DAY_MILLIS);
            }
        }
    }

    private void driveCommute(long day) {
        addCharge(-drawUniform(Variate.DAILY_USE, day, 5_000, 30_000));
        arrivalMillis = drawHabitMillis(Variate.EVENING_TIME, day, 16, 20.5);
        deadlineMillis = drawHabitMillis(Variate.MORNING_TIME, day + 1, 6, 8.5);
        boolean hasErrand = drawUniform(Variate.ERRAND, day, 0, 1) < ERRAND_PROBABILITY;
        departureMillis = hasErrand ? arrivalMillis + HOUR_MILLIS : deadlineMillis;
    }

    private void driveErrand() {
        addCharge(-ERRAND_WH);
        arrivalMillis = departureMillis + HOUR_MILLIS;
        departureMillis = deadlineMillis;
    }

    private void addCharge(double energyWh) {
        chargeWh = Math.max(0, Math.min(capacityWh, chargeWh + energyWh));
    }

    @Override
    Demand computeDemand(long nowMillis, PriceOutlook prices) {
        if (nowMillis < arrivalMillis) {
            return Demand.NONE;
        }
        double remainingWh = (TARGET_SHARE * capacityWh - chargeWh) / CHARGING_EFFICIENCY;
        if (isInHerd(nowMillis)) {
            return Demand.buyAtAnyPrice(remainingWh, Math.min(deadlineMillis, getHerdEndMillis()));
        }
        double slackHours = toHours(deadlineMillis - nowMillis) - remainingWh / maxImportWatts;
        double meanPrice = prices.computeMeanPrice(nowMillis, deadlineMillis);
        return chargeWh > capacityWh / 2 && slackHours > MIN_SLACK_HOURS && !Double.isNaN(meanPrice)
                ? new Demand(Side.BUY, remainingWh, deadlineMillis, toLimitPrice(meanPrice))
                : Demand.buyAtAnyPrice(remainingWh, deadlineMillis);
    }

    @Override
    double getStoredLevel() {
        return chargeWh;
    }
}
