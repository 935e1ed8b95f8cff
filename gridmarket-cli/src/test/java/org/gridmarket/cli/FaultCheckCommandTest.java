package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class FaultCheckCommandTest {
    private final StringWriter output = new StringWriter();

    @TempDir
    Path directory;

    @Test
    @EnabledOnOs(OS.LINUX)
    void passesAfterPowerLossAndFailsOnceTheRecordDiffersFromTheLogs() throws IOException {
        assertThat(runCheck("--nodes", "3", "--faults", "1", "--kinds", "power_loss", "--rate", "300"))
                .as(output::toString)
                .isZero();
        assertThat(output.toString())
                .contains("ok    DURABILITY", "ok    LIMITS", "ok    ORDER_SNAPSHOT", "ok    REPLAY", "ok    AUDIT");

        Path fills = directory.resolve("fills.csv");
        Files.writeString(fills, Files.readString(fills).replaceFirst(",fill,", ",release,"));

        assertThat(runCheck("--data-directory", directory.resolve("cluster").toString()))
                .isEqualTo(Main.EXIT_FAILED_CHECK);
        assertThat(output.toString()).contains("FAIL  REPLAY");
    }

    /** A slot lasts 10 s and each partition at least 1.5 s, so a slot with trades closes however fast the machine is. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void checksTheInvoicesOfTheClosedSlots() {
        assertThat(runCheck(
                        "--nodes",
                        "3",
                        "--faults",
                        "8",
                        "--kinds",
                        "cut_one_link",
                        "--rate",
                        "200",
                        "--clock-speed",
                        "180"))
                .as(output::toString)
                .isZero();
        assertThat(output.toString()).contains("ok    INVOICE");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void passesAfterARecoveryThatLosesAnAddedFeeder() {
        assertThat(runCheck("--nodes", "6", "--kinds", "lossy_recovery", "--rate", "200"))
                .as(output::toString)
                .isZero();
        assertThat(output.toString()).contains("LOSSY_RECOVERY", "ok    LIMITS");
    }

    @Test
    void refusesBadInputBeforeItStartsAnything() throws IOException {
        assertThat(runCheck("--nodes", "3", "--kinds", "cut_parents")).isEqualTo(Main.EXIT_BAD_INPUT);
        assertThat(runCheck("--data-directory", directory.toString())).isEqualTo(Main.EXIT_BAD_INPUT);
        assertThat(directory).isEmptyDirectory();

        Files.createFile(directory.resolve("other"));
        assertThat(runCheck()).isEqualTo(Main.EXIT_BAD_INPUT);
        assertThat(output.toString())
                .contains("is not possible with 3 nodes", "holds no completed record", "is not empty");
    }

    private int runCheck(String... options) {
        PrintWriter writer = new PrintWriter(output, true);
        return Main.createCommandLine()
                .setOut(writer)
                .setErr(writer)
                .execute(Stream.concat(
                                Stream.of("fault-check", "--output-directory", directory.toString()),
                                Stream.of(options))
                        .toArray(String[]::new));
    }
}
