package org.gridmarket.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogRotationTest {
    @Test
    void keepsOneEarlierFileWhileTheWriterAppends(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("node.log");
        try (Writer output = Files.newBufferedWriter(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            for (String line : List.of("one\n", "two\n", "three\n", "four\n", "five\n")) {
                output.append(line).flush();
                LogRotation.rotateIfLarge(file, 7);
            }
        }

        assertThat(directory.resolve("node.log.1")).hasContent("three\nfour\n");
        assertThat(file).hasContent("five\n");
    }
}
