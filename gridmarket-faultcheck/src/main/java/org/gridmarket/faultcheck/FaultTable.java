package org.gridmarket.faultcheck;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.gridmarket.faultcheck.injection.Fault;
import org.gridmarket.faultcheck.injection.FaultResult;

/** Summarizes, for each kind of fault, the longest wait for a decision during each injection. */
final class FaultTable {
    private static final long FAILOVER_TARGET_MILLIS = 2000;
    private static final String ROW_FORMAT = "%-23s %6s %16s %16s %9s";

    private FaultTable() {}

    static List<String> formatLines(List<FaultResult> results) {
        List<String> lines = new ArrayList<>();
        lines.add(String.format(
                Locale.ROOT, ROW_FORMAT, "Fault", "Count", "Median wait, ms", "Worst wait, ms", "Over 2 s"));
        for (Fault fault : Fault.values()) {
            long[] waitMillis = results.stream()
                    .filter(result -> result.fault() == fault)
                    .mapToLong(result -> result.maxLatency().toMillis())
                    .sorted()
                    .toArray();
            if (waitMillis.length > 0) {
                lines.add(String.format(
                        Locale.ROOT,
                        ROW_FORMAT,
                        fault,
                        waitMillis.length,
                        waitMillis[waitMillis.length / 2],
                        waitMillis[waitMillis.length - 1],
                        Arrays.stream(waitMillis)
                                .filter(wait -> wait > FAILOVER_TARGET_MILLIS)
                                .count()));
            }
        }
        return lines;
    }
}
