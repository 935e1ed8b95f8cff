package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.cli.TestCommandLine.runCommand;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.gridmarket.scenario.ScenarioValidator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScenarioCommandsTest {
    @TempDir
    Path directory;

    @Test
    void validateAcceptsAGeneratedScenarioAndRejectsADamagedOne() throws IOException {
        assertThat(runWithOutput("generate", "herding", "--scale", "0.00001")).isEqualTo(Main.EXIT_SUCCESS);
        assertThat(runValidate()).isEqualTo(Main.EXIT_SUCCESS);

        Files.delete(directory.resolve("devices.csv"));

        assertThat(runValidate()).isEqualTo(Main.EXIT_BAD_INPUT);
    }

    @Test
    void supplyDatesThePricesAndBoundsTheOrders(@TempDir Path inputDirectory) throws IOException {
        for (String name : List.of("network.csv", "devices.csv", "supply.csv")) {
            Files.copy(
                    Path.of(System.getProperty("gridmarket.projectDirectory"), "examples/small-network", name),
                    directory.resolve(name));
        }
        Path prices = Files.writeString(inputDirectory.resolve("prices.csv"), "start,price\n2030-01-15 00:00,7\n");

        assertThat(runWithOutput("import", "prices", prices.toString(), "--period-minutes=1440"))
                .isZero();
        Files.writeString(directory.resolve("orders.csv"), """
                time,action,device_id,order_id,side,energy_kwh,earliest_start,deadline,max_power_kw,service_level,limit_price_per_mwh
                2030-02-01 18:00,place,ev-1,late,buy,1,2030-02-01 18:00,2030-02-01 20:00,7,gold,
                """);

        assertThat(Files.readString(directory.resolve("supply.csv"))).contains(",gsp,2030-01-15T17:00:00Z,7.00,");
        List<String> problems = new ArrayList<>();
        ScenarioValidator.validateDirectory(directory, problems::add, problems::add);
        assertThat(problems).singleElement().asString().contains("begins after the last supply");
    }

    @Test
    void networkOfAnotherFormatGetsTheSupportedOnes(@TempDir Path inputDirectory) {
        assertThat(runCommand(
                        Main.EXIT_BAD_INPUT, "import", "network", inputDirectory, "--output-directory=" + directory))
                .contains("SimBench tables and a pandapower JSON file");
    }

    @Test
    void importsSessionsAndThenPrices(@TempDir Path inputDirectory) throws IOException {
        Path sessions = Files.writeString(
                inputDirectory.resolve("sessions.csv"),
                "car,start,end,energy_kwh\na,2027-01-12 18:00,2027-01-12 18:30,3\n");
        Path prices = Files.writeString(inputDirectory.resolve("prices.csv"), "start,price\n2027-01-12 18:00,-4.5\n");

        assertThat(runWithOutput("import", "sessions", sessions.toString(), "--column", "device=car"))
                .isZero();
        assertThat(runWithOutput("import", "prices", prices.toString())).isZero();

        assertThat(Files.readString(directory.resolve("supply.csv"))).endsWith(",g1,2027-01-12T18:00:00Z,-4.50,3\n");
    }

    @ParameterizedTest
    @CsvSource({"dmy, comma, 2027-02-01, 1.5", "mdy, point, 2027-01-02, 1500"})
    void optionsResolveAnAmbiguousDateAndNumber(
            String dateOrder, String decimalMark, String expectedDate, String expectedKwh, @TempDir Path inputDirectory)
            throws IOException {
        Path file = Files.writeString(
                inputDirectory.resolve("sessions.csv"),
                "device_id;start;end;energy_kwh\na;01/02/2027 08:00;01/02/2027 20:00;1,500\n");

        assertThat(runWithOutput(
                        "import",
                        "sessions",
                        file.toString(),
                        "--date-order",
                        dateOrder,
                        "--decimal-mark",
                        decimalMark))
                .isZero();

        assertThat(Files.readString(directory.resolve("orders.csv"))).contains("," + expectedKwh + "," + expectedDate);
        String output = "--output-directory=" + directory;
        assertThat(runCommand(Main.EXIT_BAD_INPUT, "import", "sessions", file, output, "--date-order", dateOrder))
                .contains("pass --decimal-mark");
        assertThat(runCommand(Main.EXIT_BAD_INPUT, "import", "sessions", file, output))
                .contains("pass --date-order");
    }

    @Test
    void anIoErrorIsOneLineWithoutAStackTrace() throws IOException {
        Files.createDirectories(directory.resolve("network.csv/child"));
        StringWriter errors = new StringWriter();

        int exitCode = Main.createCommandLine()
                .setErr(new PrintWriter(errors, true))
                .execute("generate", "ample", "--scale=0.00001", "--output-directory=" + directory);

        assertThat(exitCode).isEqualTo(Main.EXIT_FAILED_CHECK);
        assertThat(errors.toString())
                .startsWith("error: ")
                .contains("network.csv")
                .hasLineCount(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "generate unknown",
                "generate ample --scale NaN",
                "generate herding --shortage-percent 51",
                "import network absent.json",
                "import sessions absent.csv",
                "import prices absent.csv"
            })
    void badInputWritesNothing(String arguments) {
        assertThat(runWithOutput(arguments.split(" "))).isEqualTo(Main.EXIT_BAD_INPUT);
        assertThat(directory).isEmptyDirectory();
    }

    private int runWithOutput(String... arguments) {
        Stream<String> output = Stream.of("--output-directory", directory.toString());
        return Main.createCommandLine()
                .execute(Stream.concat(Stream.of(arguments), output).toArray(String[]::new));
    }

    private int runValidate() {
        return Main.createCommandLine().execute("validate", directory.toString());
    }
}
