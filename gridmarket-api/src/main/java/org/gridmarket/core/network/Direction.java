package org.gridmarket.core.network;

import java.util.List;

/** The direction of flow through a node, seen from below it. A buy imports and a sell exports. */
public enum Direction {
    IMPORT,
    EXPORT;

    public static final List<Direction> BOTH = List.of(IMPORT, EXPORT);

    public Direction getOpposite() {
        return this == IMPORT ? EXPORT : IMPORT;
    }

    /** Returns the sign of this direction's flow as net import. */
    public int getSign() {
        return this == IMPORT ? 1 : -1;
    }

    public int getIndex() {
        return this == IMPORT ? 0 : 1;
    }
}
