package org.gridmarket.scenario.csv;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gridmarket.core.InvalidInputException;
import org.jspecify.annotations.Nullable;

/**
 * A spelling convention that one value can leave open, such as the decimal mark in 1,234 or the field order in
 * 01/02/2027. The first ambiguous value causes one pass over the file, in which the unambiguous values decide.
 */
final class FileConvention<T> {
    private final CsvHeader header;
    private final Function<String, Optional<T>> classifier;
    private @Nullable SetMultimap<Integer, T> conventionsByColumnIndex;

    /** {@code classifier} returns the convention that a field proves, if it proves one. */
    FileConvention(CsvHeader header, Function<String, Optional<T>> classifier) {
        this.header = header;
        this.classifier = classifier;
    }

    /** Returns the convention of the selected columns, or throws {@code ambiguityMessage} if they show none or several. */
    synchronized T resolve(IntPredicate columnFilter, String ambiguityMessage) {
        if (conventionsByColumnIndex == null) {
            conventionsByColumnIndex = scanFile();
        }
        Set<T> conventions = Set.copyOf(Multimaps.filterKeys(conventionsByColumnIndex, columnFilter::test)
                .values());
        if (conventions.size() != 1) {
            throw new InvalidInputException(ambiguityMessage);
        }
        return conventions.iterator().next();
    }

    private SetMultimap<Integer, T> scanFile() {
        SetMultimap<Integer, T> found = HashMultimap.create();
        try (Stream<CsvRecord> records = header.openReader().stream()) {
            records.filter(record -> record.getStartingLineNumber() > header.lineNumber())
                    .forEach(record -> IntStream.range(0, record.getFieldCount())
                            .forEach(index -> classifier
                                    .apply(record.getField(index).trim())
                                    .ifPresent(convention -> found.put(index, convention))));
        } catch (CsvParseException exception) {
            // The table reports the malformed row when it reaches it.
        }
        return found;
    }
}
