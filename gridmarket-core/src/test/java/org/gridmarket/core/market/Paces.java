package org.gridmarket.core.market;

import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.time.TickPace;

/** Makes small shards defer work as if they were under load. */
public final class Paces {
    private Paces() {}

    /** Applies to each shard of {@code grid} from its next tick on. */
    public static void setMinLevel(TestGrid grid, TickPace.Level level) {
        grid.getShards()
                .forEach(shard ->
                        grid.applyInput(shard, engine -> engine.getPace().setMinLevel(level)));
    }
}
