package org.gridmarket.scenario.result;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import org.gridmarket.core.InputBounds;
import org.gridmarket.scenario.TemporaryDirectory;
import org.gridmarket.scenario.csv.CsvOutput;
import org.gridmarket.scenario.csv.CsvTable;
import org.gridmarket.scenario.csv.ProblemHandler;

/** Reads and writes finality.csv, which has the start of the first slot whose rows in a cluster's settlement.csv can still change. */
public final class FinalityFile {
    public static final String FILE_NAME = "finality.csv";

    private static final String COLUMN = "final_before";

    private FinalityFile() {}

    /** Must follow the write of settlement.csv, so that an interrupted rerun leaves the earlier time. */
    public static void writeFinalBefore(Path directory, long finalBeforeMillis) {
        try (TemporaryDirectory staging = new TemporaryDirectory(directory)) {
            try (CsvOutput output = new CsvOutput(staging.getPath().resolve(FILE_NAME), List.of(COLUMN))) {
                output.addTime(finalBeforeMillis).endRow();
            }
            staging.publishFile(FILE_NAME);
        }
    }

    /** Returns 0 without the file, because no slot is then known to be final. */
    public static long readFinalBeforeMillis(Path directory) {
        Path file = directory.resolve(FILE_NAME);
        if (!Files.exists(file)) {
            return 0;
        }
        LongAccumulator millis = new LongAccumulator(Math::min, InputBounds.MAX_TIME_MILLIS);
        CsvTable.readNonEmpty(
                file, List.of(COLUMN), ProblemHandler.THROWING, row -> millis.accumulate(row.getTime(COLUMN)));
        return millis.get();
    }
}
