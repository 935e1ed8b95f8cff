package org.gridmarket.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectFilesTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4095, 4096, 4097, 512 << 10, (1 << 20) + 123})
    void writesAndChecksumsAFileOfAnyLength(int lengthBytes) throws IOException {
        byte[] content = new byte[lengthBytes];
        new Random(lengthBytes).nextBytes(content);
        Path file = Files.write(directory.resolve("file"), new byte[10_000]);

        try (OutputStream output = DirectFiles.createFile(file)) {
            output.write(content, 0, lengthBytes / 3);
            output.write(content, lengthBytes / 3, lengthBytes - lengthBytes / 3);
        }

        assertThat(Files.readAllBytes(file)).isEqualTo(content);
        for (int prefixBytes : new int[] {lengthBytes * 2 / 3, lengthBytes}) {
            assertThat(DirectFiles.computeChecksum(file, prefixBytes))
                    .isEqualTo(FileFormat.computeChecksum(ByteBuffer.wrap(content, 0, prefixBytes)));
        }
        assertThatThrownBy(() -> DirectFiles.computeChecksum(file, lengthBytes + 1L))
                .isInstanceOf(CorruptDataException.class);
    }

    @Test
    void reportsAMissingFile() {
        assertThatThrownBy(() -> DirectFiles.computeChecksum(directory.resolve("missing"), 0))
                .isInstanceOf(NoSuchFileException.class);
    }
}
