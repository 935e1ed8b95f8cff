package org.gridmarket.simulation.fleet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Units;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.scenario.Cursor;
import org.gridmarket.scenario.MergingCursor;
import org.gridmarket.scenario.TemporaryDirectory;
import org.gridmarket.scenario.csv.CsvTable;
import org.gridmarket.scenario.csv.ProblemHandler;
import org.gridmarket.scenario.result.FillsWriter;
import org.gridmarket.scenario.result.FinalityFile;
import org.gridmarket.scenario.result.SettlementWriter;
import org.jspecify.annotations.Nullable;

/** Merges the result files of a fleet's partitions into the files that a single fleet would have written. */
public final class ResultMerger {
    /** The fixed-width time and the device id, by which fills.csv is sorted. An id holds no line break. */
    private static final Pattern SORT_KEY = Pattern.compile("[-0-9T:.Z]{24},(?:(?:\"[^\"]*+\")++|[^,]++)");

    /** The results of an earlier release lack this column. */
    private static final String PREMIUM_COLUMN = "unfunded_premium_gbp";

    private static final List<String> REQUIRED_COLUMNS = SettlementWriter.COLUMNS.stream()
            .filter(column -> !column.equals(PREMIUM_COLUMN))
            .toList();

    private record FillLine(FillsReader reader, String sortKey, String text) {}

    private ResultMerger() {}

    public static void mergeResults(List<Path> inputDirectories, Path outputDirectory) throws IOException {
        List<SettlementRow> settlement = new ArrayList<>();
        List<FillsReader> readers = new ArrayList<>();
        ResultSelector selector = new ResultSelector(inputDirectories);
        long finalBeforeMillis = InputBounds.MAX_TIME_MILLIS;
        try {
            for (Path inputDirectory : inputDirectories) {
                Path directory = selector.selectDirectory(inputDirectory);
                CsvTable.read(
                        directory.resolve(SettlementWriter.FILE_NAME),
                        REQUIRED_COLUMNS,
                        ProblemHandler.THROWING,
                        row -> settlement.add(parseSettlementRow(row)));
                finalBeforeMillis = Math.min(finalBeforeMillis, FinalityFile.readFinalBeforeMillis(directory));
                readers.add(new FillsReader(directory.resolve(FillsWriter.FILE_NAME)));
            }
            mergeFills(readers, outputDirectory);
        } finally {
            readers.forEach(Cursor::close);
        }
        SettlementWriter.write(outputDirectory, settlement);
        FinalityFile.writeFinalBefore(outputDirectory, finalBeforeMillis);
        PartitionManifest.deleteFile(outputDirectory);
    }

    private static SettlementRow parseSettlementRow(CsvTable row) {
        return new SettlementRow(
                row.getTime("slot_start"),
                row.getId("node_id"),
                new Money(
                        parseAmount(row, "charged_gbp"),
                        parseAmount(row, "paid_to_devices_gbp"),
                        parseAmount(row, "paid_to_supply_gbp"),
                        parseAmount(row, "congestion_rent_gbp"),
                        parseAmount(row, "release_margin_gbp"),
                        parseAmount(row, "supply_spread_gbp"),
                        row.isEmpty(PREMIUM_COLUMN) ? BigInteger.ZERO : parseAmount(row, PREMIUM_COLUMN)));
    }

    private static BigInteger parseAmount(CsvTable row, String column) {
        BigDecimal pounds = row.getDecimal(column);
        int digitCount = Units.toPounds(1).scale();
        if (pounds.scale() < 0 || pounds.scale() > digitCount) {
            throw row.createError(column, "expected no exponent and at most " + digitCount + " decimals");
        }
        return pounds.setScale(digitCount).unscaledValue();
    }

    private static void mergeFills(List<FillsReader> readers, Path outputDirectory) throws IOException {
        try (TemporaryDirectory staging = new TemporaryDirectory(outputDirectory)) {
            try (Writer writer =
                    Files.newBufferedWriter(staging.getPath().resolve(FillsWriter.FILE_NAME), ISO_8859_1)) {
                writer.write(readers.get(0).header + "\n");
                Cursor<FillLine> lines = new MergingCursor<FillLine>(readers, Comparator.comparing(FillLine::sortKey));
                FillLine previous = null;
                for (FillLine line = lines.readNext(); line != null; line = lines.readNext()) {
                    if (previous != null
                            && previous.sortKey().equals(line.sortKey())
                            && !previous.reader().equals(line.reader())) {
                        throw new InvalidInputException(previous.reader().file + " and " + line.reader().file
                                + " both have rows for '" + line.sortKey() + "'; the partitions overlap");
                    }
                    writer.write(line.text() + "\n");
                    previous = line;
                }
            }
            staging.publishFile(FillsWriter.FILE_NAME);
        }
    }

    /** Reads lines as ISO 8859-1, which preserves their bytes and sorts them as bytes. */
    private static final class FillsReader implements Cursor<FillLine> {
        private final Path file;
        private final BufferedReader reader;
        private final String header;
        private long rowNumber = 1;

        FillsReader(Path file) throws IOException {
            if (!Files.isRegularFile(file) || Files.size(file) == 0) {
                throw new InvalidInputException(file + " is missing or empty");
            }
            this.file = file;
            reader = Files.newBufferedReader(file, ISO_8859_1);
            header = reader.readLine();
        }

        @Override
        public @Nullable FillLine readNext() {
            try {
                String text = reader.readLine();
                return text == null ? null : parseLine(text);
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }

        private FillLine parseLine(String text) {
            rowNumber++;
            Matcher matcher = SORT_KEY.matcher(text);
            if (!matcher.lookingAt()) {
                throw new InvalidInputException(file + ", row " + rowNumber + ": '" + text
                        + "' does not start with a time and a device_id as fleet writes them");
            }
            return new FillLine(this, matcher.group(), text);
        }

        @Override
        public void close() {
            try {
                reader.close();
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
    }
}
