package org.gridmarket.replication.storage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** File operations with explicit durability. */
final class DurableFiles {
    private static final String TEMPORARY_FILE_NAME = "write.tmp";

    private DurableFiles() {}

    /** Fsyncs a file or a directory. */
    static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    static void createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            createDirectories(getParent(directory));
            Files.createDirectories(directory);
            syncPath(getParent(directory));
        }
    }

    /** Creates or replaces {@code file}. Only one thread at a time may do so in a directory. */
    static void writeAtomically(Path file, byte[] content) throws IOException {
        Path temporaryFile = Files.write(file.resolveSibling(TEMPORARY_FILE_NAME), content);
        syncPath(temporaryFile);
        moveAtomically(temporaryFile, file);
    }

    static void moveAtomically(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        syncPath(getParent(target));
    }

    static Path getParent(Path path) {
        return requireNonNull(path.toAbsolutePath().getParent());
    }

    /** Returns the sorted children of {@code directory}, or none if it does not exist. */
    static List<Path> listDirectory(Path directory) throws IOException {
        try (Stream<Path> children = Files.list(directory)) {
            return children.sorted().toList();
        } catch (NoSuchFileException e) {
            return List.of();
        }
    }

    static void deleteRecursively(Path path) throws IOException {
        if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            deleteChildren(path);
        }
        Files.deleteIfExists(path);
    }

    static void deleteChildren(Path directory) throws IOException {
        for (Path child : listDirectory(directory)) {
            deleteRecursively(child);
        }
    }

    /** Fills {@code buffer}, which must be at position 0, from {@code offset} of {@code file}, and flips it. */
    static ByteBuffer readFully(Path file, FileChannel channel, long offset, ByteBuffer buffer) throws IOException {
        while (buffer.hasRemaining()) {
            if (channel.read(buffer, offset + buffer.position()) < 0) {
                throw new CorruptDataException(file, "shorter than " + (offset + buffer.limit()) + " bytes");
            }
        }
        return buffer.flip();
    }

    /** Formats a log index as a file name that sorts numerically. */
    static String formatIndex(long index) {
        return String.format(Locale.ROOT, "%019d", index);
    }

    /** Returns the children of {@code directory} that are named by {@link #formatIndex} plus {@code suffix}, by index. */
    static NavigableMap<Long, Path> listByIndex(Path directory, String suffix) throws IOException {
        NavigableMap<Long, Path> paths = new TreeMap<>();
        for (Path path : listDirectory(directory)) {
            String name = path.getFileName().toString();
            if (name.matches("\\d{19}" + Pattern.quote(suffix))) {
                paths.put(Long.parseLong(name.substring(0, name.length() - suffix.length())), path);
            }
        }
        return paths;
    }
}
