package org.gridmarket.scenario.csv;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Units;
import org.jspecify.annotations.Nullable;

/**
 * Streams the rows of a CSV file and converts the current row's fields. Every error names the file, row, field and
 * value. Rows are numbered by their line in the file. An absent column reads as empty.
 */
public final class CsvTable implements AutoCloseable {
    private static final int MAX_QUOTED_CHARS = 60;
    private static final char REPLACEMENT_CHARACTER = 0xFFFD;
    private static final char NO_BREAK_SPACE = 0xA0;
    private static final Pattern POUND_SIGN = Pattern.compile("^(-?)\\x{A3} ?");

    private final CsvHeader header;
    private final CsvRecords records;
    private final Map<String, Integer> columnIndexes = new HashMap<>();
    private final NumberParser numberParser;
    private final TimeParser timeParser;
    private List<String> fields = List.of();
    private long rowNumber;

    private CsvTable(CsvHeader header, CsvRecords records, NumberParser numberParser, TimeParser timeParser) {
        this.header = header;
        this.records = records;
        this.numberParser = numberParser;
        this.timeParser = timeParser;
    }

    /** Opens a file whose times without an offset are UTC. */
    public static CsvTable open(Path file, List<String> requiredColumns) {
        return open(file, requiredColumns, ZoneOffset.UTC);
    }

    /** Opens a file whose times without an offset are in {@code zone}. */
    public static CsvTable open(Path file, Collection<String> requiredColumns, ZoneId zone) {
        CsvHeader header = CsvHeader.find(file, requiredColumns);
        if (header.names().isEmpty()) {
            throw new InvalidInputException(
                    file + ": no header row; expected the columns " + String.join(",", requiredColumns));
        }
        List<String> missing = requiredColumns.stream()
                .filter(column -> header.findColumn(column) < 0)
                .toList();
        if (!missing.isEmpty()) {
            throw new InvalidInputException(file + ", row " + header.lineNumber() + ": the header has no column "
                    + String.join(", ", missing)
                    + header.labels().stream()
                            .filter(label -> missing.stream()
                                    .anyMatch(column -> isSameColumn(label.replaceFirst("[(\\[].*", ""), column)))
                            .findFirst()
                            .map(label -> "; this file takes no zone or unit in a name such as '" + label
                                    + "', so rename it, and give times in UTC or with an offset")
                            .orElse(""));
        }
        int minFieldCount =
                1 + requiredColumns.stream().mapToInt(header::findColumn).max().orElse(0);
        return new CsvTable(
                header, CsvRecords.open(header, minFieldCount), new NumberParser(header), new TimeParser(header, zone));
    }

    /** Returns those of {@code candidates} that the file's header has. */
    public static List<String> findColumns(Path file, Collection<String> candidates) {
        CsvHeader header = CsvHeader.find(file, candidates);
        return candidates.stream()
                .filter(column -> header.findColumn(column) >= 0)
                .toList();
    }

    /** Returns the names of the header row that has the most of {@code candidates}, as written. */
    public static List<String> readLabels(Path file, Collection<String> candidates) {
        return CsvHeader.find(file, candidates).labels();
    }

    /** Returns {@code name} without letter case, spaces and punctuation. */
    public static String normalizeName(String name) {
        return CsvHeader.normalizeName(name);
    }

    public static boolean isSameColumn(String firstName, String secondName) {
        return CsvHeader.normalizeName(firstName).equals(CsvHeader.normalizeName(secondName));
    }

    /** Calls {@code action} on each row, and passes whatever is wrong with the file or a row to {@code problems}. */
    public static void read(Path file, List<String> columns, ProblemHandler problems, Consumer<CsvTable> action) {
        readRows(file, columns, problems, action, true);
    }

    /** As {@link #read}, but an absent file has no rows. */
    public static void readOptional(
            Path file, List<String> columns, ProblemHandler problems, Consumer<CsvTable> action) {
        if (Files.exists(file)) {
            read(file, columns, problems, action);
        }
    }

    /** As {@link #read}, but a file without rows is a problem. */
    public static void readNonEmpty(
            Path file, List<String> columns, ProblemHandler problems, Consumer<CsvTable> action) {
        readRows(file, columns, problems, action, false);
    }

