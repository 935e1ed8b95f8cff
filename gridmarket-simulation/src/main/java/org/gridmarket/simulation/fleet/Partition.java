package org.gridmarket.simulation.fleet;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;

/**
 * One of {@code count} fleet processes, numbered from 1. A partition takes whole shards, so it connects to few leaders,
 * and its settlement covers exactly its own events.
 */
public record Partition(int number, int count) {
    public static final Partition WHOLE = new Partition(1, 1);

    private static final Pattern SYNTAX = Pattern.compile("(\\d{1,6})/(\\d{1,6})");

    public Partition {
        InputBounds.checkRange("partition number", number, 1, count);
    }

    public static Partition parseText(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches()) {
            throw new InvalidInputException("partition '" + text + "' is not of the form I/N, such as 2/4");
        }
        return new Partition(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
    }

    String formatText() {
        return number + "/" + count;
    }

    /** Returns the partition of the same fleet that records {@code shardId}. */
    Partition findRecorder(int shardId) {
        return new Partition(Math.floorMod(shardId - 1, count) + 1, count);
    }

    boolean containsShard(int shardId) {
        return shardId % count == number % count;
    }
}
