package org.gridmarket.scenario.importer.network;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.ToDoubleFunction;

/** Profiles that SimBench stored inside a pandapower network. */
record PandapowerProfileTable(PandapowerFile file, String table) implements ProfileTable {
    private static final DateTimeFormatter SIMBENCH_TIME = DateTimeFormatter.ofPattern("dd.MM.uuuu HH:mm", Locale.ROOT);

    @Override
    public String getName() {
        return file.describeTable(table);
    }

    @Override
    public List<String> findColumns(List<String> candidates) {
        return candidates.stream().filter(file.readColumns(table)::containsKey).toList();
    }

    @Override
    public void forEachRow(BiConsumer<LocalDateTime, ToDoubleFunction<String>> action) {
        file.forEachRow(table, row -> action.accept(parseTime(row), row::getNumber));
    }

    /** SimBench stores text. After a conversion to timestamps, pandas writes epoch milliseconds or ISO 8601. */
    private static LocalDateTime parseTime(PandapowerRow row) {
        String text = row.getText(TIME_COLUMN);
        if (row.getValue(TIME_COLUMN).isNumber()) {
            return LocalDateTime.ofInstant(Instant.ofEpochMilli((long) row.getNumber(TIME_COLUMN)), ZoneOffset.UTC);
        }
        try {
            return text.contains("-")
                    ? LocalDateTime.parse(text.replace(' ', 'T'), DateTimeFormatter.ISO_DATE_TIME)
                    : LocalDateTime.parse(text, SIMBENCH_TIME);
        } catch (DateTimeParseException exception) {
            throw row.createError(TIME_COLUMN, "expected a time such as 31.01.2016 17:30 or 2016-01-31T17:30");
        }
    }
}
