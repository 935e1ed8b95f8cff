package org.gridmarket.scenario.generator;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.order.ServiceLevel;

/**
 * A home and the habits that it keeps from day to day.
 *
 * @param arrivalHour the usual local time at which the home places its evening orders
 * @param departureHour the usual local time by which they are due on the next morning
 * @param amendmentFactor how often the home amends an order, relative to the mean of all homes
 */
public record Home(
        String id,
        ServiceLevel serviceLevel,
        double arrivalHour,
        double departureHour,
        double amendmentFactor,
        List<Device> devices) {
    private static final double[] SERVICE_LEVEL_SHARES = {0.15, 0.55, 0.30};

    /** Returns a level that depends only on the arguments: 15% gold, 55% silver and 30% bronze. */
    public static ServiceLevel drawServiceLevel(long seed, String homeId) {
        return ServiceLevel.ALL.get(new RandomSource(seed, "service level", homeId).nextIndex(SERVICE_LEVEL_SHARES));
    }

    /** Groups one feeder's devices into homes. Both feeders and homes differ widely in how often they amend. */
    static List<Home> groupDevices(long seed, String feederId, List<Device> devices) {
        double feederFactor = new RandomSource(seed, "traffic", feederId).nextFactor(0.5);
        List<Home> homes = new ArrayList<>();
        devices.stream()
                .collect(Collectors.groupingBy(Device::homeId, LinkedHashMap::new, Collectors.toUnmodifiableList()))
                .forEach((homeId, homeDevices) -> {
                    RandomSource random = new RandomSource(seed, "habits", homeId);
                    homes.add(new Home(
                            homeId,
                            drawServiceLevel(seed, homeId),
                            random.nextNormal(18.2, 1.3),
                            random.nextNormal(7.3, 0.55),
                            feederFactor * random.nextFactor(1.1),
                            homeDevices));
                });
        return homes;
    }
}
