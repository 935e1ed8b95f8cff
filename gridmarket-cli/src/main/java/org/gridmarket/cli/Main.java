package org.gridmarket.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.gridmarket.cli.cluster.ClusterCommand;
import org.gridmarket.cli.cluster.NodeCommand;
import org.gridmarket.cli.operator.DeviceCommand;
import org.gridmarket.cli.operator.MarketCommands;
import org.gridmarket.cli.operator.OrderCommand;
import org.gridmarket.cli.operator.QueryCommands;
import org.gridmarket.cli.operator.TokenCommand;
import org.gridmarket.core.InvalidInputException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of the {@code gridmarket} command. */
@Command(
        name = "gridmarket",
        description = "A continuous electricity market that allocates flexible demand within network limits.",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        subcommands = {
            ReplayCommand.class,
            AuditCommand.class,
            CommandLine.HelpCommand.class,
            OrderCommand.class,
            QueryCommands.ShowQuote.class,
            QueryCommands.ExplainOrder.class,
            QueryCommands.ListMarkets.class,
            QueryCommands.ExportStatement.class,
            QueryCommands.ExportSettlement.class,
            MarketCommands.SetLimit.class,
            MarketCommands.SetMargin.class,
            MarketCommands.SetBaseLoad.class,
            MarketCommands.PublishSupply.class,
            MarketCommands.AddFeeder.class,
            MarketCommands.SetParameters.class,
            DeviceCommand.class,
            TokenCommand.class,
            GenerateCommand.class,
            ValidateCommand.class,
            ImportCommand.class,
            SimulateCommand.class,
            DemoCommand.class,
            ClusterCommand.class,
            NodeCommand.class,
            FleetCommand.class,
            BenchCommand.class,
            FaultCheckCommand.class,
            MergeCommand.class,
        })
public final class Main {
    public static final int EXIT_SUCCESS = 0;
    public static final int EXIT_FAILED_CHECK = 1;
    public static final int EXIT_BAD_INPUT = 2;

    private Main() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    public static CommandLine createCommandLine() {
        return new CommandLine(new Main())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler((exception, commandLine, parseResult) -> {
                    Exception cause =
                            exception instanceof UncheckedIOException unchecked ? unchecked.getCause() : exception;
                    if (cause instanceof IOException) {
                        // The message of a subclass, such as AccessDeniedException, is often only a path.
                        commandLine
                                .getErr()
                                .println("error: "
                                        + (cause.getClass() == IOException.class ? cause.getMessage() : cause));
                        return EXIT_FAILED_CHECK;
                    }
                    if (!(exception instanceof InvalidInputException)) {
                        throw exception;
                    }
                    commandLine.getErr().println("error: " + exception.getMessage());
                    return EXIT_BAD_INPUT;
                });
    }
}
