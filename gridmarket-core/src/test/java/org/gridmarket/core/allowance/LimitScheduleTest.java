package org.gridmarket.core.allowance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Limits;
import org.gridmarket.core.fixture.ExpectedFailure;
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

    @Test
    void begunLimitOfVersion1IsPlannedIfItHasAnEnd() {
        assertThat(applyToVersion1Outage(END_MILLIS, END_MILLIS, 50_000)).containsExactly(0L, 50_000L);
        assertThat(applyToVersion1Outage(Limits.MAX_TIME_MILLIS, Limits.MAX_TIME_MILLIS, 50_000))
                .containsExactly(50_000L);
    }

    @Test
    @ExpectedFailure("version 1 stores a begun planned limit without an end with the same bytes as an immediate one")
    void begunPlannedLimitOfVersion1WithoutAnEndSurvivesACallWithoutAStart() {
        assertThat(applyToVersion1Outage(Limits.MAX_TIME_MILLIS, Limits.MAX_TIME_MILLIS, 50_000))
                .contains(0L);
    }

    @Test
    @ExpectedFailure("a removal is refused only beside a limit with the same remaining period")
    void removalThatMatchesNoLimitIsRefused() {
        assertThatThrownBy(() -> applyToVersion1Outage(END_MILLIS, Limits.MAX_TIME_MILLIS, ScheduledLimit.NORMAL))
                .isInstanceOf(InvalidInputException.class);
    }

    /** Returns the limits after a call without a start is applied to a running outage, which version 1 stores from 0. */
    private static List<Long> applyToVersion1Outage(long outageEndMillis, long callEndMillis, long watts) {
        Codec writer = Codec.createWriter();
        writer.transfer(1);
        long[] ratings = {RATING_WATTS, RATING_WATTS};
        writer.transferMap(
                new TreeMap<>(Map.of(0L, new long[] {0, RATING_WATTS}, outageEndMillis, ratings)),
                new long[0],
                writer::transfer);
        return applyToStoredSchedule(writer.drain().position(1), callEndMillis, watts);
    }

    /** Returns the limits after a call without a start has met a stored outage from {@code startMillis}. */
    private static List<Long> raiseStoredLimit(long startMillis) {
        return applyToStoredSchedule(encodeVersion2Outage(startMillis), END_MILLIS, 50_000);
    }

    private static List<Long> applyToStoredSchedule(ByteBuffer stored, long endMillis, long watts) {
        LimitSchedule schedule =
                new LimitSchedule(new NetworkNode("f", "g", NodeKind.FEEDER, RATING_WATTS, RATING_WATTS));
        schedule.transfer(Codec.createReader(stored), NOW_MILLIS);

        schedule.addLimits(List.of(new ScheduledLimit(Direction.IMPORT, 0, endMillis, watts)), false, NOW_MILLIS);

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
