package org.gridmarket.scenario;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.scenario.csv.CsvTable;

/** Locates the files of a scenario directory. */
final class ScenarioFiles {
    private ScenarioFiles() {}

    /** Other punctuation marks the companion files of editors and file systems, such as {@code ._network.csv}. */
    private static boolean isSameName(String expectedName, String name) {
        return name.matches("(?i)[a-z][a-z _.-]*[a-z] *\\.csv") && CsvTable.isSameColumn(expectedName, name);
    }

    /** Returns the file named {@code fileName} in any letter case and with any word separator, or its path as given if there is none. */
    static Path findFile(Path directory, String fileName) {
        try (Stream<Path> files = Files.list(directory)) {
            List<Path> matches = files.filter(file -> isSameName(fileName, String.valueOf(file.getFileName())))
                    .sorted()
                    .toList();
            if (matches.size() > 1) {
                throw new InvalidInputException("the files " + matches
                        + " differ only in letter case or word separators; keep one of them as " + fileName);
            }
            return matches.isEmpty() ? directory.resolve(fileName) : matches.get(0);
        } catch (IOException exception) {
            throw new InvalidInputException("cannot list the directory " + directory + ": " + exception, exception);
        }
    }
}
