package org.gridmarket.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.gridmarket.replication.TestFiles;
import org.gridmarket.replication.proto.GroupMembership;
import org.gridmarket.replication.proto.SnapshotFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotStoreTest {
    private static final Duration RETENTION = Duration.ofMillis(100);

    @TempDir
    Path directory;

    private ExternalArchive externalArchive;
    private final List<Path> immutableFiles = new ArrayList<>();

    @Test
    void importFetchesOnlyNewFilesAndResumesAfterFailure() throws IOException {
        try (ReplicaStorage source = openStorage("a");
                ReplicaStorage target = openStorage("b")) {
            assertThat(importSnapshot(saveSnapshot(source, 0), target, 3)).hasSize(3);
            saveSnapshot(source, 1);
            StoredSnapshot third = saveSnapshot(source, 2);
            assertThatThrownBy(() -> importSnapshot(third, target, 1)).hasMessage("connection lost");

            assertThat(importSnapshot(third, target, 3)).containsExactly("state", "0000000000000000003.log.zst");
            assertThat(listRetainedIndexes(target)).containsExactly(1L, 2L, 3L);
        }
    }

    @Test
    void stateFileThatIsDamagedBeforeItsChecksumIsNotCommitted() throws IOException {
        try (ReplicaStorage storage = openStorage("a")) {
            LogPosition position = new LogPosition(1, 1);
            storage.log().appendRecords(List.of(new LogRecord(position, false, ByteBuffer.allocate(10))));
            SnapshotBuilder builder = new SnapshotBuilder(
                    storage,
                    position,
                    GroupMembership.getDefaultInstance(),
                    new RetentionPolicy(RETENTION, RETENTION, 0, 0));
            try (OutputStream output = builder.createStateFile("state")) {
                output.write(new byte[] {1, 2, 3});
            }

            Files.write(builder.getDirectory().resolve("state"), new byte[] {1, 0, 3});

            assertThatThrownBy(builder::commitSnapshot).hasMessageContaining("was damaged");
            assertThat(storage.snapshots().getLatest()).isNull();
        }
    }

    @Test
    void linksAppendOnlyFilesInsteadOfCopying() throws IOException {
        try (ReplicaStorage storage = openStorage("a")) {
            StoredSnapshot snapshot = saveSnapshot(storage, 0);
            Path linked = snapshot.getPath(
                    snapshot.listFiles(SnapshotFile.Kind.APPEND_ONLY, 1).get(0));

            assertThat(Files.isSameFile(linked, directory.resolve("history"))).isTrue();
        }
    }

    @Test
    void keepsRetainedFilesInPlaceAndExpiredOnesWhilePinned() throws IOException {
        try (ReplicaStorage storage = openStorage("a")) {
            saveSnapshot(storage, 0);
            StoredSnapshot pinned = storage.snapshots().pinLatest();
            Path archive = pinned.getPath(
                    pinned.listFiles(SnapshotFile.Kind.ARCHIVE, 1).get(0));
            assertThat(saveSnapshot(storage, 100).listSharedPaths()).contains(archive);

            assertThat(saveSnapshot(storage, 200).listSharedPaths()).doesNotContain(archive);
            assertThat(archive).exists();
            storage.snapshots().unpinSnapshot(pinned);
            saveSnapshot(storage, 201);
            assertThat(archive).doesNotExist();
        }
    }

    @Test
    void retainsOnePeriodAndUpToAQuarterMore() throws IOException {
        try (ReplicaStorage storage = openStorage("a")) {
            for (long uptimeMillis : new long[] {0, 24, 25, 124}) {
                saveSnapshot(storage, uptimeMillis);
            }
            assertThat(listRetainedIndexes(storage)).containsExactly(1L, 2L, 3L, 4L);

            StoredSnapshot snapshot = saveSnapshot(storage, 125);

            assertThat(listRetainedIndexes(storage)).containsExactly(4L, 5L);
            assertThat(snapshot.getStateDirectory(snapshot.getBaseIndex()).resolve("state"))
                    .hasContent("3");
            assertThat(TestFiles.findFiles(directory, ArchiveFiles.SUFFIX)).hasSize(2);
        }
    }

    @Test
    void importKeepsEachEntryOnceWhereverTheArchivesAreCutAndExpired() throws IOException {
        Random random = new Random(1);
        for (int run = 0; run < 15; run++) {
            try (ReplicaStorage source = openStorage("source-" + run);
                    ReplicaStorage target = openStorage("target-" + run)) {
                saveRandomSnapshots(source, 16, random);
                saveRandomSnapshots(target, 6 + random.nextInt(10), random);
                StoredSnapshot snapshot = source.snapshots().getLatest();

                importSnapshot(snapshot, target, Integer.MAX_VALUE);

                assertThat(listRetainedIndexes(target))
                        .isEqualTo(LongStream.rangeClosed(snapshot.getBaseIndex() + 1, 16)
                                .boxed()
                                .toList());
            }
        }
    }

    private void saveRandomSnapshots(ReplicaStorage storage, long lastIndex, Random random) throws IOException {
        long millisPerEntry = random.nextInt(40);
        for (long index = 1; index <= lastIndex; index++) {
            if (index == lastIndex || random.nextInt(3) == 0) {
                saveSnapshot(storage, index * millisPerEntry);
            } else {
                storage.log()
                        .appendRecords(
                                List.of(new LogRecord(new LogPosition(1, index), false, ByteBuffer.allocate(10))));
            }
        }
    }

    @Test
    void uptimeContinuesFromTheSnapshotAfterARestartOrImport() throws IOException {
        long dayMillis = Duration.ofDays(1).toMillis();
        try (ReplicaStorage storage = openStorage("a")) {
            saveSnapshot(storage, dayMillis);
        }
        long startNanos = System.nanoTime();
        try (ReplicaStorage source = openStorage("a");
                ReplicaStorage target = openStorage("b")) {
            importSnapshot(source.snapshots().getLatest(), target, 3);

            for (ReplicaStorage storage : List.of(source, target)) {
                assertThat(storage.snapshots().getUptimeMillis() - dayMillis)
                        .isBetween(
                                0L,
                                Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
            }
        }
    }

    @Test
    void externalArchiveTakesTheOldestFilesAndServesEveryReplica(@TempDir Path mount) throws IOException {
        externalArchive = new ExternalArchive(mount.resolve("group"), 1500);
        try (ReplicaStorage source = openStorage("a");
                ReplicaStorage target = openStorage("b")) {
            saveTwoImmutableFiles(source);
            new SnapshotArchiver(source.snapshots(), externalArchive, directory.resolve("a")).archiveFiles();
            StoredSnapshot snapshot = saveSnapshot(source, 2);

            assertThat(immutableFiles).map(Files::isSymbolicLink).containsExactly(true, false);
            assertThat(importSnapshot(snapshot, target, 9))
                    .containsExactlyInAnyOrder("history", "state", "0000000000000000003.log.zst");
            target.snapshots().getLatest().restoreAppendOnlyFiles(3, directory.resolve("restored"), false);
            assertThat(directory.resolve("restored/old")).hasContent("old".repeat(333));
            assertThat(listRetainedIndexes(source)).containsExactly(1L, 2L, 3L).isEqualTo(listRetainedIndexes(target));
        }
    }

    @Test
    void absentExternalArchiveCostsNoLocalFileAndStopsNoReplica() throws IOException {
        Path mount = Files.createDirectory(directory.resolve("mount"));
        try (ReplicaStorage storage = openStorage("a")) {
            SnapshotArchiver archiver = new SnapshotArchiver(
                    storage.snapshots(), new ExternalArchive(mount.resolve("group"), 1500), directory.resolve("a"));
            saveTwoImmutableFiles(storage);
            archiver.archiveFiles();
            Files.move(mount, directory.resolve("unmounted"));
            immutableFiles.add(Files.write(directory.resolve("newest"), new byte[1000]));
            saveSnapshot(storage, 2);

            assertThatThrownBy(archiver::archiveFiles).hasMessageContaining("mount does not exist");
        }
        try (ReplicaStorage storage = openStorage("a")) {
            StoredSnapshot snapshot = saveSnapshot(storage, 3);
            snapshot.restoreAppendOnlyFiles(4, directory.resolve("restored"), false);
            SnapshotScrubber scrubber = new SnapshotScrubber(storage.snapshots(), 1);
            for (int index = 0; index < snapshot.manifest().getFilesCount(); index++) {
                scrubber.verifyNextFile();
            }

            assertThat(directory.resolve("restored/new")).hasContent("new".repeat(333));
        }
    }

    @Test
    void importFetchesAFileWhoseArchivedCopyIsDamaged(@TempDir Path mount) throws IOException {
        externalArchive = new ExternalArchive(mount.resolve("group"), Long.MAX_VALUE);
        try (ReplicaStorage source = openStorage("a");
                ReplicaStorage target = openStorage("b")) {
            saveTwoImmutableFiles(source);
            new SnapshotArchiver(source.snapshots(), externalArchive, directory.resolve("a")).archiveFiles();
            TestFiles.invertByte(TestFiles.findFiles(mount, "-old").get(0), 0);

            assertThat(importSnapshot(source.snapshots().getLatest(), target, 9))
                    .contains("old")
                    .doesNotContain("new");
        }
    }

    private void saveTwoImmutableFiles(ReplicaStorage storage) throws IOException {
        for (String name : List.of("old", "new")) {
            immutableFiles.add(Files.writeString(directory.resolve(name), name.repeat(333)));
            saveSnapshot(storage, 0);
        }
    }

    @Test
    void refusesDirectoryOfAnotherNode() throws IOException {
        openStorage("a").close();

        assertThatThrownBy(() -> ReplicaStorage.open(directory.resolve("a"), "b", 1))
                .hasMessageContaining("belongs to node a");
    }

    private ReplicaStorage openStorage(String nodeId) throws IOException {
        return ReplicaStorage.open(directory.resolve(nodeId), nodeId, ReplicaStorage.MAX_SEGMENT_BYTES);
    }

    /** Appends one record and takes a snapshot of it. */
    private StoredSnapshot saveSnapshot(ReplicaStorage storage, long uptimeMillis) throws IOException {
        LogPosition position = new LogPosition(1, storage.getLastPosition().index() + 1);
        storage.log().appendRecords(List.of(new LogRecord(position, false, ByteBuffer.allocate(10))));
        SnapshotBuilder builder = new SnapshotBuilder(
                storage,
                position,
                GroupMembership.getDefaultInstance(),
                new RetentionPolicy(RETENTION, RETENTION, uptimeMillis, 0));
        Files.writeString(builder.getDirectory().resolve("state"), Long.toString(position.index()));
        builder.addAppendOnlyFile(Files.writeString(directory.resolve("history"), "event"), 5);
        for (Path file : immutableFiles) {
            builder.addImmutableFile(file);
        }
        builder.commitSnapshot();
        return storage.snapshots().getLatest();
    }

    private List<String> importSnapshot(StoredSnapshot snapshot, ReplicaStorage target, int maxFetchCount)
            throws IOException {
        List<String> fetchedNames = new ArrayList<>();
        SnapshotImporter.FileFetcher fetcher = (fileIndex, output) -> {
            if (fetchedNames.size() == maxFetchCount) {
                throw new IOException("connection lost");
            }
            SnapshotFile file = snapshot.manifest().getFiles(fileIndex);
            fetchedNames.add(file.getName());
            Files.copy(snapshot.getPath(file), output);
        };
        new SnapshotImporter(target.snapshots(), externalArchive, fetcher).importSnapshot(snapshot.manifest());
        return fetchedNames;
    }

    private static List<Long> listRetainedIndexes(ReplicaStorage storage) throws IOException {
        List<Long> indexes = new ArrayList<>();
        storage.forEachRecord(
                storage.snapshots().getLatest().getBaseIndex() + 1, record -> indexes.add(record.getIndex()));
        return indexes;
    }
}
