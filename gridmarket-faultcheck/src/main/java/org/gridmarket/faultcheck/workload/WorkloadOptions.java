package org.gridmarket.faultcheck.workload;

import java.time.Duration;
import java.util.Set;
import org.gridmarket.core.InputBounds;
import org.jspecify.annotations.Nullable;

/**
 * Settings of the traffic.
 *
 * @param movesMarkets whether markets move between shards throughout the run
 * @param retention the nodes' retention, if it is short enough for events to expire during the run
 */
public record WorkloadOptions(
        int commandsPerSecond,
        long seed,
        boolean movesMarkets,
        @Nullable Duration retention,
        Set<ExtraWorkload> extraWorkloads) {
    public WorkloadOptions {
        InputBounds.checkRange("rate", commandsPerSecond, 200, 100_000);
        if (retention != null) {
            InputBounds.checkRange("retention in seconds", retention.toSeconds(), 10, 86_400);
        }
    }
}
