package org.gridmarket.scenario;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.files.DurableFiles;

/** A directory of intermediate files, deleted on close or when the JVM shuts down. */
public final class TemporaryDirectory implements AutoCloseable {
    private static volatile boolean deletesOnShutdown = true;

    private final Path path;
    private final Thread shutdownHook = new Thread(this::deleteFiles, "temporary-directory-cleanup");

    /** Creates the directory inside {@code parent}, and {@code parent} if it is absent. */
    public TemporaryDirectory(Path parent) {
        try {
            if (!Files.isDirectory(parent)) {
                Files.createDirectories(parent);
            }
            path = Files.createTempDirectory(parent, ".gridmarket-");
        } catch (IOException exception) {
            throw new InvalidInputException("cannot write to the directory " + parent + ": " + exception, exception);
        }
        if (deletesOnShutdown) {
            Runtime.getRuntime().addShutdownHook(shutdownHook);
        }
    }

    /** Leaves later directories to {@link #close}, for a process that completes its work during the shutdown. */
    public static void disableDeletionOnShutdown() {
        deletesOnShutdown = false;
    }

    public Path getPath() {
        return path;
    }

    /** Atomically replaces the parent's {@code fileName} with this directory's, or deletes it if there is none here. */
    public void publishFile(String fileName) {
        Path target = ScenarioFiles.findFile(path.resolveSibling(""), fileName);
        try {
            if (Files.exists(path.resolve(fileName))) {
                DurableFiles.moveAtomically(path.resolve(fileName), target);
            } else {
                Files.deleteIfExists(target);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public void close() {
        deleteFiles();
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException exception) {
            // The JVM is already shutting down, and the hook finds nothing to delete.
        }
    }

    private synchronized void deleteFiles() {
        try {
            DurableFiles.deleteRecursively(path);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
