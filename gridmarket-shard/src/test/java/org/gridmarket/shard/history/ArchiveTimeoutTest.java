package org.gridmarket.shard.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveTimeoutTest {
    private final ExecutorService requestThread =
            Executors.newSingleThreadExecutor(new ArchiveTimeout(Duration.ofMillis(100), Duration.ZERO)
                    .wrapThreadFactory(Executors.defaultThreadFactory()));

    @Test
    void blockedArchiveFailsOnlyItsOwnReads(@TempDir Path directory) throws Exception {
        Path local = directory.resolve("local");
        new BlockFile.Writer(local).close();
        // Opening a named pipe blocks until it has a writer.
        Path pipe = directory.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Path link = Files.createSymbolicLink(directory.resolve("link"), pipe);

        try {
            assertThatThrownBy(() -> openFile(link))
                    .hasCauseInstanceOf(UnreadableArchiveException.class)
                    .hasStackTraceContaining("the archive did not answer within 100 ms");
            assertThatThrownBy(() -> openFile(link)).hasRootCauseMessage("an earlier read of the archive timed out");
            assertThat(openFile(local).path()).isEqualTo(local);
        } finally {
            FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE)
                    .close();
            requestThread.shutdown();
        }
    }

    private BlockFile openFile(Path path) throws Exception {
        return requestThread.submit(() -> BlockFile.open(path)).get(30, TimeUnit.SECONDS);
    }
}
