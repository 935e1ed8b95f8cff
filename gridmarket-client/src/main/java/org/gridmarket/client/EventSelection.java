package org.gridmarket.client;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;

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

    public static final String NOW_CURSOR = "now";

    private static final String START_CURSOR = "start";

    /** Stands for a subscription from the present that had no position for some shard. It cannot be resumed. */
    static final String INCOMPLETE_CURSOR = "incomplete";

    /** Passes a subscription that still lacks positions to a gateway. It is never returned to a caller. */
    private static final String OPENING_CURSOR = "opening";

    /** Allows for the positions of 10,000 shards. */
    private static final int MAX_CURSOR_LENGTH = 256 << 10;

    private static final Pattern CURSOR_PART = Pattern.compile("(\\d{1,9})\\.([0-9a-z]{1,12})");

    public EventSelection {
        // Map.copyOf takes quadratic time for colliding keys.
        positionsByShardId = Collections.unmodifiableMap(new TreeMap<>(positionsByShardId));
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

    /**
     * Resumes from "start", "now" or the result of {@link EventSubscription#getCursor}.
     *
     * @throws ClientException of kind {@code EXPIRED} if the cursor lacks the position of a shard
     */
    public static EventSelection fromCursor(String cursor) {
        InputBounds.checkRange("cursor length", cursor.length(), 0, MAX_CURSOR_LENGTH);
        if (cursor.equals(INCOMPLETE_CURSOR)) {
            throw createIncompleteCursorFailure();
        }
        List<String> parts = List.of(cursor.split("-", -1));
        boolean isValid = List.of(START_CURSOR, NOW_CURSOR, OPENING_CURSOR).contains(parts.get(0));
        Map<Integer, Long> positions = new HashMap<>();
        for (int index = 1; isValid && index < parts.size(); index++) {
            Matcher part = CURSOR_PART.matcher(parts.get(index));
            isValid = part.matches()
                    && positions.put(Integer.valueOf(part.group(1)), Long.valueOf(part.group(2), Character.MAX_RADIX))
                            == null;
        }
        if (!isValid) {
            throw new InvalidInputException(
                    "cursor '" + cursor + "' is not 'start', 'now' or a cursor that the cluster returned");
        }
        if (parts.get(0).equals(NOW_CURSOR) && !positions.isEmpty()) {
            throw createIncompleteCursorFailure();
        }
        return new EventSelection(positions, parts.get(0).equals(START_CURSOR), List.of());
    }

    private static ClientException createIncompleteCursorFailure() {
        return new ClientException(
                ClientException.Kind.EXPIRED,
                "the cursor was saved before every shard had a position;"
                        + " read the devices' schedules again, and subscribe from the present");
    }

    static String formatCursor(Map<Integer, Long> positionsByShardId, boolean fromStart) {
        StringBuilder cursor = new StringBuilder(fromStart ? START_CURSOR : OPENING_CURSOR);
        positionsByShardId.forEach((shardId, position) ->
                cursor.append('-').append(shardId).append('.').append(Long.toString(position, Character.MAX_RADIX)));
        return cursor.toString();
    }

    public EventSelection withFeeders(Collection<String> newFeederIds) {
        return new EventSelection(positionsByShardId, fromStart, List.copyOf(newFeederIds));
    }

    /** Selects the listed feeders and {@code newWholeShards}, and nothing else. */
    public EventSelection withWholeShards(IntPredicate newWholeShards) {
        return new EventSelection(positionsByShardId, fromStart, feederIds, newWholeShards);
    }
}
