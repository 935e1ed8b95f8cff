package org.gridmarket.shard;

import java.util.List;

/** Both shards of the {@link TestGrid} on the same three nodes. */
final class TestRouting implements ShardRouting {
    @Override
    public int findShardId(String marketId) {
        return TestGrid.getShardId(marketId);
    }

    @Override
    public List<String> getReplicaNodeIds(int shardId) {
        return TestGrid.NODE_IDS;
    }

    @Override
    public List<String> getNodeIds() {
        return TestGrid.NODE_IDS;
    }

    @Override
    public boolean isClockStarted() {
        return true;
    }
}
