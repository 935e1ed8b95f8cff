package org.gridmarket.scenario.csv;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.scenario.csv.CsvConventions.DateOrder;

/** Parses the times of one file: ISO 8601, and the date spellings of spreadsheets. */
final class TimeParser {
    private static final Pattern FORMAT = Pattern.compile(
            "(?<first>\\d{1,4}|[a-z]{3,9})(?<separator>[-/. ])(?<second>\\d{1,2}|[a-z]{3,9}),?[-/. ](?<third>\\d{1,4})"
                    + "(?:(?:T|,? +)(?<hour>\\d{1,2}):(?<minute>\\d{2})(?::(?<seconds>\\d{2})(?:[.,](?<fraction>\\d{1,9}))?)?"
                    + "\\h*(?<half>[ap]m)? *(?:\\(?(?<offset>Z|UTC|GMT|BST|[WCE]ES?T|[-+]\\d{2}(?::?\\d{2})?)\\)?)?)?",
            Pattern.CASE_INSENSITIVE);

    /** Follows a time of day, so it cannot be a separator inside a date. */
    private static final Pattern INTERVAL_SEPARATOR =
            Pattern.compile("(?<=:\\d\\d.{0,12})(?:\\h+(?:\\p{Pd}|to)\\h+|/)");

    private static final Map<String, String> OFFSETS_BY_ABBREVIATION =
            Map.of("WET", "Z", "WEST", "+01", "BST", "+01", "CET", "+01", "CEST", "+02", "EET", "+02", "EEST", "+03");
    private static final String EXPECTED_FORMAT = "expected a time such as 2027-01-12T17:30:00Z";
    private static final String SECONDS_TEMPLATE = "0000-00-00T00:00:00Z";
    private static final String MILLIS_TEMPLATE = "0000-00-00T00:00:00.000Z";

    private final ZoneId zone;
    private final DateOrder dateOrder = CsvConventions.getDateOrder();
    private final FileConvention<Boolean> isDayFirst;

    TimeParser(CsvHeader header, ZoneId zone) {
        this.zone = zone;
        isDayFirst = new FileConvention<>(header, TimeParser::findDayFirst);
    }

    /** Returns epoch milliseconds. A local time that occurs twice at a clock change is the earlier instant. */
    long parse(String text) {
        try {
            return matchesTemplate(text, SECONDS_TEMPLATE) || matchesTemplate(text, MILLIS_TEMPLATE)
                    ? parseCanonical(text)
                    : parseGeneral(text).earlierMillis();
        } catch (DateTimeException | NumberFormatException exception) {
            throw createFormatError(exception);
        }
    }

    LoggedTime parseLogged(String text) {
        try {
            return parseGeneral(text);
        } catch (DateTimeException | NumberFormatException exception) {
            throw createFormatError(exception);
        }
    }

    /** Returns the start and the end of an interval, or only {@code text} if it is none. */
    static List<String> splitInterval(String text) {
        return List.of(INTERVAL_SEPARATOR.split(text, 2));
    }

    private static InvalidInputException createFormatError(RuntimeException cause) {
        return new InvalidInputException(EXPECTED_FORMAT + " (" + cause.getMessage() + ")", cause);
    }

    LocalDate toDate(long millis) {
        return LocalDate.ofInstant(Instant.ofEpochMilli(millis), zone);
    }

    /** The fast path: a full-scale orders.csv has 60 million times in this form. */
    private static long parseCanonical(String text) {
        LocalDate date = LocalDate.of(parseDigits(text, 0, 4), parseDigits(text, 5, 7), parseDigits(text, 8, 10));
        LocalTime time = LocalTime.of(parseDigits(text, 11, 13), parseDigits(text, 14, 16), parseDigits(text, 17, 19));
        return date.toEpochSecond(time, ZoneOffset.UTC) * 1000 + parseDigits(text, 20, text.length() - 1);
    }

