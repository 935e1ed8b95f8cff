package org.gridmarket.scenario.csv;

/**
 * The user's reading of ambiguous CSV values, such as 1,234 and 01/02/2027. Like the default locale, it applies to every
 * file that the process opens afterwards. With {@code AUTO}, each file's unambiguous values decide.
 */
public final class CsvConventions {
    public enum DateOrder {
        AUTO,
        DMY,
        MDY
    }

    public enum DecimalMark {
        AUTO,
        POINT,
        COMMA
    }

    private static volatile DateOrder dateOrder = DateOrder.AUTO;
    private static volatile DecimalMark decimalMark = DecimalMark.AUTO;

    private CsvConventions() {}

    public static void setDateOrder(DateOrder order) {
        dateOrder = order;
    }

    public static void setDecimalMark(DecimalMark mark) {
        decimalMark = mark;
    }

    static DateOrder getDateOrder() {
        return dateOrder;
    }

    static DecimalMark getDecimalMark() {
        return decimalMark;
    }
}
