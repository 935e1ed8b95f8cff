package org.gridmarket.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import jdk.jfr.consumer.RecordingStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SignalGuardTest {
    /** Runs in a new JVM, because the library installs its handler only once. */
    @Test
    void flightRecorderSamplesThreadsAfterTheLibraryIsInitialized(@TempDir Path directory) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        SignalGuardTest.class.getName())
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();

        assertThat(process.waitFor()).isZero();
        assertThat(directory).isEmptyDirectory();
    }

    public static void main(String[] arguments) {
        SignalGuard.initializeLibrary();
        AtomicBoolean isSampled = new AtomicBoolean();
        RecordingStream recording = new RecordingStream();
        recording.enable("jdk.ExecutionSample").withPeriod(Duration.ofMillis(10));
        recording.onEvent(event -> isSampled.set(true));
        recording.startAsync();
        long deadlineNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
        while (!isSampled.get() && System.nanoTime() - deadlineNanos < 0) {
            Arrays.sort(new Random(1).ints(1000).toArray());
        }
        System.exit(isSampled.get() ? 0 : 1);
    }
}
