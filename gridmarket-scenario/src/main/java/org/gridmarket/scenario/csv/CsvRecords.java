package org.gridmarket.scenario.csv;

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
    private long lineNumber;

    private CsvRecords(CsvHeader header, Iterator<CsvRecord> iterator, Closeable source) {
        this.header = header;
        this.iterator = iterator;
        this.source = source;
    }

    static CsvRecords open(CsvHeader header) {
        CsvReader<CsvRecord> reader = header.openReader();
        return new CsvRecords(header, reader.iterator(), reader);
    }

    /** Returns null after the last record. */
    @Nullable
    CsvRecord readNext() {
        try {
            while (iterator.hasNext()) {
                CsvRecord record = iterator.next();
                lineNumber = record.getStartingLineNumber();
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
        return batch.isEmpty() ? null : new CsvRecords(header, batch.iterator(), () -> {});
    }

    void close() {
        try {
            source.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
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
