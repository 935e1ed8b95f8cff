package org.gridmarket.scenario;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.scenario.csv.CsvTable;
import org.gridmarket.scenario.csv.ProblemHandler;

/** Locates the files of a scenario directory. */
final class ScenarioFiles {
    private ScenarioFiles() {}

    /** Other punctuation marks the companion files of editors and file systems, such as {@code ._network.csv}. */
    private static boolean isSameName(String expectedName, String name) {
        return name.matches("(?i)[a-z][a-z _.-]*[a-z] *\\.csv") && CsvTable.isSameColumn(expectedName, name);
    }

    /** Returns the file named {@code fileName} in any letter case and with any word separator, or its path as given if there is none. */
    static Path findFile(Path directory, String fileName) {
        List<Path> matches = listFiles(directory).stream()
                .filter(file -> isSameName(fileName, String.valueOf(file.getFileName())))
                .toList();
        if (matches.size() > 1) {
            throw new InvalidInputException("the files " + matches
                    + " differ only in letter case or word separators; keep one of them as " + fileName);
        }
        return matches.isEmpty() ? directory.resolve(fileName) : matches.get(0);
    }

    /** Reports each file that is probably meant as the absent {@code fileName}, such as a numbered copy or a workbook. */
    static void reportMisnamedFiles(Path directory, String fileName, ProblemHandler problems) {
        if (Files.exists(findFile(directory, fileName))) {
            return;
        }
        String stem = CsvTable.normalizeName(fileName).replaceFirst("s?csv$", "");
        Pattern decoratedName = Pattern.compile("(?i)([\\p{L}\\d].*\\P{L})?"
                + fileName.replace(".csv", "").replace("_", "\\P{L}*") + ".*\\.(csv|tsv|xls[xmb]?|ods)(\\.(gz|zip))?");
        for (Path file : listFiles(directory)) {
            String name = String.valueOf(file.getFileName());
            boolean isVariant = name.matches("\\p{L}.*\\p{L}")
                    && CsvTable.normalizeName(name).matches(stem + "s?(csv)?(copy)?\\d?(csv|tsv|txt|xlsx?|ods)?");
            if ((isVariant || decoratedName.matcher(name).matches()) && !Files.isDirectory(file)) {
                problems.report(new InvalidInputException(
                        file + ": the file is not read; save it as " + fileName + ", or move it out of the directory"));
            }
        }
    }

    private static List<Path> listFiles(Path directory) {
        try (Stream<Path> files = Files.list(directory)) {
            return files.sorted().toList();
        } catch (IOException exception) {
            throw new InvalidInputException("cannot list the directory " + directory + ": " + exception, exception);
        }
    }
}
