package org.gridmarket.faultcheck.injection;

import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** Runs the system programs that the JDK has no equivalent for. */
final class Programs {
    private Programs() {}

    static void runProgram(String... arguments) throws IOException, InterruptedException {
        Process process =
                new ProcessBuilder(arguments).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException(
                    String.join(" ", arguments) + " exited with code " + process.exitValue() + ": " + output);
        }
    }
}
