package org.gridmarket.client;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * The events that a subscription delivers.
 *
 * @param positionsByShardId the history position from which each listed shard delivers
 * @param fromStart whether any other shard delivers from its first event, or from its next
 * @param feederIds the feeders of interest, on whichever shard they are
 * @param wholeShards selects the shards whose events are all of interest, whatever their feeder
 */
public record EventSelection(
        Map<Integer, Long> positionsByShardId, boolean fromStart, List<String> feederIds, IntPredicate wholeShards) {
    public static final EventSelection FROM_START = new EventSelection(Map.of(), true, List.of());
    public static final EventSelection FROM_NOW = new EventSelection(Map.of(), false, List.of());

    public EventSelection {
        positionsByShardId = Map.copyOf(positionsByShardId);
        feederIds = List.copyOf(feederIds);
    }

    /** Selects {@code feederIds}, or all feeders if it is empty. */
    public EventSelection(Map<Integer, Long> positionsByShardId, boolean fromStart, List<String> feederIds) {
        this(positionsByShardId, fromStart, feederIds, shardId -> feederIds.isEmpty());
    }

    /** Resumes from {@link EventSubscription#getPositions}. */
    public static EventSelection fromPositions(Map<Integer, Long> positionsByShardId) {
        return new EventSelection(positionsByShardId, true, List.of());
    }

    public EventSelection withFeeders(Collection<String> newFeederIds) {
        return new EventSelection(positionsByShardId, fromStart, List.copyOf(newFeederIds));
    }

    /** Selects the listed feeders and {@code newWholeShards}, and nothing else. */
    public EventSelection withWholeShards(IntPredicate newWholeShards) {
        return new EventSelection(positionsByShardId, fromStart, feederIds, newWholeShards);
    }
}
