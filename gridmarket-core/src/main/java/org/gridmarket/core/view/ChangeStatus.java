package org.gridmarket.core.view;

import java.util.List;

/**
 * The progress of a market's limit, margin and base-load changes. Each change takes the next version.
 *
 * @param excessWatts the most by which committed flow or children's allowances still exceed the new capacity in a slot
 * @param unreachableChildIds the children whose summaries are overdue
 */
public record ChangeStatus(
        long requestedVersion, long effectiveVersion, long excessWatts, List<String> unreachableChildIds) {
    public boolean isPending() {
        return effectiveVersion < requestedVersion;
    }
}
