package org.gridmarket.scenario.csv;

import java.util.regex.Pattern;

/** Prefixes an apostrophe to text that a spreadsheet would run as a formula, and removes it again on input. */
final class FormulaEscaping {
    /** A sign followed only by word characters, such as the id -17, can call nothing and stays unchanged. */
    private static final Pattern FORMULA = Pattern.compile("'* *([=@].*|[-+].*[^-\\w.].*)", Pattern.DOTALL);

    private FormulaEscaping() {}

    static String escape(String text) {
        return FORMULA.matcher(text).matches() ? "'" + text : text;
    }

    static String unescape(String text) {
        return text.startsWith("'") && FORMULA.matcher(text).matches() ? text.substring(1) : text;
    }
}
