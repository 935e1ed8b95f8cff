package org.gridmarket.scenario.importer;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.Network;
import org.gridmarket.scenario.Cursor;
import org.gridmarket.scenario.OrderRow;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.TimedOperation;

/** A scenario in memory that has neither supply nor orders yet. */
public record NetworkScenario(
        Network network,
        Map<String, Long> marginsByNode,
        Map<String, List<BaseLoad>> baseLoadByNode,
        List<Device> devices)
        implements Scenario {
    @Override
    public Network getNetwork() {
        return network;
    }

    @Override
    public MarketParameters getParameters() {
        return MarketParameters.DEFAULTS;
    }

    @Override
    public long getMarginWatts(String nodeId) {
        return marginsByNode.getOrDefault(nodeId, 0L);
    }

    @Override
    public List<BaseLoad> getBaseLoad(String nodeId) {
        return baseLoadByNode.getOrDefault(nodeId, List.of());
    }

    @Override
    public void forEachDevice(Consumer<Device> action) {
        devices.forEach(action);
    }

    @Override
    public List<TimedOperation> getTimedOperations() {
        return List.of();
    }

    @Override
    public Cursor<OrderRow> openOrders(Consumer<String> refusalHandler) {
        return Cursor.of(List.of());
    }
}
