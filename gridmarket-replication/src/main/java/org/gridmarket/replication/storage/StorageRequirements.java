package org.gridmarket.replication.storage;

import com.github.luben.zstd.util.Native;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** What a replica needs from its machine only at its first snapshot, when every replica would fail at about the same time. */
public final class StorageRequirements {
    /** More than the unpacked Zstandard library needs. With less, a failure is attributed to a full disk. */
    private static final long MIN_USABLE_BYTES = 4 << 20;

    private StorageRequirements() {}

    /**
     * Loads the native code, and returns one sentence for each requirement that is not met for replicas under {@code directory}.
     *
     * @throws IOException if the temporary directory is full, so that a later start can succeed without a change of configuration
     */
    public static List<String> listProblems(Path directory) throws IOException {
        return listProblems(directory, Native::load, path -> path.toFile().getUsableSpace());
    }

    static List<String> listProblems(Path directory, Runnable libraryLoader, ToLongFunction<Path> usableBytes)
            throws IOException {
        List<String> problems = new ArrayList<>();
        try {
            libraryLoader.run();
        } catch (LinkageError e) {
            Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));
            if (Files.isWritable(temporaryDirectory)
                    && usableBytes.applyAsLong(temporaryDirectory) < MIN_USABLE_BYTES) {
                throw new IOException(
                        "java.io.tmpdir, " + temporaryDirectory + ", has no space for the Zstandard library", e);
            }
            problems.add("the Zstandard library cannot be unpacked to java.io.tmpdir, "
                    + temporaryDirectory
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
            if (usableBytes.applyAsLong(directory) >= MIN_USABLE_BYTES) {
                problems.add("the file system of " + directory + " must support hard links: " + e);
            }
        } finally {
            Files.delete(file);
        }
        return problems;
    }
}
