package org.gridmarket.simulation.device;

import org.gridmarket.core.network.Device;
import org.gridmarket.core.order.Side;

/**
 * A battery that trades on the quote. It values stored energy at the next day's mean price, buys when the coming hours
 * are cheaper than that by its margin, and sells when they are dearer by its margin. It cancels once the
 * price has crossed that value.
 */
final class HomeBattery extends DeviceModel {
    private static final long WINDOW_MILLIS = 3 * HOUR_MILLIS;
    private static final double ONE_WAY_EFFICIENCY = 0.95;

    /** The cost of wear in pence per MWh. */
    private static final double WEAR_PRICE = 300;

    private final double capacityWh;
    private double chargeWh;

    HomeBattery(Device device, long fleetSeed, long startMillis) {
        super(device, fleetSeed, startMillis);
        capacityWh = Math.max(maxImportWatts, maxExportWatts) * drawUniform(Variate.SIZE, 0, 2, 3);
        chargeWh = capacityWh * drawUniform(Variate.INITIAL_STATE, 0, 0.3, 0.9);
    }

    @Override
    void integrate(long fromMillis, long toMillis, int importWatts) {
        double storedWatts = importWatts > 0 ? importWatts * ONE_WAY_EFFICIENCY : importWatts / ONE_WAY_EFFICIENCY;
        chargeWh = Math.max(0, Math.min(capacityWh, chargeWh + storedWatts * toHours(toMillis - fromMillis)));
    }

    @Override
    Demand computeDemand(long nowMillis, PriceOutlook prices) {
        double purchasableWh = (capacityWh - chargeWh) / ONE_WAY_EFFICIENCY;
        if (isInHerd(nowMillis)) {
            return Demand.buyAtAnyPrice(purchasableWh, getHerdEndMillis());
        }
        long deadlineMillis = getWindowEndMillis(nowMillis, WINDOW_MILLIS);
        double price = prices.computeMeanPrice(nowMillis, deadlineMillis);
        double value = prices.computeMeanPrice(nowMillis, nowMillis + DAY_MILLIS);
        double margin = WEAR_PRICE + Math.abs(value) * drawUniform(Variate.MARGIN, 0, 1 - ONE_WAY_EFFICIENCY, 0.2);
        if (price <= value - (hasOpenOrder(nowMillis, Side.BUY) ? 0 : margin)) {
            return new Demand(Side.BUY, purchasableWh, deadlineMillis, toLimitPrice(value - margin));
        }
        if (price >= value + (hasOpenOrder(nowMillis, Side.SELL) ? 0 : margin)) {
            return new Demand(Side.SELL, chargeWh * ONE_WAY_EFFICIENCY, deadlineMillis, toLimitPrice(value + margin));
        }
        return Demand.NONE;
    }

    @Override
    double getStoredLevel() {
        return chargeWh;
    }
}
