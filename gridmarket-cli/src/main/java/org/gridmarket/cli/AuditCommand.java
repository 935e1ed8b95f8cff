package org.gridmarket.cli;

import java.io.PrintWriter;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.gridmarket.cli.cluster.DataDirectoryOption;
import org.gridmarket.core.Units;
import org.gridmarket.core.audit.Check;
import org.gridmarket.server.launcher.StoredCluster;
import org.gridmarket.shard.audit.Audit;
import org.gridmarket.shard.audit.AuditReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code audit} command. */
@Command(
        name = "audit",
        description = "Checks the market's promises on a stopped cluster's logs. Exits with 1 on a violation.")
final class AuditCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private DataDirectoryOption data = new DataDirectoryOption();

    @Override
    public Integer call() {
        return runAudit(data.getPath(), spec.commandLine().getOut());
    }

    /** Audits a stopped cluster, prints the report and returns the exit code. */
    static int runAudit(Path dataDirectory, PrintWriter output) {
        new StoredCluster(dataDirectory).requireAllShards();
        AuditReport report = Audit.checkCluster(dataDirectory);
        printTotals(report, output);
        for (Check check : Check.values()) {
            long count = report.violations().getCount(check);
            output.printf(
                    "  %-4s  %s%s%n",
                    count == 0 ? "ok" : "FAIL", check.getPromise(), count == 0 ? "" : " (violations: " + count + ")");
            report.violations().listExamples(check).forEach(example -> output.println("          " + example));
        }
        output.printf(
                Locale.ROOT,
                "Audit %s: %,d violations%n",
                report.isClean() ? "passed" : "failed",
                report.violations().getTotalCount());
        return report.isClean() ? Main.EXIT_SUCCESS : Main.EXIT_FAILED_CHECK;
    }

    static String describeUnfundedPremium(BigInteger amount) {
        return "Unfunded relief premium: a net " + (amount.signum() < 0 ? "gain" : "cost") + " of GBP "
                + Units.toPounds(amount.abs()).stripTrailingZeros().toPlainString() + " for the network rent";
    }

    private static void printTotals(AuditReport report, PrintWriter output) {
        AuditReport.Totals totals = report.totals();
        output.printf(
                Locale.ROOT,
                "%,d shards, %,d log entries, %,d decisions, %,d events; the oldest executed quote was %d ms old%n",
                report.shardCount(),
                totals.entryCount(),
                totals.decisionCount(),
                totals.eventCount(),
                totals.maxQuoteAgeMillis());
        output.println(describeUnfundedPremium(report.unfundedPremium()));
        if (report.checkedFromMillis() > 0) {
            output.printf(
                    "Some checks start at %s. Older log entries have expired, follow other rules or precede a recovery.%n",
                    Instant.ofEpochMilli(report.checkedFromMillis()));
        }
        if (totals.skippedInputCount() > 0) {
            output.printf(
                    "Inputs ever dropped because they caused an internal error: %d%n", totals.skippedInputCount());
        }
    }
}
