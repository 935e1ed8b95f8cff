package org.gridmarket.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
    @Test
    void syncsTheContentAndThenTheDirectory(@TempDir Path directory, @TempDir Path traceDirectory) throws IOException {
        Path file = directory.resolve("secret");
        Path traceFile = traceDirectory.resolve("trace.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            DurableFiles.writePrivateFile(file, "content");
            recording.dump(traceFile);
        }

        assertThat(RecordingFile.readAllEvents(traceFile))
                .map(event -> event.getString("path"))
                .satisfiesExactly(
                        path -> assertThat(path).startsWith(file.toString()).endsWith(".tmp"),
                        path -> assertThat(path).isEqualTo(directory.toString()));
        assertThat(DurableFiles.listDirectory(directory)).containsExactly(file);
        assertThat(file).hasContent("content");
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
}
