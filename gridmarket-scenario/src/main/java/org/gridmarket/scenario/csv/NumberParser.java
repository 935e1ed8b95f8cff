package org.gridmarket.scenario.csv;

import java.math.BigDecimal;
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

    private final boolean isCommaSeparated;
    private final DecimalMark statedMark = CsvConventions.getDecimalMark();
    private final FileConvention<Character> decimalMark;

    NumberParser(CsvHeader header) {
        isCommaSeparated = header.separator() == ',';
        decimalMark = new FileConvention<>(header, NumberParser::findDecimalMark);
    }

    BigDecimal parse(String text) {
        if (text.length() > MAX_LENGTH) {
            throw new InvalidInputException("expected a number of at most " + MAX_LENGTH + " characters");
        }
        try {
            return new BigDecimal(isCommaSeparated && isPlain(text) ? text : normalize(text.replace(MINUS_SIGN, '-')));
        } catch (NumberFormatException exception) {
            throw new InvalidInputException("expected a number", exception);
        }
    }

    private String normalize(String text) {
        if (!WITH_POINT.matcher(text).matches() && !WITH_COMMA.matcher(text).matches()) {
            throw new InvalidInputException("expected a number");
        }
        char mark = text.indexOf('.') < 0 && text.indexOf(',') < 0
                ? '.'
                : findDecimalMark(text).orElseGet(this::resolveDecimalMark);
        return GROUPING.matcher(text.replace(mark, '#')).replaceAll("").replace('#', '.');
    }

    private char resolveDecimalMark() {
        return switch (statedMark) {
            case POINT -> '.';
            case COMMA -> ',';
            case AUTO ->
                decimalMark.resolve("the number is ambiguous, because its separator can mark decimals or"
                        + " thousands; pass --decimal-mark point or --decimal-mark comma");
        };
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
