package org.gridmarket.server.node;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the file to which the process's output is appended. It copies and truncates the file, because the JVM's own messages go
 * to a descriptor that Java cannot reopen.
 */
public final class LogRotation {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogRotation.class);
    private static final long MAX_BYTES = 16L << 20;
    private static final long CHECK_INTERVAL_SECONDS = 5;

    private LogRotation() {}

    /** Rotates {@code file} until the process exits. */
    @SuppressWarnings("FutureReturnValueIgnored") // The task logs its own failures.
    public static void start(Path file) {
        Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("log-rotation", true))
                .scheduleWithFixedDelay(
                        () -> rotateIfLarge(file, MAX_BYTES), 0, CHECK_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    /** Moves the content of {@code file} to its sibling with the suffix {@code .1}, if it has over {@code maxBytes}. */
    static void rotateIfLarge(Path file, long maxBytes) {
        if (file.toFile().length() <= maxBytes) {
            return;
        }
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            try {
                Files.copy(file, file.resolveSibling(file.getFileName() + ".1"), StandardCopyOption.REPLACE_EXISTING);
            } finally {
                // A full disk needs the space more than the messages.
                channel.truncate(0);
            }
        } catch (IOException exception) {
            LOGGER.warn("Cannot rotate {}: {}", file, exception.toString());
        }
    }
}
