package org.gridmarket.core.network;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The rule that no move separates the markets of an open {@link FeederSwitch}, and the moves that bring a switch's markets together. */
public final class SwitchPlacement {
    private final ToIntFunction<String> getShardId;

    /** Disjoint sets of markets that move only together. Each is on one shard. */
    private final List<Set<String>> groups = new ArrayList<>();

    public record Move(List<String> marketIds, int destinationShardId) {}

    /** @param involvedIdsByFeederId the {@linkplain FeederSwitch#listInvolvedIds ancestors} of each open switch */
    public SwitchPlacement(Map<String, List<String>> involvedIdsByFeederId, ToIntFunction<String> getShardId) {
        this.getShardId = getShardId;
        involvedIdsByFeederId.forEach((feederId, involvedIds) -> {
            Set<String> group = Stream.concat(Stream.of(feederId), involvedIds.stream())
                    .filter(id -> getShardId.applyAsInt(id) == getShardId.applyAsInt(feederId))
                    .collect(Collectors.toCollection(TreeSet::new));
            groups.stream().filter(other -> !Collections.disjoint(other, group)).forEach(group::addAll);
            groups.removeIf(group::containsAll);
            groups.add(group);
        });
    }

    public boolean isInSwitch(String marketId) {
        return groups.stream().anyMatch(group -> group.contains(marketId));
    }

    /** Returns {@code marketId} and the markets that must move with it. */
    public List<String> listGroupIds(String marketId) {
        return groups.stream()
                .filter(group -> group.contains(marketId))
                .findAny()
                .map(List::copyOf)
                .orElse(List.of(marketId));
    }

    /**
     * Returns the next move that brings {@code feederId} and {@code involvedIds} to one shard. That is the feeder's own, unless an open
     * switch holds one of the ancestors. The common ancestor then has precedence, so that concurrent switches choose the same shard.
     */
    public Optional<Move> planNextMove(String feederId, List<String> involvedIds) {
        int shardId = getShardId.applyAsInt(
                involvedIds.stream().filter(this::isInSwitch).findFirst().orElse(feederId));
        return Stream.concat(involvedIds.stream(), Stream.of(feederId))
                .filter(id -> getShardId.applyAsInt(id) != shardId)
                .findFirst()
                .map(id -> new Move(listGroupIds(id), shardId));
    }
}
