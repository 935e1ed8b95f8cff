package org.gridmarket.replication.storage;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.gridmarket.files.DurableFiles;

/**
 * Lets the survivor of a forced recovery start once without its former peers. It holds times that the kernel assigns and no copy
 * keeps, so an old copy of the directory cannot trade alone after the peers have rejoined. An image of the disk does keep them, so a marker
 * is also valid only until the machine's next boot, and its use is recorded in the machine's memory.
 */
public final class SingleStartMarker {
    private static final String FILE_NAME = "recovery-permit";
    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
    private static final Path MEMORY_DIRECTORY = Path.of("/dev/shm");

    private SingleStartMarker() {}

    public static void writeMarker(Path directory) throws IOException {
        deleteMarker(directory);
        Path file = Files.createFile(directory.resolve(FILE_NAME));
        List<String> lines = new ArrayList<>(listFingerprints(directory));
        lines.add(UUID.randomUUID().toString());
        Files.write(file, lines, StandardCharsets.ISO_8859_1);
        // Without birth times, Java returns the modification time, which a copy can keep.
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
        DurableFiles.syncPath(file);
        DurableFiles.syncPath(directory);
    }

    public static void deleteMarker(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        if (Files.exists(file)) {
            if (Files.isWritable(MEMORY_DIRECTORY) && !isUsed(file)) {
                Files.createFile(getUseRecord(file));
            }
            Files.delete(file);
            DurableFiles.syncPath(directory);
        }
    }

    public static boolean isValid(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        return Files.exists(file)
                && !isUsed(file)
                && !Collections.disjoint(
                        Files.readAllLines(file, StandardCharsets.ISO_8859_1), listFingerprints(directory));
    }

    private static boolean isUsed(Path file) throws IOException {
        return Files.exists(getUseRecord(file));
    }

    private static Path getUseRecord(Path file) throws IOException {
        return MEMORY_DIRECTORY.resolve("gridmarket-used-permit-" + UUID.nameUUIDFromBytes(Files.readAllBytes(file)));
    }

    /** Either fingerprint identifies the original files. The birth time survives chown and chmod, but not every platform has one. */
    private static List<String> listFingerprints(Path directory) throws IOException {
        FileTime birthTime = Files.readAttributes(directory.resolve(FILE_NAME), BasicFileAttributes.class)
                .creationTime();
        String bootId =
                Files.exists(BOOT_ID_FILE) ? Files.readString(BOOT_ID_FILE).strip() : "";
        String changeFingerprint = bootId + " " + readVoteChangeTime(directory);
        if (birthTime.toMillis() <= 0) {
            return List.of(changeFingerprint);
        }
        // A copy made of hard links has the same birth time, but shares the vote file, which each start modifies.
        FileTime voteTime = Files.getLastModifiedTime(directory.resolve(ReplicaStorage.VOTE));
        return List.of(changeFingerprint, bootId + " " + birthTime + " " + voteTime);
    }

    private static String readVoteChangeTime(Path directory) throws IOException {
        return Files.getAttribute(directory.resolve(ReplicaStorage.VOTE), "unix:ctime")
                .toString();
    }
}
