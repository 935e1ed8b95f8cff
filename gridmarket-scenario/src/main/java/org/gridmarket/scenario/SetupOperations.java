package org.gridmarket.scenario;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;

/** Implements {@link Scenario#forEachSetupOperation}. */
final class SetupOperations {
    /** Keeps an operation under 1 MiB when it is encoded, even with ids of the maximum length. */
    private static final int MAX_DEVICES_PER_OPERATION = 2_000;

    /** Bounds memory when devices are not grouped by feeder. */
    private static final int MAX_BUFFERED_DEVICES = 250_000;

    private final Consumer<Operation> action;
    private final Map<String, List<Device>> devicesByFeeder = new LinkedHashMap<>();
    private int bufferedDeviceCount;

    private SetupOperations(Consumer<Operation> action) {
        this.action = action;
    }

    static void emit(Scenario scenario, Consumer<Operation> action) {
        Network network = scenario.getNetwork();
        List<NetworkNode> parentsFirst = new ArrayList<>(network.getRoots());
        for (int index = 0; index < parentsFirst.size(); index++) {
            parentsFirst.addAll(network.getChildren(parentsFirst.get(index).id()));
        }
        action.accept(new Operation.Configure(scenario.getParameters()));
        parentsFirst.forEach(node -> action.accept(Operation.AddMarket.of(network, node.id())));
        SetupOperations operations = new SetupOperations(action);
        scenario.forEachDevice(operations::addDevice);
        operations.flushDevices();
        Set<String> heldIds = Set.copyOf(listFeedersWithoutForecast(scenario));
        parentsFirst.forEach(node -> operations.openMarket(scenario, node.id(), heldIds.contains(node.id())));
    }

    /** Where other nodes below a supply point have base load, an absent forecast does not mean that a feeder has none. */
    static List<String> listFeedersWithoutForecast(Scenario scenario) {
        Network network = scenario.getNetwork();
        Map<Boolean, List<NetworkNode>> nodesByHasForecast = network.getNodes().stream()
                .filter(node -> node.parentId() != null)
                .collect(Collectors.partitioningBy(
                        node -> !scenario.getBaseLoad(node.id()).isEmpty()));
        Set<String> forecastRootIds = nodesByHasForecast.getOrDefault(true, List.of()).stream()
                .map(node -> network.getAncestorIds(node.id()).get(0))
                .collect(Collectors.toSet());
        return nodesByHasForecast.getOrDefault(false, List.of()).stream()
                .filter(node -> node.kind() == NodeKind.FEEDER)
                .map(NetworkNode::id)
                .filter(id ->
                        forecastRootIds.contains(network.getAncestorIds(id).get(0)))
                .toList();
    }

    private void addDevice(Device device) {
        devicesByFeeder
                .computeIfAbsent(device.feederId(), id -> new ArrayList<>())
                .add(device);
        if (++bufferedDeviceCount == MAX_BUFFERED_DEVICES) {
            flushDevices();
        }
    }

    private void flushDevices() {
        devicesByFeeder.forEach((feederId, devices) -> {
            for (int start = 0; start < devices.size(); start += MAX_DEVICES_PER_OPERATION) {
                int end = Math.min(devices.size(), start + MAX_DEVICES_PER_OPERATION);
                action.accept(new Operation.EnrolDevices(feederId, devices.subList(start, end)));
            }
        });
        devicesByFeeder.clear();
        bufferedDeviceCount = 0;
    }

    private void openMarket(Scenario scenario, String nodeId, boolean needsForecast) {
        long marginWatts = scenario.getMarginWatts(nodeId);
        if (marginWatts > 0) {
            action.accept(new Operation.SetMargin(nodeId, marginWatts));
        }
        List<BaseLoad> loads = scenario.getBaseLoad(nodeId);
        if (!loads.isEmpty()) {
            action.accept(new Operation.SetBaseLoad(nodeId, loads));
        }
        action.accept(new Operation.OpenMarket(nodeId, needsForecast, 0));
    }
}
