package org.gridmarket.simulation.bench;

import java.util.SplittableRandom;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.scenario.generator.Home;

/**
 * The main order that a device keeps in the book, before amendments vary it.
 *
 * @param trafficWeight how often the device sends a command, relative to other devices
 */
record DeviceProfile(Device device, OrderTerms terms, double trafficWeight) {
    private static final double SELLING_BATTERY_SHARE = 0.5;
    private static final double SELL_DEADLINE_HOUR = 22;
    private static final double LIMIT_PRICE_SHARE = 0.2;

    static DeviceProfile draw(long seed, Home home, Device device) {
        SplittableRandom random = new SplittableRandom(Hashing.combine(seed, Hashing.hashText(device.id())));
        boolean sells = device.kind() == DeviceKind.BATTERY
                && device.maxExportWatts() > 0
                && random.nextDouble() < SELLING_BATTERY_SHARE;
        int meanEnergyWh = switch (device.kind()) {
            case EV -> 14_000;
            case HEAT_PUMP -> 9_000;
            case BATTERY, HOT_WATER -> 5_000;
        };
        boolean hasLimitPrice = home.serviceLevel() != ServiceLevel.GOLD && random.nextDouble() < LIMIT_PRICE_SHARE;
        int limitPrice = sells ? random.nextInt(1_000, 8_000) : random.nextInt(9_000, 45_000);
        OrderTerms terms = new OrderTerms(
                sells ? Side.SELL : Side.BUY,
                random.nextInt(meanEnergyWh / 2, meanEnergyWh * 3 / 2),
                0,
                BenchScenario.toMarketMillis(sells ? SELL_DEADLINE_HOUR : 24 + home.departureHour()),
                sells ? device.maxExportWatts() : device.maxImportWatts(),
                home.serviceLevel(),
                hasLimitPrice ? limitPrice : OrderTerms.NO_LIMIT_PRICE);
        return new DeviceProfile(device, terms, home.amendmentFactor());
    }
}
