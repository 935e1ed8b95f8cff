package org.gridmarket.faultcheck.workload;

import org.gridmarket.core.Limits;

/**
 * Settings of the traffic.
 *
 * @param movesMarkets whether markets move between shards throughout the run
 */
public record WorkloadOptions(int commandsPerSecond, long seed, boolean movesMarkets) {
    public WorkloadOptions {
        Limits.checkRange("rate", commandsPerSecond, 200, 100_000);
    }
}
