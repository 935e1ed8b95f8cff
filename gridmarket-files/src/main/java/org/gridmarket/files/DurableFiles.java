package org.gridmarket.files;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;

/** File operations with explicit durability. */
public final class DurableFiles {
    private static final String TEMPORARY_FILE_NAME = "write.tmp";

    private DurableFiles() {}

    /** Fsyncs a file or a directory. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    public static Path createDirectories(Path directory, FileAttribute<?>... attributes) throws IOException {
        if (!Files.isDirectory(directory)) {
            createDirectories(getParent(directory), attributes);
            Files.createDirectories(directory, attributes);
            syncPath(getParent(directory));
        }
        return directory;
    }

    /** Creates directories that only their owner can read. */
    public static Path createPrivateDirectories(Path directory) throws IOException {
        return createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }

    /** Creates or replaces {@code file}. Only one thread at a time may do so in a directory. */
    public static void writeAtomically(Path file, byte[] content) throws IOException {
        replaceFile(file, content, file.resolveSibling(TEMPORARY_FILE_NAME));
    }

    /** Atomically creates or replaces {@code file}, which only its owner can read from the moment it exists. */
    public static void writePrivateFile(Path file, byte[] content) throws IOException {
        // On POSIX file systems, a temporary file is created with mode 600.
        Path temporaryFile =
                Files.createTempFile(getParent(file), file.getFileName().toString(), ".tmp");
        try {
            replaceFile(file, content, temporaryFile);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    public static void writePrivateFile(Path file, String text) throws IOException {
        writePrivateFile(file, text.getBytes(StandardCharsets.UTF_8));
    }

    private static void replaceFile(Path file, byte[] content, Path temporaryFile) throws IOException {
        Files.write(temporaryFile, content);
        moveAtomically(temporaryFile, file);
    }

    /** Fsyncs a file or a directory, and renames it durably. A directory's children must be durable already. */
    public static void moveAtomically(Path source, Path target) throws IOException {
        if (!Files.isSymbolicLink(source)) {
            syncPath(source);
        }
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        syncPath(getParent(target));
    }

    public static Path getParent(Path path) {
        return requireNonNull(path.toAbsolutePath().getParent());
    }

    /** Returns the sorted children of {@code directory}, or none if it does not exist. */
    public static List<Path> listDirectory(Path directory) throws IOException {
        try (Stream<Path> children = Files.list(directory)) {
            return children.sorted().toList();
        } catch (NoSuchFileException e) {
            return List.of();
        }
    }

    public static void deleteRecursively(Path path) throws IOException {
        if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            deleteChildren(path);
        }
        Files.deleteIfExists(path);
    }

    public static void deleteChildren(Path directory) throws IOException {
        for (Path child : listDirectory(directory)) {
            deleteRecursively(child);
        }
    }
}
