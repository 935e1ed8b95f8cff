package org.gridmarket.scenario.csv;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.Units;

/**
 * Writes a UTF-8 CSV file. Integers in the markets' units and times are formatted straight into a byte buffer, because
 * a CSV library takes a string per field and a full-scale fills.csv has 2.6 billion fields.
 */
public final class CsvOutput implements AutoCloseable {
    private static final int FLUSH_BYTES = 1 << 16;

    /** A row has a few ids of at most {@link InputBounds#MAX_ID_BYTES}, and numbers. */
    private static final int MAX_ROW_BYTES = 64 * InputBounds.MAX_ID_BYTES;

    private static final long DAY_MILLIS = 86_400_000;
    private static final int DATE_CACHE_SIZE = 8;

    private final OutputStream stream;
    private final int columnCount;
    private final byte[] buffer = new byte[FLUSH_BYTES + MAX_ROW_BYTES];
    private final Map<Enum<?>, byte[]> encodedConstants = new HashMap<>();
    private final long[] cachedEpochDays = new long[DATE_CACHE_SIZE];
    private final byte[][] cachedDates = new byte[DATE_CACHE_SIZE][];
    private int position;
    private int fieldCount;
    private long rowCount;

    /** Creates or truncates {@code file} and writes the header. */
    public CsvOutput(Path file, List<String> columns) {
        this(openFile(file), columns.size());
        columns.forEach(this::addText);
        endRow();
        rowCount = 0;
    }

    /** Writes rows without a header to {@code stream}. */
    public CsvOutput(OutputStream stream, int columnCount) {
        this.stream = stream;
        this.columnCount = columnCount;
        Arrays.fill(cachedEpochDays, Long.MIN_VALUE);
    }

    private static OutputStream openFile(Path file) {
        try {
            return Files.newOutputStream(file);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns {@code text} as a field, quoted and escaped if necessary, for {@link #addEncoded}. */
    public static byte[] encodeText(String text) {
        boolean isSafeStart = text.isEmpty() || Character.isLetterOrDigit(text.charAt(0));
        String field = isSafeStart ? text : FormulaEscaping.escape(text);
        // Spreadsheets in some locales split at semicolons.
        if (field.indexOf(',') >= 0 || field.indexOf('"') >= 0 || field.indexOf(';') >= 0) {
            field = '"' + field.replace("\"", "\"\"") + '"';
        }
        return field.getBytes(StandardCharsets.UTF_8);
    }

    /** Adds an id or a name, which has no line break. */
    public CsvOutput addText(String text) {
        return addEncoded(encodeText(text));
    }

    public CsvOutput addEncoded(byte[] field) {
        putBytes(field);
        return endField();
    }

    /** Adds the constant's name in lower case. */
    public CsvOutput addEnum(Enum<?> constant) {
        return addEncoded(encodedConstants.computeIfAbsent(
                constant, key -> encodeText(key.name().toLowerCase(Locale.ROOT))));
    }

    public CsvOutput addInteger(long value) {
        putInteger(putSign(value));
        return endField();
    }

    /** Adds W as kW, or Wh as kWh, without trailing zeros. */
    public CsvOutput addKilo(long value) {
        putDecimal(value, 1_000, 3);
        while (buffer[position - 1] == '0') {
            position--;
        }
        if (buffer[position - 1] == '.') {
            position--;
        }
        return endField();
    }

    /** Adds pence per MWh as pounds per MWh. */
    public CsvOutput addPrice(int price) {
        putDecimal(price, 100, 2);
        return endField();
    }

    /** Adds money units as pounds with eight decimals. */
    public CsvOutput addPounds(long amount) {
        putDecimal(amount, 100_000_000, 8);
        return endField();
    }

    public CsvOutput addPounds(BigInteger amount) {
        return addEncoded(Units.toPounds(amount).setScale(8).toPlainString().getBytes(StandardCharsets.US_ASCII));
    }

    /** Adds a UTC instant, with milliseconds only if they are not zero. */
    public CsvOutput addTime(long millis) {
        return addInstant(millis, millis % 1000 != 0);
    }

    /** Adds a UTC instant with milliseconds. */
    public CsvOutput addTimeWithMillis(long millis) {
        return addInstant(millis, true);
    }

    /** Ends the row, leaving its remaining columns empty. */
    public void endRow() {
        while (fieldCount < columnCount) {
            endField();
        }
        buffer[position - 1] = '\n';
        fieldCount = 0;
        rowCount++;
        if (position >= FLUSH_BYTES) {
            flushBuffer();
        }
    }

    /** Returns the number of rows after the header. */
    public long getRowCount() {
        return rowCount;
    }

    @Override
    public void close() {
        try (stream) {
            flushBuffer();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private CsvOutput addInstant(long millis, boolean withMillis) {
        long epochDay = Math.floorDiv(millis, DAY_MILLIS);
        int cacheIndex = Math.floorMod(epochDay, DATE_CACHE_SIZE);
        if (cachedEpochDays[cacheIndex] != epochDay) {
            cachedEpochDays[cacheIndex] = epochDay;
            cachedDates[cacheIndex] = encodeText(LocalDate.ofEpochDay(epochDay).toString());
        }
        putBytes(cachedDates[cacheIndex]);
        int millisOfDay = (int) (millis - epochDay * DAY_MILLIS);
        putComponent('T', millisOfDay / 3_600_000, 2);
        putComponent(':', millisOfDay / 60_000 % 60, 2);
        putComponent(':', millisOfDay / 1000 % 60, 2);
        if (withMillis) {
            putComponent('.', millisOfDay % 1000, 3);
        }
        buffer[position++] = 'Z';
        return endField();
    }

    private void putDecimal(long value, long divisor, int decimalCount) {
        long magnitude = putSign(value);
        putInteger(magnitude / divisor);
        putComponent('.', magnitude % divisor, decimalCount);
    }

    /** Writes a minus sign if {@code value} is negative, and returns its magnitude. */
    private long putSign(long value) {
        if (value < 0) {
            buffer[position++] = '-';
        }
        return Math.absExact(value);
    }

    private void putInteger(long magnitude) {
        int digitCount = 1;
        for (long rest = magnitude; rest >= 10; rest /= 10) {
            digitCount++;
        }
        putDigits(magnitude, digitCount);
    }

    private void putComponent(char prefix, long value, int digitCount) {
        buffer[position++] = (byte) prefix;
        putDigits(value, digitCount);
    }

    private void putDigits(long value, int digitCount) {
        long rest = value;
        for (int index = digitCount - 1; index >= 0; index--) {
            buffer[position + index] = (byte) ('0' + rest % 10);
            rest /= 10;
        }
        position += digitCount;
    }

    private void putBytes(byte[] bytes) {
        System.arraycopy(bytes, 0, buffer, position, bytes.length);
        position += bytes.length;
    }

    private CsvOutput endField() {
        buffer[position++] = ',';
        fieldCount++;
        return this;
    }

    private void flushBuffer() {
        try {
            stream.write(buffer, 0, position);
            position = 0;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