    /** Advances to the next row that is not empty, and returns whether there is one. */
    public boolean readRow() {
        if (!readRecord()) {
            return false;
        }
        checkFieldCount();
        return true;
    }

    /** Moves the next rows to a table that another thread may convert. Returns null after the last row. */
    public @Nullable CsvTable splitBatch(int maxRowCount) {
        CsvRecords batch = records.splitBatch(maxRowCount);
        return batch == null ? null : new CsvTable(header, batch, numberParser, timeParser);
    }

    public long getRowNumber() {
        return rowNumber;
    }

    /** Returns all fields without surrounding whitespace. */
    public List<String> getFields() {
        return fields.stream().map(String::trim).toList();
    }

    public boolean isEmpty(String column) {
        return getText(column).isEmpty();
    }

    /** Throws if the header lacks the optional {@code column}, but has another in whose normalized name {@code stem} occurs. */
    public void checkColumnName(String column, Pattern stem) {
        if (columnIndexes.containsKey(column) || header.findColumn(column) >= 0) {
            return;
        }
        for (String name : header.labels()) {
            if (stem.matcher(normalizeName(name)).find()) {
                throw new InvalidInputException(header.file() + ", row " + header.lineNumber() + ": the column '" + name
                        + "' is unknown; rename it to " + column + ", or add that column");
            }
        }
    }

    private int getColumnIndex(String column) {
        Integer index = columnIndexes.get(column);
        if (index == null) {
            index = header.findColumn(column);
            columnIndexes.put(column, index);
        }
        return index;
    }

    /** Returns the field without surrounding whitespace. */
    public String getText(String column) {
        int index = getColumnIndex(column);
        return index < 0 || index >= fields.size()
                ? ""
                : fields.get(index).replace(NO_BREAK_SPACE, ' ').trim();
    }

    public String getId(String column) {
        String id = FormulaEscaping.unescape(getText(column));
        if (id.indexOf(REPLACEMENT_CHARACTER) >= 0) {
            throw createError(column, "the text is not valid UTF-8; save the file with the UTF-8 encoding");
        }
        try {
            InputBounds.checkId("the id", id);
        } catch (InvalidInputException exception) {
            throw createError(column, exception);
        }
        return id;
    }

    /** Returns the constant with the field's name, ignoring letter case and punctuation. */
    public <E extends Enum<E>> E getEnum(String column, E[] constants) {
        String text = getText(column);
        for (E constant : constants) {
            if (constant.name().equalsIgnoreCase(text)) {
                return constant;
            }
        }
        for (E constant : constants) {
            if (CsvHeader.normalizeName(constant.name()).equals(CsvHeader.normalizeName(text))) {
                return constant;
            }
        }
        throw createError(
                column, "expected one of " + Arrays.toString(constants).toLowerCase(Locale.ROOT));
    }

    public BigDecimal getDecimal(String column) {
        try {
            return numberParser.parse(getText(column), getColumnIndex(column));
        } catch (InvalidInputException exception) {
            throw createError(column, exception);
        }
    }

    /** Returns the number in the unit that {@code conversion} yields. */
    public long getNumber(String column, ToLongFunction<BigDecimal> conversion) {
        BigDecimal value = getDecimal(column);
        try {
            return conversion.applyAsLong(value);
        } catch (InvalidInputException exception) {
            throw createError(column, exception);
        }
    }

    public long getInteger(String column) {
        try {
            return getDecimal(column).longValueExact();
        } catch (ArithmeticException exception) {
            throw createError(column, "expected a 64-bit integer");
        }
    }

    /** Converts kW to W or kWh to Wh. The result must lie in {@code [minimum, maximum]}. */
    public long getKilo(String column, long minimum, long maximum) {
        long value = getNumber(column, Units::fromKilo);
        if (value < minimum || value > maximum) {
            throw createError(column, "expected a number from " + minimum / 1000 + " to " + maximum / 1000);
        }
        return value;
    }

