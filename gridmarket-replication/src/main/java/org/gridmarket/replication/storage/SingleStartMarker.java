package org.gridmarket.replication.storage;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Collections;
import java.util.List;
import org.gridmarket.files.DurableFiles;

/**
 * Lets the survivor of a forced recovery start once without its former peers. It holds times that the kernel assigns and no copy
 * keeps, so an old copy of the directory cannot trade alone after the peers have rejoined.
 */
public final class SingleStartMarker {
    private static final String FILE_NAME = "recovery-permit";

    private SingleStartMarker() {}

    public static void writeMarker(Path directory) throws IOException {
        deleteMarker(directory);
        Path file = Files.createFile(directory.resolve(FILE_NAME));
        Files.write(file, listFingerprints(directory), StandardCharsets.ISO_8859_1);
        // Without birth times, Java returns the modification time, which a copy can keep.
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
        DurableFiles.syncPath(file);
        DurableFiles.syncPath(directory);
    }

    public static void deleteMarker(Path directory) throws IOException {
        if (Files.deleteIfExists(directory.resolve(FILE_NAME))) {
            DurableFiles.syncPath(directory);
        }
    }

    public static boolean isValid(Path directory) throws IOException {
        try {
            return !Collections.disjoint(
                    Files.readAllLines(directory.resolve(FILE_NAME), StandardCharsets.ISO_8859_1),
                    listFingerprints(directory));
        } catch (NoSuchFileException exception) {
            return false;
        }
    }

    /** Either fingerprint identifies the original files. The birth time survives chown and chmod, but not every platform has one. */
    private static List<String> listFingerprints(Path directory) throws IOException {
        FileTime birthTime = Files.readAttributes(directory.resolve(FILE_NAME), BasicFileAttributes.class)
                .creationTime();
        if (birthTime.toMillis() <= 0) {
            return List.of(readVoteChangeTime(directory));
        }
        // A copy made of hard links has the same birth time, but shares the vote file, which each start modifies.
        FileTime voteTime = Files.getLastModifiedTime(directory.resolve(ReplicaStorage.VOTE));
        return List.of(readVoteChangeTime(directory), birthTime + " " + voteTime);
    }

    private static String readVoteChangeTime(Path directory) throws IOException {
        return Files.getAttribute(directory.resolve(ReplicaStorage.VOTE), "unix:ctime")
                .toString();
    }
}
