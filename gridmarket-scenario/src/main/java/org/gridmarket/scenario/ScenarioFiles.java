package org.gridmarket.scenario;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.gridmarket.core.InvalidInputException;

/** Locates the files of a scenario directory. */
final class ScenarioFiles {
    private ScenarioFiles() {}

    /** Returns the file named {@code fileName} in any letter case, or its path as given if there is none. */
    static Path findFile(Path directory, String fileName) {
        try (Stream<Path> files = Files.list(directory)) {
            List<Path> matches = files.filter(file -> fileName.equalsIgnoreCase(String.valueOf(file.getFileName())))
                    .sorted()
                    .toList();
            if (matches.size() > 1) {
                throw new InvalidInputException(
                        "the files " + matches + " differ only in letter case; keep one of them as " + fileName);
            }
            return matches.isEmpty() ? directory.resolve(fileName) : matches.get(0);
        } catch (IOException exception) {
            throw new InvalidInputException("cannot list the directory " + directory + ": " + exception, exception);
        }
    }
}
