package org.gridmarket.shard;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.core.network.Device;

/** What an aggregator with a device quota may not enrol or remove. Each result follows the token's name in an error, and names no feeder. */
public final class OwnerRights {
    private OwnerRights() {}

    public static Optional<String> findDenial(ShardQueries queries, Operation.OnMarket operation, String aggregatorId) {
        return queries.getSettings(operation.marketId())
                .findForeignDevice(operation, aggregatorId)
                .map(OwnerRights::describeForeignDevice)
                .or(() -> operation instanceof Operation.EnrolDevices enrolment
                        ? findForeignHome(queries, enrolment, aggregatorId).map(OwnerRights::describeForeignHome)
                        : Optional.empty());
    }

    public static String describeForeignDevice(String deviceId) {
        return "does not cover device '" + deviceId + "'";
    }

    public static String describeForeignHome(String homeId) {
        return "cannot add a device to home '" + homeId
                + "': it has another owner's device, so an operator must enrol it";
    }

    /** A home's devices share its fairness history and its device limit. A device that an operator has put there may return. */
    private static Optional<String> findForeignHome(
            ShardQueries queries, Operation.EnrolDevices enrolment, String aggregatorId) {
        Map<String, SortedSet<String>> feederIdsByHomeId = queries.findForeignHomeFeederIds(
                enrolment.devices().stream().map(Device::homeId).toList(), aggregatorId);
        return enrolment.devices().stream()
                .filter(device -> {
                    Set<String> feederIds = feederIdsByHomeId.get(device.homeId());
                    return feederIds != null
                            && (!feederIds.contains(device.feederId())
                                    || queries.findDeviceWithoutOrders(device.id()) == null);
                })
                .map(Device::homeId)
                .findFirst();
    }
}
