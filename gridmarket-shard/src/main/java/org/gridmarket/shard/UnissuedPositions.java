package org.gridmarket.shard;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.concurrent.CompletableFuture;

/** Tells a history position that no leader has issued from one that a later leader has. It is thread-safe. */
public final class UnissuedPositions {
    private static final int MAX_POSITION_COUNT = 4096;

    private final ShardLeader leader;
    private final Cache<Long, CompletableFuture<?>> barriersByPosition =
            CacheBuilder.newBuilder().maximumSize(MAX_POSITION_COUNT).build();

    UnissuedPositions(ShardLeader leader) {
        this.leader = leader;
    }

    /**
     * Returns whether {@code position} is past the history's end, although the leadership was confirmed after an earlier call
     * with it. The first call only requests that confirmation.
     */
    public boolean isUnissued(long position) {
        CompletableFuture<?> barrier = barriersByPosition
                .asMap()
                .compute(
                        position,
                        (key, previous) -> previous == null || previous.isCompletedExceptionally()
                                ? leader.getReplica().getLog().requestReadBarrier()
                                : previous);
        return barrier.isDone()
                && !barrier.isCompletedExceptionally()
                && position > leader.getState().getHistory().getEndPosition();
    }
}
