package org.gridmarket.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A listed problem ends the node with exit code 2, which systemd does not retry. An {@link IOException} ends it with 1. */
class StorageRequirementsTest {
    @TempDir
    Path directory;

    @Test
    void fullTemporaryDirectoryIsNoConfigurationError() {
        assertThatThrownBy(
                        () -> StorageRequirements.listProblems(directory, StorageRequirementsTest::failLoad, path -> 0))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("no space");
    }

    @Test
    void loadFailureWithFreeSpaceIsAConfigurationError() throws IOException {
        assertThat(StorageRequirements.listProblems(directory, StorageRequirementsTest::failLoad, path -> 1L << 30))
                .singleElement()
                .asString()
                .contains("noexec");
    }

    private static void failLoad() {
        throw new ExceptionInInitializerError("Cannot unpack libzstd-jni");
    }
}
