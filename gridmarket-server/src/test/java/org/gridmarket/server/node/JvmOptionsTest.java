package org.gridmarket.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.gridmarket.protocol.control.ControlState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JvmOptionsTest {
    @Test
    void referencesStayCompressedOnALargeMachine(@TempDir Path directory) throws IOException, InterruptedException {
        NodeBundle bundle = new NodeBundle(
                directory, NodeBundle.Settings.create("node-1", "127.0.0.1", false), ControlState.getDefaultInstance());
        bundle.writeFiles();

        Process java = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@" + bundle.getJvmOptionsFile(),
                        "-XX:MaxRAM=64g",
                        "-XX:+PrintFlagsFinal",
                        "-version")
                .redirectErrorStream(true)
                .start();
        String output = new String(java.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(java.waitFor()).as(output).isZero();
        assertThat(output.lines().filter(line -> line.contains(" UseCompressedOops ")))
                .singleElement()
                .asString()
                .contains("= true");
    }
}
