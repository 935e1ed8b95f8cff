package org.gridmarket.replication.storage;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.gridmarket.files.DurableFiles;

/**
 * Lets the survivor of a forced recovery start once without its former peers. It holds the vote file's inode change time, which
 * that start alters and no copy keeps, so an old copy of the directory cannot trade alone after the peers have rejoined.
 */
public final class RecoveryPermit {
    private static final String FILE_NAME = "recovery-permit";

    private RecoveryPermit() {}

    public static void writePermit(Path directory) throws IOException {
        DurableFiles.writeAtomically(
                directory.resolve(FILE_NAME), readVoteChangeTime(directory).getBytes(StandardCharsets.ISO_8859_1));
    }

    public static boolean isValid(Path directory) throws IOException {
        try {
            return Files.readString(directory.resolve(FILE_NAME), StandardCharsets.ISO_8859_1)
                    .equals(readVoteChangeTime(directory));
        } catch (NoSuchFileException exception) {
            return false;
        }
    }

    private static String readVoteChangeTime(Path directory) throws IOException {
        return Files.getAttribute(directory.resolve(ReplicaStorage.VOTE), "unix:ctime")
                .toString();
    }
}
