package org.gridmarket.scenario.importer.network;

import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.ToDoubleFunction;
import org.gridmarket.scenario.csv.CsvTable;

/** Profiles in a file such as SimBench's LoadProfile.csv. */
record CsvProfileTable(Path file) implements ProfileTable {
    @Override
    public String getName() {
        return file.toString();
    }

    @Override
    public List<String> findColumns(List<String> candidates) {
        CsvTable.open(file, List.of(TIME_COLUMN)).close(); // Rejects a file that is not a profile table.
        return CsvTable.findColumns(file, candidates);
    }

    @Override
    public void forEachRow(BiConsumer<LocalDateTime, ToDoubleFunction<String>> action) {
        try (CsvTable row = CsvTable.open(file, List.of(TIME_COLUMN))) {
            while (row.readRow()) {
                action.accept(
                        LocalDateTime.ofInstant(Instant.ofEpochMilli(row.getTime(TIME_COLUMN)), ZoneOffset.UTC),
                        column -> row.getDecimal(column).doubleValue());
            }
        }
    }
}
