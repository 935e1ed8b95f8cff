package org.gridmarket.replication.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Creates files and directories that only their owner can read, from the moment they exist. */
public final class PrivateFiles {
    private PrivateFiles() {}

    public static Path createDirectories(Path directory) throws IOException {
        return Files.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }

    public static void writeAtomically(Path file, String text) throws IOException {
        writeAtomically(file, text.getBytes(StandardCharsets.UTF_8));
    }

    /** Replaces {@code file} durably. After a crash it has either the old or the new content. */
    public static void writeAtomically(Path file, byte[] content) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        Files.deleteIfExists(temporaryFile);
        Files.createFile(
                temporaryFile, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.write(temporaryFile, content);
        forceToDisk(temporaryFile);
        moveAtomically(temporaryFile, file);
    }

    /** Renames a file or a directory durably. */
    public static void moveAtomically(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        forceToDisk(target.resolveSibling("."));
    }

    /** Deletes {@code path} and everything below it, if it exists. */
    public static void deleteRecursively(Path path) throws IOException {
        if (Files.exists(path)) {
            DurableFiles.deleteRecursively(path);
        }
    }

    private static void forceToDisk(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}
