package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Runs the {@code gridmarket} command from the test's class path. */
final class TestCommandLine {
    private TestCommandLine() {}

    /** Runs a command in this JVM, asserts its exit code, and returns both of its output streams. */
    static String runCommand(int expectedExitCode, Object... arguments) {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output, true);
        int exitCode = Main.createCommandLine()
                .setOut(writer)
                .setErr(writer)
                .execute(Stream.of(arguments).map(Object::toString).toArray(String[]::new));
        assertThat(exitCode).as("%s: %s", List.of(arguments), output).isEqualTo(expectedExitCode);
        return output.toString();
    }

    /** Returns the argument vector that runs a command in a JVM of its own. */
    static List<String> createProcessCommand(Object... arguments) {
        Stream<Object> prefix = Stream.of(
                Path.of(System.getProperty("java.home"), "bin", "java"),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName());
        return Stream.concat(prefix, Stream.of(arguments)).map(Object::toString).toList();
    }
}
