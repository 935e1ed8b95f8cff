package org.gridmarket.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the launcher script with mocks: {@code mvn} concatenates the sources into the jar and {@code java} prints it. */
@Timeout(60)
class LauncherTest {
    private static final String SOURCES = "gridmarket-cli/src/main/";

    private Path projectDirectory;

    @BeforeEach
    void createProject(@TempDir Path directory) throws IOException {
        projectDirectory = directory.resolve("name with spaces");
        for (String script : List.of("gridmarket", "distribution/bin/gridmarket")) {
            writeFile(script, Files.readString(Path.of(System.getProperty("gridmarket.projectDirectory"), script)));
        }
        writeFile("pom.xml", "");
        writeFile(".mvn/jvm.config", "");
        writeFile(SOURCES + "A.java", "a");
        writeFile(SOURCES + "B.java", "b");
        writeFile("bin/java", "#!/bin/sh\ncat \"$2\"\n");
        writeFile("bin/mvn", """
                #!/bin/sh
                echo build >>"$JAVA_HOME/builds.log"
                mkdir -p gridmarket-cli/target/lib
                sleep 0.2
                cat gridmarket-cli/src/main/* >>gridmarket-cli/target/gridmarket.jar
                ! grep -q error gridmarket-cli/target/gridmarket.jar
                """);
    }

    @Test
    void concurrentInvocationsBuildOnce() throws Exception {
        for (Process process : List.of(startLauncher(), startLauncher(), startLauncher())) {
            assertThat(readOutput(process)).isEqualTo("ab");
        }
        assertThat(projectDirectory.resolve("builds.log")).hasContent("build");
    }

    @Test
    void rebuildsAfterSourceIsDeleted() throws Exception {
        readOutput(startLauncher());
        Files.delete(projectDirectory.resolve(SOURCES + "A.java"));
        assertThat(readOutput(startLauncher())).isEqualTo("b");
    }

    @Test
    void ignoresTestsAndMavenOutput() throws Exception {
        readOutput(startLauncher());
        writeFile("gridmarket-cli/src/test/ATest.java", "test");
        writeFile("gridmarket-cli/target/A.class", "class");
        readOutput(startLauncher());
        assertThat(projectDirectory.resolve("builds.log")).hasContent("build");
    }

    @Test
    void neverRunsOldProgramAfterFailedBuild() throws Exception {
        readOutput(startLauncher());
        writeFile(SOURCES + "A.java", "error");
        assertThat(startLauncher().waitFor()).isNotZero();
        assertThat(startLauncher().waitFor()).isNotZero();
        writeFile(SOURCES + "A.java", "c");
        assertThat(readOutput(startLauncher())).isEqualTo("cb");
    }

    private void writeFile(String name, String content) throws IOException {
        Path file = projectDirectory.resolve(name);
        Files.createDirectories(file.getParent());
        assertThat(Files.writeString(file, content).toFile().setExecutable(true))
                .isTrue();
    }

    private Process startLauncher() throws IOException {
        ProcessBuilder builder =
                new ProcessBuilder(projectDirectory.resolve("gridmarket").toString());
        builder.environment().put("JAVA_HOME", projectDirectory.toString());
        builder.environment().put("PATH", projectDirectory.resolve("bin") + ":" + System.getenv("PATH"));
        return builder.start();
    }

    private static String readOutput(Process process) throws IOException, InterruptedException {
        assertThat(process.waitFor())
                .as(new String(process.getErrorStream().readAllBytes(), UTF_8))
                .isZero();
        return new String(process.getInputStream().readAllBytes(), UTF_8);
    }
}
