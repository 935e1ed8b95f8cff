package org.gridmarket.scenario.csv;

import com.google.common.base.CharMatcher;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.gridmarket.core.InvalidInputException;
import org.jspecify.annotations.Nullable;

/** The records after a file's header that are not blank. */
final class CsvRecords {
    private final CsvHeader header;
    private final Iterator<CsvRecord> iterator;
    private final Closeable source;
    private final int minFieldCount;
    private long lineNumber;

    private CsvRecords(CsvHeader header, Iterator<CsvRecord> iterator, Closeable source, int minFieldCount) {
        this.header = header;
        this.iterator = iterator;
        this.source = source;
        this.minFieldCount = minFieldCount;
    }

    /** {@code minFieldCount} is the number of fields in a row that ends with the last required column. */
    static CsvRecords open(CsvHeader header, int minFieldCount) {
        CsvReader<CsvRecord> reader = header.openReader();
        return new CsvRecords(header, reader.iterator(), reader, minFieldCount);
    }

    /** Returns null after the last record. */
    @Nullable
    CsvRecord readNext() {
        try {
            while (iterator.hasNext()) {
                CsvRecord record = iterator.next();
                lineNumber = record.getStartingLineNumber();
                if (lineNumber >= header.lineNumber()) {
                    checkLineBreaks(record);
                }
                if (lineNumber > header.lineNumber() && !isBlank(record)) {
                    return record;
                }
            }
            return null;
        } catch (CsvParseException exception) {
            Throwable cause = Objects.requireNonNullElse(exception.getCause(), exception);
            throw new InvalidInputException(
                    header.file() + ", after row " + lineNumber + ": malformed CSV: " + cause.getMessage(), exception);
        }
    }

    /** Moves the next records into memory. Returns null if there are none. */
    @Nullable
    CsvRecords splitBatch(int maxRecordCount) {
        List<CsvRecord> batch = new ArrayList<>(maxRecordCount);
        CsvRecord record;
        while (batch.size() < maxRecordCount && (record = readNext()) != null) {
            batch.add(record);
        }
        return batch.isEmpty() ? null : new CsvRecords(header, batch.iterator(), () -> {}, minFieldCount);
    }

    void close() {
        try {
            source.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Two stray quotes make one valid field of the rows between them. That field has a line break and a row's separators. */
    private void checkLineBreaks(CsvRecord record) {
        for (int index = 0; index < record.getFieldCount(); index++) {
            String field = record.getField(index);
            if ((field.indexOf('\n') >= 0 || field.indexOf('\r') >= 0) && hasSeparatorsOfRow(field)) {
                String text = String.join(
                        String.valueOf(header.separator()), record.getFields().subList(index, record.getFieldCount()));
                if (text.lines().skip(1).anyMatch(this::hasSeparatorsOfRow)) {
                    throw new InvalidInputException(
                            header.file() + ", row " + lineNumber + ", field " + (index + 1)
                                    + ": the quoted value ends in row "
                                    + (lineNumber + (field + " ").lines().count() - 1)
                                    + " and appears to contain other rows; remove the stray quotes, or the value's line breaks");
                }
            }
        }
    }

    private boolean hasSeparatorsOfRow(String text) {
        return CharMatcher.is(header.separator()).countIn(text) >= minFieldCount - 1;
    }

    private static boolean isBlank(CsvRecord record) {
        for (int index = 0; index < record.getFieldCount(); index++) {
            if (!record.getField(index).isBlank()) {
                return false;
            }
        }
        return true;
    }
}