    /** Converts pounds per MWh to the nearest penny per MWh. */
    public int getPrice(String column) {
        try {
            String text = POUND_SIGN.matcher(getText(column)).replaceFirst("$1");
            return Units.fromPoundsPerMwh(numberParser.parse(text, getColumnIndex(column)), RoundingMode.HALF_EVEN);
        } catch (InvalidInputException exception) {
            throw createError(column, exception);
        }
    }

    /** Returns epoch milliseconds. */
    public long getTime(String column) {
        return parseTime(column, getText(column));
    }

    /** Returns the field's time, or both ends of an interval such as {@code 2030-07-15 17:00 - 2030-07-15 18:00}. */
    public List<LoggedTime> getLoggedTimes(String column) {
        return TimeParser.splitInterval(getText(column)).stream()
                .map(text -> parseLoggedTime(column, text))
                .toList();
    }

    public LoggedTime getLoggedTime(String column) {
        return parseLoggedTime(column, getText(column));
    }

    /** Returns a date and a time of day in separate columns. */
    public LoggedTime getLoggedTime(String dateColumn, String timeColumn) {
        getLoggedTime(dateColumn);
        return parseLoggedTime(timeColumn, getText(dateColumn) + " " + getText(timeColumn));
    }

    /** Returns epoch milliseconds that are a multiple of {@code periodMillis}. */
    public long getAlignedTime(String column, long periodMillis) {
        long millis = getTime(column);
        if (millis % periodMillis != 0) {
            throw createError(column, "expected the start of a " + periodMillis / 60_000 + "-minute period");
        }
        return millis;
    }

    public LocalDate getDate(String column) {
        return timeParser.toDate(getTime(column));
    }

    /** Returns the file, row, field and value, as the prefix of a message. */
    public String describeField(String column) {
        return describeValue(column, getText(column));
    }

    public InvalidInputException createError(String column, String reason) {
        return new InvalidInputException(describeField(column) + ": " + reason);
    }

    private InvalidInputException createError(String column, InvalidInputException cause) {
        return new InvalidInputException(describeField(column) + ": " + cause.getMessage(), cause);
    }

    @Override
    public void close() {
        records.close();
    }

    private static void readRows(
            Path file, List<String> columns, ProblemHandler problems, Consumer<CsvTable> action, boolean mayBeEmpty) {
        try (CsvTable table = open(file, columns)) {
            boolean hasRows = false;
            while (table.readRecord()) {
                hasRows = true;
                try {
                    table.checkFieldCount();
                    action.accept(table);
                } catch (InvalidInputException rowProblem) {
                    problems.report(rowProblem);
                }
            }
            if (!hasRows && !mayBeEmpty) {
                throw new InvalidInputException(file + ": the file has no rows");
            }
        } catch (InvalidInputException fileProblem) {
            problems.report(fileProblem);
        }
    }

    private boolean readRecord() {
        CsvRecord record = records.readNext();
        if (record == null) {
            return false;
        }
        rowNumber = record.getStartingLineNumber();
        fields = record.getFields();
        return true;
    }

    /** An extra field usually comes from an unquoted decimal comma, which also shifts the fields before it. */
    private void checkFieldCount() {
        for (int index = header.names().size(); index < fields.size(); index++) {
            if (!fields.get(index).isBlank()) {
                throw new InvalidInputException(describeValue(String.valueOf(index + 1), fields.get(index))
                        + ": the header has only " + header.names().size() + " columns");
            }
        }
    }

    private long parseTime(String column, String text) {
        try {
            long millis = timeParser.parse(text);
            InputBounds.checkTime("the time", millis);
            return millis;
        } catch (InvalidInputException exception) {
            throw createError(column, exception);
        }
    }

    private LoggedTime parseLoggedTime(String column, String text) {
        try {
            return timeParser.parseLogged(text);
        } catch (InvalidInputException exception) {
            throw createError(column, exception);
        }
    }

    private String describeValue(String field, String text) {
        String excerpt = text.length() > MAX_QUOTED_CHARS ? text.substring(0, MAX_QUOTED_CHARS) + "..." : text;
        return header.file() + ", row " + rowNumber + ", field " + field + ", value '"
                + excerpt.replaceAll("\\p{Cc}", "?") + "'";
    }
}
