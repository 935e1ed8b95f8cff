package org.gridmarket.scenario.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gridmarket.core.InvalidInputException;

/**
 * The header row of a file, which may follow title rows.
 *
 * @param labels the column names as written
 * @param names the column names, as {@link #normalizeName} returns them
 */
record CsvHeader(Path file, char separator, long lineNumber, List<String> labels, List<String> names) {
    private static final String SEPARATORS = ",;\t|";
    private static final int MAX_TITLE_ROWS = 50;
    private static final int MAX_FIELD_CHARS = 1 << 20;
    private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]");

    /** Returns the row and separator that yield the most of {@code expectedColumns}; no names if none yields any. */
    static CsvHeader find(Path file, Collection<String> expectedColumns) {
        if (!Files.isRegularFile(file)) {
            throw new InvalidInputException(
                    file + (Files.exists(file) ? ": not a regular file" : ": the file does not exist"));
        }
        Set<String> expectedNames =
                expectedColumns.stream().map(CsvHeader::normalizeName).collect(Collectors.toSet());
        CsvHeader best = new CsvHeader(file, ',', 0, List.of(), List.of());
        long bestMatchCount = 0;
        for (int index = 0; index < SEPARATORS.length() && bestMatchCount < expectedNames.size(); index++) {
            for (CsvHeader candidate : readCandidates(file, SEPARATORS.charAt(index))) {
                long matchCount =
                        expectedNames.stream().filter(candidate.names::contains).count();
                if (matchCount > bestMatchCount) {
                    best = candidate;
                    bestMatchCount = matchCount;
                }
            }
        }
        return best;
    }

    /** Removes letter case, spaces and punctuation, so that "Node ID" equals "node_id". */
    static String normalizeName(String name) {
        return PUNCTUATION.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
    }

    /** Returns the index of {@code column}, or -1 if it is absent. */
    int findColumn(String column) {
        String name = normalizeName(column);
        if (names.indexOf(name) != names.lastIndexOf(name)) {
            throw new InvalidInputException(file + ", row " + lineNumber + ": the column " + column + " occurs twice");
        }
        return names.indexOf(name);
    }

    CsvReader<CsvRecord> openReader() {
        return openReader(file, separator);
    }

    private static CsvReader<CsvRecord> openReader(Path file, char separator) {
        try {
            return CsvReader.builder()
                    .fieldSeparator(separator)
                    .detectBomHeader(true)
                    .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                    .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                    .allowUnclosedQuote(false)
                    .maxBufferSize(MAX_FIELD_CHARS)
                    .ofCsvRecord(file);
        } catch (IOException exception) {
            throw new InvalidInputException(file + ": the file cannot be read: " + exception, exception);
        }
    }

    private static List<CsvHeader> readCandidates(Path file, char separator) {
        List<CsvHeader> candidates = new ArrayList<>();
        try (Stream<CsvRecord> records = openReader(file, separator).stream()) {
            records.limit(MAX_TITLE_ROWS + 1)
                    .forEach(record -> candidates.add(new CsvHeader(
                            file,
                            separator,
                            record.getStartingLineNumber(),
                            record.getFields(),
                            record.getFields().stream()
                                    .map(CsvHeader::normalizeName)
                                    .toList())));
        } catch (CsvParseException exception) {
            // Quoted fields do not parse with the wrong separator. With the right one, reading the rows reports this.
        }
        return candidates;
    }
}
