package org.gridmarket.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.gridmarket.cli.cluster.ClusterCommand;
import org.gridmarket.cli.cluster.DashboardCommand;
import org.gridmarket.cli.cluster.NodeCommand;
import org.gridmarket.cli.operator.ChangeQueryCommands;
import org.gridmarket.cli.operator.DeviceCommand;
import org.gridmarket.cli.operator.InvoiceCommand;
import org.gridmarket.cli.operator.MarketCommands;
import org.gridmarket.cli.operator.MeasureCommand;
import org.gridmarket.cli.operator.NetworkCommands;
import org.gridmarket.cli.operator.OrderCommand;
import org.gridmarket.cli.operator.QueryCommands;
import org.gridmarket.cli.operator.TokenCommand;
import org.gridmarket.cli.operator.UploadCommands;
import org.gridmarket.cli.options.Invocation;
import org.gridmarket.client.ClientException;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.server.launcher.ClusterException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of the {@code gridmarket} command. */
@Command(
        name = "gridmarket",
        description = "A continuous electricity market that allocates flexible demand within network limits.",
        mixinStandardHelpOptions = true,
        versionProvider = Main.VersionProvider.class,
        scope = ScopeType.INHERIT)
public final class Main implements Invocation {
    public static final int EXIT_SUCCESS = 0;
    public static final int EXIT_FAILED_CHECK = 1;
    public static final int EXIT_BAD_INPUT = 2;

    private static final Set<ClientException.Kind> BAD_INPUT_KINDS = Set.of(
            ClientException.Kind.UNAUTHENTICATED,
            ClientException.Kind.PERMISSION_DENIED,
            ClientException.Kind.NOT_FOUND);

    /** In the order of the usage text. */
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            ImportCommand.class,
            GenerateCommand.class,
            ValidateCommand.class,
            SimulateCommand.class,
            ClusterCommand.class,
            NodeCommand.class,
            DashboardCommand.class,
            FleetCommand.class,
            MergeCommand.class,
            OrderCommand.class,
            QueryCommands.ExportOrders.class,
            QueryCommands.ShowQuote.class,
            QueryCommands.ExplainOrder.class,
            QueryCommands.ListMarkets.class,
            QueryCommands.ExportStatement.class,
            QueryCommands.ExportSettlement.class,
            InvoiceCommand.class,
            MarketCommands.ChangeLimits.class,
            ChangeQueryCommands.ListLimits.class,
            MarketCommands.SetMargin.class,
            UploadCommands.SetBaseLoad.class,
            UploadCommands.PublishSupply.class,
            MeasureCommand.class,
            MarketCommands.EndMetering.class,
            NetworkCommands.AddMarket.class,
            NetworkCommands.SetRating.class,
            NetworkCommands.RetireMarket.class,
            NetworkCommands.SwitchFeeder.class,
            MarketCommands.SetParameters.class,
            ChangeQueryCommands.ListChanges.class,
            DeviceCommand.class,
            TokenCommand.class,
            ReplayCommand.class,
            AuditCommand.class,
            BenchCommand.class,
            FaultCheckCommand.class,
            CommandLine.HelpCommand.class);

    /** Reads the version from the jar's manifest. */
    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {
                "gridmarket "
                        + Objects.requireNonNullElse(
                                Main.class.getPackage().getImplementationVersion(), "(not packaged)")
            };
        }
    }

    private final boolean hasOwnProcess;

    private Main(boolean hasOwnProcess) {
        this.hasOwnProcess = hasOwnProcess;
    }

    @Override
    public long getStartupMillis() {
        return hasOwnProcess ? ManagementFactory.getRuntimeMXBean().getUptime() : 0;
    }

    public static void main(String[] arguments) {
        // Output and protocols must not depend on the machine, and libraries use the default locale too.
        Locale.setDefault(Locale.ROOT);
        System.exit(
                createCommandLine(new Main(true), selectSubcommands(arguments)).execute(arguments));
    }

    /** Returns only the subcommand that {@code arguments} name, if any. Reflection on all of them dominates startup. */
    private static List<Class<?>> selectSubcommands(String[] arguments) {
        for (Class<?> subcommand : SUBCOMMANDS) {
            Command command = subcommand.getAnnotation(Command.class);
            if (arguments.length > 0 && command.name().equals(arguments[0]) && !command.helpCommand()) {
                return List.of(subcommand);
            }
        }
        return SUBCOMMANDS;
    }

    public static CommandLine createCommandLine() {
        return createCommandLine(new Main(false), SUBCOMMANDS);
    }

    private static CommandLine createCommandLine(Main root, List<Class<?>> subcommands) {
        CommandLine commandLine = new CommandLine(root);
        subcommands.forEach(commandLine::addSubcommand);
        return commandLine
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(OffsetDateTime.class, Main::parseTime)
                .setExecutionExceptionHandler(
                        (exception, command, parseResult) -> reportError(exception, command.getErr()));
    }

    /** Throws for a time whose milliseconds overflow, which picocli reports with the option's name. */
    private static OffsetDateTime parseTime(String text) {
        return Instant.ofEpochMilli(OffsetDateTime.parse(text).toInstant().toEpochMilli())
                .atOffset(ZoneOffset.UTC);
    }

    /** Prints bad input, a failed call or an I/O error as one line, and returns the exit code. Other exceptions are rethrown. */
    private static int reportError(Exception exception, PrintWriter errorOutput) throws Exception {
        Exception cause = exception instanceof UncheckedIOException unchecked ? unchecked.getCause() : exception;
        if (cause instanceof IOException) {
            // The message of a subclass, such as AccessDeniedException, is often only a path.
            errorOutput.println("error: " + (cause.getClass() == IOException.class ? cause.getMessage() : cause));
            return EXIT_FAILED_CHECK;
        }
        boolean isBadInput = exception instanceof InvalidInputException
                || (exception instanceof ClientException failure && BAD_INPUT_KINDS.contains(failure.getKind()));
        if (!(isBadInput || exception instanceof ClientException || exception instanceof ClusterException)) {
            throw exception;
        }
        errorOutput.println("error: " + exception.getMessage());
        return isBadInput ? EXIT_BAD_INPUT : EXIT_FAILED_CHECK;
    }
}
