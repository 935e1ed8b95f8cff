package org.gridmarket.core.view;

import java.util.List;
import org.gridmarket.core.network.Direction;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a market's limit, margin and base-load changes. Each change takes the next version.
 *
 * @param excessWatts the most by which committed flow or children's allowances still exceed the new capacity in a slot
 * @param unreachableChildIds the children whose summaries are overdue
 * @param overload the flow beyond a limit in the current slot, or else the largest in the horizon. It outlasts the change if base load alone causes it
 */
public record ChangeStatus(
        long requestedVersion,
        long effectiveVersion,
        long excessWatts,
        List<String> unreachableChildIds,
        @Nullable Overload overload) {
    public record Overload(Direction direction, long slotStartMillis, long excessWatts) {}

    public ChangeStatus(
            long requestedVersion, long effectiveVersion, long excessWatts, List<String> unreachableChildIds) {
        this(requestedVersion, effectiveVersion, excessWatts, unreachableChildIds, null);
    }

    public boolean isPending() {
        return effectiveVersion < requestedVersion;
    }
}
