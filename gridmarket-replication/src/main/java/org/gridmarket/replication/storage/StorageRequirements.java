package org.gridmarket.replication.storage;

import com.github.luben.zstd.util.Native;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** What a replica needs from its machine only at its first snapshot, when every replica would fail at about the same time. */
public final class StorageRequirements {
    private StorageRequirements() {}

    /** Loads the native code, and returns one sentence for each requirement that is not met for replicas under {@code directory}. */
    public static List<String> listProblems(Path directory) throws IOException {
        List<String> problems = new ArrayList<>();
        try {
            Native.load();
        } catch (LinkageError e) {
            problems.add("the Zstandard library cannot be unpacked to java.io.tmpdir, "
                    + System.getProperty("java.io.tmpdir")
                    + ", and loaded. Set -Djava.io.tmpdir in jvm.options to a writable directory that is not mounted"
                    + " with noexec. The cause is: "
                    + String.valueOf(e.getMessage()).lines().findFirst().orElse(""));
        }
        Path file;
        try {
            file = Files.createTempFile(directory, "link-check", ".tmp");
        } catch (IOException e) {
            // A replica waits for a full or failing disk.
            return problems;
        }
        try {
            Files.delete(Files.createLink(file.resolveSibling(file.getFileName() + ".link"), file));
        } catch (IOException | UnsupportedOperationException e) {
            problems.add("the file system of " + directory + " must support hard links: " + e);
        } finally {
            Files.delete(file);
        }
        return problems;
    }
}
