package org.gridmarket.gateway.api;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import org.gridmarket.gateway.http.Request;
import org.gridmarket.scenario.csv.CsvOutput;
import org.jspecify.annotations.Nullable;

/** Formats CSV responses with the quoting and formula escaping of the result files. */
final class Csv {
    static final String CONTENT_TYPE = "text/csv; charset=utf-8";

    private Csv() {}

    static boolean isRequested(Request request) {
        return request.accepts("text/csv");
    }

    /** Formats ids, constants, instants and decimals as one line. Null is an empty field. */
    static String formatRow(@Nullable Object... values) {
        StringBuilder row = new StringBuilder();
        for (int index = 0; index < values.length; index++) {
            row.append(formatField(values[index])).append(index < values.length - 1 ? ',' : '\n');
        }
        return row.toString();
    }

    private static String formatField(@Nullable Object value) {
        if (value == null) {
            return "";
        }
        if (value instanceof Enum<?> constant) {
            return constant.name().toLowerCase(Locale.ROOT);
        }
        return value instanceof BigDecimal number
                ? number.toPlainString()
                : new String(CsvOutput.encodeText(value.toString()), StandardCharsets.UTF_8);
    }
}
