package org.gridmarket.cli.operator;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.function.Supplier;
import org.gridmarket.core.InvalidInputException;
import org.jspecify.annotations.Nullable;

/** Expands the short forms of a time option. Any other text is left for the server to validate. */
final class Times {
    static final String FORMS = "An ISO 8601 time, a date, or HH:mm in UTC.";

    private static final Duration DAY = Duration.ofDays(1);
    private static final Duration HALF_HOUR = Duration.ofMinutes(30);

    /** A running period that began less than this long ago is selected. One that began earlier is ambiguous. */
    private static final Duration MAX_START_AGE = Duration.ofHours(1);

    private final Supplier<Instant> marketClock;

    Times(Supplier<Instant> marketClock) {
        this.marketClock = marketClock;
    }

    static Times of(ApiClient api) {
        return new Times(() -> parseInstant(api.get("/v1/clock").path("time").asText()));
    }

    /** Expands a date to its UTC midnight, and HH:mm to its next occurrence on the market clock. */
    @Nullable
    String expand(@Nullable String text) {
        return expandEnd(text, null);
    }

    /** As {@link #expand}, but HH:mm follows {@code start}, an expanded time, if that lies in the future. */
    @Nullable
    String expandEnd(@Nullable String text, @Nullable String start) {
        if (text == null || !isTimeOfDay(text)) {
            return expandDate(text);
        }
        Instant now = marketClock.get();
        Instant startTime = start == null ? now : parseInstant(start);
        return findNextOccurrence(text, startTime.isAfter(now) ? startTime : now)
                .toString();
    }

    /** As {@link #expand}, for a time that has passed: HH:mm is its latest occurrence, with a minute's tolerance for the caller's clock. */
    Instant parsePast(String text) {
        return isTimeOfDay(text)
                ? findNextOccurrence(text, marketClock.get().minus(DAY).plusSeconds(60))
                : parseInstant(Objects.requireNonNull(expandDate(text)));
    }

    /** As {@link #expand}, but HH:mm can also be the start of the running half hour. */
    @Nullable
    String expandHalfHourStart(@Nullable String text) {
        if (text == null || !isTimeOfDay(text)) {
            return expandDate(text);
        }
        return findNextOccurrence(text, marketClock.get().minus(HALF_HOUR)).toString();
    }

    /**
     * As {@link #expand}, but HH:mm can also be the start of a running period that lasts until {@code end}.
     *
     * @param end the unexpanded end of the period, or null if it has none
     * @throws InvalidInputException if both the running and the next period are plausible
     */
    @Nullable
    String expandStart(@Nullable String text, @Nullable String end) {
        if (text == null || !isTimeOfDay(text)) {
            return expandDate(text);
        }
        Instant now = marketClock.get();
        Instant next = findNextOccurrence(text, now);
        Instant previous = next.minus(DAY);
        Duration age = Duration.between(previous, now);
        boolean hasEnded = end != null
                && isTimeOfDay(end)
                && !findNextOccurrence(end, previous).isAfter(now);
        if (hasEnded || age.compareTo(Duration.between(now, next)) > 0) {
            return next.toString();
        }
        if (age.compareTo(MAX_START_AGE) >= 0) {
            throw new InvalidInputException("the start '" + text + "' is ambiguous at market time " + now + ": give "
                    + previous + " for the running period, or " + next + " for the next");
        }
        return previous.toString();
    }

    private static boolean isTimeOfDay(String text) {
        return text.matches("\\d?\\d:\\d\\d");
    }

    private static @Nullable String expandDate(@Nullable String text) {
        return text != null && text.matches("\\d{4}-\\d\\d-\\d\\d") ? text + "T00:00:00Z" : text;
    }

    private static Instant findNextOccurrence(String timeOfDay, Instant after) {
        try {
            Instant sameDay = after.atOffset(ZoneOffset.UTC)
                    .with(LocalTime.parse(timeOfDay.length() == 4 ? "0" + timeOfDay : timeOfDay))
                    .toInstant();
            return sameDay.isAfter(after) ? sameDay : sameDay.plus(DAY);
        } catch (DateTimeException exception) {
            throw createError(exception);
        }
    }

    private static Instant parseInstant(String text) {
        try {
            return OffsetDateTime.parse(text).toInstant();
        } catch (DateTimeException exception) {
            throw createError(exception);
        }
    }

    private static InvalidInputException createError(DateTimeException cause) {
        return new InvalidInputException("time is invalid: " + cause.getMessage(), cause);
    }
}
