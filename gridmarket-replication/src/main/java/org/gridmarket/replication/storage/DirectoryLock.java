package org.gridmarket.replication.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.Set;
import org.gridmarket.files.DurableFiles;

/** Keeps a replica's directory from being used by two replicas, or by a replica and an offline tool. */
public final class DirectoryLock implements Closeable {
    private static final String FILE_NAME = "lock";

    /** Closing any descriptor of a file drops the process's POSIX lock, so a locked file must not be opened again. */
    private static final Set<Path> LOCKED_FILES = new HashSet<>();

    private final Path file;
    private final FileChannel channel;

    private DirectoryLock(Path file, FileChannel channel) {
        this.file = file;
        this.channel = channel;
    }

    /** Locks {@code directory}, creating it if necessary. */
    public static DirectoryLock acquire(Path directory) throws IOException {
        DurableFiles.createDirectories(directory);
        return lockFile(directory, false);
    }

    /** Throws if {@code directory} is locked. Needs no write access. */
    static void requireUnlocked(Path directory) throws IOException {
        if (Files.exists(directory.resolve(FILE_NAME))) {
            synchronized (LOCKED_FILES) {
                lockFile(directory, true).close();
            }
        }
    }

    private static DirectoryLock lockFile(Path directory, boolean shared) throws IOException {
        Path file = directory.toRealPath().resolve(FILE_NAME);
        synchronized (LOCKED_FILES) {
            if (!LOCKED_FILES.contains(file)) {
                FileChannel channel = shared
                        ? FileChannel.open(file)
                        : FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                if (channel.tryLock(0, Long.MAX_VALUE, shared) != null) {
                    LOCKED_FILES.add(file);
                    return new DirectoryLock(file, channel);
                }
                channel.close();
            }
        }
        throw new IOException(directory + " is in use by a running replica");
    }

    @Override
    public void close() throws IOException {
        synchronized (LOCKED_FILES) {
            LOCKED_FILES.remove(file);
            channel.close();
        }
    }
}
