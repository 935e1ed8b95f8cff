package org.gridmarket.server.launcher;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.gridmarket.client.Futures;
import org.gridmarket.client.Queries;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceBound;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.scenario.Scenario;

/** Compares a scenario with what a loaded cluster has now, which may include added feeders and devices. Each check throws {@link InvalidInputException}. */
final class LiveNetworkCheck {
    private static final String ADVICE = "; the cluster already holds a scenario with another network or other devices";

    private LiveNetworkCheck() {}

    /**
     * Rejects a node or a device that the cluster lacks, or has with other attributes.
     *
     * @return the operations that set the device bounds which only the scenario has
     */
    static List<Operation> checkNodesAndDevices(Scenario scenario, Queries queries) {
        Map<String, NetworkNode> liveNodesById = Futures.await(queries.listMarkets()).stream()
                .map(MarketOverview::node)
                .collect(Collectors.toMap(NetworkNode::id, node -> node));
        LongSet deviceHashes = new LongOpenHashSet();
        List<Operation> boundChanges = new ArrayList<>();
        for (NetworkNode node : scenario.getNetwork().getNodes()) {
            NetworkNode liveNode = liveNodesById.get(node.id());
            if (liveNode == null
                    || !liveNode.withDeviceBound(node.deviceBound()).equals(node)) {
                throw new InvalidInputException("network.csv: node '" + node.id()
                        + "' is not in the cluster with this parent, kind and limits" + ADVICE);
            }
            if (node.kind() == NodeKind.FEEDER) {
                List<Device> devices = Futures.await(queries.listDevices(node.id()));
                devices.forEach(device -> deviceHashes.add(hashDevice(device)));
                long importWatts = findMissingBound(node, liveNode, devices, Direction.IMPORT);
                long exportWatts = findMissingBound(node, liveNode, devices, Direction.EXPORT);
                if (importWatts != ScheduledLimit.UNCHANGED || exportWatts != ScheduledLimit.UNCHANGED) {
                    boundChanges.add(new Operation.SetRating(
                            node.id(), ScheduledLimit.UNCHANGED, ScheduledLimit.UNCHANGED, importWatts, exportWatts));
                }
            }
        }
        scenario.forEachDevice(device -> {
            if (!deviceHashes.contains(hashDevice(device))) {
                throw new InvalidInputException("devices.csv: device '" + device.id()
                        + "' is not enrolled with this home, feeder, kind, ratings and min_power_kw" + ADVICE);
            }
        });
        return boundChanges;
    }

    /** Rejects a bound that differs from the cluster's, because applying it could undo a later change. */
    private static long findMissingBound(
            NetworkNode node, NetworkNode liveNode, List<Device> devices, Direction direction) {
        long fileWatts = node.deviceBound().getWatts(direction);
        long clusterWatts = liveNode.deviceBound().getWatts(direction);
        if (fileWatts == clusterWatts || fileWatts == DeviceBound.UNBOUNDED) {
            return ScheduledLimit.UNCHANGED;
        }
        if (clusterWatts != DeviceBound.UNBOUNDED) {
            throw new InvalidInputException("network.csv: max_device_"
                    + direction.name().toLowerCase(Locale.ROOT)
                    + "_kw of node '" + node.id() + "' is " + fileWatts + " W, but the cluster has " + clusterWatts
                    + " W; set it with 'gridmarket rating' or correct the file, then repeat the command");
        }
        node.deviceBound()
                .checkEnrolledRatings(
                        node.id(),
                        direction,
                        devices.stream()
                                .mapToLong(device -> device.getRatingWatts(direction))
                                .sum());
        return fileWatts;
    }

    /** A scenario does not state owners. */
    private static long hashDevice(Device device) {
        return Hashing.hashText(device.withAggregatorId(Device.NO_AGGREGATOR).toString());
    }

    /** Rejects a margin above the cluster's. Applying it could undo a later change, and ignoring it would sell that headroom. */
    static void checkMargins(Scenario scenario, Queries queries) {
        for (NetworkNode node : scenario.getNetwork().getNodes()) {
            long fileWatts = scenario.getMarginWatts(node.id());
            long clusterWatts = fileWatts == 0
                    ? 0
                    : Futures.await(queries.getMarket(node.id())).marginWatts();
            if (fileWatts > clusterWatts) {
                throw new InvalidInputException("network.csv: margin_kw of node '" + node.id() + "' is " + fileWatts
                        + " W, but the cluster has " + clusterWatts
                        + " W; set it with 'gridmarket margin' or correct the file, then repeat the command");
            }
        }
    }
}
