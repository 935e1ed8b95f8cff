package org.gridmarket.scenario.importer.network;

import java.time.LocalDateTime;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.ToDoubleFunction;

/** SimBench time series: a {@code time} column, and a column of factors of the stored power for each profile. */
interface ProfileTable {
    String TIME_COLUMN = "time";

    /** Returns the table's location, for messages. */
    String getName();

    /** Returns those of {@code candidates} that the table has. */
    List<String> findColumns(List<String> candidates);

    /** Passes each row's time, and a function from column to value, to {@code action}. */
    void forEachRow(BiConsumer<LocalDateTime, ToDoubleFunction<String>> action);
}
