package org.gridmarket.faultcheck.history;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.audit.Check;
import org.gridmarket.scenario.result.FillsWriter;
import org.gridmarket.scenario.result.SettlementWriter;
import org.gridmarket.shard.audit.Audit;
import org.gridmarket.shard.audit.AuditReport;
import org.gridmarket.shard.audit.Replay;

/** Runs {@code replay} and {@code audit} on a stopped cluster, and compares the results with what the clients saw. */
public final class LogCheck {
    private LogCheck() {}

    /** Reads fills.csv and settlement.csv from {@code recordDirectory}, and writes the replay's files below it. */
    public static void checkLogs(Path dataDirectory, Path recordDirectory, boolean allowsExpiry, Findings findings)
            throws IOException {
        if (!Files.exists(recordDirectory.resolve(SettlementWriter.FILE_NAME))) {
            throw new InvalidInputException("directory " + recordDirectory + " holds no completed record");
        }
        Path replayDirectory = recordDirectory.resolve("replay");
        Replay.Summary replay = Replay.writeResults(dataDirectory, replayDirectory);
        compareFills(
                recordDirectory.resolve(FillsWriter.FILE_NAME),
                replayDirectory.resolve(FillsWriter.FILE_NAME),
                Instant.ofEpochMilli(allowsExpiry ? replay.expiredBeforeMillis() : 0),
                findings);
        Set<String> replayedRows = Set.copyOf(Files.readAllLines(replayDirectory.resolve(SettlementWriter.FILE_NAME)));
        Files.readAllLines(recordDirectory.resolve(SettlementWriter.FILE_NAME)).stream()
                .skip(1)
                .forEach(row -> findings.checkThat(
                        Promise.REPLAY, replayedRows.contains(row), () -> "replay lacks the settlement row " + row));

        AuditReport report = Audit.checkCluster(dataDirectory);
        for (Check check : Check.values()) {
            findings.checkThat(
                    Promise.AUDIT,
                    report.violations().getCount(check) == 0,
                    () -> check + ": " + report.violations().listExamples(check));
        }
        findings.checkThat(
                Promise.AUDIT,
                report.totals().skippedInputCount() == 0,
                () -> report.totals().skippedInputCount() + " inputs made the engine throw");
    }

    /** The markets keep trading until they stop, so the replay may also have later events of each device. It may lack rows only before {@code expiredBefore}. */
    static void compareFills(Path recordedFile, Path replayedFile, Instant expiredBefore, Findings findings)
            throws IOException {
        Map<String, Long> lastSequences;
        try (Stream<FillRow> rows = readRows(recordedFile)) {
            lastSequences = rows.collect(Collectors.toMap(FillRow::deviceId, FillRow::sequence, Math::max));
        }
        try (Stream<FillRow> recordedRows = readRows(recordedFile);
                Stream<FillRow> replayedRows = readRows(replayedFile)) {
            Iterator<FillRow> recorded = recordedRows.iterator();
            PeekingIterator<FillRow> replayed = Iterators.peekingIterator(replayedRows
                    .filter(row -> row.sequence() <= lastSequences.getOrDefault(row.deviceId(), 0L))
                    .iterator());
            boolean isEqual = true;
            while (isEqual && (recorded.hasNext() || replayed.hasNext())) {
                FillRow expected = recorded.hasNext() ? recorded.next() : FillRow.NONE;
                FillRow actual = replayed.hasNext() ? Objects.requireNonNull(replayed.peek()) : FillRow.NONE;
                if (expected.equals(actual) || !expected.time().isBefore(expiredBefore)) {
                    isEqual = expected.equals(actual);
                    findings.checkThat(
                            Promise.REPLAY,
                            isEqual,
                            () -> "clients saw " + expected.text() + ", but replay has " + actual.text());
                    Iterators.advance(replayed, 1);
                }
            }
        }
    }

    @SuppressWarnings("StreamResourceLeak") // The caller closes the stream.
    private static Stream<FillRow> readRows(Path file) throws IOException {
        return Files.lines(file).skip(1).map(FillRow::parse);
    }

    private record FillRow(Instant time, String deviceId, long sequence, String text) {
        static final FillRow NONE = new FillRow(Instant.MAX, "", 0, "no row");

        /** The check's own ids need no CSV quoting. */
        static FillRow parse(String text) {
            List<String> fields = Splitter.on(',').limit(4).splitToList(text);
            return new FillRow(Instant.parse(fields.get(0)), fields.get(1), Long.parseLong(fields.get(2)), text);
        }
    }
}
