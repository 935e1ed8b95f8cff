package org.gridmarket.scenario.generator;

import java.util.List;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.Network;

/** The part of a generated scenario that exists before trading starts. */
interface Grid {
    Network getNetwork();

    default MarketParameters getParameters() {
        return MarketParameters.DEFAULTS;
    }

    default long getMarginWatts(String nodeId) {
        return 0;
    }

    /** Returns the node's own load for every half hour of the calendar, or an empty list if it has none. */
    List<BaseLoad> getBaseLoad(String nodeId);

    /** Returns the size of {@link #getDevices} without building it. */
    int getDeviceCount(String nodeId);

    List<Device> getDevices(String nodeId);
}
