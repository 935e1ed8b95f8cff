package org.gridmarket.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.gridmarket.cli.options.CsvOptions;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.simulation.SkippedRows;
import org.gridmarket.simulation.report.AssetsFile;
import org.gridmarket.simulation.report.Report;
import org.gridmarket.simulation.statistics.RunStatistics;
import org.gridmarket.simulation.statistics.Summary;
import org.gridmarket.simulation.statistics.SummaryFormat;
import org.gridmarket.simulation.virtual.Simulation;
import org.gridmarket.simulation.virtual.SimulationOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code simulate} command. */
@Command(
        name = "simulate",
        description = "Runs a scenario in one process on virtual time, until every slot is settled.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class SimulateCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "SCENARIO", description = "The scenario directory.")
    private Path scenarioDirectory;

    @Option(
            names = "--output-directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "Receives fills.csv, settlement.csv, assets.csv, summary.json and report.html.")
    private Path outputDirectory;

    @Option(
            names = "--parameter",
            paramLabel = "NAME=VALUE",
            split = ",",
            description = "Sets a market parameter, overriding the scenario. May be repeated.")
    private Map<String, Long> parameterOverrides = new LinkedHashMap<>();

    @Option(
            names = "--clock-speed",
            paramLabel = "X",
            description =
                    "Runs a price round every X times 250 ms of market time, like a cluster at that speed (default: ${DEFAULT-VALUE}).")
    private int clockSpeed = SimulationOptions.DEFAULT_CLOCK_SPEED;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "The most supply points that run at once (default: one per core).")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--no-comparison",
            description = "Skips the second run, under first-come allocation, that the report compares with.")
    private boolean skipsComparison;

    @Option(
            names = "--audit",
            description = "Checks events, limits and money after every step, and exits with 1 on a violation.")
    private boolean audits;

    @Mixin
    CsvOptions csvOptions = new CsvOptions();

    @Override
    public Integer call() throws IOException {
        Scenario scenario = Scenario.open(scenarioDirectory);
        MarketParameters parameters = scenario.getParameters().withValues(parameterOverrides);
        scenario.describeMissingForecasts().ifPresent(spec.commandLine().getErr()::println);
        Violations violations = new Violations();
        RunStatistics market = runMarket(scenario, parameters, violations);
        Summary summary = market.computeSummary();
        SummaryFormat.writeJson(summary, outputDirectory.resolve(SummaryFormat.FILE_NAME));
        AssetsFile.writeAssets(outputDirectory.resolve(AssetsFile.FILE_NAME), market.getRankedAssets());
        PrintWriter out = spec.commandLine().getOut();
        SummaryFormat.formatLines(summary).forEach(out::println);

        String title =
                String.valueOf(scenarioDirectory.toAbsolutePath().normalize().getFileName());
        Report.writeReport(
                outputDirectory.resolve(Report.FILE_NAME),
                title,
                market,
                skipsComparison ? null : runFirstCome(scenario, parameters));
        out.println("Wrote fills.csv, settlement.csv, assets.csv, summary.json and report.html to " + outputDirectory);
        if (audits) {
            violations.listExamples().forEach(out::println);
            out.println("Audit: " + violations.getTotalCount() + " violations");
        }
        return violations.getTotalCount() == 0 ? Main.EXIT_SUCCESS : Main.EXIT_FAILED_CHECK;
    }

    private RunStatistics runMarket(Scenario scenario, MarketParameters parameters, Violations violations) {
        PrintWriter err = spec.commandLine().getErr();
        SkippedRows skippedRows = new SkippedRows(err::println);
        Simulation simulation =
                new Simulation(scenario, new SimulationOptions(parameters, clockSpeed, threadCount), skippedRows);
        try (ProgressBar unused = new ProgressBar(err, "Market", simulation::getProgress)) {
            return simulation.runWithResultFiles(outputDirectory, audits ? violations : null);
        } finally {
            skippedRows.reportTotal();
        }
    }

    private RunStatistics runFirstCome(Scenario scenario, MarketParameters parameters) {
        Simulation simulation = new Simulation(
                scenario, new SimulationOptions(parameters.toFirstCome(), clockSpeed, threadCount), reason -> {});
        try (ProgressBar unused = new ProgressBar(spec.commandLine().getErr(), "First come", simulation::getProgress)) {
            return simulation.runWithoutResultFiles();
        }
    }
}
