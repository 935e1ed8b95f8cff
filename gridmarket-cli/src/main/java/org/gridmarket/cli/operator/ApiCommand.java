package org.gridmarket.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.gridmarket.cli.cluster.ClusterOption;
import org.gridmarket.cli.options.Invocation;
import org.gridmarket.client.ChangeOrigin;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.gateway.http.Json;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options, output and exit codes that the commands of this package share. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
abstract class ApiCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOption clusterOption;

    @Option(names = "--json", description = "Prints the API's JSON response.")
    boolean printsJson;

    CommandStart commandStart;

    /** Runs the command, and returns false for exit code 1. */
    abstract boolean execute(ApiClient api) throws InterruptedException;

    @Override
    public final Integer call() throws InterruptedException {
        long startupMillis = ((Invocation) spec.root().userObject()).getStartupMillis();
        commandStart = new CommandStart(ChangeOrigin.ofAge(startupMillis));
        spec.args().forEach(ApiCommand::checkUniqueKeys);
        ClusterFile cluster = clusterOption.readClusterFile();
        ApiClient api = new ApiClient(cluster, cluster.operatorToken());
        try {
            return execute(api) ? ExitCode.OK : ExitCode.SOFTWARE;
        } catch (ApiException exception) {
            spec.commandLine().getErr().println("error: " + exception.getMessage());
            return ExitCode.SOFTWARE;
        } finally {
            spec.commandLine().getOut().flush();
        }
    }

    /** picocli keeps only the last value of a repeated key. */
    private static void checkUniqueKeys(ArgSpec argument) {
        // The values of a map alternate between key and value.
        List<String> values = argument.typeInfo().isMap() ? argument.stringValues() : List.of();
        Set<String> keys = new HashSet<>();
        for (int index = 0; index < values.size(); index += 2) {
            if (!keys.add(values.get(index))) {
                throw new InvalidInputException(argument.paramLabel() + ": '" + values.get(index) + "' is given twice");
            }
        }
    }

    /** Passes a Java client with the caller's token to {@code action}, for a command that spans many markets. */
    final boolean runWithGridClient(GridAction action) throws InterruptedException {
        ClusterFile cluster = clusterOption.readClusterFile();
        try (GridClient client = GridClient.create(cluster)) {
            return action.run(client);
        }
    }

    interface GridAction {
        boolean run(GridClient client) throws InterruptedException;
    }

    /** Prints {@code response}, and returns false if it is a refusal. */
    final boolean printResponse(JsonNode response) {
        spec.commandLine().getOut().print(printsJson ? Json.encode(response) + "\n" : TextRenderer.render(response));
        return !response.path("status").asText().equals("refused");
    }

    /** Prints {@code status} in place of the empty {@code response} of a write, and returns true. */
    final boolean printStatus(JsonNode response, String status) {
        return printResponse(
                printsJson ? response : JsonNodeFactory.instance.objectNode().put("status", status));
    }

    final void printWarning(String message) {
        spec.commandLine().getErr().println("warning: " + message);
    }

    /** Streams {@code target} to standard output as CSV, or as JSON under {@code --json}. */
    final boolean printExport(ApiClient api, String target) {
        String mediaType = printsJson ? "application/json" : "text/csv";
        PrintWriter output = spec.commandLine().getOut();
        try (Reader reader = new InputStreamReader(api.open("GET", target, null, mediaType), StandardCharsets.UTF_8)) {
            reader.transferTo(output);
        } catch (IOException exception) {
            throw new ApiException("the export is incomplete: " + exception);
        }
        if (output.checkError() || System.out.checkError()) {
            throw new ApiException("the export is incomplete: standard output is not writable");
        }
        return true;
    }
}
