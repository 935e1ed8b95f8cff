package org.gridmarket.scenario.csv;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.scenario.csv.CsvConventions.DecimalMark;

/** Parses the numbers of one file, with a decimal point or comma and optional digit grouping. */
final class NumberParser {
    private static final int MAX_LENGTH = 64;
    private static final char MINUS_SIGN = 0x2212;
    private static final Pattern WITH_POINT = compileFormat("\\.", ",");
    private static final Pattern WITH_COMMA = compileFormat(",", ".");
    private static final Pattern GROUPING = Pattern.compile("[^-+0-9eE#]");
    private static final Pattern UNIT = Pattern.compile("[km]wh?$");

    private final List<String> columnNames;
    private final boolean isCommaSeparated;
    private final DecimalMark statedMark = CsvConventions.getDecimalMark();
    private final FileConvention<Character> decimalMark;

    NumberParser(CsvHeader header) {
        columnNames = header.names();
        isCommaSeparated = header.separator() == ',';
        decimalMark = new FileConvention<>(header, NumberParser::findDecimalMark);
    }

    BigDecimal parse(String text, int columnIndex) {
        if (text.length() > MAX_LENGTH) {
            throw new InvalidInputException("expected a number of at most " + MAX_LENGTH + " characters");
        }
        try {
            return new BigDecimal(
                    isCommaSeparated && isPlain(text) ? text : normalize(text.replace(MINUS_SIGN, '-'), columnIndex));
        } catch (NumberFormatException exception) {
            throw new InvalidInputException("expected a number", exception);
        }
    }

    private String normalize(String text, int columnIndex) {
        if (!WITH_POINT.matcher(text).matches() && !WITH_COMMA.matcher(text).matches()) {
            throw new InvalidInputException("expected a number");
        }
        char mark = text.indexOf('.') < 0 && text.indexOf(',') < 0
                ? '.'
                : findDecimalMark(text).orElseGet(() -> resolveDecimalMark(columnIndex));
        return GROUPING.matcher(text.replace(mark, '#')).replaceAll("").replace('#', '.');
    }

    /** Only the same column and those with a unit are evidence, because an id such as 1.1 is no number. */
    private char resolveDecimalMark(int columnIndex) {
        return switch (statedMark) {
            case POINT -> '.';
            case COMMA -> ',';
            case AUTO ->
                decimalMark.resolve(
                        index -> index == columnIndex || hasUnit(index),
                        "the number is ambiguous, because its separator can mark decimals or"
                                + " thousands; pass --decimal-mark point or --decimal-mark comma");
        };
    }

    private boolean hasUnit(int columnIndex) {
        return columnIndex < columnNames.size()
                && UNIT.matcher(columnNames.get(columnIndex)).find();
    }

    private static boolean isPlain(String text) {
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if ((character < '0' || character > '9') && ".-+eE".indexOf(character) < 0) {
                return false;
            }
        }
        return true;
    }

    private static Optional<Character> findDecimalMark(String text) {
        boolean fitsPoint = WITH_POINT.matcher(text).matches();
        return fitsPoint == WITH_COMMA.matcher(text).matches() ? Optional.empty() : Optional.of(fitsPoint ? '.' : ',');
    }

    private static Pattern compileFormat(String decimalMark, String groupingMark) {
        return Pattern.compile("[-+]?(\\d*|[1-9]\\d{0,2}([" + groupingMark + " '\\x{202F}\\x{2019}]\\d{3})+)("
                + decimalMark + "\\d*)?([eE][-+]?\\d{1,3})?");
    }
}
