package org.gridmarket.core.network;

import org.gridmarket.core.InputBounds;
import org.jspecify.annotations.Nullable;

/** A node of the capacity tree. Its limits cover base plus flexible load. A root has no {@code parentId}. */
public record NetworkNode(
        String id,
        @Nullable String parentId,
        NodeKind kind,
        long importLimitWatts,
        long exportLimitWatts,
        DeviceBound deviceBound) {
    public NetworkNode(
            String id, @Nullable String parentId, NodeKind kind, long importLimitWatts, long exportLimitWatts) {
        this(id, parentId, kind, importLimitWatts, exportLimitWatts, DeviceBound.NONE);
    }

    public NetworkNode {
        InputBounds.checkId("node id", id);
        if (parentId != null) {
            InputBounds.checkId("parent id", parentId);
        }
        InputBounds.checkPower("import limit", importLimitWatts, 0, InputBounds.MAX_NODE_WATTS);
        InputBounds.checkPower("export limit", exportLimitWatts, 0, InputBounds.MAX_NODE_WATTS);
    }

    public long getRatingWatts(Direction direction) {
        return direction == Direction.IMPORT ? importLimitWatts : exportLimitWatts;
    }

    public NetworkNode withRating(Direction direction, long watts) {
        return direction == Direction.IMPORT
                ? new NetworkNode(id, parentId, kind, watts, exportLimitWatts, deviceBound)
                : new NetworkNode(id, parentId, kind, importLimitWatts, watts, deviceBound);
    }

    public NetworkNode withParentId(String newParentId) {
        return new NetworkNode(id, newParentId, kind, importLimitWatts, exportLimitWatts, deviceBound);
    }

    public NetworkNode withDeviceBound(DeviceBound bound) {
        return new NetworkNode(id, parentId, kind, importLimitWatts, exportLimitWatts, bound);
    }
}
