package org.gridmarket.shard;

import java.util.List;
import org.gridmarket.core.order.Command;
import org.gridmarket.protocol.v1.UndecidedCommand;

/**
 * What became of a command batch. Its decisions are the history records in {@code [startPosition, endPosition)}, so a
 * decided command costs no object.
 *
 * @param rejections the commands that did not execute, by ascending index
 * @param repeats the commands whose sequence was already consumed, by ascending index
 */
public record BatchOutcome(
        int commandCount,
        long startPosition,
        long endPosition,
        List<UndecidedCommand> rejections,
        List<Repeat> repeats) {
    /** A command to be answered from the device's chain of events, which ends at {@code lastPosition}. */
    public record Repeat(int index, Command command, long lastPosition) {}

    public int getDecidedCount() {
        return commandCount - rejections.size() - repeats.size();
    }
}
