package org.gridmarket.server.launcher;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.gridmarket.client.Futures;
import org.gridmarket.client.Queries;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.scenario.Scenario;

/** Compares a scenario with what a loaded cluster has now, which may include added feeders and devices. Each check throws {@link InvalidInputException}. */
final class LiveNetworkCheck {
    private static final String ADVICE = "; the cluster already holds a scenario with another network or other devices";

    private LiveNetworkCheck() {}

    /** Rejects a node or a device that the cluster lacks, or has with other attributes. */
    static void checkNodesAndDevices(Scenario scenario, Queries queries) {
        Set<NetworkNode> liveNodes = Futures.await(queries.listMarkets()).stream()
                .map(MarketOverview::node)
                .collect(Collectors.toSet());
        LongSet deviceHashes = new LongOpenHashSet();
        for (NetworkNode node : scenario.getNetwork().getNodes()) {
            if (!liveNodes.contains(node)) {
                throw new InvalidInputException("network.csv: node '" + node.id()
                        + "' is not in the cluster with this parent, kind, limits and device bounds" + ADVICE);
            }
            if (node.kind() == NodeKind.FEEDER) {
                Futures.await(queries.listDevices(node.id())).forEach(device -> deviceHashes.add(hashDevice(device)));
            }
        }
        scenario.forEachDevice(device -> {
            if (!deviceHashes.contains(hashDevice(device))) {
                throw new InvalidInputException("devices.csv: device '" + device.id()
                        + "' is not enrolled with this home, feeder, kind, ratings and min_power_kw" + ADVICE);
            }
        });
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
