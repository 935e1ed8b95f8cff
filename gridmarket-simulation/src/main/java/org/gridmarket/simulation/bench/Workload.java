package org.gridmarket.simulation.bench;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.gridmarket.core.InputBounds;

/** Everything that the benchmark sends to a cluster that holds its scenario. */
public record Workload(LoadProfile load, Disturbances disturbances, ClientSettings clients) {
    static final long SLOT_BOUNDARY_MILLIS = BenchScenario.toMarketMillis(18.5);

    public Workload {
        checkOffset("slot boundary seconds", disturbances.slotBoundarySeconds(), 1, load);
        checkOffset("wind drop seconds", disturbances.windDropSeconds(), 1, load);
        checkOffset("storm start seconds", disturbances.stormStartSeconds(), Disturbances.STORM_SECONDS, load);
    }

    /** Returns the market time at which a cluster's clock should start, if filling its book takes {@code setUpSeconds}. */
    public long computeClockStartMillis(int setUpSeconds) {
        long warmUpStartMillis = computeWarmUpStartMillis().orElse(BenchScenario.START_MILLIS);
        return Math.max(BenchScenario.START_MILLIS, warmUpStartMillis - TimeUnit.SECONDS.toMillis(setUpSeconds));
    }

    /** Returns the market time at which the warm-up must start, if the slot boundary has an offset. */
    OptionalLong computeWarmUpStartMillis() {
        long leadSeconds = (long) load.warmUpSeconds() + disturbances.slotBoundarySeconds();
        return disturbances.slotBoundarySeconds() == Disturbances.NONE
                ? OptionalLong.empty()
                : OptionalLong.of(SLOT_BOUNDARY_MILLIS - TimeUnit.SECONDS.toMillis(leadSeconds));
    }

    private static void checkOffset(String name, int offsetSeconds, int lengthSeconds, LoadProfile load) {
        if (offsetSeconds != Disturbances.NONE) {
            InputBounds.checkRange(name, offsetSeconds, 0, load.durationSeconds() - lengthSeconds);
        }
    }
}
