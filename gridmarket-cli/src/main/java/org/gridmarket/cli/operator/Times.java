package org.gridmarket.cli.operator;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import org.gridmarket.core.InvalidInputException;
import org.jspecify.annotations.Nullable;

/** Expands the short forms of a time option. Any other text is left for the server to validate. */
final class Times {
    static final String FORMS = "An ISO 8601 time, a date, or the next HH:mm in UTC.";

    private Times() {}

    /** Expands a date to its UTC midnight, and HH:mm to its next occurrence on the market clock. */
    static @Nullable String expand(@Nullable String text, ApiClient api) {
        return expandAfter(text, null, api);
    }

    /** As {@link #expand}, but HH:mm follows {@code start}, an expanded time, if that lies in the future. */
    static @Nullable String expandAfter(@Nullable String text, @Nullable String start, ApiClient api) {
        if (text != null && text.matches("\\d{4}-\\d\\d-\\d\\d")) {
            return text + "T00:00:00Z";
        }
        if (text == null || !text.matches("\\d?\\d:\\d\\d")) {
            return text;
        }
        try {
            Instant after = Instant.parse(api.get("/v1/clock").path("time").asText());
            if (start != null && OffsetDateTime.parse(start).toInstant().isAfter(after)) {
                after = OffsetDateTime.parse(start).toInstant();
            }
            Instant sameDay = after.atOffset(ZoneOffset.UTC)
                    .with(LocalTime.parse(text.length() == 4 ? "0" + text : text))
                    .toInstant();
            return (sameDay.isAfter(after) ? sameDay : sameDay.plus(Duration.ofDays(1))).toString();
        } catch (DateTimeException exception) {
            throw new InvalidInputException("time is invalid: " + exception.getMessage(), exception);
        }
    }
}
