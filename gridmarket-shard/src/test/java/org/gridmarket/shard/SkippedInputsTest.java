package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gridmarket.protocol.v1.log.SkippedInput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SkippedInputsTest {
    private static final SkippedInput INPUT =
            SkippedInput.newBuilder().setIndex(1000).setStep(3).build();

    @TempDir
    private Path directory;

    @Test
    void flippedBitSkipsNoOtherInput() throws IOException {
        Path file = saveInput();
        assertThat(loadInputs(file)).containsExactly(INPUT);
        byte[] content = Files.readAllBytes(file);
        for (int bitIndex = 0; bitIndex < Byte.SIZE * content.length; bitIndex++) {
            byte[] damaged = content.clone();
            damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            Files.write(file, damaged);
            assertThat(loadInputs(file)).as("bit %d", bitIndex).isSubsetOf(INPUT);
        }
    }

    @Test
    void zeroedOrEmptyFileCountsAsMissing() throws IOException {
        Path file = saveInput();
        assertThat(loadInputs(Files.write(file, new byte[16]))).isEmpty();
        assertThat(loadInputs(Files.write(file, new byte[0]))).isEmpty();
    }

    @Test
    void fileOfAnEarlierReleaseNeedsNoChecksum() throws IOException {
        byte[] content = {0x08, 1, 0x12, 5, 0x08, (byte) 0xe8, 7, 0x10, 3};
        assertThat(loadInputs(Files.write(directory.resolve("skipped-inputs"), content)))
                .containsExactly(INPUT);
    }

    private Path saveInput() throws IOException {
        Path file = directory.resolve("skipped-inputs");
        SkippedInputs inputs = new SkippedInputs();
        inputs.add(INPUT);
        inputs.save(file);
        return file;
    }

    private static List<SkippedInput> loadInputs(Path file) throws IOException {
        return SkippedInputs.load(List.of(file)).toList().getInputsList();
    }
}
