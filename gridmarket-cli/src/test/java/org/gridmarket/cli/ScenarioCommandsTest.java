package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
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
