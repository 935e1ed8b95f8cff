package org.gridmarket.scenario.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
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
    private @Nullable Set<T> conventions;

    /** {@code classifier} returns the convention that a field proves, if it proves one. */
    FileConvention(CsvHeader header, Function<String, Optional<T>> classifier) {
        this.header = header;
        this.classifier = classifier;
    }

    /** Returns the file's convention, or throws {@code ambiguityMessage} if the file shows none or several. */
    synchronized T resolve(String ambiguityMessage) {
        if (conventions == null) {
            conventions = scanFile();
        }
        if (conventions.size() != 1) {
            throw new InvalidInputException(ambiguityMessage);
        }
        return conventions.iterator().next();
    }

    private Set<T> scanFile() {
        Set<T> found = new HashSet<>();
        try (Stream<CsvRecord> records = header.openReader().stream()) {
            records.filter(record -> record.getStartingLineNumber() > header.lineNumber())
                    .flatMap(record -> record.getFields().stream())
                    .forEach(field -> classifier.apply(field.trim()).ifPresent(found::add));
        } catch (CsvParseException exception) {
            // The table reports the malformed row when it reaches it.
        }
        return found;
    }
}
