package org.gridmarket.faultcheck.injection;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/** A node's data directory. The node must not be running, or must be paused, during each call. */
final class Disk {
    /** The node refuses to start with another node's identity, which only an operator can correct. */
    private static final Set<String> PROTECTED_FILE_NAMES = Set.of("identity", "node.lock");

    private final Path directory;
    private final Path copyDirectory;
    private final Map<Long, Long> durableSizesByInode = new HashMap<>();

    Disk(Path directory, Path copyDirectory) {
        this.directory = directory;
        this.copyDirectory = copyDirectory;
    }

    Path getDirectory() {
        return directory;
    }

    void saveCopy() throws IOException, InterruptedException {
        // Snapshots share files by hard link, which cp preserves.
        Programs.runProgram("cp", "-aT", directory.toString(), copyDirectory.toString());
    }

    void restoreCopy() throws IOException {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        Files.move(copyDirectory, directory);
    }

    void eraseFiles() throws IOException {
        MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    /** Treats all present content as durable. */
    void markDurable() throws IOException {
        durableSizesByInode.clear();
        for (Path file : listFiles()) {
            durableSizesByInode.put(readInode(file), Files.size(file));
        }
    }

    /** Cuts each file at a random point of what was appended since its last fsync. Returns the bytes dropped. */
    long dropUnsyncedBytes(Map<Long, Long> syncedSizesByInode, Random random) throws IOException {
        durableSizesByInode.putAll(syncedSizesByInode);
        long droppedBytes = 0;
        for (Path file : listFiles()) {
            long unsyncedBytes = Files.size(file) - durableSizesByInode.getOrDefault(readInode(file), 0L);
            if (unsyncedBytes > 0) {
                long byteCount = 1 + random.nextLong(unsyncedBytes);
                removeTail(file, byteCount);
                droppedBytes += byteCount;
            }
        }
        return droppedBytes;
    }

    /** Replaces up to 20 kB at the end of one log segment, synced or not, with random bytes. Returns the file. */
    Path tearLog(Random random) throws IOException {
        List<Path> segments = listLiveFiles().stream()
                .filter(file -> file.toString().endsWith(".log"))
                .toList();
        Path segment = segments.get(random.nextInt(segments.size()));
        removeTail(segment, Math.min(Files.size(segment), random.nextInt(1, 20_000)));
        byte[] garbage = new byte[random.nextInt(2) * random.nextInt(4096)];
        random.nextBytes(garbage);
        return Files.write(segment, garbage, StandardOpenOption.APPEND);
    }

    /** Deletes one file of any kind, or inverts one of its bytes. Returns the file. */
    Path corruptFile(Random random) throws IOException {
        List<Path> files = listLiveFiles();
        Path file = files.get(random.nextInt(files.size()));
        if (random.nextInt(4) == 0) {
            Files.delete(file);
            return file;
        }
        try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
            content.seek(random.nextLong(content.length()));
            int value = content.read();
            content.seek(content.getFilePointer() - 1);
            content.write(~value);
        }
        return file;
    }

    private List<Path> listLiveFiles() throws IOException {
        return listFiles().stream()
                .filter(file -> file.toFile().length() > 0
                        && !directory.relativize(file).toString().contains("quarantine"))
                .filter(file ->
                        !PROTECTED_FILE_NAMES.contains(file.getFileName().toString()))
                .toList();
    }

    private List<Path> listFiles() throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(Files::isRegularFile).sorted().toList();
        }
    }

    private static void removeTail(Path file, long byteCount) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.truncate(channel.size() - byteCount);
        }
    }

    private static long readInode(Path file) throws IOException {
        return (Long) Files.getAttribute(file, "unix:ino");
    }
}
