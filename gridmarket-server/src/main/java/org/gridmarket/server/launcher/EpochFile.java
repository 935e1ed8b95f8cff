package org.gridmarket.server.launcher;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.files.DurableFiles;
import org.gridmarket.replication.storage.RecoveryEpochs;

/** The last recovery epoch that a cluster's directory has issued, as decimal text. A directory from an earlier release has no such file. */
record EpochFile(Path path) {
    /** Returns the next epoch once it is durable. Concurrent commands get different ones. */
    int issueEpoch(int knownEpoch) throws IOException {
        Path lockFile = path.resolveSibling(path.getFileName() + ".lock");
        try (FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock lock = channel.lock()) {
            long epoch = Math.max(readEpoch(), knownEpoch) + 1L;
            InputBounds.checkRange("the next epoch of " + path, epoch, 1, RecoveryEpochs.MAX_EPOCH);
            writeEpoch((int) epoch);
            return (int) epoch;
        }
    }

    boolean hasChangedSince(Instant time) throws IOException {
        return Files.exists(path) && Files.getLastModifiedTime(path).toInstant().isAfter(time);
    }

    void writeEpoch(int epoch) throws IOException {
        DurableFiles.writePrivateFile(path, epoch + "\n");
    }

    private int readEpoch() throws IOException {
        String text = Files.exists(path) ? Files.readString(path).strip() : "0";
        try {
            return Integer.parseInt(text);
        } catch (NumberFormatException exception) {
            throw new InvalidInputException(
                    path + ": expected the last recovery epoch, found '" + text + "'", exception);
        }
    }
}
