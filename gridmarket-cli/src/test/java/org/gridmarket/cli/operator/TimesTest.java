package org.gridmarket.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimesTest {
    @ParameterizedTest
    @CsvSource({
        "17:06, 17:00, 19:00, 15T17:00, 15T19:00",
        "17:00, 17:00, 19:00, 15T17:00, 15T19:00",
        "00:10, 23:30, 07:00, 14T23:30, 15T07:00",
        "16:59, 17:00, 19:00, 15T17:00, 15T19:00",
        "19:00, 17:00, 19:00, 16T17:00, 16T19:00",
        "17:40, 17:00, 17:30, 16T17:00, 16T17:30",
        "17:06, 01:00, 04:00, 16T01:00, 16T04:00",
        "16:00, 18:00, 17:00, 15T18:00, 16T17:00"
    })
    void periodIsTheOneThatHasJustBegunOrTheNext(
            String now, String start, String end, String expectedStart, String expectedEnd) {
        Times times = createTimes(now);

        String actualStart = times.expandStart(start, end);

        assertThat(actualStart).isEqualTo(formatTime(expectedStart));
        assertThat(times.expandEnd(end, actualStart)).isEqualTo(formatTime(expectedEnd));
    }

    @ParameterizedTest
    @CsvSource({"18:20, 19:00", "18:20,", "23:00, 2030-01-20"})
    void periodThatBeganHoursAgoIsAmbiguous(String now, String end) {
        assertThatThrownBy(() -> createTimes(now).expandStart("17:00", end))
                .hasMessageContainingAll("ambiguous", formatTime("15T17:00"), formatTime("16T17:00"));
    }

    @ParameterizedTest
    @CsvSource({"16:59, 15T17:00", "17:00, 15T17:00", "17:29, 15T17:00", "17:30, 16T17:00"})
    void halfHourIsTheRunningOneOrTheNext(String now, String expectedStart) {
        assertThat(createTimes(now).expandHalfHourStart("17:00")).isEqualTo(formatTime(expectedStart));
    }

    private static Times createTimes(String timeOfDay) {
        return new Times(() -> Instant.parse(formatTime("15T" + timeOfDay)));
    }

    private static String formatTime(String dayAndTime) {
        return "2030-01-" + dayAndTime + ":00Z";
    }
}