    private LoggedTime parseGeneral(String text) {
        Matcher match = FORMAT.matcher(text);
        if (!match.matches()) {
            throw new InvalidInputException(EXPECTED_FORMAT);
        }
        String offset = Objects.requireNonNullElse(match.group("offset"), "").toUpperCase(Locale.ROOT);
        ZoneId timeZone = offset.isEmpty() ? zone : ZoneId.of(OFFSETS_BY_ABBREVIATION.getOrDefault(offset, offset));
        ZonedDateTime time = ZonedDateTime.of(parseDate(match), parseTimeOfDay(match), timeZone);
        return new LoggedTime(
                time.toInstant().toEpochMilli(),
                time.withLaterOffsetAtOverlap().toInstant().toEpochMilli(),
                !offset.isEmpty());
    }

    private LocalDate parseDate(Matcher match) {
        String first = match.group("first");
        String second = match.group("second");
        String third = match.group("third");
        if (first.length() == 4 && isNumeric(first)) {
            return LocalDate.of(Integer.parseInt(first), parseMonth(second), Integer.parseInt(third));
        }
        // Without the option, the year could also be the first field.
        boolean hasShortYear = third.length() == 2 && dateOrder != DateOrder.AUTO;
        if (third.length() != 4 && !hasShortYear) {
            throw new InvalidInputException(
                    "the date is ambiguous without a four-digit year; if it ends with a two-digit"
                            + " year, pass --date-order dmy or --date-order mdy");
        }
        boolean startsWithDay = isNumeric(first)
                && (!isNumeric(second)
                        || first.equals(second)
                        || match.group("separator").equals(".")
                        || resolveDayFirst());
        return LocalDate.of(
                Integer.parseInt(third) + (hasShortYear ? 2000 : 0),
                parseMonth(startsWithDay ? second : first),
                Integer.parseInt(startsWithDay ? first : second));
    }

    private boolean resolveDayFirst() {
        return dateOrder == DateOrder.AUTO
                ? isDayFirst.resolve(
                        columnIndex -> true,
                        "the date is ambiguous, because the file does not show whether the day or the"
                                + " month is first; pass --date-order dmy or --date-order mdy")
                : dateOrder == DateOrder.DMY;
    }

    private static LocalTime parseTimeOfDay(Matcher match) {
        int hour = parseGroup(match, "hour");
        String half = match.group("half");
        if (half != null) {
            if (hour > 12) {
                throw new DateTimeException("hour " + hour + " with " + half);
            }
            hour = hour % 12 + (half.equalsIgnoreCase("pm") ? 12 : 0);
        }
        String nanos = Objects.requireNonNullElse(match.group("fraction"), "") + "000000000";
        return LocalTime.of(hour, parseGroup(match, "minute"), parseGroup(match, "seconds"), parseDigits(nanos, 0, 9));
    }

    private static Month parseMonth(String text) {
        if (isNumeric(text)) {
            return Month.of(Integer.parseInt(text));
        }
        return Arrays.stream(Month.values())
                .filter(month -> month.name().startsWith(text.toUpperCase(Locale.ROOT)))
                .findFirst()
                .orElseThrow(() -> new DateTimeException("unknown month " + text));
    }

    private static Optional<Boolean> findDayFirst(String text) {
        Matcher match = FORMAT.matcher(splitInterval(text).get(0));
        if (!match.matches() || match.group("first").length() > 2 || !isNumeric(match.group("second"))) {
            return Optional.empty();
        }
        boolean firstIsDay = parseGroup(match, "first") > 12;
        boolean secondIsDay = parseGroup(match, "second") > 12;
        return firstIsDay == secondIsDay ? Optional.empty() : Optional.of(firstIsDay);
    }

    private static boolean matchesTemplate(String text, String template) {
        if (text.length() != template.length()) {
            return false;
        }
        for (int index = 0; index < text.length(); index++) {
            char actual = text.charAt(index);
            char expected = template.charAt(index);
            if (expected == '0' ? actual < '0' || actual > '9' : actual != expected) {
                return false;
            }
        }
        return true;
    }

    private static boolean isNumeric(String dateField) {
        return Character.isDigit(dateField.charAt(0));
    }

    private static int parseGroup(Matcher match, String name) {
        return Integer.parseInt(Objects.requireNonNullElse(match.group(name), "0"));
    }

    private static int parseDigits(String text, int start, int end) {
        int value = 0;
        for (int index = start; index < end; index++) {
            value = value * 10 + text.charAt(index) - '0';
        }
        return value;
    }
}
