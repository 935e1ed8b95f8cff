package org.gridmarket.core.allowance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.state.Codec;
import org.junit.jupiter.api.Test;

class LimitScheduleTest {
    private static final long NOW_MILLIS = 120_000;
    private static final long END_MILLIS = 600_000;
    private static final long RATING_WATTS = 100_000;

    @Test
    void begunLimitOfVersion2IsPlannedIfItStartsOnAWholeSecond() {
        assertThat(raiseStoredLimit(60_000)).containsExactly(0L, 50_000L);
        assertThat(raiseStoredLimit(60_017)).containsExactly(50_000L);
    }

    /** Returns the limits after a call without a start has met a stored outage from {@code startMillis}. */
    private static List<Long> raiseStoredLimit(long startMillis) {
        LimitSchedule schedule =
                new LimitSchedule(new NetworkNode("f", "g", NodeKind.FEEDER, RATING_WATTS, RATING_WATTS));
        schedule.transfer(Codec.createReader(encodeVersion2Outage(startMillis)), NOW_MILLIS);

        schedule.addLimits(List.of(new ScheduledLimit(Direction.IMPORT, 0, END_MILLIS, 50_000)), false, NOW_MILLIS);

        return schedule.listEntries(NOW_MILLIS).stream()
                .map(ScheduledLimit::watts)
                .toList();
    }

    private static ByteBuffer encodeVersion2Outage(long startMillis) {
        Codec writer = Codec.createWriter();
        writer.transfer(2);
        long[] ratings = {RATING_WATTS, RATING_WATTS};
        writer.transferMap(
                new TreeMap<>(Map.of(0L, ratings, startMillis, new long[] {0, RATING_WATTS}, END_MILLIS, ratings)),
                new long[0],
                writer::transfer);
        // The entry count, and then the entry's direction, start, end and power.
        for (long value : new long[] {1, 1, startMillis, END_MILLIS, 0}) {
            writer.transfer(value);
        }
        // Skips the writer's own version.
        return writer.drain().position(1);
    }
}
