package org.gridmarket.cli;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gridmarket.cli.options.CsvOptions;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Units;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.generator.ScenarioCalendar;
import org.gridmarket.scenario.importer.ChargingSession;
import org.gridmarket.scenario.importer.SessionColumn;
import org.gridmarket.scenario.importer.SessionLog;
import org.gridmarket.scenario.importer.SessionScenario;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "sessions",
        description = "Converts an EV charging log to devices and orders.",
        sortOptions = false,
        footer = """

        Each session becomes a buy order from plug-in to plug-out, of at most 24 hours. Repeated rows, and rows with \
        a missing value, a placeholder time, no energy or over 400 kW, are skipped and counted.

        These names need no --column: device_id, User_ID or CPID; start, Start_plugin or StartTime; end, End_plugout \
        or EndTime; StartDate; EndDate; energy_kwh, El_kWh or Energy. A time zone or a unit in a column's name \
        applies to its values.""")
final class ImportSessionsCommand implements Runnable {
    private static final int DEFAULT_CAPACITY_PERCENT = 50;

    @Parameters(paramLabel = "FILE", description = "A CSV file with one row per charging session.")
    private Path file = Path.of("");

    @Mixin
    private ScenarioOutput output = new ScenarioOutput();

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description = "The zone of times for which FILE states none. Default: ${DEFAULT-VALUE}.")
    private ZoneId zone = ScenarioCalendar.ZONE;

    @Option(
            names = "--column",
            paramLabel = "ROLE=NAME",
            description = "Names the column for device, start, end, energy, start_date or end_date.")
    private Map<SessionColumn, String> columns = new HashMap<>();

    @Option(
            names = "--overlay-date",
            paramLabel = "YYYY-MM-DD",
            description = "Moves every session to this day. Each original day of a charger becomes a device.")
    private @Nullable LocalDate overlayDate;

    @Option(
            names = "--charger-kw",
            paramLabel = "KW",
            description = "The power of a charger, unless a session needs more. Default: ${DEFAULT-VALUE}.")
    private BigDecimal chargerKw = new BigDecimal("7.4");

    @Option(
            names = "--capacity-percent",
            paramLabel = "N",
            description = "Each limit of the new network as a share of its unmanaged peak. Default: "
                    + DEFAULT_CAPACITY_PERCENT + ".")
    private @Nullable Integer capacityPercent;

    @Option(
            names = "--network",
            paramLabel = "SCENARIO",
            description = "Adds the sessions to this scenario instead of a new network.")
    private @Nullable Path networkDirectory;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Selects service levels and feeders. Default: ${DEFAULT-VALUE}.")
    private long seed = 1;

    @Mixin
    CsvOptions csvOptions = new CsvOptions();

    @Override
    public void run() {
        if (networkDirectory != null && capacityPercent != null) {
            throw new InvalidInputException(
                    "--capacity-percent sets the limits, so it cannot be combined with --network");
        }
        SessionScenario.Options options = new SessionScenario.Options(Units.fromKilo(chargerKw), seed);
        List<ChargingSession> sessions = SessionLog.readSessions(file, columns, zone, ImportCommand::printNote).stream()
                .map(session -> overlayDate == null ? session : session.moveToDate(overlayDate, zone))
                .toList();
        output.writeScenario(
                networkDirectory == null
                        ? SessionScenario.createWithNetwork(
                                sessions,
                                options,
                                Objects.requireNonNullElse(capacityPercent, DEFAULT_CAPACITY_PERCENT))
                        : SessionScenario.addToScenario(sessions, options, Scenario.openPartial(networkDirectory)));
        System.out.println("Add supply for these dates with: gridmarket import prices FILE --output-directory "
                + output.getDirectory());
    }
}
